package stayup

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/syntax/cmdline"
)

// A program that stays up never ends, so a filter behind it keeps what it has read, and a wrapper never gets to its next line.
// Such a program is let end after each step.

// firstProcesses lists the program's as its first step begins. Later it lists none.
func (r *Resident) firstProcesses() []*sandbox.Process {
	if r.served {
		return nil
	}
	r.served = true
	return r.Box.Processes()
}

// mustEnd reports whether more may come of a step once the process has ended that waits for the next.
// A shell takes a moment from asking to waiting. If no process is seen to wait, any counts.
func (r *Resident) mustEnd(ctx context.Context, before []*sandbox.Process) bool {
	const looks, pause = 1000, 2 * time.Millisecond
	asks, steps := r.Box.Inside(r.asks.Name()), r.Box.Inside(r.steps.Name())
	waits := func(p *sandbox.Process) bool { return slices.Contains(slices.Collect(maps.Values(p.Open)), steps) }
	var suspects []*sandbox.Process
	for i := 0; i < looks && len(before) > 0 && r.Up() && ctx.Err() == nil; i++ {
		suspects = r.Box.Processes()
		waiting := slices.DeleteFunc(slices.Clone(suspects), func(p *sandbox.Process) bool { return !waits(p) })
		if len(waiting) > 0 && !slices.ContainsFunc(suspects, func(p *sandbox.Process) bool { return p.Open[1] == asks }) {
			suspects = waiting
			break
		}
		time.Sleep(pause)
	}
	return slices.ContainsFunc(suspects, func(p *sandbox.Process) bool {
		for p.Parent != nil && !slices.ContainsFunc(before, func(old *sandbox.Process) bool { return old.ID == p.ID }) {
			p = p.Parent // for which it only reads the step
		}
		return p.Piped || isWrapped(p, waits)
	})
}

// isWrapped reports whether some process above p may do more when that has ended.
func isWrapped(p *sandbox.Process, waits func(*sandbox.Process) bool) bool {
	for ; p.Parent != nil; p = p.Parent {
		helper := waits(p.Parent) && !cmdline.IsShell(p.Parent.Args) // which has inherited the pipe
		if !helper && !cmdline.EndsWith(p.Parent.Args, p.Args, p.Parent.Script) {
			return true
		}
	}
	return !p.First
}

// dismiss tells a program that waits that there are no more steps, and returns at its end.
func (r *Resident) dismiss(ctx context.Context, steering <-chan sandbox.Steer) error {
	r.steps.Close()
	go func() {
		// A program that opens the pipe only now waits for a writer, and finds the end once that has gone.
		for ; r.Up(); time.Sleep(time.Millisecond) {
			if fd, err := unix.Open(r.steps.Name(), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC|unix.O_NOFOLLOW, 0); err == nil {
				_ = unix.Close(fd)
			}
		}
	}()
	if r.waiting = r.await(ctx, steering); r.waiting {
		return fault.Blame("the program prints through a pipe or has a wrapper, so it must exit when $TESS_STEP ends: have it do that, or start it with exec and no pipe")
	}
	return nil
}
