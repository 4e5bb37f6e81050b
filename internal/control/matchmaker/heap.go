package matchmaker

import "example.org/tess/internal/platform/garbage"

const (
	// quickHeap is collected too fast to delay a match.
	quickHeap = 96 << 20
	// maxHeadroom bounds the garbage of any but the largest heaps.
	maxHeadroom = 2 << 30
	// headroomPerAttempt bounds the garbage beyond the usual. A grid that runs few jobs has few matches to delay.
	headroomPerAttempt = 64 << 10
	// manyAttempts make a grid large: marking them takes longer than a match may, and their pages overflow the CPU's table.
	manyAttempts = 50_000
)

// headroom lets garbage grow to four times what is live beyond quickHeap, and never less than usual, up to maxHeadroom.
// The dispatcher runs at a fraction of its speed during a collection, and that is the tail of match latency.
// The largest heaps still grow by two fifths, so that collecting costs no more for each job.
func headroom(live, attempts int64) int64 {
	return max(min(max(garbage.Usual(live), min(4*(live-quickHeap), attempts*headroomPerAttempt)), maxHeadroom), live*2/5)
}
