// Package garbage decides how much garbage a process may gather between collections.
//
// Go allows as much as is live. In a small heap that is a few megabytes, and each collection scans the whole binary's variables.
package garbage

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// Least is enough for a short command never to collect.
const Least = 24 << 20

// A Rule gives the bytes of garbage that are allowed beside so many live ones.
type Rule func(live int64) int64

// Usual is Go's own rule, but never less than Least.
func Usual(live int64) int64 { return max(live, Least) }

//nolint:gochecknoglobals // a process has one collector
var collector struct {
	sync.Mutex
	rule      Rule
	percent   int
	unhurried bool
}

// Allow has the process follow a rule from now on, unless the operator has set GOGC.
func Allow(rule Rule) {
	if os.Getenv("GOGC") != "" {
		return
	}
	collector.Lock()
	first := collector.rule == nil
	collector.rule = rule
	collector.Unlock()
	if first {
		follow(struct{}{})
	}
}

// follow applies the rule, and does so again after the next collection.
func follow(struct{}) {
	apply()
	runtime.AddCleanup(new(*byte), follow, struct{}{})
}

// apply tells Go how much garbage is allowed now, and returns the share of the rule's that has gathered.
func apply() (used float64) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap)
	live, all := int64(heap[0].Value.Uint64()), int64(heap[1].Value.Uint64())
	collector.Lock()
	defer collector.Unlock()
	if collector.rule == nil {
		return 0
	}
	percent := percentFor(collector.rule, live)
	if collector.unhurried {
		percent *= leeway
	}
	if percent != collector.percent { // setting it stops the world
		collector.percent = percent
		debug.SetGCPercent(percent)
	}
	return float64(all-live) / float64(collector.rule(live))
}

// An unhurried collection starts at this share of the garbage that is allowed, as early as Go ever starts one, and may go on to leeway times as much.
const (
	early  = 0.7
	leeway = 3
)

// Unhurry keeps collections from holding up the process's work, whenever wanted says so and until ctx ends.
// Go has whoever allocates help to mark, the more so the nearer its limit is. So this moves the limit, and starts each collection itself.
func Unhurry(ctx context.Context, wanted func() bool) {
	for ctx.Err() == nil {
		pause := time.Second / 4
		if collectEarly(wanted()) {
			pause /= 10
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
	collectEarly(false)
}

func collectEarly(unhurried bool) bool {
	collector.Lock()
	was := collector.unhurried
	collector.unhurried = unhurried
	collector.Unlock()
	if (was || unhurried) && apply() > early && unhurried {
		runtime.GC()
	}
	return unhurried
}

func percentFor(rule Rule, live int64) int {
	const variables = 4 << 20 // about as much, and Go counts them as live
	live += variables
	return int(10*rule(live)/live) * 10
}
