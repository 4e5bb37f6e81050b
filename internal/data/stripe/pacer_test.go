package stripe

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLanesPauseWhileTheLinkIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queued, frames atomic.Int64
		var over atomic.Bool
		p := &pacer{ended: over.Load}
		var lanes sync.WaitGroup
		for range mostLanes {
			turn := p.join(func() (time.Duration, time.Duration) { return 150 * time.Millisecond, time.Duration(queued.Load()) })
			lanes.Go(func() {
				for turn(); !over.Load(); turn() {
					time.Sleep(10 * time.Millisecond)
					frames.Add(1)
				}
			})
		}
		for _, c := range []struct {
			queued time.Duration
			lanes  int64
		}{{0, mostLanes}, {100 * time.Millisecond, 1}, {5 * time.Millisecond, mostLanes}, {time.Second, 1}} {
			queued.Store(int64(c.queued))
			time.Sleep(5 * time.Second)
			frames.Store(0)
			time.Sleep(time.Second)
			if used := (frames.Load() + 50) / 100; used != c.lanes {
				t.Errorf("with %s in queues, %d lanes are used", c.queued, used)
			}
		}
		over.Store(true)
		lanes.Wait() // those that have paused end too
	})
}
