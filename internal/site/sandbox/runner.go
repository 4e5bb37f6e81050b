package sandbox

import (
	"context"
	"io/fs"
	"syscall"
	"time"
)

// A Runner is the part of a sandbox that has processes. All but Run may be called during Run.
type Runner interface {
	// Run runs cmd and returns once it and every process it started are gone.
	// Cancelling ctx kills them. One that outlasts SIGKILL is left behind, with an error.
	// An error means that the sandbox failed, not the program.
	Run(ctx context.Context, cmd Command) (Result, error)
	// Usage returns the CPU time that the running program's processes have used, and the memory that the
	// largest of them has held at most or that all hold now.
	Usage() (cpu time.Duration, memory int64)
	// Writing lists the regular files that they have open for writing, as far as the pilot may see them.
	Writing() []fs.FileInfo
	// Processes lists them, without their container's runtime.
	Processes() []*Process
	// Listens reports whether the program is ready for the signal: it has a handler, or takes it with sigwait or signalfd.
	Listens(signal syscall.Signal) bool
}

// supervised is the Runner of real programs.
type supervised struct{ *Sandbox }

// Run runs cmd, as a Runner does.
func (c *Sandbox) Run(ctx context.Context, cmd Command) (Result, error) {
	c.dirty = true
	c.running.Store(true)
	defer c.running.Store(false)
	return c.Runner.Run(ctx, cmd)
}

func (c *Sandbox) startRunner(h *Host, plan []mount) error {
	if h.standIn == nil {
		return c.startSupervisor(h, plan)
	}
	c.Runner, c.ready = h.standIn(c), true
	return nil
}
