package liveness

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestACallThatHangsIsMadeAndWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mended, calls, began := make(chan struct{}), 0, time.Now()
		call := Unhung(time.Minute, func() (int, error) { <-mended; calls++; return calls, nil })
		for range 3 {
			if _, err := call(t.Context()); !errors.Is(err, ErrHung) || time.Since(began) != time.Minute {
				t.Errorf("after %v it gives %v", time.Since(began), err)
			}
		}
		close(mended)
		synctest.Wait()
		if n, err := call(t.Context()); n != 2 || err != nil {
			t.Errorf("once mended it gives call %d: %v", n, err)
		}
	})
}
