package store

import (
	"io"
	"net/http"

	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/liveness"
)

// sample lets a sender measure how fast this store would take an object.
func (s *server) sample(r *http.Request, beat *liveness.Heartbeat) ([]byte, error) {
	return nil, s.disk.Sample(io.LimitReader(beat.Watch(r.Body), storeclient.MostSample))
}
