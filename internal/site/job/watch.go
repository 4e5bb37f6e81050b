package job

import (
	"context"
	"errors"
	"syscall"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/syntax/units"
)

const shortestNap = 5 * time.Millisecond

// watch holds a run to its time and disk, asks it to save, and keeps it in pace with its saves.
type watch struct {
	a        *Attempt
	record   record
	pace                // its interval is zero if the program does not save
	live     *liveSaves // nil unless it saves without exiting
	steering chan sandbox.Steer
	done     chan struct{} // closed when the run has ended

	sentUntil   time.Time // what the supervisor was last told
	nextMeasure time.Time
	cpuBefore   time.Duration // used for earlier steps, by a program that stays up

	// Times count only while the program is neither stalled on a read, stopped nor frozen.
	worked      time.Duration // since the run began
	afterSignal time.Duration // since SIGTERM
	lateAnswer  time.Duration // until its first live save, if that came long after the signal
	terminated  bool
	signalled   bool          // it has been asked to save
	awaiting    bool          // the last live save asked for has not come
	lastChance  time.Duration // the position up to which it may answer a notice; zero before one
}

func (a *Attempt) newWatch(interval time.Duration, record record) (w *watch, err error) {
	w = &watch{a: a, record: record, steering: make(chan sandbox.Steer), done: make(chan struct{})}
	w.pace = pace{interval: interval, at: a.position - a.startup, asked: a.position, advanced: time.Now(), stalled: a.meter.stalled()}
	if a.b.GetProgram().GetStayUp() {
		w.cpuBefore, _ = a.box.Usage()
	}
	if interval > 0 {
		w.until, w.margin = w.advanced, a.runner.late.margin(0, interval, w.advanced)
		w.grant(a.saver.stored(), false)
		w.live, err = a.openLiveSaves(record)
	} else {
		w.until = a.saver.due()
	}
	w.sentUntil = w.until
	return w, err
}

// spent is the run time that counts toward the job's limit.
func (a *Attempt) spent() time.Duration { return a.ran + api.Duration(a.b.GetPiece().GetSpentS()) }

// loop returns when the run has ended, or with the reason why it must.
func (w *watch) loop(ctx context.Context) error {
	limit := api.Duration(w.a.b.GetNeeds().GetTimeS())
	for {
		if over := w.sleep(w.nap(limit)); over {
			return nil
		}
		if err := w.record.spoilt(); err != nil && (!w.a.inputs.scouting() || w.a.opts.Notice.given()) {
			return err
		}
		if w.a.signalled() {
			return errSignalled
		}
		if err := w.steer(ctx); err != nil {
			return err
		}
		w.measure()
		if limit > 0 && w.a.spent() >= limit {
			return failf(api.Outcome_OUTCOME_OUT_OF_TIME, "the job ran for longer than its %s (--time)", units.Duration(limit).Human())
		}
		if err := w.a.checkDisk(); err != nil {
			return err
		}
	}
}

// measure shows what the program has used so far. It looks every 1 to 10 s, the longer the more a look costs.
func (w *watch) measure() {
	if start := time.Now(); start.After(w.nextMeasure) {
		cpu, memory := w.a.box.Usage()
		w.a.meter.runs(max(cpu-w.cpuBefore, 0), memory)
		w.nextMeasure = start.Add(min(max(time.Second, 1000*time.Since(start)), 10*time.Second))
	}
}

func (w *watch) nap(limit time.Duration) time.Duration {
	nap := min(max(time.Until(w.a.nextDiskCheck), time.Second), 2*time.Second)
	switch {
	case w.until.IsZero(), w.interval == 0:
	case !w.until.After(w.advanced):
		return nap // it is stopped until the saver has news
	case w.lastChance > 0:
		nap = min(nap, time.Until(w.until))
	case w.a.timesStart():
		nap = min(nap, w.lead()/2)
	case w.awaiting:
		nap = min(nap, w.at-w.asked, w.lead()/2, time.Second)
	default:
		nap = min(nap, w.toAsk()-time.Since(w.advanced))
	}
	if limit > 0 {
		nap = min(nap, limit-w.a.spent())
	}
	return max(nap, shortestNap)
}

// steer takes a save that has come, asks for one that is due, and says how long the program may go on.
func (w *watch) steer(ctx context.Context) error {
	if w.interval == 0 {
		return w.followSaves()
	}
	if w.a.timesStart() {
		return w.timeStart()
	}
	if w.awaiting {
		taken, err := w.live.take(ctx, w.asked)
		w.awaiting = !taken
		if taken && w.live.taken == 1 && w.late(w.at-w.asked) {
			w.lateAnswer = w.worked
		}
		if err != nil {
			return err
		} else if taken {
			// The interval may have been stretched to let the program start, which it now has.
			w.interval = w.a.saveEvery()
		}
	}
	if (w.awaiting || w.terminated) && w.at-w.a.position > 2*w.interval {
		w.a.meter.noteUnsaved(errors.New("the program has not answered the signal to save"))
	}
	var signal syscall.Signal
	switch {
	case w.a.opts.Notice.given():
		return w.leave()
	case w.terminated:
		return nil
	case w.toAsk() > 0:
	case !w.awaiting && w.a.saver.stored() < w.asked: // one that is slow to answer would never be stopped
	case w.starting():
		w.at = w.asked // it has done nothing that a restart would not do again
	case w.live == nil:
		w.until = time.Time{}
		return w.send(w.terminate())
	default:
		w.live.forget()
		signal, w.asked, w.signalled, w.awaiting = w.live.signal, w.at, true, true
	}
	if w.grant(w.a.saver.stored(), w.awaiting) || signal != 0 {
		return w.send(signal)
	}
	return nil
}

// starting reports whether the program may still be spared a signal that would kill it.
func (w *watch) starting() bool {
	signal := syscall.SIGTERM
	if w.live != nil {
		signal = w.live.signal
	}
	return !w.signalled && w.worked < w.a.runner.cfg.StartTime && !w.a.box.Listens(signal)
}

// leave steers a run after a notice. The program keeps its pace, but for a moment in which to answer.
// It is then given up, since all that it did from there on would be lost on top of an interval.
// A move need cost nothing, so there the moment is renewed until the move's own deadline.
func (w *watch) leave() error {
	if w.lastChance == 0 || w.a.opts.Notice.moves() {
		w.lastChance, w.awaiting = w.at+w.lead()+w.margin, false
	}
	stored := w.a.saver.stored()
	sending := stored < w.a.position // its next save could not pass that one, which will give it more time
	limit := w.limit(stored)
	if !sending {
		limit = max(limit, w.lastChance)
	}
	signal := w.terminate()
	if w.allow(limit) || signal != 0 {
		return w.send(signal)
	}
	if !sending && !w.until.After(w.advanced) {
		return reclaimed()
	}
	return nil
}

// terminate returns SIGTERM, which the caller must send, unless the program has had it.
func (w *watch) terminate() syscall.Signal {
	if w.terminated {
		return 0
	}
	w.terminated, w.asked = true, w.at
	return syscall.SIGTERM
}

// send tells the supervisor of a signal and of w.until. A program that has been stopped for long must not go on.
func (w *watch) send(signal syscall.Signal) error {
	if !w.sentUntil.IsZero() && time.Since(w.sentUntil) >= longStop+w.a.runner.cfg.StopSlack {
		w.noteRestart()
		return errStopped
	}
	w.sentUntil = w.until
	w.a.inputs.stopAt(w.until)
	select {
	case w.steering <- sandbox.Steer{Signal: signal, Until: w.until}:
	case <-w.done:
	}
	return nil
}

// sleep waits for nap, a notice, a stored save or the run's end, and counts the time that the program could use.
func (w *watch) sleep(nap time.Duration) (over bool) {
	var notice <-chan struct{}
	if w.interval > 0 && w.lastChance == 0 {
		notice = w.a.opts.Notice.Given
	}
	due := time.Now().Add(nap)
	select {
	case <-time.After(nap):
	case <-notice:
	case <-w.a.saver.news:
	case <-w.done:
		over = true
	}
	if w.interval > 0 {
		w.margin = w.a.runner.late.margin(time.Since(due), w.interval, time.Now())
	}
	// Far more time than was asked for means that the machine was frozen. The pace cannot count on that.
	worked := min(w.advance(time.Now(), w.a.meter.stalled()), nap+nap/2)
	w.worked += worked
	if free := w.a.freeUntil.Load(); free != nil {
		w.a.ran += min(worked, max(w.advanced.Sub(*free), 0))
	} else {
		w.a.ran += worked
	}
	if w.terminated {
		w.afterSignal += worked
	}
	return over
}

// reached is the position of what the ended run has left. Time spent saving is not work.
func (w *watch) reached() time.Duration {
	if w.terminated {
		return max(w.asked, w.a.position)
	}
	return max(w.at, w.a.position)
}

// checkDisk compares what the job has written with what it asked for. It looks
// about as often as the rest could be filled, and for at most 2% of the time.
func (a *Attempt) checkDisk() error {
	const fillRate = 200e6 // bytes a second
	limit, start := a.b.GetNeeds().GetResources().GetDiskBytes()-a.inputs.bytes, time.Now()
	if limit <= 0 || start.Before(a.nextDiskCheck) {
		return nil
	}
	used, err := a.box.DiskUsed()
	if err != nil {
		return blame("%v", err)
	}
	used -= a.sent.diskUsed()
	for _, done := range a.done {
		for _, f := range done.outputs {
			used += f.size
		}
	}
	a.nextDiskCheck = start.Add(max(api.Duration(min(float64(limit-used)/fillRate, 30)), 50*time.Since(start)))
	if used > limit {
		return failf(api.Outcome_OUTCOME_OUT_OF_DISK, "the job wrote more than its %s of disk (--disk), which includes shared memory in /dev/shm", units.Size(limit).Human())
	}
	return nil
}
