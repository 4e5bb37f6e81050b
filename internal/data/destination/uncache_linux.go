package destination

import (
	"os"

	"golang.org/x/sys/unix"
)

// uncache has the next read of a synced file come from its disk or server.
func uncache(f *os.File) { _ = unix.Fadvise(fd(f), 0, 0, unix.FADV_DONTNEED) }
