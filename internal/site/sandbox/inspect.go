package sandbox

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"time"
)

func (c supervised) Usage() (cpu time.Duration, memory int64) {
	const tick = time.Second / 100 // USER_HZ, on every architecture that tess runs on
	pids := below(c.supervisor.Pid)
	for _, pid := range pids {
		if fields := statFields(pid); len(fields) > 14 { // a process that has gone is counted in its parent
			for _, field := range fields[11:15] { // utime, stime, cutime and cstime
				ticks, _ := strconv.ParseInt(string(field), 10, 64)
				cpu += time.Duration(ticks) * tick
			}
		}
		status, _ := readFields(pid, "status")
		memory = max(memory, status.bytes("VmHWM:"))
	}
	return cpu, max(memory, measure(pids, 0, 0).memory)
}

func (c supervised) Writing() []fs.FileInfo {
	return openFiles(below(c.supervisor.Pid), func(link string) bool {
		info, err := os.Lstat(link) // its own mode says how the file was opened
		return err == nil && info.Mode()&0o200 != 0
	})
}

// statFields returns what follows the name in a process's stat, or nothing if it has gone.
func statFields(pid int) [][]byte {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
}
