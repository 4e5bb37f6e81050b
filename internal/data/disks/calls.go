package disks

import (
	"sync"
	"sync/atomic"
	"time"
)

// fullDepth is how many calls at once are taken to use all of a disk. A hard disk needs one and flash about this many,
// so a rate that is measured by it errs high, and is right once readers queue.
const fullDepth = 8

// A disk is taken to seek if, over its last seekWindow of use, it took seekCost for a call or a MiB. For long reads that is 400 MB/s.
const seekWindow, seekCost = 250 * time.Millisecond, 500 * time.Microsecond

// calls keeps account of those made to one disk.
type calls struct {
	mu    sync.Mutex
	out   int
	since time.Time     // out has been what it is
	full  time.Duration // the time, weighed by out over fullDepth
	// seeks is judged from the two after it, which are halved each time.
	seeks      atomic.Bool
	recentBusy time.Duration
	recentWork float64
	// These are since the last look.
	busy time.Duration // with any out
	work float64       // a call counts one, and so does a MiB
	// ages counts those that are out, by the look before which they began. The oldest takes in all before it.
	ages  [hungLooks + 2]int
	looks int
}

func (c *calls) account() {
	now := time.Now()
	if took := now.Sub(c.since); c.out > 0 {
		c.busy, c.full = c.busy+took, c.full+took*time.Duration(min(c.out, fullDepth))/fullDepth
		c.recentBusy += took
	}
	c.since = now
}

// do makes a call that counts as so many at once, and returns how many bytes it moved.
func (c *calls) do(depth int, call func() (bytes int64)) {
	c.mu.Lock()
	c.account()
	c.out += depth
	c.ages[0]++
	began := c.looks
	c.mu.Unlock()
	bytes := call()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.account()
	c.out -= depth
	c.ages[min(c.looks-began, len(c.ages)-1)]--
	work := 1 + float64(bytes)/(1<<20)
	if c.work, c.recentWork = c.work+work, c.recentWork+work; c.recentBusy > 2*seekWindow {
		c.seeks.Store(float64(c.recentBusy) > c.recentWork*float64(seekCost))
		c.recentBusy, c.recentWork = c.recentBusy/2, c.recentWork/2
	}
}

func (c *calls) takeFull() (full time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.account()
	full, c.full = c.full, 0
	return full
}

// look returns what the disk has done since the last look, and whether a call has been out for over hungLooks.
func (c *calls) look() (busy time.Duration, work float64, hung bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.account()
	const oldest = len(c.ages) - 1
	c.ages[oldest] += c.ages[oldest-1]
	copy(c.ages[1:oldest], c.ages[:])
	c.ages[0] = 0
	c.looks++
	busy, work, c.busy, c.work = c.busy, c.work, 0, 0
	return busy, work, c.ages[oldest] > 0
}
