package pace

import (
	"math"
	"time"
)

// A program that the pilot saves by itself is saved as often as pays. If a save costs c and machines are lost every m,
// an interval t wastes c/t in saving and t/2m in work done again, which is least at t = sqrt(2cm).

const (
	// leastImageLeases is the shortest interval, unless the user sets one: 5 minutes by default.
	leastImageLeases = 5
	// mostImageShare of a job's time may go in pauses, unless that would take it past the longest interval.
	mostImageShare = 0.01
	// slotBytesPerS makes bytes a cost in a slot's time. A slot's part of its site's link is a few MB/s, so a save that is
	// quick only because the link is idle would fill it if every job saved as often.
	slotBytesPerS = 5e6
	// pausedBytesPerS is how fast memory is copied while its program is held.
	pausedBytesPerS = 1e9
)

// ImageCost is what an image took, or is expected to.
type ImageCost struct {
	Pause   time.Duration // of the program
	Bytes   int64         // that had changed, packed
	Sending time.Duration // until they were stored, which grows when a link or a cache is crowded; zero before the first
}

// FirstImage is all that is known of a program with so much memory, before it has stored one.
func FirstImage(memory int64) ImageCost {
	return ImageCost{Pause: time.Duration(float64(memory) / pausedBytesPerS * float64(time.Second))}
}

// ImageTerms is what bounds a job's intervals.
type ImageTerms struct {
	Lease time.Duration
	Most  time.Duration // the longest that one may be
	Life  time.Duration // the mean time until such a machine is reclaimed; zero if it never is
}

// Interval is the work after which the next image is due. The first comes as soon as any may: it shows whether the program can be saved
// and at what cost, lets the scheduler move it, and leaves only the changes to be sent on notice.
func (t ImageTerms) Interval(last ImageCost) time.Duration {
	interval := max(last.Pause.Seconds()/mostImageShare, (leastImageLeases * t.Lease).Seconds())
	if last.Sending > 0 && t.Life <= 0 {
		return t.Most
	} else if last.Sending > 0 {
		cost := last.Pause.Seconds() + max(last.Sending.Seconds(), float64(last.Bytes)/slotBytesPerS)
		interval = max(interval, math.Sqrt(2*cost*t.Life.Seconds()))
	}
	return time.Duration(min(interval, t.Most.Seconds()) * float64(time.Second))
}
