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
	// maxHeadroom bounds the garbage of any but the largest heaps.
	maxHeadroom = 2 << 30
	// headroomPerAttempt bounds the garbage beyond Go's own rule. A grid that runs few jobs has few matches to delay.
	headroomPerAttempt = 64 << 10
)

// gcPercent lets garbage grow to four times what is live beyond quickHeap, and never less than Go would, up to maxHeadroom.
// The largest heaps still grow by two fifths, so that collecting costs no more for each job.
func gcPercent(live, attempts int64) int {
	headroom := max(min(max(live, min(4*(live-quickHeap), attempts*headroomPerAttempt)), maxHeadroom), live*2/5)
	return int(100 * max(headroom, 1) / max(live, 1))
}

// spaceCollections makes collections of a large heap rarer until ctx ends, unless the operator has set GOGC.
// The dispatcher runs at a fraction of its speed during one, and that is the tail of match latency.
func spaceCollections(ctx context.Context, attempts func() int64) {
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
		if percent := gcPercent(int64(live[0].Value.Uint64()), attempts()); percent != set { // setting it stops the world
			set = percent
			debug.SetGCPercent(set)
		}
	}
}
