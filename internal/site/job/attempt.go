package job

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/gpu"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/image"
	"example.org/tess/internal/site/job/inputs"
	"example.org/tess/internal/site/job/learn"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/meter"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/pace"
	"example.org/tess/internal/site/job/plan"
	"example.org/tess/internal/site/job/saves"
	"example.org/tess/internal/site/job/stayup"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

// Options are what differs between the callers of an attempt.
type Options struct {
	Notice Notice
	// Fetching, if set, is told when the attempt starts and stops waiting for its data.
	Fetching func(bool)
	// NeedsStores, if set, is called when it cannot go on without them: to fetch its sent files, image and software, or for a save that no cache takes.
	NeedsStores func() (done func())
	// Admit, if set, is called before any program runs, and waits until its cores and memory are free. Inputs arrive meanwhile.
	Admit func()
	// Ended, if set, is called when there is a result and no more programs will run, a moment before Run returns.
	Ended func()
	// Teach, if set, is told what columns the program reads, if the binding asks.
	Teach func(*api.Selection)
	// Stdout and Stderr, if set, get the program's output as it comes.
	Stdout, Stderr io.Writer
	// Probe, if set, has it run only a part of the job. It is for rehearsals.
	Probe *Probe
}

// Attempt is one run of a job, of a piece of it, or of the merge of its pieces.
// Run is called once, and then Close; the other methods at any time.
type Attempt struct {
	runner *Runner
	b      *api.Binding
	opts   Options
	plan   plan.Plan
	span   *plan.Span
	env    []string
	meter  *meter.Meter
	spool  *outputs.Spool
	stdout *outputs.Log
	stderr *outputs.Log

	setup    *setup
	box      *workdir.Box
	gpus     *gpu.Lease // nil unless it asked for some
	inputs   inputs.Inputs
	watcher  *learn.Watcher
	promised int64         // of the disk, for what it writes
	shown    []local.Stamp // of the parts that a merge is given
	saver    *saves.Saver
	pace     pace.Job
	progress saves.Progress
	pacer    pacer
	imaging  *imaging // during a run that is saved by images
	reusing  reusing
	failed   *api.StepRange // the run that has ended it, if one has

	counted  plan.Counted
	friends  friendships
	views    views
	resident *stayup.Resident // the program if it stays up, or its starter, once that has been started
	memory   int64            // that it counts for in the runner's

	probation *probation // of the last run

	stopped       bool                      // the program was, during this step, for long enough to time a read out
	filled        float64                   // the share of a parcel that its finished steps' names take
	bringing      atomic.Bool               // see BringsSoftware
	freeUntil     atomic.Pointer[time.Time] // see startsAgain
	rewrites      []string                  // the sent files that its program seems to change under their old dates
	vacated       bool
	sampled       bool // the program has got through a sample here; see nothingWorks
	restartPoint  restartPoint
	nextDiskCheck time.Time
}

// NewAttempt prepares to run b. It does no I/O.
func (r *Runner) NewAttempt(b *api.Binding, opts Options) *Attempt {
	id := b.GetId()
	a := &Attempt{runner: r, b: b, opts: opts, plan: plan.New(b), env: plan.Environment(b), meter: meter.New(r.cfg.Source, api.Duration(b.GetYieldAfterS()))}
	a.pace = pace.Job{Every: a.plan.SaveEvery(), Live: b.GetProgram().GetSaveSignal() != "", StartTime: r.cfg.StartTime, StopSlack: r.cfg.StopSlack, Machine: &r.late}
	a.setup = &setup{runner: r, b: b, notice: opts.Notice, source: a.meter.Software(), image: image.Launcher{Apptainer: r.cfg.Apptainer, Binding: b}}
	a.span, a.progress.First = plan.NewSpan(b, a.plan.Steps()), int(id.GetPiece())
	a.spool = &outputs.Spool{Settings: r.cfg.Settings, Dir: filepath.Join(r.cfg.Dir, fmt.Sprintf("%d.%d.%d.%d", id.GetTask(), id.GetJob(), id.GetPiece(), id.GetAttempt()))}
	limit := r.cfg.Settings().GetMaxLogBytes()
	a.stdout, a.stderr = outputs.NewLog("stdout", a.spool, limit, opts.Stdout), outputs.NewLog("stderr", a.spool, limit, opts.Stderr)
	a.reusing.a = a
	opts.Probe.narrow(a)
	return a
}

// Usage is what the attempt has used so far.
func (a *Attempt) Usage() *api.Usage {
	u := a.meter.Usage()
	a.span.Describe(u)
	u.Entries, u.Seals = a.pacer.Entries(), a.b.GetSaveKey() != nil
	return u
}

// Trim gives up the steps from end on, as far as they have not been started. Usage then says what is left.
func (a *Attempt) Trim(end uint32) { a.span.Trim(int(end)) }

// Movable reports whether the job could leave now and lose nothing. One that saves only between steps
// would lose the one that it is in.
func (a *Attempt) Movable() bool { return a.savesWithinSteps() && a.meter.Saving() }

func (a *Attempt) savesWithinSteps() bool {
	return a.b.GetProgram().GetCheckpoint() != "" || a.autoSaves()
}

// BringsSoftware reports whether the job's sent files, image or software are being fetched or unpacked.
func (a *Attempt) BringsSoftware() bool { return a.bringing.Load() }

// Starved is how long the job has now been waiting for data without getting any.
func (a *Attempt) Starved() time.Duration { return a.meter.Starved() }

// Peek answers a question about what the job has printed so far.
func (a *Attempt) Peek(q *api.Peek) *api.Peeked {
	return &api.Peeked{Serial: q.GetSerial(), Stdout: a.stdout.Piece(q.GetStdoutFrom()), Stderr: a.stderr.Piece(q.GetStderrFrom())}
}

// Run runs the job until it ends, the machine is reclaimed or ctx ends. It returns the report, which
// lacks only where things are stored, and what should be stored: outputs, a piece's part or a failure's logs.
// That is nil if nothing should, and can be read until Close.
func (a *Attempt) Run(ctx context.Context) (report *api.Report, result *parcel.Parcel) {
	if err := fault.Catch(func() error { report, result = a.runAndPack(ctx); return nil }); err != nil {
		a.resident.Stop()
		report, result = &api.Report{Id: a.b.GetId(), Usage: a.Usage()}, nil
		fault.Explain(report, err)
	}
	return report, result
}

func (a *Attempt) runAndPack(ctx context.Context) (*api.Report, *parcel.Parcel) {
	report := &api.Report{Id: a.b.GetId(), Outcome: api.Outcome_OUTCOME_SUCCEEDED}
	files, err := a.execute(ctx)
	a.span.Claim(a.plan.Steps()) // the report is its last word on what it has given up
	var result *parcel.Parcel
	switch {
	case err != nil:
	case a.leavesPart():
		result, err = a.packPart(report)
		a.runner.setup.Store(int64(a.meter.Setup()))
	default:
		result, err = a.reusing.pack(files)
	}
	report.Usage = a.Usage()
	report.Usage.ResumedLog, report.Usage.FailedRun = a.progress.Resumed, a.failed
	a.runner.disk.note(err)
	if err == nil && a.opts.Ended != nil {
		a.opts.Ended()
	}
	a.endLesson(ctx, err == nil && !a.opts.Probe.narrows(a))
	if _, judged := errors.AsType[*fault.Failure](err); (err == nil || judged) && fault.Outcome(err) != api.Outcome_OUTCOME_RECLAIMED {
		if doubt := a.probation.wait(context.WithoutCancel(ctx)); doubt != nil {
			err, report.Part = doubt, nil
			a.runner.disk.note(err)
		}
	}
	if err == nil {
		report.Skipped = a.progress.Skipped()
		if !a.leavesPart() && a.b.GetProgram().GetEntries() != "" {
			report.Skipped = a.progress.SkippedRanges()
		}
		if !a.leavesPart() {
			a.reusing.describe(report.GetUsage())
		}
		return report, result
	}
	fault.Explain(report, a.blameSignal(err))
	if report.GetOutcome() == api.Outcome_OUTCOME_RECLAIMED || ctx.Err() != nil {
		return report, nil
	}
	result, _ = a.Logs() // the reason matters more
	return report, result
}

// endLesson takes the last look at what a finished program read. That may wait for a cache, so it holds no slot, and takes little of a notice.
func (a *Attempt) endLesson(ctx context.Context, finished bool) {
	ctx, cancel := a.opts.Notice.Before(ctx, 0.9)
	defer cancel(nil)
	a.watcher.End(ctx, finished && !a.opts.Notice.given())
}

// Logs returns a parcel of only those. It is for after Run, and can be read until Close.
func (a *Attempt) Logs() (*parcel.Parcel, error) { return a.pack(nil, nil) }

// Close removes the attempt's files.
func (a *Attempt) Close() {
	if a.saver != nil {
		a.saver.Stop()
	}
	a.vacate()
	a.stdout.Close()
	a.stderr.Close()
	a.spool.Remove()
}

func (a *Attempt) pack(files []outputs.File, note []byte) (*parcel.Parcel, error) {
	logs := []parcel.Source{a.stdout.Snapshot(), a.stderr.Snapshot()}
	if a.progress.Resumed {
		out, outErr := a.stdout.ByRun()
		others, err := a.stderr.ByRun()
		if err := errors.Join(outErr, err); err != nil {
			return nil, err
		}
		logs = append(out, others...)
		a.progress.Unvetted = a.progress.Unvetted || len(logs) > 2 // a job that reuses another's steps needs its log in one piece
	}
	return a.packWith(files, func() (*parcel.Parcel, error) { return parcel.New(append(outputs.Sources("", files), logs...), note) })
}

// packWith has build make a parcel of the outputs and the logs, if they can be kept.
func (a *Attempt) packWith(files []outputs.File, build func() (*parcel.Parcel, error)) (*parcel.Parcel, error) {
	if err := errors.Join(a.stdout.Failed(), a.stderr.Failed()); err != nil {
		return nil, err
	}
	if err := a.spool.CheckSize(outputs.SizeOf(files)); err != nil {
		return nil, err
	}
	p, err := build()
	if _, ours := errors.AsType[*os.PathError](err); err != nil && !ours {
		return nil, fault.Blame("cannot keep the outputs: %v", err)
	}
	return p, err
}

// execute holds a sandbox for as long as the job needs one.
func (a *Attempt) execute(parent context.Context) (files []outputs.File, err error) {
	// A save is worth more of a notice than the chance that a program finishes in it.
	share := 0.5
	if a.savesWithinSteps() {
		share = 0.1
	}
	ctx, cancel := a.opts.Notice.Before(parent, share)
	defer cancel(nil)

	a.saver = newSaver(parent, a, cancel)
	defer func() {
		if !a.opts.Notice.given() { // or the time is better spent on the report, and Close does it
			a.vacate()
		}
	}()
	if files, taken, err := a.reusing.takeWhole(ctx); taken || err != nil {
		return files, err
	}
	a.watcher = learn.Watch(ctx, learn.Config{Binding: a.b, Reader: &a.runner.counter, Source: a.runner.cfg.Source, Teach: a.opts.Teach})
	if err = a.prepare(ctx); err == nil && a.opts.Probe.narrows(a) {
		return a.opts.Probe.run(ctx, a)
	} else if err == nil {
		err = fault.Catch(func() error { return a.runSteps(ctx) }) // what is done is still saved
	}
	if err == nil && a.leavesPart() {
		return nil, nil // its last save goes on, since the part may never arrive
	}
	defer a.saver.Stop()
	if err == nil {
		files, err = a.joinSteps(ctx)
	}
	if err == nil {
		return files, nil
	}
	a.resident.Stop() // it may have loaded something that was damaged
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	last, giveUp := a.opts.Notice.Before(parent, 0.1)
	defer giveUp(nil)
	if a.opts.Notice.given() && a.opts.Notice.moves() { // as a racer is told to once its rival has gone
		a.saver.Release()
	}
	a.saver.Flush(last)
	if errors.Is(err, stream.ErrGaveUp) {
		_ = a.warmAbandoned(ctx) // the first error says more
	}
	return nil, err
}

// prepare brings what every step needs.
func (a *Attempt) prepare(ctx context.Context) error {
	err := a.setup.findFolders()
	if err != nil {
		return err
	}
	a.setup.tenant.Images = a.autoSaves()
	if a.setup.bringsSoftware() || a.saves() && len(a.b.GetResume()) > 0 || a.plan.Gathers() {
		if err := a.waitFor(ctx, a.bring); err != nil {
			return err
		}
	}
	a.span.ResumeAt(a.progress.Next())
	for _, done := range a.progress.Done {
		a.fitPart(done.Outputs)
		a.pacer.Count(done.Entries)
	}
	if a.plan.Gathers() && !a.plan.Merges() {
		return nil // it runs no program
	}
	if a.inputs, err = inputs.Open(ctx, inputs.Config{
		Binding: a.b, Plan: a.plan, Span: a.span, Next: a.progress.Next(), Meter: a.meter, Wait: a.waitFor, Touched: a.watcher.Touched,
		Streams: &a.runner.streams, Store: a.runner.store, Private: a.runner.cfg.Sandboxes.Isolation() != nil, Mounted: a.setup.tenant.Fuse,
		Movable: a.autoSaves(), Address: a.savedLabel().Address, Seen: func() sandbox.Seen { return a.box.SeenOfProgram() },
	}); err != nil {
		return err
	}
	if err := a.reusing.load(ctx); err != nil {
		return err
	}
	if a.opts.Admit != nil {
		a.meter.Admit(a.opts.Admit)
	}
	if err := a.takeGPUs(ctx); err != nil {
		return err
	}
	a.promised = max(a.b.GetNeeds().GetResources().GetDiskBytes()-a.inputs.Disk(), 0)
	a.runner.store.Promise(a.promised)
	return a.acquire()
}

// bring gets the job's software, and the progress that it has made elsewhere.
func (a *Attempt) bring(ctx context.Context) error {
	brought := func() {}
	if a.opts.NeedsStores != nil && a.setup.bringsSoftware() {
		brought = a.opts.NeedsStores()
	}
	a.bringing.Store(a.setup.bringsSoftware())
	err := a.setup.bringSoftware(ctx)
	a.bringing.Store(false)
	brought()
	if err != nil {
		return err
	} else if !a.plan.Gathers() {
		return a.resume(ctx)
	}
	all, err := saves.Gather(ctx, a.b, a.runner.cfg.LoadPart, a.spool, a.stdout, a.stderr)
	if err == nil {
		a.progress = all
	}
	return err
}

// vacate undoes as much of prepare as was done.
func (a *Attempt) vacate() {
	if a.vacated {
		return
	}
	a.vacated = true
	if a.inputs != nil {
		var linger func(func())
		if a.resident.Up() {
			linger = a.resident.KeepReading
		}
		a.inputs.Close(linger)
	}
	a.runner.store.Promise(-a.promised)
	a.park()
	if a.box != nil {
		a.box.Release()
	}
	a.gpus.Release()
	a.setup.held.Release()
}

// waitFor runs a wait for data. Nothing is lost by leaving then, so a notice ends it at once.
func (a *Attempt) waitFor(ctx context.Context, wait func(context.Context) error) error {
	if a.opts.Fetching != nil {
		a.opts.Fetching(true)
		defer a.opts.Fetching(false)
	}
	defer a.meter.Stall()()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-a.opts.Notice.Given:
			cancel(fault.Reclaimed())
		case <-ctx.Done():
		}
	}()
	err := wait(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
