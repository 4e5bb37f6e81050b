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

// runStep runs one step, through all its saves and restarts, and returns its outputs.
func (a *Attempt) runStep(ctx context.Context, step int) ([]file, error) {
	if err := a.inputs.await(ctx, step); err != nil {
		return nil, err
	}
	a.shown = a.inputs.stamps(step)
	args := a.plan.command(step, a.inputs.name)
	var err error
	if a.b.GetProgram().GetCheckpoint() == "" {
		err = a.runOnce(ctx, args, a.b.GetProgram().GetResult())
	} else {
		err = a.runSaving(ctx, args)
	}
	if err != nil {
		return nil, err
	}
	return a.collect(a.plan.outputs(step))
}

// runOnce runs a program that does not save, in a clean directory. A merge names its result.
func (a *Attempt) runOnce(ctx context.Context, args []string, result string) error {
	if err := a.furnish(a.cell.Clear, nil); err != nil {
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

// runSaving runs a program that saves its own state. Every start is from a clean
// directory and the last save, so it behaves alike whether or not it has moved.
func (a *Attempt) runSaving(ctx context.Context, args []string) error {
	every := a.saveEvery()
	a.markFoothold()
	for unsaved, empty := 0, a.cell.Clear; ; empty = a.cell.ClearWork {
		if err := a.furnish(empty, a.state); err != nil {
			return err
		}
		interval := every << unsaved
		end, err := a.run(ctx, args, interval)
		switch {
		case err != nil:
			return err
		case end.ExitCode == exitSaved:
			if err := a.keepState(end.liveSaves > 0); err != nil {
				return err
			}
			unsaved = 0
		case end.cutShort == 0:
			return end.failure()
		case a.opts.Notice.given():
		default:
			// The signal may have crossed the program's start or its end, so it runs again
			// with a longer interval. Whatever it wrote since its last save may be partial.
			enough := a.runner.cfg.StartTime
			if len(a.state) > 0 {
				enough = answerTime
			}
			if unsaved++; unsaved >= maxUnsaved && interval >= enough || end.afterSignal > max(every, answerTime) {
				return end.ignoredSignal()
			}
			a.fallBack()
		}
		if a.opts.Notice.given() {
			return reclaimed()
		}
	}
}

func (e ending) ignoredSignal() error {
	f := blame("the program %s after SIGTERM, so its output may be partial: with --checkpoint it must save its state and exit %d", e.how(), exitSaved)
	if !e.Terminated {
		f = blame("the program %s: it must catch its --save-signal", e.how())
	}
	f.exitCode = e.code()
	return f
}

// keepState takes the state that a program has just written, and saves it.
func (a *Attempt) keepState(savedLive bool) error {
	path := a.b.GetProgram().GetCheckpoint()
	state, err := a.gather([]string{path}, false)
	if err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	changed, err := differ(a.state, state)
	switch {
	case err != nil:
		return err
	case len(state) > 0 && changed:
		a.advance(state)
		return nil
	case savedLive:
		a.spool.drop(state)
		return nil
	case a.opts.Notice.given():
		return reclaimed() // it may have had no time to get anywhere
	}
	f := blame("the program exited %d without changing its state in %s", exitSaved, path)
	f.exitCode = exitSaved
	return f
}

// furnish empties the cell, and puts in what was sent and the given state.
func (a *Attempt) furnish(empty func() error, state []file) error {
	if err := empty(); err != nil {
		return err
	}
	if a.bundle.path == "" && len(state) == 0 && a.b.GetProgram().GetCheckpoint() == "" {
		return nil
	}
	work, err := openWork(a.cell)
	if err != nil {
		return err
	}
	defer work.Close()
	if a.bundle.path != "" {
		a.sent, err = work.unpack(a.bundle.path)
		if err := cmp.Or(intact(a.bundle), err); err != nil {
			return err
		}
	}
	return work.restore(a.b.GetProgram().GetCheckpoint(), state)
}
