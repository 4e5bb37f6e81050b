package pebbleio

import "golang.org/x/sys/unix"

// Uncache has the next read of some synced bytes go to the disk, and not to memory. A size of 0 reaches to the end.
func Uncache(f interface{ Fd() uintptr }, offset, size int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, size, unix.FADV_DONTNEED) // only advice
}
