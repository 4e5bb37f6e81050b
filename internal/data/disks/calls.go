package disks

import (
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/platform/outlier"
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
	pace       outlier.Pace // since it was last taken
	// ages counts those that are out, by the look before which they began. The oldest takes in all before it.
	ages  [hungLooks + 2]int
	looks int
}

func (c *calls) account() {
	now := time.Now()
	if took := now.Sub(c.since); c.out > 0 {
		c.pace = c.pace.Plus(outlier.Pace{Busy: took, Waited: took * time.Duration(c.out)})
		c.full += took * time.Duration(min(c.out, fullDepth)) / fullDepth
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
	c.pace = c.pace.Plus(outlier.Pace{Calls: 1, Bytes: bytes})
	if c.recentWork += 1 + float64(bytes)/(1<<20); c.recentBusy > 2*seekWindow {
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

func (c *calls) takePace() (p outlier.Pace) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.account()
	p, c.pace = c.pace, outlier.Pace{}
	return p
}

// look reports whether a call has been out for over hungLooks.
func (c *calls) look() (hung bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	const oldest = len(c.ages) - 1
	c.ages[oldest] += c.ages[oldest-1]
	copy(c.ages[1:oldest], c.ages[:])
	c.ages[0] = 0
	c.looks++
	return c.ages[oldest] > 0
}
