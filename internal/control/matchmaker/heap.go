package matchmaker

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// quickHeap is collected too fast to delay a match.
	quickHeap = 96 << 20
	// maxHeadroom bounds the garbage that is allowed beyond Go's own rule.
	maxHeadroom = 2 << 30
)

// gcPercent lets garbage grow to four times what is live beyond quickHeap, and never less than Go would.
func gcPercent(live int64) int {
	headroom := max(live, min(4*(live-quickHeap), maxHeadroom))
	return int(100 * max(headroom, 1) / max(live, 1))
}

// spaceCollections makes collections of a large heap rarer until ctx ends, unless the operator has set GOGC.
// The dispatcher runs at a fraction of its speed during one, and that is the tail of match latency.
func spaceCollections(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(100)
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for set := 100; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second / 2):
		}
		metrics.Read(live)
		if percent := gcPercent(int64(live[0].Value.Uint64())); percent != set { // setting it stops the world
			set = percent
			debug.SetGCPercent(set)
		}
	}
}
