package binding

import (
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A job that has given up its slot is bound again when its inputs are in a cache. If no cache can hold them it is bound
// without, and may starve again. Each time counts toward the interruptions that fail a job, so its patience grows.

const (
	// A job whose input does not come keeps its slot for so long, which outlasts a recall from tape.
	yieldLeases = 10
	leastYield  = time.Minute
	// yieldShare is the part of all its earlier waits for which it keeps the slot, if that is longer.
	yieldShare = 0.25
	// mostYields last for 17 days at the default lease.
	mostYields = 32
)

// yieldAfterS is how long a read may get nothing before the attempt gives up its slot. It is 0, for never,
// once the job has waited for max_wait in all. The read's own limit then fails the job.
func yieldAfterS(earlier []*queue.Run, directory *api.Directory) float64 {
	limit := directory.GetLayout().GetSettings().GetMaxWaitS()
	after := func(waited float64) float64 {
		seconds := max(max(yieldLeases*directory.Lease(), leastYield).Seconds(), yieldShare*waited)
		if limit > 0 {
			return min(seconds, limit/2)
		}
		return seconds
	}
	waited, yields := 0.0, 0
	for _, run := range earlier {
		if a := run.GetAttempt(); a.Starved() || a.GotNoSoftware() {
			waited += after(waited)
			yields++
		}
	}
	if yields >= mostYields || limit > 0 && waited >= limit {
		return 0
	}
	return after(waited)
}
