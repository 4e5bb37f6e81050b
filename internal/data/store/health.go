package store

import (
	"context"
	"net/http"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/liveness"
)

// A disk counts as hung once a short call to it has taken this many patiences.
const hungAfter = 5

func (s *server) sick() error { return s.disk.Sick(hungAfter * s.patience()) }

// whileWell refuses at once while the disk fails or hangs, so that callers move on and the other stores count this one as away.
// Reads do not go through it: what can still be read may be the last copy.
func (s *server) whileWell(h handler) handler {
	return func(r *http.Request, beat *liveness.Heartbeat) ([]byte, error) {
		if err := s.sick(); err != nil {
			return nil, refuse(http.StatusServiceUnavailable, "%v", err)
		}
		return h(r, beat)
	}
}

func (s *server) serveReady(w http.ResponseWriter, _ *http.Request) {
	v := s.view.Load()
	if s.sick() != nil || v != nil && !slices.ContainsFunc(placement.Seconds(s.Directory(), s.self(), ""), func(n *api.Node) bool { return placement.Among(v.up, n) }) {
		http.Error(w, "its disk fails, or no store that could take a second copy answers it", http.StatusServiceUnavailable)
	}
}

// space is a checkpoint.Space. A sick store has none free, so that caches send their copies to another.
func (s *server) space() (used, free int64) {
	if s.own.Sick(hungAfter*s.patience()) != nil {
		return 0, 0
	}
	usage, _ := s.own.Usage() // status reports a disk that cannot be measured
	return usage.Bytes, usage.Free
}

// probeDisk finds out about a disk that nobody is using, and about one that has recovered.
func (s *server) probeDisk(ctx context.Context) error {
	var last error
	return s.probes.serve(ctx, s.patience, func() error {
		err := s.disk.Probe()
		if err != nil && last == nil && s.sick() != nil {
			s.Log.Error("taking no part until the disk works again", "error", err)
		}
		last = err
		return err
	})
}
