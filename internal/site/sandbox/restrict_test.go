package sandbox

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// dropNewCalls makes every system call since Linux 5.0 fail as on an older kernel, for this process and all that it starts.
func dropNewCalls(t *testing.T) {
	banCalls(t, unix.BPF_JGE, unix.SYS_PIDFD_SEND_SIGNAL, seccomp.Fail(unix.ENOSYS), unix.SECCOMP_FILTER_FLAG_TSYNC)
}

// banCalls takes an action on the system calls whose numbers pass a comparison.
func banCalls(t *testing.T, comparison uint16, number, action uint32, flags uintptr) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | comparison | unix.BPF_K, K: number, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: action},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program))); errno != 0 {
		t.Fatal(errno)
	}
}

func TestIsolationOnAnOldKernel(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	shared := t.TempDir()
	for _, dir := range []string{"/with space", "/secret/inner"} {
		must(t, os.MkdirAll(shared+dir, 0o777))
		must(t, unix.Mount("tmpfs", shared+dir, "tmpfs", unix.MS_NOEXEC|unix.MS_NOATIME, ""))
		must(t, os.WriteFile(shared+dir+"/file", []byte("seen"), 0o666))
		t.Cleanup(func() { _ = unix.Unmount(shared+dir, unix.MNT_DETACH) })
	}
	dropNewCalls(t)
	c := acquire(t, newHost(t, Config{Private: shared + "/secret", Mounts: []string{shared}, Hide: []string{shared + "/secret"}}), "ada")
	got := shell(t, c, fmt.Sprintf(`cd %s; cat "with space/file" secret/inner/file
		for dir in . "with space" secret / /etc /sys/fs/cgroup "$HOME"; do (: >"$dir/new") 2>/dev/null && echo " wrote in $dir"; done`, shared))
	if before, after, _ := strings.Cut(got, " wrote in "); before != "seen" || !strings.HasPrefix(after, jobRoot) || strings.Contains(after, "wrote") {
		t.Errorf("the program printed %q", got)
	}
}
