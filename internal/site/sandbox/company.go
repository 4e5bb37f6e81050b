package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"
)

// A signal that a batch system sends to every process may end a program's child in mid-work, and nobody but the program
// learns how a child ended. What can be known is that there was none: every process that ends is reaped, by the program
// or by the supervisor, and the kernel adds a reaped child's page faults to its parent's.

// AloneSince reports whether the program's first process is known to have been its only one from t to its end.
func (r Result) AloneSince(t time.Time) bool { return r.Company < instantOf(t) }

// company watches a program for the children that it reaps.
type company struct {
	program int
	faults  string // of those children, at the last look
}

// look notes in result if there have been more, and reports whether the program has ended, so that there can be no others.
func (c *company) look(result *Result) (final bool) {
	const state, childFaults, ignored = 0, 8, 30
	fields := statFields(c.program)
	if len(fields) <= ignored {
		return false
	}
	mask, _ := strconv.ParseUint(string(fields[ignored]), 10, 64)
	unreaped := mask>>(syscall.SIGCHLD-1)&1 == 1 // its children would leave no trace
	if faults := string(fields[childFaults]); faults != c.faults || unreaped {
		c.faults, result.Company = faults, now()
	}
	return string(fields[state]) == "Z"
}

// reapProgram collects the program if it has ended already.
func (c *company) reapProgram(result *Result) bool {
	final, ended := c.look(result), reapProgram(c.program, result)
	if ended && !final {
		result.Company = now()
	}
	return ended
}

// statFields returns what follows the name in a process's stat, or nothing if it has gone.
func statFields(pid int) [][]byte {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
}
