package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// ipcObjects lists one column of the System V objects of a kind, in the caller's namespace.
func ipcObjects(kind, column string) (values []int64) {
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

// removeIPC removes the System V objects of an isolated sandbox, which outlive their processes.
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
}

// markName is the variable that names the sandbox of a process which has no namespace to tell by.
const markName = "TESS_SANDBOX="

// killStrays ends the processes of the sandboxes at or below dir, whose supervisors were killed before they could.
func killStrays(dir string) {
	const rounds = 100 // for those that are started meanwhile
	mark := []byte("\x00" + markName + dir + "/")
	for round, found := 0, true; found && round < rounds; round++ {
		found = false
		for _, pid := range numbered("/proc") {
			marked := func() bool {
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
