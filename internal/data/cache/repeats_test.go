package cache

import "testing"

func TestWithoutALeaderABlockPassesThroughMemoryOnlyOnce(t *testing.T) {
	r := newRegion(t, briefLease, 1, 1, 8<<20)
	r.fillWith(16 * block)
	hot := r.add(75 * block) // more than the memory holds, and less than the disk
	for range 5 {
		r.read(hot)
	}
	if sent := hot.sent.Load(); sent > 2*int64(len(hot.data)) {
		t.Errorf("the origin sent %d blocks of 75", sent/block)
	}
}
