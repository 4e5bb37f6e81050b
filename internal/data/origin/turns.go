package origin

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/data/origin/pace"
)

// turns shares an archive among three kinds of reading. Readers' ranges never wait. Passes that somebody waits for go in the order
// asked, which is that of the plan, so that the first are ready early. Day work begins a pass only in a turn that those two leave free.
type turns struct {
	bytes atomic.Int64 // that passes have read since the gauge's last look
	steps atomic.Int64 // that they have made

	mu      sync.Mutex
	gauge   pace.Gauge
	wanted  int
	byDay   int
	stalled int // preparations whose archive is silent. Each adds a turn, since slow files come in runs.
	queue   []chan struct{}
	freed   chan struct{} // nil unless day work waits
	passes  load          // that are reading
	ranges  load          // that wait for the archive
}

// A load is a count, and its mean between the gauge's looks.
type load struct {
	now     int
	since   time.Time
	seconds float64
	mean    float64
}

func (l *load) add(n int) {
	at := time.Now()
	if l.now > 0 {
		l.seconds += float64(l.now) * at.Sub(l.since).Seconds()
	}
	l.now, l.since = l.now+n, at
}

// change applies f, and then lets in whoever may now go.
func (t *turns) change(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f()
	for len(t.queue) > 0 && t.wanted < min(t.gauge.Turns()+t.stalled, pace.Most) {
		close(t.queue[0])
		t.queue, t.wanted = t.queue[1:], t.wanted+1
	}
	if t.freed != nil && t.spare() > t.byDay {
		close(t.freed)
		t.freed = nil
	}
}

// spare is the turns that readers leave.
func (t *turns) spare() int {
	return t.gauge.Turns() - t.wanted - t.demand()
}

func (t *turns) demand() int { return len(t.queue) + max(t.ranges.now, int(t.ranges.mean+0.5)) }

// busy reports whether a pass for another origin's day work would be in readers' way. Those that have turns may be such passes themselves.
func (t *turns) busy() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.demand() >= t.gauge.Turns()
}

func (t *turns) limit() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.gauge.Turns()
}

// count adds one to a load, until end is called.
func (t *turns) count(l *load) (end func()) {
	t.change(func() { l.add(1) })
	return func() { t.change(func() { l.add(-1) }) }
}

func (t *turns) takeWanted() {
	turn := make(chan struct{})
	t.change(func() { t.queue = append(t.queue, turn) })
	<-turn
}

func (t *turns) endWanted() { t.change(func() { t.wanted-- }) }

// takeByDay has only one caller at a time.
func (t *turns) takeByDay(ctx context.Context) error {
	free := make(chan struct{})
	t.change(func() { t.freed = free })
	select {
	case <-free:
		t.change(func() { t.byDay++ })
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t *turns) endByDay() { t.change(func() { t.byDay-- }) }

// follow has the gauge look regularly.
func (t *turns) follow(ctx context.Context) error {
	for last := time.Now(); ; last = time.Now() {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pace.Period):
		}
		t.change(func() {
			seconds := time.Since(last).Seconds()
			for _, l := range []*load{&t.passes, &t.ranges} {
				l.add(0)
				l.mean, l.seconds = l.seconds/seconds, 0
			}
			t.gauge.Observe(float64(t.bytes.Swap(0)), seconds, t.passes.mean)
		})
	}
}
