package cache

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.org/tess/internal/platform/cores"
)

// A cache can serve what it has lately served, over the share of its busiest part that this took: its disks, its flash, its cores or its network cards.
// Each share errs low under a light load, so the figure errs high until the cache is what holds its readers up, and is then right.

const (
	// worstCost is the most processor time, in seconds, that a byte served is charged. Filling and checkpoints use the same cores.
	worstCost = 2e-9
	// leastEvidence is for how many seconds that part must have been in full use, in all, before there is a figure.
	leastEvidence = 0.25
)

// speed holds sums that fade as new samples come.
type speed struct {
	mu         sync.Mutex
	bytes      float64 // served
	full       float64 // seconds of the busiest part that they took
	evidence   float64 // the same, unfaded
	port, load float64
}

// add takes a sample: in so many seconds, so many bytes were served and the busiest part was in full use for so long.
func (s *speed) add(seconds, bytes, full float64, lease time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.port > 0 {
		full = max(full, min(bytes/s.port, seconds))
	}
	keep := math.Exp(-2 * seconds / lease.Seconds())
	if bytes == 0 { // an idle cache is as fast as it was
		s.load *= keep
		return
	}
	s.bytes, s.full, s.evidence = keep*s.bytes+bytes, keep*s.full+full, s.evidence+full
	s.load = keep*s.load + (1-keep)*min(full/seconds, 1)
}

// get returns the most bytes a second that the cache can serve, or 0 if that is unknown, and how much of that is in use.
func (s *speed) get() (rate, load float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.evidence < leastEvidence {
		return s.port, s.load
	}
	return s.bytes / s.full, s.load
}

// portSpeed is the bytes a second that the machine's network cards can send, or 0 if one that is up does not say, as a virtual one does not.
func portSpeed() (total float64) {
	cards, _ := filepath.Glob("/sys/class/net/*/device") // the pattern is sound
	for _, card := range cards {
		state, _ := os.ReadFile(filepath.Join(filepath.Dir(card), "operstate"))
		text, _ := os.ReadFile(filepath.Join(filepath.Dir(card), "speed"))
		if megabits, _ := strconv.Atoi(strings.TrimSpace(string(text))); string(state) == "down\n" {
			continue
		} else if total += float64(megabits) * 1e6 / 8; megabits <= 0 {
			return 0
		}
	}
	return total
}

func processorSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for wrong arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// measure samples the cache's speed until ctx ends.
func (c *Cache) measure(ctx context.Context) error {
	const period = 500 * time.Millisecond
	for then, served, used := time.Now(), c.counters.served.Load(), processorSeconds(); ; {
		select {
		case <-time.After(period):
		case <-ctx.Done():
			return nil
		}
		took, bytes, processor, disks := time.Since(then), c.counters.served.Load()-served, processorSeconds()-used, c.Blocks.Busy()
		then, served, used = then.Add(took), served+bytes, used+processor
		if took < 4*period { // or the process was frozen
			busy := min(processor, worstCost*float64(bytes)) / float64(cores.Most())
			c.speed.add(took.Seconds(), float64(bytes), max(disks.Seconds(), busy), c.node.Directory().Lease())
		}
	}
}
