package stayup

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/sandbox"
)

// firstPipes lists the nameless pipes that the program has as its first step begins, but for its logs. Later it lists none.
func (r *Resident) firstPipes() (pipes []string) {
	if r.served {
		return nil
	}
	r.served = true
	logs := r.Box.Outlets()
	for _, open := range r.Box.Descriptors() {
		pipes = slices.AppendSeq(pipes, maps.Values(open))
	}
	return slices.DeleteFunc(pipes, func(file string) bool { return !strings.HasPrefix(file, "pipe:") || slices.Contains(logs, file) })
}

// printsTo reports whether the process that waits for the next step prints to one of the pipes. A helper of its may.
// A shell takes a moment from asking to waiting. If no process is seen to wait, any counts.
func (r *Resident) printsTo(ctx context.Context, pipes []string) bool {
	const looks, pause = 1000, 2 * time.Millisecond
	asks, steps := r.Box.Inside(r.asks.Name()), r.Box.Inside(r.steps.Name())
	var processes []map[int]string
	for i := 0; i < looks && len(pipes) > 0 && r.Up() && ctx.Err() == nil; i++ {
		processes = r.Box.Descriptors()
		waiting := slices.DeleteFunc(slices.Clone(processes), func(open map[int]string) bool { return !slices.Contains(slices.Collect(maps.Values(open)), steps) })
		if len(waiting) > 0 && !slices.ContainsFunc(waiting, func(open map[int]string) bool { return open[1] == asks || open[1] == "" }) {
			processes = waiting
			break
		}
		time.Sleep(pause)
	}
	return slices.ContainsFunc(processes, func(open map[int]string) bool {
		return slices.Contains(pipes, open[1]) || slices.Contains(pipes, open[2])
	})
}

// dismiss tells a program that waits that there are no more steps, and returns at its end. It is for one that prints
// through a pipe, since a filter such as grep keeps what it has read until then.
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
		return fault.Blame("the program prints through a pipe, which holds its output back, and does not end with $TESS_STEP: take the pipe out, or leave --stay-up out")
	}
	return nil
}
