package cache

import (
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/platform/waittest"
)

func TestRegionsBehindOneLinkShareItsCapAndOutliveItsKeeper(t *testing.T) {
	l := newLoan(t, longLease, "l0", "l1")
	layout := proto.CloneOf(l.Directory().GetLayout())
	layout.SharedLinks = []*api.SharedLink{{Name: "ocean", LinkBytesPerS: 40 * block, Regions: []string{"r0", "r1"}}}
	_, err := l.Registry.Apply(t.Context(), &api.ApplyRequest{Layout: layout})
	must(t, err)
	l.settle()
	fetch := func(regions ...string) time.Duration {
		began := time.Now()
		var reading sync.WaitGroup
		for i := range 20 {
			f, client := l.add(2*block), cacheclient.New(l.Matchmaker.Dialer, regions[i%len(regions)], l.Directory)
			reading.Go(func() {
				defer client.Close()
				if err := l.try(t.Context(), client, f, 0, 2*block); err != nil {
					t.Error(err)
				}
			})
		}
		reading.Wait()
		return time.Since(began)
	}
	if took := fetch("r0", "r1"); took < 850*time.Millisecond {
		t.Errorf("40 blocks at 40 a second took two regions only %v", took)
	}
	l.borrower.stop()
	if took := fetch("r1"); took < 850*time.Millisecond {
		t.Errorf("without the keeper they took only %v", took)
	}
}

// Bug 6909.
func TestRunsThatWaitUnderALowCapGoOnOnceItIsRaised(t *testing.T) {
	r := newRegion(t, longLease, 1, 2, 1<<30)
	setCap := func(bytesPerS float64) {
		layout := proto.CloneOf(r.Directory().GetLayout())
		layout.Regions[0].LinkBytesPerS = bytesPerS
		_, err := r.Registry.Apply(t.Context(), &api.ApplyRequest{Layout: layout})
		must(t, err)
		r.settle()
	}
	setCap(10)
	var readers []func()
	for _, c := range r.caches {
		readers = append(readers, r.crowd(1, r.ownedBy(c, 40*block)))
		waittest.Until(t, "the window to be held by the cap", func() bool {
			c.link.mu.Lock()
			defer c.link.mu.Unlock()
			return c.link.inFlight() >= minWindow && len(c.link.urgent.waiting) > 0
		})
	}
	setCap(1e8)
	for _, wait := range readers {
		wait()
	}
}
