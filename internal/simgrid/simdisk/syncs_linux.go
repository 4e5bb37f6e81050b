package simdisk

import (
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are seccomp_notif and seccomp_notif_resp of linux/seccomp.h.
type (
	call struct {
		id   uint64
		_    [24]byte
		args [6]uint64
	}
	answer struct {
		id uint64
		_  [16]byte // a result of 0, and no error
	}
)

// Intercept takes over this process's syncs, for as long as it lives. Call it once, outside any synctest bubble.
func Intercept() (*Disks, error) {
	const is, give = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: is, K: unix.SYS_FSYNC, Jt: 2},
		{Code: is, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: give, K: unix.SECCOMP_RET_ALLOW},
		{Code: give, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	runtime.LockOSThread() // the first setting is a thread's
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return nil, os.NewSyscallError("prctl", err)
	}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH |
		unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV // or Go's signals would have a call made twice
	calls, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
	if errno != 0 {
		return nil, os.NewSyscallError("seccomp", errno)
	}
	_ = unix.IoctlSetInt(int(calls), unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP) // it is only quicker
	d := new(Disks)
	go func() {
		for {
			var c call
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, calls, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&c))); errno == 0 { // or a signal came
				d.synced(uintptr(c.args[0]))
				for errno = unix.EINTR; errno == unix.EINTR; {
					_, _, errno = unix.Syscall(unix.SYS_IOCTL, calls, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer{id: c.id})))
				}
			}
		}
	}()
	return d, nil
}
