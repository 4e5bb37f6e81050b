package userapi

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMergeThatIsStuckHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, back, begun := newTaskSet(), make(chan struct{}), make(chan uint64, 9)
		go set.serve(t.Context(), time.Second, func(task uint64) {
			if begun <- task; task == 1 {
				<-back
			}
		})
		expect := func(want ...uint64) {
			t.Helper()
			time.Sleep(time.Minute)
			var got []uint64
			for len(begun) > 0 {
				got = append(got, <-begun)
			}
			if !slices.Equal(got, want) {
				t.Errorf("work began on %v, want %v", got, want)
			}
		}
		set.add([]uint64{1, 2})
		expect(1, 2)
		set.add([]uint64{1, 2})
		expect(2)
		close(back)
		expect(1)
	})
}
