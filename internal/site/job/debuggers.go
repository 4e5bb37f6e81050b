package job

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/trace"
)

// A run is untraced only if its user or its site has asked for that, since a fault may then go unseen.

// errDebugger has a run repeated with gdb kept from it. One of its processes had crashed and was lent to gdb, and yet it succeeded.
var errDebugger = errors.New("a debugger has looked at a process that had crashed")

// debugged returns an error for a program that could not be traced throughout. The failure of one that had crashed is as good as any.
func debugged(box *workdir.Box, failed bool) error {
	const remedy = "--env TESS_TRACE=0 runs it untraced, but a stray signal or a brief fault of the disk may then go unseen"
	switch seen := box.SeenOfProgram(); {
	case seen[trace.Untraceable] == trace.Debugger:
		return fault.Blame("the program starts a debugger, strace or LeakSanitizer, which cannot work while tess traces it: %s", remedy)
	case seen.Has(trace.Untraceable): // as on a disk with too little room
		return fmt.Errorf("the program did not finish %s; if it never does, %s", seen[trace.Untraceable], remedy)
	case seen.Has(trace.Lent) && !failed:
		return errDebugger
	}
	return nil
}

// debuggers are the last tasks whose programs have ended with errDebugger here, so that each is started twice only once. It is safe for concurrent use.
type debuggers struct {
	mu    sync.Mutex
	tasks []uint64
}

func (d *debuggers) add(task uint64) {
	const most = 256
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tasks = append(d.tasks[max(len(d.tasks)-most, 0):], task)
}

func (d *debuggers) has(task uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Contains(d.tasks, task)
}

// prepare comes before a program is started, and decides whether it is traced. A task may say no with TESS_TRACE=0, unless its views need that.
func (d *debuggers) prepare(box *workdir.Box, b *api.Binding, v *views) {
	box.NewProgram()
	box.Untraced, box.NoLoans = b.GetProgram().RefusesTracing() && v.traced == nil, d.has(b.GetId().GetTask())
}
