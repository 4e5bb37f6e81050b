package sandbox

import (
	"context"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// roomLook is how often a supervisor looks at the disk while its program runs. The pilot
// looks more closely, but programs go on while it is paused or late, and so does their supervisor.
const roomLook = 50 * time.Millisecond

// DiskRoom returns how many more bytes the file system under the sandbox takes until it has next to no room left,
// for bytes or for files. It may be called during Run.
func (c *Sandbox) DiskRoom() int64 { return roomAt(c.dir) }

func roomAt(dir string) int64 {
	var fs unix.Statfs_t
	switch {
	case unix.Statfs(dir, &fs) != nil:
	case fs.Files > 0 && fs.Ffree < 16:
		return 0
	case fs.Blocks > 0:
		return max(int64(fs.Bavail)*fs.Bsize-1<<20, 0)
	}
	return math.MaxInt64
}

// watchRoom is the supervisor's part, for a program whose calls it does not see. Until stop is called, it raises an alarm
// if the disk under dir fills. stop takes a last look, since the program's last write may have filled it.
func watchRoom(dir string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	full := func() bool {
		room := roomAt(dir)
		if room == 0 {
			raise(trace.DiskFailed, "no space was left")
		}
		return room == 0
	}
	go func() {
		for {
			select {
			case <-time.After(roomLook):
				if full() {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	return func() {
		cancel()
		full()
	}
}
