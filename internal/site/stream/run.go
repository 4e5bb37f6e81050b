package stream

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
)

const (
	// tick is how often a run looks whether the pilot has been frozen.
	tick = patience / 10
	// readTime is how long a program that is alive gets to read what has come for it.
	readTime = 2 * time.Second
)

// run is the reading done by one run of the program. A response spoils it if the grid held it up and the program did not take all of it.
type run struct {
	ctx         context.Context
	requests    sync.WaitGroup
	failed      func(error)
	slack       time.Duration
	freezeSlack time.Duration
	whole       bool // see Session.Whole
	prompt      bool // see Session.Prompt
	touched     func(file *api.File, offset, length int64)
	extents     extents

	impatience impatience // needs mu

	mu   sync.Mutex
	open map[*response]bool
	// dropped has the held-up responses that the program left as soon as they began to come, and when. Some readers
	// do that to ask again, which clears them. After the others the run may as well go on, and warm its other inputs.
	dropped     map[asked]time.Time
	spoilt      bool
	all, missed waits // of the responses that have ended, and of those that a cache lacked
	left        error // for the first other response that was left, if that counts

	// The kernel keeps no trace of a process that is killed while it waits for a frozen pilot, but for the files that it closes.
	files    int          // how many the program has open
	unopened []*api.Input // those of its step that it has yet to open

	ticked  time.Time
	thawed  time.Time // the end of the pilot's last freeze
	stopAt  time.Time // from when the program is stopped; zero for never
	resumed time.Time // the end of its last long stop
}

func newRun(ctx context.Context, s *Session, failed func(error)) *run {
	r := &run{
		ctx: ctx, slack: s.server.Slack, whole: s.Whole, prompt: s.Prompt, touched: s.Touched, failed: failed, unopened: slices.Clone(s.expected),
		open: map[*response]bool{}, dropped: map[asked]time.Time{}, ticked: time.Now(), freezeSlack: s.server.FreezeSlack,
		extents: extents{ctx: ctx, source: s.source, buffers: &s.server.buffers, turns: make(chan struct{}, fetchers), byInput: map[*api.Input][]*extent{}},
	}
	r.impatience.cut = map[*response]bool{}
	r.impatience.begin(s.Events)
	go func() {
		ticker := time.NewTicker(tick)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				r.mu.Lock()
				r.noteTime()
				r.noteImpatience()
				r.mu.Unlock()
			case <-ctx.Done():
				return
			}
		}
	}()
	return r
}

// touch is told of every range that the program asks for, by whichever way.
func (r *run) touch(parts ...part) {
	for _, p := range parts {
		if r.touched != nil && p.length() > 0 {
			r.touched(p.input.GetFile(), p.start, p.length())
		}
	}
}

// spoil needs r.mu.
func (r *run) spoil() {
	r.spoilt = true
	r.failed(ErrGaveUp)
}

// noteTime needs r.mu. Whoever runs first after a freeze finds it.
func (r *run) noteTime() {
	now := time.Now()
	if now.Sub(r.ticked) >= patience+r.slack+r.freezeSlack {
		r.thawed = now
		if r.files == 0 && len(r.unopened) > 0 {
			r.spoil()
		}
	}
	if !r.stopAt.IsZero() && now.Sub(r.stopAt) >= patience {
		r.resumed = now
	}
	r.ticked = now
}

// pausedSince reports whether the pilot or the program has been paused for long, up to a time after t. It needs r.mu.
func (r *run) pausedSince(t time.Time) bool {
	r.noteTime()
	return r.thawed.After(t) || r.resumed.After(t)
}

// paused is pausedSince for those without r.mu.
func (r *run) paused(since time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pausedSince(since)
}

// StopAt says from when the program is stopped, in place of what it last said. Zero is never.
// It reports whether the program has now been stopped for long enough to time a read out.
func (s *Session) StopAt(t time.Time) (long bool) {
	if r := s.current(); r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.noteTime()
		long = r.resumed.Equal(r.ticked)
		if now := time.Now(); r.stopAt.IsZero() || r.stopAt.After(now) || t.IsZero() || t.After(now) { // or else it stays stopped
			r.stopAt = t
		}
	}
	return long
}

func (r *run) add(resp *response) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open[resp] = true
}

// judge takes note of what became of a response, the first time that it is told.
func (r *run) judge(resp *response, taken bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.open[resp] {
		return
	}
	if delete(r.open, resp); resp.stalled() {
		r.impatience.stalled = time.Now()
	}
	defer resp.handle.earlier(resp.soFar())
	if !taken {
		resp.handle.abandon(r.extents.source)
	}
	if r.all = r.all.plus(resp.soFar()); resp.missed {
		r.missed = r.missed.plus(resp.soFar())
	}
	switch {
	case r.prompt && (resp.late() || r.delayed()):
		r.spoil()
	case taken:
		r.impatience.readAgain(resp)
		if resp.asked.ranges != "" && resp.began.After(r.dropped[resp.asked].Add(-patience)) {
			delete(r.dropped, resp.asked)
		}
	case !resp.held():
		r.impatience.dropped, r.impatience.last = time.Now(), resp
		if r.whole {
			r.left = cmp.Or(r.left, resp.leftError())
		}
	case time.Since(resp.firstWrite) < patience && !r.pausedSince(resp.began.Add(-patience)):
		r.dropped[resp.asked] = time.Now()
	default:
		r.spoil()
	}
}

// delayed reports whether the waits of all its files add up. A few misses do not make those for warm blocks count. It needs r.mu.
func (r *run) delayed() bool {
	all := r.all
	all.missed = false
	return all.reach(patience+r.slack) || r.missed.reach(patience+r.slack)
}

// close ends the responses that are open, whether or not their reader has.
func (r *run) close() {
	r.mu.Lock()
	open := slices.Collect(maps.Keys(r.open))
	r.mu.Unlock()
	for _, resp := range open {
		resp.conn.forget(resp)
	}
	r.requests.Wait()
	r.extents.fetching.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.open)
}

// Doubts are the reads that may have timed out before some moment, and whose fate is not known yet.
type Doubts struct {
	run *run
	// For each, the offset in its connection that the program has yet to reach. It is nil until they are listed.
	offsets map[*response]int64
	whole   bool // they include those that nothing has held up
}

// Doubts returns those about what the program has done so far.
func (s *Session) Doubts() *Doubts { return &Doubts{run: s.current()} }

// Cleared reports whether the program is now known to have given up on no read. If it has, the error is ErrGaveUp or a LeftError.
func (d *Doubts) Cleared() (bool, error) {
	r := d.run
	if r == nil {
		return true, nil
	}
	if d.offsets == nil && !d.list() {
		return false, nil
	}
	maps.DeleteFunc(d.offsets, func(resp *response, offset int64) bool { return resp.conn.hasRead(resp, offset) })
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(d.offsets, func(resp *response, _ int64) bool { return !r.open[resp] })
	if r.noteImpatience(); r.spoilt || len(d.offsets) == 0 && len(r.dropped) > 0 {
		return false, ErrGaveUp
	}
	if len(d.offsets) > 0 { // one of them may yet be the grid's fault
		return false, nil
	}
	return r.ownFault() == nil, r.ownFault()
}

// list reports false while requests that came during a freeze may still be queued.
func (d *Doubts) list() bool {
	r := d.run
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.noteTime(); time.Since(r.thawed) < patience {
		return false
	}
	r.noteImpatience()
	d.offsets = map[*response]int64{}
	d.whole = r.whole || len(r.impatience.cut) > 0 || time.Since(r.impatience.timedOut) < readTime
	for resp := range r.open {
		if _, again := r.dropped[resp.asked]; again || d.whole || resp.held() {
			d.offsets[resp] = resp.conn.sent()
		}
	}
	return true
}

// stalled reports whether it is the grid's turn.
func (d *Doubts) stalled() bool {
	d.run.mu.Lock()
	defer d.run.mu.Unlock()
	for resp, offset := range d.offsets {
		if !resp.waiting.IsZero() && resp.conn.sent() <= offset {
			return true
		}
	}
	return d.offsets == nil
}

// Settle returns nil once it is known that the program, which has ended or finished a step, has given up on no read.
// One that stays up may still be reading ahead, and is waited for.
func (s *Session) Settle(ctx context.Context) error {
	d := s.Doubts()
	for nap, left := time.Millisecond, readTime; left > 0; nap = min(2*nap, tick) {
		if cleared, err := d.Cleared(); cleared || err != nil {
			return err
		}
		if !d.stalled() {
			left -= nap
		}
		select {
		case <-time.After(nap):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return d.blame()
}

// blame is the error for doubts that have lasted too long.
func (d *Doubts) blame() error {
	d.run.mu.Lock()
	defer d.run.mu.Unlock()
	var left error
	for resp := range d.offsets {
		if resp.held() || !d.whole {
			return ErrGaveUp
		}
		left = resp.leftError()
	}
	if left != nil && !d.run.whole && len(d.run.dropped) == 0 { // it is still open, so no process that has timed out was reading it
		return d.run.ownFault()
	}
	return cmp.Or(left, ErrGaveUp)
}
