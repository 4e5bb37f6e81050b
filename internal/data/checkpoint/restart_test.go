package checkpoint

import (
	"testing"
	"time"
)

func TestALoadWaitsForCachesThatAreRestarting(t *testing.T) {
	r := newRegion(t, 2)
	both := []*testCache{r.keeper(0, 0), r.keeper(0, 1)}
	r.save(attempt(0, 1), 1, both...)
	for _, c := range both {
		c.stop()
	}
	loaded := make(chan struct{})
	go func() {
		defer close(loaded)
		r.mustResume(0, []uint32{1}, 1, 1)
	}()
	time.Sleep(300 * time.Millisecond) // the first round is refused
	for _, c := range both {
		r.start(c)
	}
	<-loaded
}
