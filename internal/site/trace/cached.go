package trace

import (
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// Every check of a file that a program was given reads the kernel's cache, which may be right while the device is not. So the program
// must get its bytes from there too. O_DIRECT is taken from such a file, whose reads give the same bytes without it. A clone would
// share the device's blocks, and is refused as it is between two disks, after which programs copy.

func cachedCalls() []call {
	clone := func(request uint32, source func(*thread) int) call {
		return unlessGiven(source, call{names: strings.Fields("ioctl"), when: []seccomp.Test{seccomp.Is(1, request)}, leave: uses()})
	}
	return []call{
		{names: strings.Fields("fcntl fcntl64"), when: []seccomp.Test{seccomp.Is(1, unix.F_SETFL), seccomp.Has(2, unix.O_DIRECT)}, leave: func(t *tracer, th *thread, _ int64) {
			t.keepCached(th, th.int(0))
		}},
		clone(unix.FICLONE, func(th *thread) int { return th.int(2) }),
		clone(unix.FICLONERANGE, func(th *thread) int { return int(peek[int32](th, th.args[2])) }),
		unlessGiven(func(th *thread) int { return th.int(0) }, // which clones where it can
			verified(0, atPointer(1), call{names: strings.Fields("copy_file_range"), scope: scope{clones: true}, leave: uses(2, 0)})),
	}
}

// mayClone reports whether dir is on a kind of file system whose files may share blocks.
func mayClone(dir string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) != nil || !slices.Contains([]int64{unix.EXT4_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.F2FS_SUPER_MAGIC}, fs.Type)
}

// wasGiven reports whether a thread's open file may be one that the program has not made itself.
func (t *tracer) wasGiven(th *thread, fd int) bool {
	var s unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, "/proc/"+strconv.Itoa(th.id)+"/fd/"+strconv.Itoa(fd), unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_BTIME, &s)
	older := s.Mask&unix.STATX_BTIME == 0 || s.Btime.Sec*1e9+int64(s.Btime.Nsec) <= t.began.UnixNano()
	return err == nil && s.Mode&unix.S_IFMT == unix.S_IFREG && (older || t.inputAt(th, fd) != nil) // one that stays up gets new inputs
}

func (t *tracer) keepCached(th *thread, fd int) {
	if !t.wasGiven(th, fd) {
		return
	}
	file, err := th.borrow(fd)
	if err == nil {
		defer unix.Close(file)
		flags, _ := unix.FcntlInt(uintptr(file), unix.F_GETFL, 0) // cannot fail
		_, err = unix.FcntlInt(uintptr(file), unix.F_SETFL, flags&^unix.O_DIRECT)
	}
	if err != nil {
		t.tell(Unchecked, "O_DIRECT: %v", err)
	}
}

// unlessGiven has a call fail with EXDEV if the program was given its source. The call's third argument must be a file or an address.
func unlessGiven(source func(*thread) int, c call) call {
	enter, leave := c.enter, c.leave
	c.enter = func(t *tracer, th *thread) bool {
		if th.refused = t.wasGiven(th, source(th)); th.refused {
			setArgument(th, 2, ^uint64(0))
			return true
		}
		return enter != nil && enter(t, th)
	}
	c.leave = func(t *tracer, th *thread, result int64) {
		switch {
		case !th.refused:
			leave(t, th, result)
		case result >= 0: // the tracer cannot change the calls of an arm program
			t.tell(Unchecked, "a clone")
		default:
			setArgument(th, 2, th.args[2])
			setResult(th, failure(unix.EXDEV))
		}
	}
	return c
}
