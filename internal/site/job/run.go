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
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/pace"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
	"example.org/tess/internal/syntax/units"
)

// ending is how a run of the program ended by itself.
type ending struct {
	sandbox.Result
	pace.Summary
	cutShort  syscall.Signal // the signal of ours that may have ended it before its work was done
	lastWords string         // the last line on its stderr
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
	f := fault.Blame("the program %s", e.how())
	if e.StartError != "" {
		f.Reason = e.StartError
	} else if e.lastWords != "" {
		f.Reason += ": " + e.lastWords
	}
	f.ExitCode = e.code()
	return f
}

// run runs the program once in the populated sandbox. If saveAfter is not zero the
// program is asked to save within that much work, and gets SIGTERM on notice. It returns an error
// whenever nothing that the run wrote can be trusted, whatever its exit code.
func (a *Attempt) run(ctx context.Context, args []string, saveAfter time.Duration) (ending, error) {
	return a.runWith(ctx, args, saveAfter, func(ctx context.Context, cmd sandbox.Command) (sandbox.Result, error) {
		cmd, err := a.setup.inImage(a.box, cmd)
		if err != nil {
			return sandbox.Result{}, err
		}
		return a.box.Run(ctx, cmd)
	})
}

// runWith is run, with another way to have the command carried out.
func (a *Attempt) runWith(ctx context.Context, args []string, saveAfter time.Duration,
	carryOut func(context.Context, sandbox.Command) (sandbox.Result, error),
) (ending, error) {
	if err := context.Cause(ctx); err != nil {
		return ending{}, err
	}
	if err := a.listInputs(); err != nil {
		return ending{}, err
	}
	ctx, kill := context.WithCancelCause(ctx)
	defer kill(nil)
	if err := signalled(a.box, trace.Signalled); err != nil {
		return ending{}, err
	}
	if !a.resident.Up() {
		a.runner.debuggers.prepare(a.box, a.b, &a.views)
		a.box.NotesSystem = a.reusing.notesSystem()
	}
	a.progress.Untraced = a.progress.Untraced || !a.box.Traces()
	record := a.startRecord(ctx)
	w, err := a.newWatch(saveAfter, record)
	if err != nil {
		return ending{}, err
	}
	defer w.live.close()
	defer a.inputs.Begin(kill)()
	defer func() {
		if !a.resident.Up() {
			a.inputs.End()
		}
	}()
	a.stopped = a.inputs.StopAt(w.pace.Until()) || a.stopped
	before := a.stderr.Mark().Written
	until := w.pace.Until()
	var watching sync.WaitGroup
	watching.Go(func() {
		if err := fault.Catch(func() error { return w.loop(ctx) }); err != nil {
			kill(cmp.Or(fault.Catch(a.inputs.Failure), err)) // a spoilt run is not to blame for what it went on to do
		}
	})
	watching.Go(func() { a.watchMounts(w.done, kill) })
	if a.setup.software != nil {
		watching.Go(func() { a.watchSoftware(w.done, kill) })
	}
	memory := a.b.GetNeeds().GetResources().GetMemoryBytes()
	a.meter.Begins()
	var result sandbox.Result
	err = fault.Catch(func() (err error) { // so that its watchers end
		result, err = carryOut(ctx, sandbox.Command{
			Args: args, Env: a.env, Memory: memory, Disk: a.promised, Threads: a.plan.MostThreads(), Cores: a.plan.Cores(), Until: until,
			Stdout: a.stdout, Stderr: a.stderr, Steering: w.steering,
		})
		return err
	})
	close(w.done)
	watching.Wait()
	a.inputs.Settle(ctx)
	a.meter.Ran(result)
	end := ending{Result: result, Summary: w.pace.End(), lastWords: a.stderr.LastLine(before)}
	if result.Terminated {
		end.cutShort = syscall.SIGTERM
	}
	if end.Signalled && result.Signal == w.signal {
		end.cutShort = result.Signal
	}
	a.startProbation()
	if ctx.Err() != nil {
		return end, context.Cause(ctx)
	}
	a.reusing.noteSite()
	claimsSave := saveAfter > 0 && end.ExitCode == exitSaved
	switch err := cmp.Or(err, record.check(end.code() != 0 && !claimsSave)); {
	case result.OutOfMemory && (err == nil || errors.Is(err, errSignalled)): // the kernel kills the supervisor too
		return end, fault.New(api.Outcome_OUTCOME_OUT_OF_MEMORY, "the program passed its %s of memory (--memory)", units.Size(memory).Human())
	case err != nil:
		return end, err
	case !claimsSave && a.box.Signalled():
		return end, signalled(a.box, trace.Signalled)
	case result.Breach != "":
		return end, fault.Blame("the program %s", result.Breach)
	case result.StartError != "":
		fmt.Fprintln(a.stderr, "tess:", result.StartError)
	case !a.box.Traces() && end.killedFromOutside() && a.opts.Notice.comesSoon():
		return end, fault.Reclaimed()
	}
	return end, nil
}
