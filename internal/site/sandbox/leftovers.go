package sandbox

import (
	"bytes"
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ipcObjects lists one column of the System V objects of a kind, in the caller's namespace.
func ipcObjects(kind, column string) (values []int64) {
	if noIPC(kind) {
		return nil
	}
	text, _ := os.ReadFile("/proc/sysvipc/" + kind) // some kernels have none
	head, rows, _ := strings.Cut(string(text), "\n")
	at := slices.Index(strings.Fields(head), column)
	for row := range strings.Lines(rows) {
		if fields := strings.Fields(row); at >= 0 && at < len(fields) {
			value, _ := strconv.ParseInt(fields[at], 10, 64)
			values = append(values, value)
		}
	}
	return values
}

// noIPC reports whether the kernel counts no System V objects of a kind. To ask costs a fiftieth of what listing them does.
func noIPC(kind string) bool {
	const shmInfo, semInfo, msgInfo = 14, 19, 12
	var info [16]int32 // struct shm_info, seminfo or msginfo
	var errno unix.Errno
	count := &info[0] // used_ids, or msgpool
	switch kind {
	case "shm":
		_, _, errno = unix.Syscall(unix.SYS_SHMCTL, 0, shmInfo, uintptr(unsafe.Pointer(&info)))
	case "msg":
		_, _, errno = unix.Syscall(unix.SYS_MSGCTL, 0, msgInfo, uintptr(unsafe.Pointer(&info)))
	default:
		_, _, errno = unix.Syscall6(unix.SYS_SEMCTL, 0, 0, semInfo, uintptr(unsafe.Pointer(&info)), 0, 0)
		count = &info[7] // semusz
	}
	return errno == 0 && *count == 0
}

// queuesDir lists an isolated sandbox's POSIX message queues.
const queuesDir = "/dev/mqueue"

// removeIPC removes the System V objects and message queues of an isolated sandbox, which outlive their processes.
func removeIPC() {
	for _, id := range ipcObjects("shm", "shmid") {
		_, _ = unix.SysvShmCtl(int(id), unix.IPC_RMID, nil) // the supervisor may remove any
	}
	for _, id := range ipcObjects("sem", "semid") {
		_, _, _ = unix.Syscall(unix.SYS_SEMCTL, uintptr(id), 0, unix.IPC_RMID)
	}
	for _, id := range ipcObjects("msg", "msqid") {
		_, _, _ = unix.Syscall(unix.SYS_MSGCTL, uintptr(id), unix.IPC_RMID, 0)
	}
	queues, _ := os.ReadDir(queuesDir) // some kernels have none
	for _, queue := range queues {
		_ = os.Remove(filepath.Join(queuesDir, queue.Name()))
	}
}

// markName is the variable that names the sandbox of a process which has no namespace to tell by.
const markName = "TESS_SANDBOX="

// A program may drop its environment, so the processes of a sandbox also inherit a number, as their hard RLIMIT_LOCKS.
// Linux has ignored that limit since 2.4.25. Its low bits are the sandbox's serial, and the rest stand for the folder above.
const serialBits = 24

func hostNumber(dir string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(dir))
	return (hash.Sum64()>>2 | 1<<62) >> serialBits
}

func sandboxNumber(dir string) uint64 {
	serial, _ := strconv.ParseUint(filepath.Base(dir), 10, 64) // no sandbox has serial 0
	return hostNumber(filepath.Dir(dir))<<serialBits | serial%(1<<serialBits)
}

// number marks a supervisor, and so all that it will start.
func number(pid int, dir string) {
	n := sandboxNumber(dir)
	_ = unix.Prlimit(pid, unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: n, Max: n}, nil) // where a site has lowered it, the variable is left
}

// killStrays ends the processes of the sandboxes at or below dir, whose supervisors were killed before they could.
func killStrays(dir string) {
	const rounds = 100 // for those that are started meanwhile
	mark := []byte("\x00" + markName + dir + "/")
	for round, found := 0, true; found && round < rounds; round++ {
		found = false
		for _, pid := range numbered("/proc") {
			marked := func() bool {
				var limit unix.Rlimit
				if unix.Prlimit(pid, unix.RLIMIT_LOCKS, nil, &limit) == nil && (limit.Max == sandboxNumber(dir) || limit.Max>>serialBits == hostNumber(dir)) {
					return true
				}
				env, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid)) // another account's is closed
				return bytes.Contains(append([]byte{0}, env...), mark)
			}
			if !marked() {
				continue
			}
			process, _ := os.FindProcess(pid) // a handle, so that the id cannot pass to another after the second look
			found = marked() && process.Kill() == nil || found
			_ = process.Release()
		}
	}
}
