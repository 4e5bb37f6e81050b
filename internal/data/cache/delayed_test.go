package cache

import (
	"context"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/outlier"
	"example.org/tess/internal/platform/waittest"
)

func TestFilesThatWaitForTheirArchiveAreToldOfAndHoldUpNoOthers(t *testing.T) {
	r, files := slowFilesHoldUpNoOthers(t, func(*api.File) {})
	r.wantSent(0, files...)
}

func TestAfterARestoreFilesThatWaitForTheirArchiveHoldUpNoOthers(t *testing.T) {
	slowFilesHoldUpNoOthers(t, func(entry *api.File) { entry.Hash, entry.Restore = nil, 7 })
}

func slowFilesHoldUpNoOthers(t *testing.T, prepare func(*api.File)) (*region, []*file) {
	r := newRegion(t, longLease, 1, 1, 1<<30)
	p := r.startPlanner()
	var slow []*file
	for range 2*maxStaging + 44 {
		f := r.add(4 * block)
		prepare(f.entry)
		slow = append(slow, f)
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
	return r, append(slow, instant)
}

func TestAnOrderDoesNotWaitForThoseOfAnotherSource(t *testing.T) {
	r := newRegion(t, longLease, 2, 1, 1<<30)
	p := r.startPlanner()
	byOrigin := map[string]*file{}
	for len(byOrigin) < 2 {
		f := r.add(200 * block)
		_, origins := r.caches["c0"].sources(f.entry)
		byOrigin[origins[0].GetName()] = f
	}
	slow, fast := byOrigin["o0"], byOrigin["o1"]
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		time.Sleep(80 * time.Millisecond) // too little for a heartbeat
		return r.honest(ctx, req, out)
	})
	p.stage(content.AllParts, slow, fast)
	waittest.Until(t, "the second order to begin", func() bool { return fast.sent.Load() > 0 })
	if sent := slow.sent.Load(); sent > 100*block {
		t.Errorf("it waited for %d bytes of the first", sent)
	}
}

func TestAWaitForADestinationIsNotHeldAgainstTheStore(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 1<<30)
	c, entry := r.caches["c0"], r.add(block).entry
	r.origins[0].answer(func(_ context.Context, _ content.Request, out *content.Sender) error { // as a store does whose destination hangs
		out.Stalled(true)
		return context.DeadlineExceeded
	})
	u, servers := c.sources(entry)
	store := &api.Node{Name: servers[0].GetName(), Address: servers[0].GetAddress(), Role: api.Role_ROLE_STORE}
	fetch, err := content.NewFetch(entry, "")
	if fetch.Patience = time.Minute; err != nil || c.awaitReady(u, store, entry, fetch, true) == nil {
		t.Fatal(err)
	}
	_, sound := u.paces.Time(t.Context(), "sound", 0, func(outlier.Verdict) bool { return false })
	sound.Resume()
	_ = sound.End(nil)
	waittest.Until(t, "the judge to look", func() bool { return u.paces.Total("sound").Calls > 0 })
	pace := u.paces.Total(store.GetName())
	bugtest.Shows(t, pace.Busy > 0, "4513: a sound store is called slow while a destination hangs", pace)
}
