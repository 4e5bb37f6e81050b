package tail

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSettlingHangsUpOnlyOnALeaderThatIsSilent(t *testing.T) {
	for beats, atWork := range map[int]bool{0: false, 1: false, 5: true} {
		synctest.Test(t, func(t *testing.T) {
			var open calls
			var leader sync.WaitGroup
			hungUp := false
			c, end := open.begin(func() { hungUp = true })
			defer end()
			defer leader.Wait()
			leader.Go(func() {
				for range beats {
					c.hear()
					time.Sleep(time.Second)
				}
			})
			if led := open.settle(t.Context()); led != atWork || hungUp == atWork {
				t.Errorf("after %d beats it is led: %t, and has hung up: %t", beats, led, hungUp)
			}
		})
	}
}
