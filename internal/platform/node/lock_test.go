package node

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAClosedLockIsFreeThoughAChildHasACopy(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		lock, err := LockDir(dir)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := LockDir(dir); err == nil {
			t.Error("the folder was locked twice")
		}
		inherited, err := unix.Dup(int(lock.file.Fd()))
		if err != nil {
			t.Fatal(err)
		}
		defer unix.Close(inherited)
		if err := lock.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
