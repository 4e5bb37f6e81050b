package frontend

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/auth"
)

// AddVersion calls add, which logs the next version of a name, once no restore could give its number again.
func (svc *Server) AddVersion(ctx context.Context, name string, lastOf func(pebble.Reader, string) (uint32, error), add func() error) error {
	founded, err := auth.Founded(svc.Node.Authority().Certificate)
	if err != nil {
		return err
	}
	return svc.versions.inTurn(ctx, name, func() error {
		next, err := Read(ctx, svc, func(r pebble.Reader) (uint32, error) {
			last, err := lastOf(r, name)
			floor, failure := catalog.VersionFloor(r)
			return max(last, floor) + 1, errors.Join(err, failure)
		})
		if err != nil {
			return err
		}
		time.Sleep(queue.VersionWait(next, svc.Log.Now().Sub(founded)))
		return add()
	})
}
