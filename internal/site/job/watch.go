package job

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/pace"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
	"example.org/tess/internal/syntax/units"
)

// watch holds a run to its time and disk, and carries out what its pace decides.
type watch struct {
	a        *Attempt
	record   record
	pace     *pace.Run
	live     *liveSaves     // nil unless it saves without exiting
	signal   syscall.Signal // by which it is asked to save
	fatal    trace.Event    // the kind of signal from outside that ends the run; any other is its notice
	steering chan sandbox.Steer
	done     chan struct{} // closed when the run has ended

	began       time.Time
	nextMeasure time.Time
	cpuBefore   time.Duration // used for earlier steps, by a program that stays up
}

func (a *Attempt) newWatch(interval time.Duration, record record) (w *watch, err error) {
	w = &watch{a: a, record: record, signal: syscall.SIGTERM, fatal: trace.Signalled, steering: make(chan sandbox.Steer), done: make(chan struct{})}
	w.began, w.nextMeasure = time.Now(), time.Now().Add(time.Second/2)
	w.pace = a.pace.Start(interval, a.progress.Position, a.meter.Stalled(), w.facts())
	if a.resident.Up() {
		w.cpuBefore, _ = a.box.Usage()
	}
	if a.imaging != nil {
		w.fatal = trace.Struck
	}
	if interval > 0 {
		w.fatal = trace.Struck
		if w.live, err = a.openLiveSaves(record); w.live != nil {
			w.signal = w.live.signal
		}
	}
	return w, err
}

func (w *watch) facts() pace.Facts {
	a := w.a
	notice := a.opts.Notice.given()
	return pace.Facts{
		Now: time.Now(), Stored: a.saver.Stored(), Due: a.saver.Due(), Notice: notice || w.fatal == trace.Struck && a.box.Signalled(), Move: notice && a.opts.Notice.moves(),
		Listens: func() bool { return a.box.Listens(w.signal) },
	}
}

// spent is the run time that counts toward the job's limit.
func (a *Attempt) spent() time.Duration {
	return a.progress.Ran + api.Duration(a.b.GetPiece().GetSpentS())
}

// loop returns when the run has ended, or with the reason why it must.
func (w *watch) loop(ctx context.Context) error {
	limit := api.Duration(w.a.b.GetNeeds().GetTimeS())
	for {
		if over := w.sleep(w.nap(limit)); over {
			return nil
		}
		if err := w.record.spoilt(); err != nil && (!w.a.inputs.Scouting() || w.a.opts.Notice.given()) {
			return err
		}
		if err := signalled(w.a.box, w.fatal); err != nil {
			return err
		}
		if err := w.steer(ctx); err != nil {
			return err
		}
		w.measure()
		if limit > 0 && w.a.spent() >= limit {
			return fault.New(api.Outcome_OUTCOME_OUT_OF_TIME, "the job ran for longer than its %s (--time)", units.Duration(limit).Human())
		}
		if err := w.a.checkDisk(); err != nil {
			return err
		}
	}
}

// measure shows what the program has used so far. It looks every 1 to 10 s: the longer, the older the run is and the more a look costs.
func (w *watch) measure() {
	if start := time.Now(); start.After(w.nextMeasure) {
		cpu, memory := w.a.box.Usage()
		w.a.meter.Runs(max(cpu-w.cpuBefore, 0), memory)
		w.nextMeasure = start.Add(min(max(time.Second, start.Sub(w.began)/2, 1000*time.Since(start)), 10*time.Second))
	}
}

func (w *watch) nap(limit time.Duration) time.Duration {
	nap, stopped := w.pace.Nap(time.Now(), min(max(time.Until(w.a.nextDiskCheck), time.Second), 2*time.Second))
	if limit > 0 && !stopped {
		nap = min(nap, limit-w.a.spent())
	}
	if im := w.a.imaging; im != nil {
		nap = min(nap, w.a.untilImage(im.onNotice))
	}
	return max(nap, pace.ShortestNap)
}

// steer takes a save that has come, and tells the supervisor of a signal and of how long the program may go on.
func (w *watch) steer(ctx context.Context) (err error) {
	if w.a.imaging != nil {
		if err := w.steerImages(ctx); err != nil {
			return err
		}
	}
	if position, came := w.pace.Awaited(); came {
		if w.pace.Timing() {
			came = w.live.came()
		} else if came, err = w.live.take(ctx, position); err != nil {
			return err
		}
		if came {
			w.pace.Answered()
		}
	}
	order, err := w.pace.Steer(w.facts())
	if order.Unanswered {
		w.a.meter.NoteUnsaved(errors.New("the program has not answered the signal to save"))
	}
	steer := sandbox.Steer{Until: w.pace.Until()}
	switch order.Request {
	case pace.SaveAndExit:
		steer.Signal = syscall.SIGTERM
	case pace.SaveAndGoOn:
		w.live.forget()
		steer.Signal, w.nextMeasure = w.signal, time.Time{} // the save notes its processor time
	}
	if order.Send {
		w.a.stopped = w.a.inputs.StopAt(steer.Until) || w.a.stopped
		select {
		case w.steering <- steer:
		case <-w.done:
		}
	}
	if errors.Is(err, pace.ErrGivenUp) {
		return cmp.Or(signalled(w.a.box, trace.Signalled), error(fault.Reclaimed()))
	}
	return err
}

// sleep waits for nap, a notice, a stored save or the run's end, and counts the time that the program could use.
func (w *watch) sleep(nap time.Duration) (over bool) {
	var notice <-chan struct{}
	if w.pace.HeedsNotice() || w.a.imaging.heedsNotice() {
		notice = w.a.opts.Notice.Given
	}
	due := time.Now().Add(nap)
	select {
	case <-time.After(nap):
	case <-notice:
	case <-w.a.saver.News:
	case <-w.done:
		over = true
	}
	now := time.Now()
	worked := w.pace.Woke(now, due, nap, w.a.meter.Stalled())
	if free := w.a.freeUntil.Load(); free != nil {
		worked = min(worked, max(now.Sub(*free), 0))
	}
	w.a.progress.Ran += worked
	return over
}

// checkDisk compares what the job has written with what it asked for. It looks
// about as often as the rest could be filled, and for at most 2% of the time.
func (a *Attempt) checkDisk() error {
	const fillRate = 200e6 // bytes a second
	limit, start := a.b.GetNeeds().GetResources().GetDiskBytes()-a.inputs.Disk(), time.Now()
	if limit <= 0 || start.Before(a.nextDiskCheck) {
		return nil
	}
	used, err := a.box.DiskUsed()
	if err != nil {
		return fault.Blame("%v", err)
	}
	used -= a.box.Sent.DiskUsed()
	for _, done := range a.progress.Done {
		used += outputs.SizeOf(done.Outputs)
	}
	a.nextDiskCheck = start.Add(max(api.Duration(min(float64(limit-used)/fillRate, 30)), 50*time.Since(start)))
	if used > limit {
		return fault.New(api.Outcome_OUTCOME_OUT_OF_DISK, "the job wrote more than its %s of disk (--disk), which includes shared memory in /dev/shm", units.Size(limit).Human())
	}
	return nil
}
