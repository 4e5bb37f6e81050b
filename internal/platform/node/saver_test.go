package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWriteThatHangsHoldsUpOnlyItsOwnStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s saver
		var written []int
		disk, began := make(chan struct{}), time.Now()
		for i := range 4 {
			s.start(func() { <-disk; written = append(written, i) })
			s.wait(saveWait)
		}
		if waited := time.Since(began); waited != saveWait || s.stalled() != saveWait {
			t.Errorf("it waited %v, and has stalled for %v", waited, s.stalled())
		}
		close(disk)
		s.wait(time.Hour)
		if !slices.Equal(written, []int{0, 3}) || s.stalled() != 0 {
			t.Errorf("it wrote %v, and has stalled for %v", written, s.stalled())
		}
	})
}
