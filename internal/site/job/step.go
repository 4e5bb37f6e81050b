package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.org/tess/internal/site/stream"
)

// exitSaved is how a program says that it has written its state and wants to be started again.
const exitSaved = 85

var errSavesLost = errors.New("each time the program left a read that the caches had held up, so it is now asked to save less often")

// runStep runs the program for the steps from step up to end, through all its saves and restarts, and returns its outputs.
func (a *Attempt) runStep(ctx context.Context, step, end int) ([]file, error) {
	a.saver.warm()
	return a.runUnstopped(ctx, func() ([]file, error) { return a.tryStep(ctx, step, end) })
}

func (a *Attempt) tryStep(ctx context.Context, step, end int) ([]file, error) {
	if a.plan.staysUp() {
		return a.runResident(ctx, step, end)
	}
	args, err := a.plan.command(step, a.inputs.Name, a.counted.placeholders(step, end)...)
	if err != nil {
		return nil, err
	}
	if a.b.GetProgram().GetCheckpoint() == "" {
		err = a.runOnce(ctx, args, a.b.GetProgram().GetResult())
	} else {
		err = a.runSaving(ctx, args)
	}
	if err != nil {
		return nil, err
	}
	return a.collectStep(step)
}

// runOnce runs a program that does not save, in a clean directory. A merge names its result.
func (a *Attempt) runOnce(ctx context.Context, args []string, result string) error {
	if err := a.populate(nil); err != nil {
		return err
	}
	if result != "" {
		if err := a.box.makeWayFor(result); err != nil {
			return err
		}
	}
	end, err := a.run(ctx, args, 0)
	if err != nil {
		return err
	}
	return end.failure()
}

// runSaving runs a program that saves its own state. Every start is from an empty
// sandbox and the last save, so it behaves alike whether or not it has moved.
func (a *Attempt) runSaving(ctx context.Context, args []string) error {
	for series := a.pace.Begin(); ; {
		if err := a.populate(a.state); err != nil {
			return err
		}
		if a.pace.TimesStart() {
			_, err := a.run(ctx, args, a.pace.Every)
			a.pace.Barren++
			return cmp.Or(err, errStopped) // however it ends, it is to start again
		}
		end, err := a.run(ctx, args, series.Interval())
		saved := false
		if err == nil && end.ExitCode == exitSaved {
			saved, err = a.keepState(end)
		}
		switch {
		case errors.Is(err, stream.ErrGaveUp) && end.Terminated && end.ExitCode == exitSaved && !a.opts.Notice.given():
			if series.Lost() {
				a.meter.noteUnsaved(errSavesLost)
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
			a.position = end.Position
			return end.failure()
		case a.opts.Notice.given(): // it may have had no time to get anywhere
		case series.Missed(miss{
			Ran: a.ran - a.restartPoint.ran, AfterSignal: end.AfterSignal, HasState: len(a.state) > 0,
			CutShort: end.cutShort != 0, Claimed: end.ExitCode == exitSaved, Clean: end.ExitCode == 0,
		}):
			return end.didNotSave(a.b.GetProgram().GetCheckpoint())
		default:
			a.fallBack() // whatever it wrote since its last save may be partial
		}
		if a.opts.Notice.given() {
			return reclaimed()
		}
	}
}

func (e ending) didNotSave(path string) error {
	f := blame("the program %s after SIGTERM, so its output may be partial: with --checkpoint it must save its state and exit %d", e.how(), exitSaved)
	if e.ExitCode == exitSaved {
		f = blame("the program exited %d without changing its state in %s", exitSaved, path)
	} else if !e.Terminated {
		f = blame("the program %s: it must catch its --save-signal", e.how())
	}
	f.exitCode = e.code()
	return f
}

// keepState takes the state that a program has just written and saves it. It reports whether the run got anywhere.
func (a *Attempt) keepState(end ending) (bool, error) {
	state, err := a.spool.listState(a.box, a.b.GetProgram().GetCheckpoint())
	if err != nil {
		return false, fmt.Errorf("checkpoint: %w", err)
	}
	changed, err := differ(a.state, state)
	if err == nil && changed && len(state) > 0 {
		a.advance(state, end.Position)
		return true, nil
	}
	a.spool.drop(state)
	return end.LiveSaves > 0, err
}

// populate empties the sandbox, and puts in what was sent and the given state.
func (a *Attempt) populate(state []file) error {
	if err := a.box.putSent(a.bundle); err != nil || a.b.GetProgram().GetCheckpoint() == "" {
		return err
	}
	return restore(a.box, a.b.GetProgram().GetCheckpoint(), state)
}
