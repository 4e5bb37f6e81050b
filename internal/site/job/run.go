package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
	"example.org/tess/internal/syntax/units"
)

// signalSkew is how long after a job's processes the pilot may get a signal that was sent to them all.
const signalSkew = 250 * time.Millisecond

// ending is how a run of the program ended by itself.
type ending struct {
	sandbox.Result
	afterSignal time.Duration  // how long it ran on after our SIGTERM
	cutShort    syscall.Signal // the signal of ours that may have ended it before its work was done
	liveSaves   int
	position    time.Duration // see pace
	lastWords   string        // the last line on its stderr
}

// code is the exit code as a shell would give it.
func (e ending) code() int {
	if e.Signal != 0 {
		return 128 + int(e.Signal)
	}
	return e.ExitCode
}

func (e ending) how() string {
	if e.Signal != 0 {
		return fmt.Sprintf("was killed by %s (%s)", unix.SignalName(e.Signal), e.Signal)
	}
	return fmt.Sprintf("exited with code %d", e.ExitCode)
}

// failure is nil for a clean exit.
func (e ending) failure() error {
	if e.code() == 0 {
		return nil
	}
	f := blame("the program %s", e.how())
	if e.StartError != "" {
		f.reason = e.StartError
	} else if e.lastWords != "" {
		f.reason += ": " + e.lastWords
	}
	f.exitCode = e.code()
	return f
}

// run runs the program once in the populated sandbox. If saveAfter is not zero the
// program is asked to save within that much work, and gets SIGTERM on notice. It returns an error
// whenever nothing that the run wrote can be trusted, whatever its exit code.
func (a *Attempt) run(ctx context.Context, args []string, saveAfter time.Duration) (ending, error) {
	return a.runWith(ctx, args, saveAfter, func(ctx context.Context, cmd sandbox.Command) (sandbox.Result, error) {
		return a.box.Run(ctx, a.inImage(cmd))
	})
}

// runWith is run, with another way to have the command carried out.
func (a *Attempt) runWith(ctx context.Context, args []string, saveAfter time.Duration,
	carryOut func(context.Context, sandbox.Command) (sandbox.Result, error),
) (ending, error) {
	// The time that a new sandbox takes is not the program's.
	if err := cmp.Or(a.box.Ready(), context.Cause(ctx)); err != nil {
		return ending{}, err
	}
	ctx, kill := context.WithCancelCause(ctx)
	defer kill(nil)
	w, err := a.newWatch(saveAfter)
	if err != nil {
		return ending{}, err
	}
	defer w.live.close()
	endReads := a.inputs.begin(func(err error) {
		// A program that is told to stop may well abandon a read.
		if !errors.Is(err, stream.ErrGaveUp) || !w.terminated.Load() {
			kill(err)
		}
	})
	before := a.stderr.mark().written
	until := w.until
	var watching sync.WaitGroup
	watching.Go(func() {
		if err := w.loop(ctx); err != nil {
			kill(err)
		}
	})
	memory := a.b.GetNeeds().GetResources().GetMemoryBytes()
	result, err := carryOut(ctx, sandbox.Command{
		Args: args, Env: a.env, Memory: memory, Until: until,
		Stdout: a.stdout, Stderr: a.stderr, Steering: w.steering,
	})
	close(w.done)
	watching.Wait()
	endReads()
	a.meter.ran(result)
	end := ending{Result: result, afterSignal: w.afterSignal, position: w.reached(), lastWords: a.stderr.lastLine(before)}
	if result.Terminated {
		end.cutShort = syscall.SIGTERM
	}
	if w.live != nil {
		end.liveSaves = w.live.taken
		if w.signalled && result.Signal == w.live.signal {
			end.cutShort = result.Signal
		}
	}
	switch err := cmp.Or(err, intact(a.shown...)); {
	case ctx.Err() != nil:
		return end, context.Cause(ctx)
	case err != nil:
		return end, err
	case result.OutOfMemory:
		return end, failf(api.Outcome_OUTCOME_OUT_OF_MEMORY, "the program passed its %s of memory (--memory)", units.Size(memory).Human())
	case result.StartError != "":
		fmt.Fprintln(a.stderr, "tess:", result.StartError)
	case a.box.DiskFull(): // a program may not have noticed that its output was cut short
		a.nextDiskCheck = time.Time{}
		return end, cmp.Or(a.checkDisk(), fmt.Errorf("the machine's disk is full: %w", syscall.ENOSPC))
	}
	if a.signalledFromOutside(end) && (saveAfter == 0 || end.ExitCode != exitSaved) {
		return end, reclaimed()
	}
	return end, nil
}

// signalledFromOutside reports whether the run ended because a batch system
// signalled every process of the pilot's, as Slurm does.
func (a *Attempt) signalledFromOutside(end ending) bool {
	if !end.Disturbed && (end.Terminated || end.code() != 128+int(syscall.SIGTERM)) {
		return false
	}
	select {
	case <-a.opts.Notice.Given:
		return true
	case <-time.After(signalSkew):
		return false
	}
}
