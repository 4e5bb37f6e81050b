package outlier

import "time"

const (
	mib = 1 << 20
	// leastBytes is what a call that has brought nothing yet may be about to bring.
	leastBytes = 64 << 10
)

// A Pace is some work, and the time that it took.
type Pace struct {
	Busy   time.Duration // with any call under way
	Waited time.Duration // the sum over the calls
	Calls  int64         // that ended well
	Bytes  int64
}

// Of returns the pace of one call.
func Of(took time.Duration, bytes int64) Pace { return Pace{took, took, 1, bytes} }

// Plus returns the sum of two.
func (p Pace) Plus(q Pace) Pace {
	return Pace{p.Busy + q.Busy, p.Waited + q.Waited, p.Calls + q.Calls, p.Bytes + q.Bytes}
}

// Since returns what a running total has gained on an earlier reading of it, or nothing if it has begun again.
func (p Pace) Since(q Pace) Pace {
	if p.Busy < q.Busy || p.Waited < q.Waited || p.Calls < q.Calls || p.Bytes < q.Bytes {
		return Pace{}
	}
	return p.Plus(Pace{-q.Busy, -q.Waited, -q.Calls, -q.Bytes})
}

// Rate is its bytes in a busy second.
func (p Pace) Rate() float64 { return float64(p.Bytes) / max(p.Busy, 1).Seconds() }

func (p Pace) worked() bool { return p.Calls > 0 || p.Bytes > 0 }

// Over reports whether p took longer than floor for each call and each MiB.
func (p Pace) Over(floor time.Duration) bool {
	return float64(p.Busy) > float64(floor)*(float64(p.Calls)+float64(p.Bytes)/mib)
}

// share is the most of q's time that p's work could need, whether it is calls or bytes that take time.
func (p Pace) share(q Pace) float64 {
	if q.Bytes == 0 && p.Bytes == 0 {
		return float64(max(p.Calls, 1)) / float64(max(q.Calls, 1))
	}
	return max(float64(p.Calls)/float64(max(q.Calls, 1)), float64(max(p.Bytes, leastBytes))/float64(max(q.Bytes, 1)))
}

// yieldsLess reports whether p gets under a factor-th of q's work done in a busy second.
func (p Pace) yieldsLess(q Pace, factor float64) bool {
	return q.worked() && float64(p.Busy) > factor*p.share(q)*float64(q.Busy)
}

// Behind reports whether p is far slower than q, both in all and for each caller. Neither is enough alone:
// a server with a crowd keeps each caller waiting, and one with few callers on a shared link yields little.
func (p Pace) Behind(q Pace) bool { return p.behind(q, Factor) }

func (p Pace) behind(q Pace, factor float64) bool {
	return p.yieldsLess(q, factor) && float64(p.Waited) > factor*p.share(q)*float64(q.Waited)
}

// A Meter measures the pace of calls that overlap. Its times count from any fixed moment.
type Meter struct {
	out   int
	since time.Duration
	pace  Pace
}

// Shift notes that so many more calls are under way, or fewer.
func (m *Meter) Shift(now time.Duration, calls int) {
	if took := now - m.since; m.out > 0 {
		m.pace.Busy, m.pace.Waited = m.pace.Busy+took, m.pace.Waited+took*time.Duration(m.out)
	}
	m.out, m.since = m.out+calls, now
}

// Did notes work.
func (m *Meter) Did(calls, bytes int64) { m.pace = m.pace.Plus(Pace{Calls: calls, Bytes: bytes}) }

// Take returns the pace since it was last taken, with the time of the calls that are still under way.
func (m *Meter) Take(now time.Duration) (p Pace) {
	m.Shift(now, 0)
	p, m.pace = m.pace, Pace{}
	return p
}
