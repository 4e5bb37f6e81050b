package factory

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/dirlock/dirlocktest"
	"example.org/tess/internal/site/factory/backend"
	"example.org/tess/internal/syntax/units"
)

// unlisted calls listing, and then fails to say what pilots there are.
type unlisted struct {
	backend.Local
	listing func()
}

func (u unlisted) List(context.Context) ([]backend.Pilot, error) {
	u.listing()
	return nil, errors.New("no answer")
}

func TestAFactoryStopsWhenAnotherHasTakenItsFolder(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	cfg := &Config{Dir: dirlocktest.AsShared(t, dir), Cycle: units.Duration(time.Hour), Timeout: units.Duration(time.Minute)}
	f := &Factory{
		policy: policy{cfg: cfg}, log: slog.New(slog.DiscardHandler), job: backend.Job{Logs: t.TempDir()},
		backend: unlisted{listing: func() { dirlocktest.TakeOver(t, dir) }}, demand: demand(func(*api.OfferRequest) bool { return false }),
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := f.Run(ctx); !errors.Is(err, dirlock.ErrLost) {
		t.Errorf("it ended with %v", err)
	}
}
