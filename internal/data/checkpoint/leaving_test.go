package checkpoint

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/waittest"
)

func TestASitesLastSavesGoSmallestFirstAndHoldUpNoOtherSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g gates
		began, admitted := time.Now(), make(chan int64, 10)
		for range lastAtOnce {
			g.await(t.Context(), "site", 1000, time.Minute, func() {}) // and their senders are never heard of again
			time.Sleep(time.Second)
		}
		for _, bytes := range []int64{30, 10, 20} {
			go func() {
				g.await(t.Context(), "site", bytes, time.Minute, func() {})
				admitted <- bytes
			}()
		}
		if g.await(t.Context(), "another", 1000, time.Minute, func() {})(); time.Since(began) >= time.Minute {
			t.Error("another site's save has waited")
		}
		if order := []int64{<-admitted, <-admitted, <-admitted}; !slices.Equal(order, []int64{10, 20, 30}) || time.Since(began) < time.Minute {
			t.Errorf("they went in the order %v, within %v", order, time.Since(began))
		}
		time.Sleep(2 * time.Minute)
		if synctest.Wait(); len(g.of) > 0 {
			t.Error("a gate is left")
		}
	})
}

func TestOnNoticeALargeSaveCrossesTheSitesLinkOnceAndStillHasTwoCopies(t *testing.T) {
	t.Parallel()
	r, id := newRegionWithLease(t, 2, 3600), attempt(0, 1) // so that no copy is late, and none is made by a cache's own rounds
	for _, c := range r.caches {
		c.server.saveDir.mu.Lock()
		c.server.saveDir.limit = 100 * smallBytes
		c.server.saveDir.mu.Unlock()
	}
	sent := &countingBodies{RoundTripper: r.Matchmaker.Dialer.Bulk(api.Role_ROLE_CACHE)}
	r.client = r.newClient(sent)
	notice := make(chan struct{})
	r.client.Notice = notice
	close(notice)
	files := parceltest.Files{"memory": parceltest.Noise("", smallBytes)}
	for serial, times := range []int64{1, 2} { // the second adds little
		files[string(rune('a'+serial))] = parceltest.Noise("more", 100_000+serial)
		p, before := files.Parcel(t), sent.bytes.Load()
		r.check(r.answered(func() error {
			before = sent.bytes.Load()
			return r.client.Save(t.Context(), r.capability(id), id, uint64(serial), p)
		}))
		if got := (sent.bytes.Load() - before) / []int64{p.Size, 100_000}[serial]; got != times {
			t.Errorf("save %d was sent %d times", serial, got)
		}
		if !r.keeper(0, 0).has(id, uint64(serial), p) || !r.keeper(0, 1).has(id, uint64(serial), p) {
			t.Errorf("save %d was confirmed with one copy", serial)
		}
	}
}

func TestALastSaveWhoseSecondCopyFailsGetsItLater(t *testing.T) {
	t.Parallel()
	r, id := newRegion(t, 2), attempt(0, 1)
	first, second := r.keeper(0, 0), r.keeper(0, 1)
	r.plant(id, 1, first)
	waittest.Until(t, "the end of the first repairs", func() bool { return first.server.doubts.Load().before.IsZero() })
	r.plant(id, 2, first)
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	if first.server.passOnOne(gone, jobOf(id)) == nil {
		t.Fatal("the copy did not fail")
	}
	waittest.Until(t, "a second copy", func() bool { return second.has(id, 2, state(id, 2).Parcel(t)) })
}
