package cache

import (
	"context"
	"testing"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/waittest"
)

func TestFilesThatWaitForTheirArchiveAreToldOfAndHoldUpNoOthers(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 1<<30)
	p := r.startPlanner()
	var slow []*file
	for range 2*maxStaging + 44 {
		slow = append(slow, r.add(4*block))
	}
	instant, recalled := r.add(40*block), make(chan struct{})
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		switch {
		case req.File == instant.entry.GetId():
		case req.MayDelay && req.Count > 0:
			select {
			case <-recalled:
			default:
				return content.ErrDelayed
			}
		default:
			out.Stalled(true)
			select {
			case <-recalled:
			case <-ctx.Done():
			}
		}
		return r.honest(ctx, req, out)
	})
	delayed := func(want int) func() bool {
		return func() bool { return p.delayed.Load() == int64(want) }
	}
	p.stage(content.AllParts, append(slow, instant)...)
	waittest.Until(t, "the last file of the queue", p.knows(instant, content.AllParts))
	waittest.Until(t, "the leader to hear of the others", delayed(len(slow)))
	reader := r.crowd(3, slow[7])
	close(recalled)
	reader()
	for _, f := range slow {
		waittest.Until(t, "a slow file", p.knows(f, content.AllParts))
	}
	waittest.Until(t, "no file to be delayed", delayed(0))
	r.wantSent(0, append(slow, instant)...)
}
