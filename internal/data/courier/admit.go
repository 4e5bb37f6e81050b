package courier

import (
	"context"
	"fmt"
	"math"
	"path"
	"time"

	"example.org/tess/internal/platform/diskturns"
	"example.org/tess/internal/platform/liveness"
)

// places bound what is under way at one destination. The leader gives up an order that hangs and sends another, but each call
// to a disk that hangs keeps its thread. Any part of a destination may hang alone, so all places go by path,
// and an output or a folder that hangs takes only its own share, however often it is sent.
type places struct {
	looks *diskturns.Shares // by folder
	trips *diskturns.Shares // by folder, which has room for the orders under way, and for as many that were given up
	tries *diskturns.Shares // by output, which has room for a second, since its new files may lie on a sound server
}

func newPlaces(transfers int) places {
	const looksAtOnce, spareTrips = 128, 128
	return places{
		looks: diskturns.NewShares(looksAtOnce, looksAtOnce),
		trips: diskturns.NewShares(2*transfers+spareTrips, 2*transfers),
		tries: diskturns.NewShares(math.MaxInt, 2),
	}
}

// admit takes one of a folder's trips.
func (d *opened) admit(ctx context.Context, folder string, patience time.Duration) error {
	limit := liveness.StuckAfter / 2 * patience // so that the leader hears why
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("earlier writes to %s hang", d.cfg.GetName()))
	defer cancel()
	return d.trips.Take(ctx, folder)
}

// try writes an output or the manifest, unless earlier tries of it hang. It does not wait for those, so the order's other outputs go on.
func (t *trip) try(name string, write func() error) error {
	if t.storage == nil {
		return write()
	}
	name = path.Join(t.order.GetFolder(), name)
	if !t.storage.tries.TryTake(name) {
		return fmt.Errorf("earlier writes to %s:/%s hang", t.storage.cfg.GetName(), name)
	}
	defer t.storage.tries.Give(name)
	return write()
}
