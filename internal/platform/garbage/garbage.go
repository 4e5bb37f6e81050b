// Package garbage decides how much garbage a process may gather between collections.
//
// Go allows as much as is live. In a small heap that is a few megabytes, and each collection scans the whole binary's variables.
package garbage

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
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
	rule    Rule
	percent int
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
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	collector.Lock()
	defer collector.Unlock()
	if percent := percentFor(collector.rule, int64(live[0].Value.Uint64())); percent != collector.percent { // setting it stops the world
		collector.percent = percent
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), follow, struct{}{})
}

func percentFor(rule Rule, live int64) int {
	const variables = 4 << 20 // about as much, and Go counts them as live
	live += variables
	return int(10*rule(live)/live) * 10
}
