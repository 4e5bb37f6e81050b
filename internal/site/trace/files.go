package trace

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// A place says which arguments of a call name a file.
type place struct {
	folder int // a file descriptor, or cwd
	path   int
}

const cwd = -1

func fileCalls() []call {
	plain, at := place{cwd, 0}, place{0, 1}
	byName := func(arg uint32) []seccomp.Test {
		return []seccomp.Test{seccomp.Not(seccomp.Has(arg, unix.AT_EMPTY_PATH))}
	}
	random := finisher{list: firstBuffer, due: always, least: atomicWrite + 1, rest: func(first [6]uint64, address, size uint64) (uint64, [6]uint64) {
		return unix.SYS_GETRANDOM, [6]uint64{address, size, first[2]}
	}}
	return []call{
		verified(0, atPosition, call{names: strings.Fields("read"), awaits: readable, enter: (*tracer).mayBeFile, leave: finisher{list: oneBuffer, due: readsEndlessly, rest: restBy(unix.SYS_READ), plain: true}.or((*tracer).read)}),
		verified(0, atPosition, call{names: strings.Fields("readv"), awaits: readable, enter: (*tracer).mayBeFile, leave: fills(listedBuffers).or(uses(0))}),
		{names: strings.Fields("recvfrom"), awaits: readable, when: []seccomp.Test{seccomp.Has(3, unix.MSG_WAITALL)}, leave: receives(oneBuffer, 3, streamGoesOn(3)).or(leftUnread(oneBuffer, socketsCause(3)))},
		{names: strings.Fields("recvmsg"), awaits: readable, when: []seccomp.Test{seccomp.Has(2, unix.MSG_WAITALL)}, leave: receives(messageBuffers, 2, plainMessage).or(leftUnread(messageBuffers, socketsCause(2)))},
		{names: strings.Fields("getrandom"), when: []seccomp.Test{seccomp.AtLeast(1, atomicWrite+1)}, leave: random.or(leftUnread(firstBuffer, bySignal))},
		finished("write pwrite64", writes(oneBuffer)),
		finished("writev", writes(listedBuffers)),
		writing("pwritev pwritev2", listedBuffers),
		finished("sendto", sends(oneBuffer, 3), seccomp.AtLeast(2, atomicWrite+1), seccomp.Not(seccomp.Has(3, unix.MSG_DONTWAIT))),
		{names: strings.Fields("sendto"), when: []seccomp.Test{seccomp.Is(5, restMark)}},
		finished("sendmsg", sends(messageBuffers, 2), seccomp.Not(seccomp.Has(2, unix.MSG_DONTWAIT))),
		verified(0, atOffset, call{names: strings.Fields("pread64"), leave: fills(oneBuffer).or(uses(0))}),
		verified(0, atOffset, call{names: strings.Fields("preadv preadv2"), leave: fills(listedBuffers).or(uses(0))}),
		{names: strings.Fields("fsync fdatasync ftruncate ftruncate64"), leave: uses(0)},
		verified(1, atPointer(2), call{names: strings.Fields("sendfile sendfile64"), enter: mutesForSocket(0), leave: uses(0, 1)}),
		verified(0, atPointer(1), call{names: strings.Fields("copy_file_range splice"), enter: mutesForSocket(2), leave: uses(2, 0)}),
		{names: strings.Fields("fallocate"), enter: (*tracer).withinDisk, leave: uses(0)},
		{names: strings.Fields("close"), scope: scope{closes: true}, leave: uses(0)},
		{names: strings.Fields("getdents getdents64"), leave: (*tracer).listed},

		{names: strings.Fields("open"), leave: opens(plain, func(th *thread) int { return th.int(1) })},
		{names: strings.Fields("openat"), leave: opens(at, func(th *thread) int { return th.int(2) })},
		{names: strings.Fields("openat2"), leave: opens(at, func(th *thread) int { return int(peek[uint64](th, th.args[2])) })},
		{names: strings.Fields("execve"), parts: true, enter: executes(plain), leave: names(found, plain)},
		{names: strings.Fields("execveat"), parts: true, enter: executes(at), leave: names(found, at)},
		{names: strings.Fields("creat mkdir mknod truncate truncate64"), leave: names(written, plain)},
		{names: strings.Fields("mkdirat mknodat"), leave: names(written, at)},
		{names: strings.Fields("symlink"), leave: names(written, place{cwd, 1})},
		{names: strings.Fields("symlinkat"), leave: names(written, place{1, 2})},
		{names: strings.Fields("rename link"), leave: moves(plain, place{cwd, 1})},
		{names: strings.Fields("renameat renameat2 linkat"), leave: moves(at, place{2, 3})},
		{names: strings.Fields("unlink rmdir chdir"), leave: names(found, plain)},
		{names: strings.Fields("unlinkat"), leave: names(found, at)},

		{names: strings.Fields("stat stat64 lstat lstat64 access readlink"), leave: names(found, plain)},
		{names: strings.Fields("faccessat faccessat2 readlinkat"), leave: names(found, at)},
		{names: strings.Fields("newfstatat"), when: byName(3), leave: names(found, at)},
		{names: strings.Fields("statx"), when: byName(2), leave: names(found, at)},

		{names: strings.Fields("utime utimes"), enter: setsDate(1)},
		{names: strings.Fields("futimesat utimensat utimensat_time64"), enter: setsDate(2)},

		{names: strings.Fields("io_uring_setup"), parts: true, leave: setsUp("io_uring", true)},
		{names: strings.Fields("io_setup"), leave: setsUp("the kernel's asynchronous I/O", false)},
	}
}

// The tracer never asks a file system about a program's file before something has failed: the one that serves it may be a
// process of the program's, which waits for the tracer. Links in /proc are answered from memory.

// file returns what a thread has open, or nothing if that is unknown.
func (th *thread) file(fd int) string {
	link := "/cwd"
	if fd != unix.AT_FDCWD {
		link = "/fd/" + strconv.Itoa(fd)
	}
	target, _ := os.Readlink("/proc/" + strconv.Itoa(th.id) + link)
	return target
}

// path returns in full, and as the thread knows it, the name that its call was given. It is empty if the call has none.
func (th *thread) path(p place) (path string, known bool) {
	const usual = 256
	var text []byte
	for _, size := range []int{usual, unix.PathMax} {
		read := seccomp.Peek(th.id, th.args[p.path], make([]byte, size))
		if text, _, known = bytes.Cut(read, []byte{0}); known || len(read) < size {
			break
		}
	}
	if !known || len(text) == 0 || text[0] == '/' {
		return string(text), known
	}
	fd := unix.AT_FDCWD
	if p.folder != cwd {
		fd = th.int(p.folder)
	}
	folder := th.file(fd)
	return strings.TrimSuffix(folder, "/") + "/" + string(text), strings.HasPrefix(folder, "/")
}

// text returns an argument that is a string of at most a page, or nothing.
func (th *thread) text(arg int) string {
	return unix.ByteSliceToString(seccomp.Peek(th.id, th.args[arg], make([]byte, unix.PathMax)))
}

// mayBeFile spares a pipeline the second stop of each call.
func (t *tracer) mayBeFile(th *thread) bool {
	return th.reading != reading{} || asPipe(th.standard()) == ""
}

func (t *tracer) withinDisk(th *thread) bool {
	length := th.args[3]
	if th.narrow {
		length = th.args[5]<<32 | th.args[4]
	}
	return t.Disk == 0 || length <= uint64(t.Disk)
}

// uses is for a call whose given arguments are open files.
func uses(args ...int) func(*tracer, *thread, int64) {
	return func(t *tracer, th *thread, result int64) { t.used(th, result, args...) }
}

func (t *tracer) used(th *thread, result int64, args ...int) {
	if result == -int64(unix.EFBIG) {
		t.tooLarge(th)
	}
	if !mayBeFault(result) {
		return
	}
	var failed []int
	for _, arg := range args {
		file := th.file(th.int(arg))
		if isDevice(file) || strings.HasPrefix(file, "socket:") && !isDisks(result) {
			return // the error is that one's
		}
		if file == "" && isDisks(result) || strings.HasPrefix(file, "/") {
			failed = append(failed, th.int(arg))
		}
	}
	if len(failed) > 0 {
		elsewhere := slices.ContainsFunc(failed, func(fd int) bool { return !t.isOwnDisk(fmt.Sprintf("/proc/%d/fd/%d", th.id, fd)) })
		t.failed(th.file(failed[0]), result, elsewhere)
	}
}

func (t *tracer) isOwnDisk(link string) bool {
	var file, own unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, 0, &file) == nil && unix.Statx(unix.AT_FDCWD, t.dir, unix.AT_STATX_DONT_SYNC, 0, &own) == nil &&
		file.Dev_major == own.Dev_major && file.Dev_minor == own.Dev_minor
}

func (t *tracer) read(th *thread, result int64) {
	t.used(th, result, 0)
	t.readSignals(th, result)
	if result >= atomicWrite && uint64(result) < th.args[2] && isEndless(th.file(th.int(0))) {
		leftUnread(oneBuffer, bySignal)(t, th, result)
	}
}

func (t *tracer) listed(th *thread, result int64) {
	t.used(th, result, 0)
	if (t.ledger != nil || t.Passed != nil) && result >= 0 {
		folder := th.file(th.int(0))
		t.record(listed, folder)
		t.pass(t.wayTo(th.id, Way{End: folder, Listed: true}))
	}
}

func opens(p place, flags func(*thread) int) func(*tracer, *thread, int64) {
	return func(t *tracer, th *thread, result int64) {
		kind := found
		if t.ledger != nil && flags(th)&(unix.O_WRONLY|unix.O_RDWR|unix.O_CREAT) != 0 && flags(th)&unix.O_TMPFILE != unix.O_TMPFILE {
			kind = written
		}
		if t.named(th, kind, p, result); result >= 0 && t.follows() {
			t.followOpen(th, int(result))
		}
		if result >= 0 {
			t.together.opened(th, int(result))
		}
		if result >= 0 && flags(th)&unix.O_DIRECT != 0 {
			t.keepCached(th, int(result))
		}
	}
}

// executes notes the name while the memory that holds it is still there.
func executes(p place) func(*tracer, *thread) bool {
	return func(t *tracer, th *thread) bool {
		if t.endsOtherThreads(th); t.ledger == nil && !t.follows() {
			return true
		}
		var known bool
		if th.name, known = th.path(p); !known {
			t.pass(Way{Unknown: closedMemory})
		} else if t.follows() { // with no name it runs an open file
			t.followProgram(th.id, cmp.Or(th.name, "/proc/self/fd/"+strconv.Itoa(th.int(0))))
		}
		return true
	}
}

func names(kind kind, p place) func(*tracer, *thread, int64) {
	return func(t *tracer, th *thread, result int64) { t.named(th, kind, p, result) }
}

// moves takes a missing name for the old one, though it may be the new one's folder.
func moves(from, to place) func(*tracer, *thread, int64) {
	return func(t *tracer, th *thread, result int64) {
		if t.named(th, found, from, result); result == 0 {
			t.named(th, written, to, result)
			t.findSoftware()
		}
	}
}

const closedMemory = "a process has closed its memory to tracers"

// named follows a call that was given a name. kind is its record if it has succeeded.
func (t *tracer) named(th *thread, kind kind, p place, result int64) {
	if result == -int64(unix.EMFILE) {
		t.noFile(th)
	}
	if t.ledger == nil && !t.follows() && !mayBeFault(result) {
		return
	}
	path, known := th.path(p)
	if known && t.follows() && result != -int64(unix.ENAMETOOLONG) {
		t.pass(t.follow(th.id, path, result == -int64(unix.EACCES)))
	}
	if mayBeFault(result) && !isDevice(path) && (syscall.Errno(-result) != unix.EROFS || t.turnedReadOnly()) {
		t.failed(path, result, true) // to find its disk would take another lookup
	}
	switch errno := syscall.Errno(-result); {
	case errno == unix.EFAULT || errno == unix.EBADF || errno == unix.ENAMETOOLONG || isRestart(result):
	case !known && errno != unix.ENOTDIR:
		t.losesSight(closedMemory)
	case !known:
	case errno == unix.ENOENT || errno == unix.ENOTDIR:
		t.record(missing, path)
	case result < 0:
		t.record(found, path)
	default:
		t.record(kind, path)
	}
}

// isRestart reports whether a signal has interrupted a call, which the kernel may then make again.
func isRestart(result int64) bool { return result <= -512 && result >= -516 }

// isDisks reports whether a result is an error that no socket or pipe gives.
func isDisks(result int64) bool {
	return result < 0 && slices.Contains([]syscall.Errno{
		unix.ENOSPC, unix.EDQUOT, unix.EIO, unix.ESTALE, unix.EROFS, unix.EUCLEAN, unix.EREMOTEIO, unix.ENFILE,
	}, syscall.Errno(-result))
}

// mayBeFault adds how a file system tells of a bad checksum, or that its server has gone.
func mayBeFault(result int64) bool {
	return result < 0 && (isDisks(result) || slices.Contains([]syscall.Errno{
		unix.EBADMSG, unix.ENOTCONN, unix.ECONNABORTED, unix.ETIMEDOUT, unix.ESHUTDOWN, unix.EHOSTDOWN,
	}, syscall.Errno(-result)))
}

// IsFault reports whether an error from a file is the machine's.
func IsFault(errno syscall.Errno) bool { return mayBeFault(-int64(errno)) }

// isDevice reports whether a file's errors are part of how it works, as with a terminal or /dev/full.
func isDevice(path string) bool {
	in := func(dir string) bool { return strings.HasPrefix(path, dir) }
	return in("/proc/") || in("/sys/") || in("/dev/") && !in("/dev/shm/")
}

// turnedReadOnly tells a disk that has failed from a mount that was never meant to be written to.
func (t *tracer) turnedReadOnly() bool {
	fd, err := unix.Open(t.dir, unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		_ = unix.Close(fd)
	}
	return errors.Is(err, unix.EROFS)
}

func (t *tracer) failed(path string, result int64, elsewhere bool) {
	event := DiskFailed
	if elsewhere {
		event = FileFailed
	}
	t.tell(event, "%s: %v", cmp.Or(path, "a file"), syscall.Errno(-result))
}

// faulted follows a SIGBUS, which is how a mapped file fails. That is the program's own doing only past the file's end.
func (t *tracer) faulted(th *thread, address uint64) {
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", th.id))
	for line := range strings.Lines(string(maps)) {
		var start, end, offset uint64
		var mode string
		_, _ = fmt.Sscanf(line, "%x-%x %s %x", &start, &end, &mode, &offset)
		_, path, isFile := strings.Cut(strings.TrimSuffix(line, "\n"), " /")
		if !isFile || address < start || address >= end || isDevice("/"+path) {
			continue
		}
		if size, known := cachedSize(th, path); known && address-start+offset < size {
			t.tell(FileFailed, "/%s: a mapped page could not be read or written", path)
		}
	}
}

// cachedSize asks only the kernel's caches. That needs Linux 5.12.
func cachedSize(th *thread, path string) (size uint64, known bool) {
	const cached = 0x20 // RESOLVE_CACHED
	file, err := unix.Openat2(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/root", th.id), &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC})
	if err != nil {
		return 0, false
	}
	defer unix.Close(file)
	if file, err = unix.Openat2(file, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: cached}); err != nil {
		return 0, false
	}
	defer unix.Close(file)
	var stat unix.Statx_t
	err = unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &stat)
	return stat.Size, err == nil
}

// setsDate is for a call whose given argument has the dates, or is zero for the present time.
func setsDate(arg int) func(*tracer, *thread) bool {
	return func(t *tracer, th *thread) bool {
		if th.args[arg] != 0 {
			t.tell(Dated, "")
		}
		return false
	}
}

func setsUp(what string, opensFiles bool) func(*tracer, *thread, int64) {
	return func(t *tracer, _ *thread, result int64) {
		if result >= 0 {
			t.tell(Unseen, "%s", what)
		}
		if result >= 0 && opensFiles {
			t.losesSight("the program uses " + what)
		}
	}
}

// isLocal reports whether dir is on a kind of file system that never puts off a write's error until the file is closed.
func isLocal(dir string) bool {
	const zfs = 0x2fc12fc1
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && slices.Contains([]int64{
		unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, zfs,
	}, fs.Type)
}
