package pilot

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
)

// deafDisk takes writes, and answers no read until it is closed.
type deafDisk chan struct{}

func (d deafDisk) ReadAt([]byte, int64) (int, error) { <-d; return 1, nil }
func (deafDisk) WriteAt([]byte, int64) (int, error)  { return 1, nil }
func (deafDisk) Sync() error                         { return nil }
func (deafDisk) Fd() uintptr                         { return ^uintptr(0) }

func TestADiskThatHangsOnlyInReadsIsTrouble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h health
		disk := make(deafDisk)
		go h.watchDisk(t.Context(), aMinute, func() { tryDisk(disk) })
		h.expectAfter(t, 2*time.Minute, api.Trouble_TROUBLE_DISK, [2]bool{true, true})
		close(disk)
		h.expectAfter(t, time.Second, api.Trouble_TROUBLE_UNSPECIFIED, [2]bool{})
	})
}
