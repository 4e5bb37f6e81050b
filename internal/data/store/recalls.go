package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/liveness"
)

const (
	// recallWait is how long a request that holds a cache's link may wait for a destination.
	recallWait = 250 * time.Millisecond
	// recallStall is the silence after which the cache is told, so that the file takes none of its places.
	recallStall = time.Second
)

// recalls are the files that are being got ready at destinations, by key. All who ask for one share the work, and it outlives them,
// since a large file takes longer to read than a cache waits.
type recalls struct {
	life    context.Context //nolint:containedctx // the store's
	running sync.Map
}

type recall struct {
	moved atomic.Pointer[time.Time]
	done  chan struct{}
	member
	err error
}

// await returns what prepare does. A request that may be delayed is told to come back instead, unless that is soon.
func (rs *recalls) await(ctx context.Context, key string, patience time.Duration, req content.Request, out *content.Sender,
	prepare func(ctx context.Context, moved func()) (member, error),
) (member, error) {
	r := &recall{done: make(chan struct{})}
	r.moved.Store(new(time.Now()))
	if other, running := rs.running.LoadOrStore(key, r); running {
		r = other.(*recall)
	} else {
		go func() { //nolint:contextcheck // it outlives the request
			defer close(r.done)
			defer rs.running.Delete(key)
			ctx, cancel := context.WithCancelCause(rs.life)
			defer cancel(nil)
			watchdog := liveness.Watch(cancel, liveness.Limit{After: 2 * liveness.StuckAfter * patience, Err: liveness.ErrSilent})
			defer watchdog.Stop()
			r.member, r.err = prepare(ctx, func() {
				watchdog.Heard()
				r.moved.Store(new(time.Now()))
			})
		}()
	}
	for {
		select {
		case <-r.done:
			return r.member, r.err
		case <-ctx.Done():
			return member{}, ctx.Err()
		case <-time.After(recallWait):
		}
		if req.MayDelay && req.Count > 0 {
			return member{}, content.ErrDelayed
		}
		out.Stalled(time.Since(*r.moved.Load()) > recallStall)
	}
}
