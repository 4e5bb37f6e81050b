package job

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/trace"
)

// errDebugger has a run repeated untraced, since a process can have only one tracer.
var errDebugger = errors.New("the program uses a debugger")

// debugged returns that error for a program that was killed as it started a debugger, or as tracing changed what it did. One that had crashed was left to run,
// and its failure is as good as any.
func debugged(box *workdir.Box, failed bool) error {
	if seen := box.SeenOfProgram(); seen.Has(trace.Untraceable) || seen.Has(trace.Lent) && !failed {
		return errDebugger
	}
	return nil
}

// debuggers are the last tasks whose programs have used one here, so that each is started twice only once. It is safe for concurrent use.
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

// prepare comes before a program is started, and decides whether it is traced. A task may say no with TESS_TRACE=0.
func (d *debuggers) prepare(box *workdir.Box, b *api.Binding, log io.Writer) {
	box.NewProgram()
	if b.GetProgram().GetEnv()["TESS_TRACE"] == "0" {
		box.Untraced = true
	} else if box.Traces() && d.has(b.GetId().GetTask()) {
		box.Untraced = true
		fmt.Fprintln(log, "tess: this task uses a debugger or does not finish short writes, so it runs untraced: a brief fault of the disk, or a signal to the program alone, may go unseen")
	}
}
