package job

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"time"

	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
)

// progress is all that a job or a piece has achieved.
type progress struct {
	first    int        // the step at which done starts
	done     []finished // in step order, with no gaps
	state    []file
	ran      time.Duration // the programs' time, over all attempts
	position time.Duration // of this progress; see pace
	stale    []file        // earlier states, which a save in flight may still read
}

// finished is a run of the program to its end. It covers the steps from the end of the one before it.
type finished struct {
	End     int      `json:"end"`
	Skipped *skipped `json:"skipped,omitempty"`
	// Idle says whether its steps had no entries, so that the program was not run. An earlier release's save does not say.
	Idle *bool `json:"idle,omitempty"`
	// As of its end, for going back to it:
	Printed [2]int64      `json:"printed"` // on stdout and stderr
	Ran     time.Duration `json:"ran_ns"`

	outputs []file
}

func (f finished) idle() bool {
	if f.Idle == nil {
		return len(f.outputs) == 0 && f.Skipped == nil
	}
	return *f.Idle
}

// next is the first step that is not finished.
func (p *progress) next() int {
	if len(p.done) == 0 {
		return p.first
	}
	return p.done[len(p.done)-1].End
}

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

func (a *Attempt) setState(state []file) {
	a.stale = append(a.stale, a.state...)
	a.state = state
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
	return &save{progress: a.progress, probation: a.probation, logs: []parcel.Source{a.stdout.snapshot(), a.stderr.snapshot()}}
}

// saves reports whether the job has progress to keep, and somewhere to keep it.
func (a *Attempt) saves() bool {
	program := a.b.GetProgram()
	beforeMerge := len(program.GetMerge()) > 0 && a.b.GetCheckpointCapability() != "" // an earlier release's leader gives none for that
	return a.runner.cfg.Checkpoints != nil && !a.gathers() && (a.plan.steps() > 1 || program.GetCheckpoint() != "" || beforeMerge)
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
		return GridFault(err)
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
	if err := a.appendLogs(found); err != nil {
		return err
	}
	a.progress = found.progress
	a.meter.noteSave(a.progress, false)
	// The loaded copy may be the last, or lie in a region that is about to go.
	found.copyOf = &loaded.Version
	a.saver.offer(found)
	return nil
}

// appendLogs adds what a save had printed to the attempt's logs.
func (a *Attempt) appendLogs(s *save) error {
	for _, source := range s.logs {
		log := a.stdout
		if source.Name == "stderr" {
			log = a.stderr
		}
		r, err := source.Open()
		if err != nil {
			return err
		}
		_, err = io.Copy(writerFunc(log.keep), r)
		if err := errors.Join(err, r.Close()); err != nil {
			return err
		}
	}
	return nil
}
