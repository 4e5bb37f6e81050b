package cache

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/platform/bugtest"
)

func TestTheWindowFollowsARoundTripThatHasGrown(t *testing.T) {
	var used float64
	synctest.Test(t, func(t *testing.T) {
		var runs sync.WaitGroup
		defer runs.Wait()
		w := &wire{link: newLink(), rate: 12e6, roundTrip: 10 * time.Millisecond}
		w.stage(t, &runs, 4*time.Second)
		runs.Wait()
		w.roundTrip *= 15
		w.stage(t, &runs, time.Minute)
		used = w.stage(t, &runs, 3*time.Second)
	})
	bugtest.Shows(t, used < 0.9, "2662: the link stays partly idle", used)
}

func TestAFullCacheWithNoLeaderAndADeadRelayFetchesAFileOnce(t *testing.T) {
	r := newRegion(t, briefLease, 1, 1, 8<<20)
	r.cutOff()
	r.startRelays(handed(), nil)
	times := r.readOften()
	bugtest.Shows(t, times > 2, "805: it is fetched again for each reader", times)
}
