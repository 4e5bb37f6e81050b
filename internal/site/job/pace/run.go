package pace

import (
	"cmp"
	"errors"
	"time"
)

// ShortestNap is the least time between two looks at a run.
const ShortestNap = 5 * time.Millisecond

// LongStop is how long a program may be stopped and still go on. The program's own timers run meanwhile, and one that
// fires may cut its work short without a word. It has worked for only a grace or a lead since the save that it waits for, so it loses little by starting again.
const LongStop = time.Second

// ErrStopped ends a run that is to start again from its last save, at no cost to the job.
var ErrStopped = errors.New("the program was stopped for a late save")

// ErrGivenUp ends a run that has had its chance to answer a notice.
var ErrGivenUp = errors.New("the program has not saved in time")

// A Request is what a program is to be told.
type Request int

const (
	Nothing     Request = iota
	SaveAndExit         // SIGTERM
	SaveAndGoOn         // its --save-signal
)

// Facts are what is known of a run when it is steered.
type Facts struct {
	Now    time.Time
	Stored time.Duration // the position of the newest save that need not be waited for
	Due    time.Time     // when a program that does not save must stop, if ever
	// Notice is set if the machine must be left, and Move if only the slot is wanted.
	Notice, Move bool
	// Listens reports whether the program catches the signal by which it is asked to save.
	Listens func() bool
}

// An Order is what the supervisor is to be told, with the run's Until.
type Order struct {
	Send    bool // there is news
	Request Request
	// Unanswered is set if the program has long ignored a request.
	Unanswered bool
}

// A Run steers one start of the program: it asks for saves, and says how long the program may go on.
type Run struct {
	budget // its interval is zero if the program does not save
	job    *Job
	timing bool // see TimesStart

	saved     time.Duration // the position of the last save that was taken
	taken     int           // how many live saves were
	sentUntil time.Time     // what the supervisor was last told

	// Times count only while the program is neither stalled on a read, stopped nor frozen.
	worked      time.Duration // since the run began
	afterSignal time.Duration // since SIGTERM
	lateAnswer  time.Duration // until its first live save, if that came long after the signal
	terminated  bool
	listened    bool          // it has been seen to catch its signal
	signalled   bool          // it has been asked to save
	awaiting    bool          // the last live save asked for has not come
	lastChance  time.Duration // the position up to which it may answer a notice; zero before one
}

// Start begins a run from the save at a position. It is to save within interval, unless that is zero.
// stalled is how long the attempt has waited for data so far.
func (j *Job) Start(interval, position, stalled time.Duration, f Facts) *Run {
	r := &Run{job: j, timing: interval > 0 && j.TimesStart(), saved: position}
	r.budget = budget{interval: interval, at: position - j.Startup, asked: position, advanced: f.Now, stalled: stalled, until: f.Due}
	if r.timing {
		j.exits = 0
	}
	if interval > 0 {
		r.until, r.margin = f.Now, j.Machine.margin(0, interval, f.Now)
		r.grant(f.Stored, false)
	}
	r.sentUntil = r.until
	return r
}

// Until is when the program must be stopped. Zero is never.
func (r *Run) Until() time.Time { return r.until }

// Nap is how long the run may be left alone, which is at most longest.
func (r *Run) Nap(now time.Time, longest time.Duration) (nap time.Duration, stopped bool) {
	switch {
	case r.until.IsZero(), r.interval == 0:
		return longest, false
	case !r.until.After(r.advanced):
		return longest, true // until the saver has news
	case r.lastChance > 0:
		return min(longest, r.until.Sub(now)), false
	case r.timing:
		return min(longest, r.lead()/2), false
	case r.awaiting:
		return min(longest, r.at-r.asked, r.lead()/2, time.Second), false
	}
	return min(longest, r.toAsk()-now.Sub(r.advanced)), false
}

// HeedsNotice reports whether a notice would be news.
func (r *Run) HeedsNotice() bool { return r.interval > 0 && r.lastChance == 0 }

// Woke follows a nap that was to end at due, and returns the time that the program could use meanwhile.
func (r *Run) Woke(now, due time.Time, nap, stalled time.Duration) (worked time.Duration) {
	if r.interval > 0 {
		r.margin = r.job.Machine.margin(now.Sub(due), r.interval, now)
	}
	// Far more time than was asked for means that the machine was frozen. The budget cannot count on that.
	worked = min(r.advance(now, stalled), nap+nap/2)
	r.worked += worked
	if r.terminated {
		r.afterSignal += worked
	}
	return worked
}

// Awaited reports whether a live save has been asked for and has not come, and the position that it will have.
func (r *Run) Awaited() (position time.Duration, awaited bool) { return r.asked, r.awaiting }

// Timing reports whether nothing of the run is to be kept. See TimesStart.
func (r *Run) Timing() bool { return r.timing }

// Answered says that the awaited save has come.
func (r *Run) Answered() {
	r.awaiting = false
	if r.timing {
		return
	}
	r.saved, r.taken = r.asked, r.taken+1
	if r.taken == 1 && r.late(r.at-r.asked) {
		r.lateAnswer = r.worked
	}
	r.interval = r.job.Every // it may have been stretched to let the program start, which it now has
}

// Steer decides what the program is to be told. With an error, which is errStopped or errGivenUp, the run must then end.
func (r *Run) Steer(f Facts) (Order, error) {
	switch {
	case r.interval == 0:
		news := !f.Due.Equal(r.until)
		r.until = f.Due
		return r.tell(f, news, Nothing)
	case r.timing && !r.job.Live:
		return r.timeExit(f)
	case r.timing:
		return r.timeStart(f)
	}
	unanswered := (r.awaiting || r.terminated) && r.at-r.saved > 2*r.interval
	o, err := r.keepPace(f)
	o.Unanswered = unanswered
	return o, err
}

// keepPace asks for a save that is due, and says how long the program may go on.
func (r *Run) keepPace(f Facts) (Order, error) {
	ask := Nothing
	switch {
	case f.Notice:
		return r.leave(f)
	case r.terminated:
		return Order{}, nil
	case r.toAsk() > 0:
	case !r.awaiting && f.Stored < r.asked: // one that is slow to answer would never be stopped
	case !r.signalled && r.worked < r.job.StartTime && !f.Listens(): // it may still be spared a signal that would kill it
		r.at = r.asked // it has done nothing that a restart would not do again
	case !r.job.Live:
		r.until, r.listened = time.Time{}, f.Listens()
		return r.tell(f, true, r.terminate())
	default:
		ask, r.asked, r.signalled, r.awaiting = SaveAndGoOn, r.at, true, true
	}
	return r.tell(f, r.grant(f.Stored, r.awaiting), ask)
}

// leave steers a run after a notice. The program keeps its pace, but for a moment in which to answer.
// It is then given up, since all that it did from there on would be lost on top of an interval.
// A move need cost nothing, so there the moment is renewed until the move's own deadline.
func (r *Run) leave(f Facts) (Order, error) {
	if r.lastChance == 0 || f.Move {
		r.lastChance, r.awaiting = r.at+r.lead()+r.margin, false
	}
	sending := f.Stored < r.saved // its next save could not pass that one, which will give it more time
	limit := r.limit(f.Stored)
	if !sending {
		limit = max(limit, r.lastChance)
	}
	ask := r.terminate()
	if news := r.allow(limit); news || ask != Nothing {
		return r.tell(f, news, ask)
	}
	if !sending && !r.until.After(r.advanced) {
		return Order{}, ErrGivenUp
	}
	return Order{}, nil
}

// terminate returns the request to exit, which the caller must pass on, unless the program has had it.
func (r *Run) terminate() Request {
	if r.terminated {
		return Nothing
	}
	r.terminated, r.asked = true, r.at
	return SaveAndExit
}

// timeStart steers a run that is only for timing. It gets a second interval, since an answer that was not late may still have come after the first.
func (r *Run) timeStart(f Facts) (Order, error) {
	o, err := r.tell(f, r.allow(r.limit(f.Stored)+r.interval), Nothing)
	switch {
	case err != nil:
		return o, err
	case f.Notice || !r.until.After(r.advanced):
		return o, ErrStopped
	case !r.signalled && f.Listens():
		r.signalled, r.awaiting = true, true
		return r.tell(f, true, SaveAndGoOn)
	case !r.signalled || r.awaiting:
		return o, nil
	case r.late(r.worked):
		r.job.Startup = r.worked
	}
	return o, ErrStopped
}

// timeExit is timeStart for a program that exits to save. One that takes longer than its last whole run has missed the signal.
func (r *Run) timeExit(f Facts) (Order, error) {
	if f.Notice || r.worked > r.job.lastRun+r.job.lastRun/2 {
		r.listened = false
		return Order{}, ErrStopped
	}
	ask := Nothing
	if r.listened = r.listened || f.Listens(); r.listened {
		ask = r.terminate()
	}
	return r.tell(f, r.allow(r.at+r.interval), ask)
}

// tell makes the order for a request, or for news of r.until. A program that has been stopped for long must not go on.
func (r *Run) tell(f Facts, news bool, ask Request) (Order, error) {
	if !news && ask == Nothing {
		return Order{}, nil
	}
	if !r.sentUntil.IsZero() && f.Now.Sub(r.sentUntil) >= LongStop+r.job.StopSlack {
		r.job.Startup = cmp.Or(r.job.Startup, r.lateAnswer)
		if r.taken == 1 && !r.job.TimesStart() {
			r.job.Barren++
		}
		return Order{}, ErrStopped
	}
	r.sentUntil = r.until
	return Order{Send: true, Request: ask}, nil
}

// A Summary tells of a run that has ended.
type Summary struct {
	// Position is that of what it has left. Time spent saving is not work.
	Position    time.Duration
	AfterSignal time.Duration // how long it ran on after SIGTERM
	LiveSaves   int
	Signalled   bool // it was sent its --save-signal
}

// End sums the run up.
func (r *Run) End() Summary {
	if r.job.ended = r; r.timing && r.listened {
		r.job.noteExit(r)
	}
	reached := r.at
	if r.terminated {
		reached = r.asked
	}
	return Summary{max(reached, r.saved), r.afterSignal, r.taken, r.signalled}
}
