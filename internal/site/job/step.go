package job

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"example.org/tess/api"
)

const (
	// exitSaved is how a program says that it has written its state and wants to be started again.
	exitSaved = 85

	defaultSaveEvery = 5 * time.Minute
	// A program is blamed for answering SIGTERM with anything but a save once it
	// has done so maxUnsaved times in a row, the last after at least Config.StartTime, or
	// answerTime if it has shown that it can save. One that runs on for an
	// interval and answerTime is taken to ignore the signal.
	maxUnsaved = 3
	answerTime = 30 * time.Second
)

// runStep runs the program for the steps from step up to end, through all its saves and restarts, and returns its outputs.
func (a *Attempt) runStep(ctx context.Context, step, end int) ([]file, error) {
	a.saver.warm()
	a.shown = a.inputs.stamps(step)
	return a.runUnstopped(ctx, func() ([]file, error) { return a.tryStep(ctx, step, end) })
}

func (a *Attempt) tryStep(ctx context.Context, step, end int) ([]file, error) {
	if a.staysUp() {
		return a.runResident(ctx, step, end)
	}
	args, err := a.plan.command(step, a.inputs.name, a.counted.placeholders(step, end)...)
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
		if err := a.makeWayFor(result); err != nil {
			return err
		}
	}
	end, err := a.run(ctx, args, 0)
	if err != nil {
		return err
	}
	return end.failure()
}

func (a *Attempt) saveEvery() time.Duration {
	if every := api.Duration(a.b.GetProgram().GetSaveEveryS()); every > 0 {
		return every
	}
	return defaultSaveEvery
}

// runSaving runs a program that saves its own state. Every start is from an empty
// sandbox and the last save, so it behaves alike whether or not it has moved.
func (a *Attempt) runSaving(ctx context.Context, args []string) error {
	every := a.saveEvery()
	var wasted time.Duration // by the runs since the last save
	slowToStart, lost := false, 0
	if a.timesStart() {
		return a.runForStart(ctx, args)
	}
	for unsaved, interval := 0, every; ; {
		if err := a.populate(a.state); err != nil {
			return err
		}
		end, err := a.run(ctx, args, cmp.Or(a.shortened, interval))
		saved := false
		if err == nil && end.ExitCode == exitSaved {
			saved, err = a.keepState(end)
		}
		switch {
		case end.lostSave(err) && !a.opts.Notice.given():
			if lost++; lost <= mostLostSaves {
				a.shorten(cmp.Or(a.shortened, interval))
			} else {
				a.shortened, interval = 0, 2*interval
				a.meter.noteUnsaved(errSavesLost)
			}
			a.fallBack()
			if err := a.warmAbandoned(ctx); err != nil {
				return err
			}
		case err != nil:
			return err
		case saved:
			unsaved, interval, wasted, lost = 0, every, 0, 0
			a.lengthen(a.shortened / 4)
		case end.cutShort == 0 && end.ExitCode != exitSaved:
			a.position = end.position
			return end.failure()
		case a.opts.Notice.given(): // it may have had no time to get anywhere
		case a.shortened > 0: // nor is it to blame if it was asked too soon
			a.lengthen(a.shortened)
			a.fallBack()
		default:
			// The signal may have crossed the program's start or its end, so it runs again.
			// Whatever it wrote since its last save may be partial.
			enough := a.runner.cfg.StartTime
			if len(a.state) > 0 && end.ExitCode != exitSaved {
				enough = answerTime
			}
			unsaved++
			if end.cutShort == 0 || unsaved >= maxUnsaved && interval >= enough || end.afterSignal > max(every, answerTime) {
				return end.didNotSave(a.b.GetProgram().GetCheckpoint())
			}
			// A longer interval risks more than one save if the next start is quick. So it is only for
			// a program that has failed for longer than a busy machine would explain.
			wasted += a.ran - a.restartPoint.ran
			slowToStart = slowToStart || wasted >= a.runner.cfg.StartTime
			if slowToStart && unsaved > 1 || end.ExitCode == 0 {
				interval *= 2
			}
			a.fallBack()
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
	state, err := a.listState()
	if err != nil {
		return false, fmt.Errorf("checkpoint: %w", err)
	}
	changed, err := differ(a.state, state)
	if err == nil && changed && len(state) > 0 {
		a.advance(state, end.position)
		return true, nil
	}
	a.spool.drop(state)
	return end.liveSaves > 0, err
}

// populate empties the sandbox, and puts in what was sent and the given state.
func (a *Attempt) populate(state []file) error {
	if err := a.putSent(); err != nil || a.b.GetProgram().GetCheckpoint() == "" {
		return err
	}
	work, err := openWork(a.box)
	if err != nil {
		return err
	}
	defer work.Close()
	if err := work.restore(a.b.GetProgram().GetCheckpoint(), state); err != nil {
		return err
	}
	return a.sent.recognise(work, state)
}
