package client

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/platform/dirlock"
)

func TestGetYieldsToOneOnAnotherMachineUnlessThatIsSilent(t *testing.T) {
	for _, alive := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			mark := dir + "/" + ownerName + ".holder/1,1,elsewhere,"
			writeLocal(t, mark+"a,far", "")
			if alive {
				time.AfterFunc(2*time.Second, func() { _ = os.Rename(mark+"a,far", mark+"b,far") })
			}
			lock, err := claim(dir, "task 1")
			if err == nil {
				lock.Close()
			}
			if errors.Is(err, dirlock.ErrHeld) != alive || !alive && err != nil {
				t.Errorf("beside one that is alive (%t): %v", alive, err)
			}
		})
	}
}
