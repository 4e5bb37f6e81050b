package sandbox

import (
	"fmt"
	"os"
	"slices"
)

// program returns the first process of the running program, if that has been started.
func (c *Sandbox) program() (pid int, started bool) {
	// Orphans go to the supervisor's first thread, and follow the program if that is its child too.
	var all []int
	for _, thread := range slices.Backward(numbered(fmt.Sprintf("/proc/%d/task", c.supervisor.Pid))) {
		all = append(all, children(c.supervisor.Pid, thread)...)
	}
	if len(all) == 0 {
		return 0, false
	}
	runtime := all[0]
	if !c.contained.Load() {
		return runtime, true
	}
	// The runtime's helpers keep its root, and the child that will be the program is a copy of it until then.
	differs := func(pid int, link string) bool {
		own, ownErr := os.Stat(fmt.Sprintf("/proc/%d/%s", pid, link))
		parents, parentsErr := os.Stat(fmt.Sprintf("/proc/%d/%s", runtime, link))
		return ownErr == nil && parentsErr == nil && !os.SameFile(own, parents)
	}
	for _, pid := range below(runtime) {
		if differs(pid, "root") && differs(pid, "exe") {
			return pid, true
		}
	}
	return 0, false
}
