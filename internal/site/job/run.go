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
	"example.org/tess/internal/units"
)

// signalSkew is how long after a job's processes the pilot may get a signal that was sent to them all.
const signalSkew = 250 * time.Millisecond

// ending is how a run of the program ended by itself.
type ending struct {
	sandbox.Result
	afterSignal time.Duration // how long it ran on after our SIGTERM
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

// run runs the program once in the furnished cell. If saveAfter is not zero the
// program gets SIGTERM after that much work, or on notice. It returns an error
// whenever nothing that the run wrote can be trusted, whatever its exit code.
func (a *Attempt) run(ctx context.Context, args []string, saveAfter time.Duration) (ending, error) {
	if err := context.Cause(ctx); err != nil {
		return ending{}, err
	}
	ctx, kill := context.WithCancelCause(ctx)
	defer kill(nil)
	w := &watch{a: a, saveAfter: saveAfter, kill: kill, terminate: make(chan struct{}), done: make(chan struct{})}
	endReads := a.inputs.begin(func(err error) {
		// A program that is told to stop may well abandon a read.
		if !errors.Is(err, stream.ErrGaveUp) || !w.terminated() {
			kill(err)
		}
	})
	before := a.stderr.mark().written
	var watching sync.WaitGroup
	watching.Go(w.loop)
	memory := a.b.GetNeeds().GetResources().GetMemoryBytes()
	result, err := a.cell.Run(ctx, a.inImage(sandbox.Command{
		Args: args, Env: a.env, Memory: memory, Stdout: a.stdout, Stderr: a.stderr, Terminate: w.terminate,
	}))
	close(w.done)
	watching.Wait()
	endReads()
	a.meter.ran(result)
	end := ending{Result: result, afterSignal: w.afterSignal, lastWords: a.stderr.lastLine(before)}
	switch {
	case ctx.Err() != nil:
		return end, context.Cause(ctx)
	case err != nil:
		return end, err
	case result.OutOfMemory:
		return end, failf(api.Outcome_OUTCOME_OUT_OF_MEMORY, "the program passed its %s of memory (--memory)", units.Size(memory).Human())
	case result.StartError != "":
		fmt.Fprintln(a.stderr, "tess:", result.StartError)
	case a.cell.DiskFull(): // a program may not have noticed that its output was cut short
		a.nextDiskCheck = time.Time{}
		return end, cmp.Or(a.checkDisk(), errors.New("the machine's disk is full"))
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

// watch holds a run to its time and disk, and asks it to save.
type watch struct {
	a         *Attempt
	saveAfter time.Duration
	kill      context.CancelCauseFunc
	terminate chan struct{}
	done      chan struct{}

	worked      time.Duration // neither stalled on a read nor frozen
	afterSignal time.Duration
}

func (w *watch) terminated() bool {
	select {
	case <-w.terminate:
		return true
	default:
		return false
	}
}

func (w *watch) loop() {
	limit := api.Duration(w.a.b.GetNeeds().GetTimeS())
	var notice <-chan struct{}
	if w.saveAfter > 0 {
		notice = w.a.opts.Notice.Given
	}
	for {
		nap := time.Second
		if limit > 0 {
			nap = min(nap, limit-w.a.ran)
		}
		if w.saveAfter > 0 && !w.terminated() {
			nap = min(nap, w.saveAfter/2, w.saveAfter-w.worked)
		}
		woken, over := w.sleep(max(nap, 5*time.Millisecond), notice)
		if over {
			return
		}
		if !w.terminated() && (woken || w.saveAfter > 0 && w.worked >= w.saveAfter) {
			notice = nil
			close(w.terminate)
		}
		if limit > 0 && w.a.ran >= limit {
			w.kill(failf(api.Outcome_OUTCOME_OUT_OF_TIME, "the job ran for longer than its %s (--time)", units.Duration(limit).Human()))
			return
		}
		if err := w.a.checkDisk(); err != nil {
			w.kill(err)
			return
		}
	}
}

// sleep waits for nap, a notice or the run's end, and counts the time that the program could use.
func (w *watch) sleep(nap time.Duration, notice <-chan struct{}) (woken, over bool) {
	start, stalled := time.Now(), w.a.meter.stalled()
	select {
	case <-time.After(nap):
	case <-notice:
		woken = true
	case <-w.done:
		over = true
	}
	// Far more time than was asked for means that the machine was frozen.
	worked := max(min(time.Since(start), nap+nap/2)-(w.a.meter.stalled()-stalled), 0)
	w.worked += worked
	w.a.ran += worked
	if w.terminated() {
		w.afterSignal += worked
	}
	return woken, over
}

// checkDisk compares what the job has written with what it asked for. It looks
// about as often as the rest could be filled, and for at most 2% of the time.
func (a *Attempt) checkDisk() error {
	const fillRate = 200e6 // bytes a second
	limit, start := a.b.GetNeeds().GetResources().GetDiskBytes()-a.inputs.bytes, time.Now()
	if limit <= 0 || start.Before(a.nextDiskCheck) {
		return nil
	}
	used := a.cell.DiskUsed() - a.b.GetBundle().GetFile().GetSize() - int64(len(a.sent))*4096
	for _, outputs := range a.done {
		for _, f := range outputs {
			used += f.size
		}
	}
	a.nextDiskCheck = start.Add(max(api.Duration(min(float64(limit-used)/fillRate, 30)), 50*time.Since(start)))
	if used > limit {
		return failf(api.Outcome_OUTCOME_OUT_OF_DISK, "the job wrote more than its %s of disk (--disk)", units.Size(limit).Human())
	}
	return nil
}
