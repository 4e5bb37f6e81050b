package pace

import (
	"sync"
	"time"
)

// budget keeps a program from working more than one interval past its last stored save.
//
// The program runs only until a time that the pilot has granted, and its supervisor
// stops it then. So the pilot can put a ceiling on the work done, however late it is
// itself: all the time granted that has passed, less stalls. A position is such a
// ceiling, counted from the attempt's start. A save has the position at which it
// was asked for, and so holds at least all the work before that.
type budget struct {
	interval time.Duration
	margin   time.Duration // comes off it, since a program is stopped as late as the machine is
	at       time.Duration // the position when it was last advanced
	asked    time.Duration // that of the last request to save, or of the run's start

	advanced time.Time
	stalled  time.Duration // the meter's reading then
	until    time.Time     // zero if the program may run for ever
}

// Lateness is the most by which the machine has lately woken a sleeper late.
type Lateness struct {
	mu    sync.Mutex
	worst time.Duration
	at    time.Time
}

// margin takes note of how late a sleep has ended, and returns the margin for an interval. Supervisors have a
// lower priority than the pilot, so it is twice the worst, but at most a quarter of the interval.
func (l *Lateness) margin(late, interval time.Duration, now time.Time) time.Duration {
	const rememberedIntervals = 30
	l.mu.Lock()
	defer l.mu.Unlock()
	if late >= l.worst || now.Sub(l.at) > rememberedIntervals*interval {
		l.worst, l.at = max(late, 0), now
	}
	return min(2*l.worst, interval/4)
}

// lead is how long before the interval's end a save is asked for. One that is stored by then stops nothing.
func (p *budget) lead() time.Duration { return p.interval / 16 }

// toAsk is the work left before the next save is due.
func (p *budget) toAsk() time.Duration { return p.asked + p.interval - p.margin - p.lead() - p.at }

// advance moves on to now, and returns how long the program may have worked meanwhile.
func (p *budget) advance(now time.Time, stalled time.Duration) time.Duration {
	passed := now.Sub(p.advanced)
	granted := passed
	if !p.until.IsZero() {
		granted = min(passed, p.until.Sub(p.advanced))
	}
	// Stalls are taken to have fallen while it was stopped, as far as they can have.
	worked := max(min(granted, passed-(stalled-p.stalled)), 0)
	p.at, p.advanced, p.stalled = p.at+worked, now, stalled
	return worked
}

// limit is the position that is an interval past the stored one.
func (p *budget) limit(stored time.Duration) time.Duration { return stored + p.interval - p.margin }

// grant lets the program run up to its limit, and reports whether that is news.
// One that has yet to answer a request to save cannot do so stopped, and gets a little more each time.
func (p *budget) grant(stored time.Duration, answering bool) bool {
	if answering {
		return p.allow(max(p.limit(stored), p.at+p.lead()))
	}
	return p.allow(p.limit(stored))
}

// allow lets the program run up to a position, and reports whether that is news.
func (p *budget) allow(position time.Duration) bool {
	until := p.advanced.Add(position - p.at)
	if position <= p.at || !until.After(p.until) {
		return false
	}
	p.until = until
	return true
}

// late reports whether an answer that took so long is more than a prompt one.
func (p *budget) late(answer time.Duration) bool { return answer > 2*p.lead()+p.margin }
