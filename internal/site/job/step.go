package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/pace"
	"example.org/tess/internal/site/stream"
)

// exitSaved is how a program says that it has written its state and wants to be started again.
const exitSaved = 85

var errSavesLost = errors.New("each time the program left a read that the caches had held up, so it is now asked to save less often")

// runStep runs the program for the steps from step up to end, through all its saves and restarts, and returns its outputs.
func (a *Attempt) runStep(ctx context.Context, step, end int) ([]outputs.File, error) {
	a.saver.Warm()
	return a.runUnstopped(ctx, func() ([]outputs.File, error) { return a.tryStep(ctx, step, end) })
}

func (a *Attempt) tryStep(ctx context.Context, step, end int) ([]outputs.File, error) {
	if a.plan.StaysUp() {
		return a.runResident(ctx, step, end)
	}
	args, err := a.stepCommand(step, end)
	if err != nil {
		return nil, err
	}
	switch {
	case a.b.GetProgram().GetCheckpoint() != "":
		err = a.runSaving(ctx, args)
	case a.autoSaves():
		err = a.runImaged(ctx, args, end)
	default:
		err = a.runOnce(ctx, args, a.b.GetProgram().GetResult())
	}
	if err != nil {
		return nil, err
	}
	return a.collectStep(step)
}

func (a *Attempt) stepCommand(step, end int) ([]string, error) {
	return a.plan.Command(step, a.inputs.Name, append(a.counted.Placeholders(step, end), a.plan.Own(step, a.counted, a.friends.trees)...)...)
}

// runOnce runs a program that does not save, in a clean directory. A merge names its result.
func (a *Attempt) runOnce(ctx context.Context, args []string, result string) error {
	if a.forks() {
		return a.runForked(ctx, args, result)
	}
	if err := a.makeWay(result); err != nil {
		return err
	}
	end, err := a.run(ctx, args, 0)
	if err != nil {
		return err
	}
	return end.failure()
}

// makeWay gives a program its clean directory.
func (a *Attempt) makeWay(result string) error {
	if err := a.populate(nil); err != nil || result == "" {
		return err
	}
	return a.box.MakeWayFor(result)
}

// runSaving runs a program that saves its own state. Every start is from an empty
// sandbox and the last save, so it behaves alike whether or not it has moved.
func (a *Attempt) runSaving(ctx context.Context, args []string) error {
	for series := a.pace.Begin(); ; {
		if err := a.populate(a.progress.State); err != nil {
			return err
		}
		if a.pace.TimesStart() {
			_, err := a.run(ctx, args, a.pace.Every)
			a.pace.Barren++
			return cmp.Or(err, pace.ErrStopped) // however it ends, it is to start again
		}
		end, err := a.run(ctx, args, series.Interval())
		saved := false
		if err == nil && end.ExitCode == exitSaved {
			saved, err = a.keepState(end)
		}
		switch {
		case errors.Is(err, stream.ErrGaveUp) && end.Terminated && end.ExitCode == exitSaved && !a.opts.Notice.given():
			if series.Lost() {
				a.meter.NoteUnsaved(errSavesLost)
			}
			a.fallBack()
			if err := a.warmAbandoned(ctx); err != nil {
				return err
			}
		case err != nil:
			return err
		case saved:
			series.Saved()
		case end.cutShort == 0 && end.ExitCode != exitSaved:
			a.progress.Position = end.Position
			return end.failure()
		case a.opts.Notice.given() || a.box.Signalled(): // it may have had no time to get anywhere
		case series.Missed(pace.Miss{
			Ran: a.progress.Ran - a.restartPoint.ran, AfterSignal: end.AfterSignal, HasState: len(a.progress.State) > 0,
			CutShort: end.cutShort != 0, Claimed: end.ExitCode == exitSaved, Clean: end.ExitCode == 0,
		}):
			return end.didNotSave(a.b.GetProgram().GetCheckpoint())
		default:
			a.fallBack() // whatever it wrote since its last save may be partial
		}
		if a.opts.Notice.given() {
			return fault.Reclaimed()
		}
	}
}

func (e ending) didNotSave(path string) error {
	f := fault.Blame("the program %s after SIGTERM, so its output may be partial: with --checkpoint it must save its state and exit %d", e.how(), exitSaved)
	if e.ExitCode == exitSaved {
		f = fault.Blame("the program exited %d without changing its state in %s", exitSaved, path)
	} else if !e.Terminated {
		f = fault.Blame("the program %s: it must catch its --save-signal", e.how())
	}
	f.ExitCode = e.code()
	return f
}

// keepState takes the state that a program has just written and saves it. It reports whether the run got anywhere.
func (a *Attempt) keepState(end ending) (bool, error) {
	state, err := a.spool.ListState(a.box, a.b.GetProgram().GetCheckpoint())
	if err != nil {
		return false, fmt.Errorf("checkpoint: %w", err)
	}
	changed, err := outputs.Differ(a.progress.State, state)
	if err == nil && changed && len(state) > 0 {
		a.advance(state, end.Position, true)
		return true, nil
	}
	a.spool.Drop(state)
	return end.LiveSaves > 0, err
}

// populate empties the sandbox, and puts in what was sent and the given state.
func (a *Attempt) populate(state []outputs.File) error {
	if err := a.box.PutSent(a.setup.bundle); err != nil || a.b.GetProgram().GetCheckpoint() == "" {
		return err
	}
	// A save of release 0.6 does not say how it was made.
	if len(state) > 0 && a.pace.Live && !a.progress.Exited {
		a.progress.Resumed = true
		a.stdout.Seam()
		a.stderr.Seam()
	}
	return outputs.Restore(a.box, a.b.GetProgram().GetCheckpoint(), state)
}
