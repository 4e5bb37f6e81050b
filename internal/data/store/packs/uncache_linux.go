package packs

import (
	"os"

	"golang.org/x/sys/unix"
)

// uncache has the next read of a range come from the disk and not from memory. A size of 0 reaches to the end.
func uncache(f *os.File, offset, size int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, size, unix.FADV_DONTNEED) // only advice
}
