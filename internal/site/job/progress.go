package job

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
)

func (a *Attempt) finish(done finished) {
	if a.giveBack(done.outputs) {
		return
	}
	done.Printed, done.Ran = [2]int64{a.stdout.mark().written, a.stderr.mark().written}, a.ran
	a.done = append(a.done, done)
	a.setState(nil)
	a.span.finish(done.End)
	a.fitPart(done.outputs)
}

// A restartPoint is the last moment from which the program could start again.
type restartPoint struct {
	stdout, stderr logMark
	ran            time.Duration
}

func (a *Attempt) markRestartPoint() {
	a.restartPoint = restartPoint{a.stdout.mark(), a.stderr.mark(), a.ran}
	a.meter.abandoned.take() // no read before it will be made again
}

// fallBack forgets all since the restartPoint.
func (a *Attempt) fallBack() {
	a.stdout.rewind(a.restartPoint.stdout)
	a.stderr.rewind(a.restartPoint.stderr)
	a.ran = a.restartPoint.ran
}

// advance takes a program's new state, and saves it.
func (a *Attempt) advance(state []file, position time.Duration) {
	a.position = position
	a.setState(state)
	a.markRestartPoint()
	a.save()
}

// save starts saving the progress so far.
func (a *Attempt) save() {
	if a.stdout.failed() != nil || a.stderr.failed() != nil {
		a.saver.forgo(a.position)
		return // a later attempt must not inherit a log with a hole
	}
	a.saver.offer(a.snapshot())
	a.stale = nil
}

func (a *Attempt) snapshot() *save {
	return &save{progress: a.progress, sound: a.probation.wait, logs: []parcel.Source{a.stdout.snapshot(), a.stderr.snapshot()}}
}

// saves reports whether the job has progress to keep, and somewhere to keep it.
func (a *Attempt) saves() bool {
	program := a.b.GetProgram()
	beforeMerge := len(program.GetMerge()) > 0 && a.b.GetCheckpointCapability() != "" // an earlier release's leader gives none for that
	return a.runner.cfg.Checkpoints != nil && !a.plan.gathers() && (a.plan.steps() > 1 || program.GetCheckpoint() != "" || beforeMerge)
}

// resume takes up an earlier attempt's progress. Without a usable checkpoint the job starts afresh.
func (a *Attempt) resume(ctx context.Context) error {
	if !a.saves() || len(a.b.GetResume()) == 0 {
		return nil
	}
	dir, err := a.spool.newPath()
	if err != nil {
		return err
	}
	loaded, err := a.runner.cfg.Checkpoints.Load(ctx, a.b.GetCheckpointCapability(), a.b.GetId(), a.b.GetResume(), dir)
	var found *save
	if err == nil {
		found, err = readSave(loaded.Manifest, dir)
		if _, ours := errors.AsType[*fs.PathError](err); ours {
			return err // as below
		}
	}
	if err == nil {
		end, _ := a.span.limit()
		err = found.confine(a.first, end, a.stdout.headMax)
	}
	if errors.Is(err, checkpoint.ErrOutOfReach) {
		return ofGrid(err)
	}
	if errors.Is(err, errDamaged) || errors.Is(err, parcel.ErrLocal) {
		return err // the save is sound, and another machine can take it up
	}
	if err != nil {
		if !errors.Is(err, checkpoint.ErrNone) && ctx.Err() == nil {
			slog.Warn("starting a job afresh", "attempt", a.b.GetId(), "error", err)
		}
		return ctx.Err()
	}
	if err := found.appendLogs(a.stdout, a.stderr); err != nil {
		return err
	}
	a.progress = found.progress
	a.meter.noteSave(a.ran, sizeOf(a.state), false, false)
	// The loaded copy may be the last, or lie in a region that is about to go.
	found.copyOf = &loaded.Version
	a.saver.offer(found)
	return nil
}

func newSaver(ctx context.Context, a *Attempt, abort func(error)) *saver {
	cfg := saverConfig{binding: a.b, spool: a.spool, meter: a.meter, settings: a.runner.cfg.Settings, abort: abort}
	if a.saves() {
		cfg.keeper = a.runner.cfg.Checkpoints
	}
	return startSaver(ctx, cfg)
}
