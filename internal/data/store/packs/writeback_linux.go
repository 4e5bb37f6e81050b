package packs

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback has the disk begin on what has been written, so that the final fsync has little left to do.
func startWriteback(f *os.File) {
	_ = unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) // the fsync reports any failure
}
