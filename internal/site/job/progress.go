package job

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/pace"
	"example.org/tess/internal/site/job/saves"
)

func (a *Attempt) finish(done saves.Finished) {
	if a.giveBack(done.Outputs) {
		return
	}
	done.Printed, done.Ran = [2]int64{a.stdout.Mark().Written, a.stderr.Mark().Written}, a.progress.Ran
	a.progress.Done = append(a.progress.Done, done)
	a.setState(nil)
	a.span.Finish(done.End)
	a.fitPart(done.Outputs)
}

func (a *Attempt) setState(state []outputs.File) {
	a.progress.SetState(state)
	a.progress.CountCPU(a.usedCPU())
}

func (a *Attempt) usedCPU() time.Duration { return api.Duration(a.meter.Usage().GetCpuS()) }

// A restartPoint is the last moment from which the program could start again.
type restartPoint struct {
	stdout, stderr outputs.LogMark
	ran, position  time.Duration
}

func (a *Attempt) markRestartPoint() {
	a.restartPoint = restartPoint{a.stdout.Mark(), a.stderr.Mark(), a.progress.Ran, a.progress.Position}
	a.meter.Abandoned.Take() // no read before it will be made again
}

// fallBack forgets all since the restartPoint.
func (a *Attempt) fallBack() {
	a.stdout.Rewind(a.restartPoint.stdout)
	a.stderr.Rewind(a.restartPoint.stderr)
	a.progress.Ran, a.progress.CountedCPU = a.restartPoint.ran, a.usedCPU()
}

// advance takes a program's new state, and saves it. exited says that the program has left it as it ended.
func (a *Attempt) advance(state []outputs.File, position time.Duration, exited bool) {
	a.progress.Position, a.progress.Exited = position, exited
	a.setState(state)
	a.markRestartPoint()
	a.save()
}

// save starts saving the progress so far.
func (a *Attempt) save() { a.saveWith(a.snapshot().Logs) }

// saveWith is save, with the logs as they were at an earlier instant.
func (a *Attempt) saveWith(logs []parcel.Source) {
	if a.stdout.Failed() != nil || a.stderr.Failed() != nil {
		a.saver.Forgo(a.progress.Position)
		return // a later attempt must not inherit a log with a hole
	}
	save := a.snapshot()
	save.Logs = logs
	a.saver.Offer(save)
	a.progress.Stale = nil
}

func (a *Attempt) snapshot() *saves.Save {
	return &saves.Save{Progress: a.progress, Sound: a.probation.wait, Logs: []parcel.Source{a.stdout.Snapshot(), a.stderr.Snapshot()}}
}

// ImageEvery is the work after which the next image of the program is due, if the last stopped it for so long.
// It changes as the program grows and as images are stored, so ask again before taking one.
func (a *Attempt) ImageEvery(pause time.Duration) time.Duration {
	cost := pace.FirstImage(a.meter.Usage().GetPeakMemoryBytes())
	if last := a.saver.LastImage(); last.Took > 0 {
		cost = pace.ImageCost{Bytes: last.Bytes, Sending: last.Took}
	}
	cost.Pause = cmp.Or(pause, cost.Pause)
	lease := api.Duration(a.runner.cfg.Settings().GetLeaseS())
	most := cmp.Or(api.Duration(a.b.GetProgram().GetSaveEveryS()), api.MostImageLeases*lease)
	return pace.ImageTerms{Lease: lease, Most: most, Life: api.Duration(a.b.GetMachineLifeS())}.Interval(cost)
}

// saves reports whether the job has progress to keep, and somewhere to keep it.
func (a *Attempt) saves() bool {
	program := a.b.GetProgram()
	beforeMerge := len(program.GetMerge()) > 0 && a.b.GetCheckpointCapability() != "" // an earlier release's leader gives none for that
	return a.runner.cfg.Checkpoints != nil && !a.plan.Gathers() && (a.plan.Steps() > 1 || program.GetCheckpoint() != "" || program.GetAutoSave() || beforeMerge)
}

// resume takes up an earlier attempt's progress. Without a usable checkpoint the job starts afresh, but a racer gives up, since it could not win.
func (a *Attempt) resume(ctx context.Context) error {
	if err := a.load(ctx); err != nil || a.progress.Next() >= int(a.b.GetRace().GetFromStep()) {
		return err
	}
	return fault.New(api.Outcome_OUTCOME_STOPPED, "it left the race, since it found no save of the earlier steps").Because(api.Cause_CAUSE_OUTRUN)
}

func (a *Attempt) load(ctx context.Context) error {
	resume := slices.Concat(a.b.GetResume(), a.b.GetFork())
	if a.b.GetRace().GetResumesFork() {
		resume = slices.Concat(a.b.GetFork(), a.b.GetResume())
	}
	if !a.saves() || len(resume) == 0 {
		return nil
	}
	dir, err := a.spool.NewPath()
	if err != nil {
		return err
	}
	loaded, err := a.runner.cfg.Checkpoints.Load(ctx, a.b.GetCheckpointCapability(), a.b.GetId(), resume, dir)
	var found *saves.Save
	if err == nil {
		found, err = saves.Read(loaded.Manifest, dir)
		if _, ours := errors.AsType[*fs.PathError](err); ours {
			return err // as below
		}
	}
	if err == nil {
		end, _ := a.span.Limit()
		err = found.Confine(a.progress.First, end, a.stdout.HeadMax)
	}
	if errors.Is(err, checkpoint.ErrOutOfReach) {
		return fault.OfGrid(err)
	}
	if errors.Is(err, local.ErrDamaged) || errors.Is(err, parcel.ErrLocal) {
		return err // the save is sound, and another machine can take it up
	}
	if err != nil {
		if !errors.Is(err, checkpoint.ErrNone) && ctx.Err() == nil {
			slog.Warn("starting a job afresh", "attempt", a.b.GetId(), "error", err)
		}
		return ctx.Err()
	}
	if err := found.AppendLogs(a.stdout, a.stderr); err != nil {
		return err
	}
	a.progress = found.Progress
	a.meter.NoteSave(a.progress.Ran, outputs.SizeOf(a.progress.State), false, false)
	a.meter.NoteResumed(a.progress.Ran)
	// The loaded copy may be the last, or lie in a region that is about to go.
	found.CopyOf = &loaded.Version
	a.saver.Offer(found)
	return nil
}

func newSaver(ctx context.Context, a *Attempt, abort func(error)) *saves.Saver {
	cfg := saves.Config{Binding: a.b, Spool: a.spool, Meter: a.meter, Settings: a.runner.cfg.Settings, Abort: abort, NeedsStores: a.opts.NeedsStores}
	if a.saves() {
		cfg.Keeper, cfg.Races = a.runner.cfg.Checkpoints, a.b.GetRace() != nil
	}
	return saves.Start(ctx, cfg)
}
