package cache

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/sealed"
)

// A cache that is alive but gets nowhere steps aside: it fails its probes, stops reporting, and sends waiting readers on.

type ailment int

const (
	diskHangs ailment = iota
	diskLosesBlocks
	cutOff
	isolated
	ailments
)

const (
	// leastDiskPatience is what a sound disk may take under load.
	leastDiskPatience = 10 * time.Second
	// hungLooks is how many looks at the disk that patience is counted in, so that a process which was frozen does not blame its disk.
	hungLooks = 5
	// A disk loses blocks if it so often refuses a block's read, or garbles it, each time after a new fetch.
	maxRefused, maxGarbled = 2, 2 * maxVanished
	// It is tried again after so many patiences, and twice as many each time that it fails again soon.
	firstRest, longestRest = 8, 256
)

// fitness is what ails a cache.
type fitness struct {
	mu      sync.Mutex
	reasons [ailments]string
	// well ends when something ails it, with the reason. It is replaced once nothing does.
	well context.Context
	end  context.CancelCauseFunc

	rest     time.Duration // the last that its disk got
	restEnds time.Time

	// calls counts the calls to the disk that began since the last look, and have not returned.
	calls atomic.Pointer[atomic.Int64]
}

func newFitness() *fitness {
	f := &fitness{}
	f.well, f.end = context.WithCancelCause(context.Background())
	f.calls.Store(new(atomic.Int64))
	return f
}

// set gives an ailment its reason, or with "" ends it. It reports whether that is news.
func (f *fitness) set(a ailment, reason string) (changed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	changed, f.reasons[a] = f.reasons[a] != reason, reason
	if reason != "" {
		f.end(errors.New(reason))
	} else if f.reasons == [ailments]string{} && f.well.Err() != nil {
		f.well, f.end = context.WithCancelCause(context.Background())
	}
	return changed
}

func (f *fitness) whileWell() context.Context {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.well
}

// callDisk notes a call to the disk. Its caller takes one off the result when that has returned.
func (f *fitness) callDisk() *atomic.Int64 {
	calls := f.calls.Load()
	calls.Add(1)
	return calls
}

// onDisk makes a call that writes to the disk, in its turn.
func (c *Cache) onDisk(call func() error) error {
	defer c.writes.Hold()()
	defer c.fitness.callDisk().Add(-1)
	return call()
}

// readDisk ends a turn of c.reads that its caller has taken.
func (c *Cache) readDisk(file *blockstore.Handle, first, end int64, buf *sealed.Buffer) (sealed.Records, error) {
	defer c.reads.Give()
	defer c.fitness.callDisk().Add(-1)
	return file.Read(first, end, buf)
}

func (c *Cache) ail(a ailment, reason string) {
	if c.fitness.set(a, reason) && reason != "" {
		c.node.Log.Warn("stepping aside", "reason", reason)
	}
}

// problems says why the other caches should take over, if they should.
func (c *Cache) problems() (reasons []string) {
	if c.diskFailed() {
		reasons = append(reasons, "its disk is full or takes no writes")
	}
	c.fitness.mu.Lock()
	defer c.fitness.mu.Unlock()
	return slices.DeleteFunc(append(reasons, c.fitness.reasons[:]...), func(reason string) bool { return reason == "" })
}

func (c *Cache) unfit() bool { return len(c.problems()) > 0 }

// watchDisk finds calls that do not return.
func (c *Cache) watchDisk(ctx context.Context) error {
	var looks []*atomic.Int64 // the calls that began before each of the last looks, and before any at which some are still out
	for {
		select {
		case <-time.After(max(c.node.Directory().Lease()/2, leastDiskPatience) / hungLooks):
		case <-ctx.Done():
			return nil
		}
		looks = append(looks, c.fitness.calls.Swap(new(atomic.Int64)))
		old := max(len(looks)-hungLooks, 0)
		hung := slices.DeleteFunc(slices.Clone(looks[:old]), func(calls *atomic.Int64) bool { return calls.Load() == 0 })
		looks = append(hung, looks[old:]...)
		if len(hung) > 0 {
			c.ail(diskHangs, "its disk hangs")
		} else {
			c.ail(diskHangs, "")
		}
	}
}

// restDisk steps aside for a while. Only reading a block that has left the kernel's memory could show that the disk has healed.
func (c *Cache) restDisk() {
	f := c.fitness
	f.mu.Lock()
	since := time.Since(f.restEnds)
	if since < 0 {
		f.mu.Unlock()
		return
	}
	if since > longestRest*c.patience() {
		f.rest = 0
	}
	f.rest = min(max(2*f.rest, firstRest*c.patience()), longestRest*c.patience())
	f.restEnds = time.Now().Add(f.rest)
	rest := f.rest
	f.mu.Unlock()
	c.ail(diskLosesBlocks, "its disk cannot read what it has stored")
	time.AfterFunc(rest-rest/64, func() { c.ail(diskLosesBlocks, "") })
}
