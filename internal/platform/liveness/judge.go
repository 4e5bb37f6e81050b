package liveness

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/outlier"
)

// ErrSlow is the error of a call that was given up because another server would do far better.
var ErrSlow = errors.New("it is far slower than its peers")

// TransferFloor is 20 MB/s, or 20 calls a second. A sound hard disk does better.
const TransferFloor = 50 * time.Millisecond

// TransferRule is for transfers that can go to another server at little cost.
func TransferRule(lease time.Duration) outlier.Rule {
	return outlier.Rule{Window: Patience(lease), Floor: TransferFloor}
}

// MoveRule is for a cache or a disk, whose files must be fetched again if it is gone around. It waits as long as for a dead cache.
func MoveRule(lease time.Duration) outlier.Rule {
	return outlier.Rule{Window: max(lease/4, 2*time.Second), Floor: TransferFloor}
}

// A Judge is an [outlier.Group] with a clock. It has no timer while nothing is timed and nobody is slow. It is safe for concurrent use.
type Judge struct {
	rule func() outlier.Rule
	born time.Time

	mu      sync.Mutex
	group   outlier.Group
	timed   map[string]*timed
	totals  map[string]outlier.Pace
	looking bool
}

// timed is a member's calls since the last look.
type timed struct {
	rank  int
	open  map[*Timing]bool
	span  outlier.Meter // pauses included
	ended outlier.Pace
}

// NewJudge returns a judge that asks for its rule at each look.
func NewJudge(rule func() outlier.Rule) *Judge {
	return &Judge{rule: rule, born: time.Now(), timed: map[string]*timed{}, totals: map[string]outlier.Pace{}}
}

// change makes an edit under the lock, and sees to it that a look follows.
func (j *Judge) change(edit func(now time.Duration, r outlier.Rule)) {
	r := j.rule()
	j.mu.Lock()
	defer j.mu.Unlock()
	if edit(time.Since(j.born), r); !j.looking {
		j.looking = true
		time.AfterFunc(r.Window/outlier.Looks, j.look)
	}
}

// Note adds work that was timed elsewhere.
func (j *Judge) Note(name string, rank int, p outlier.Pace) {
	j.change(func(time.Duration, outlier.Rule) { j.note(name, rank, p) })
}

func (j *Judge) note(name string, rank int, p outlier.Pace) {
	j.totals[name] = j.totals[name].Plus(p)
	j.group.Note(name, rank, p)
}

// Condemn is [outlier.Group.Condemn].
func (j *Judge) Condemn(name string, rank int, own, rival outlier.Pace) {
	j.change(func(now time.Duration, r outlier.Rule) { j.group.Condemn(now, r, name, rank, own, rival) })
}

// Acquit takes a member back at once.
func (j *Judge) Acquit(name string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.group.Acquit(name)
}

// Verdict is that of the last look.
func (j *Judge) Verdict(name string) outlier.Verdict {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.group.Verdict(name)
}

// Bar is [outlier.Group.Bar].
func (j *Judge) Bar(name string) outlier.Pace {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.group.Bar(name)
}

// Outliers names the slow members, in order.
func (j *Judge) Outliers() []string {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.group.Outliers()
}

// Total is all that some members have done, up to the last look.
func (j *Judge) Total(names ...string) (p outlier.Pace) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, name := range names {
		p = p.Plus(j.totals[name])
	}
	return p
}

// Prefer moves each server that has at least some verdict behind the last better one that can stand in for it.
func (j *Judge) Prefer(servers []*api.Node, least outlier.Verdict, standsIn func(slow, other *api.Node) bool) []*api.Node {
	j.mu.Lock()
	defer j.mu.Unlock()
	bad := func(n *api.Node) bool { return j.group.Verdict(n.GetName()) >= least }
	for i, n := range slices.Backward(servers) {
		for to := len(servers) - 1; to > i && bad(n); to-- {
			if !bad(servers[to]) && standsIn(n, servers[to]) {
				copy(servers[i:], servers[i+1:to+1])
				servers[to] = n
				break
			}
		}
	}
	return servers
}

func (j *Judge) look() {
	r := j.rule()
	j.mu.Lock()
	now := time.Since(j.born)
	for name, m := range j.timed {
		p := m.ended
		for t := range m.open {
			p = p.Plus(t.take())
		}
		p.Busy, m.ended = min(p.Busy, m.span.Take(now).Busy), outlier.Pace{}
		if j.note(name, m.rank, p); len(m.open) == 0 {
			delete(j.timed, name)
		}
	}
	j.group.Look(now, r)
	held := map[*Timing]outlier.Verdict{}
	for name, m := range j.timed {
		if v := j.group.Verdict(name); v != outlier.Sound {
			for t := range m.open {
				held[t] = v
			}
		}
	}
	if j.looking = len(j.timed) > 0 || !j.group.Settled(); j.looking {
		time.AfterFunc(r.Window/outlier.Looks, j.look)
	}
	j.mu.Unlock()
	for t, v := range held {
		if t.leaves != nil && t.leaves(v) {
			t.cancel(ErrSlow)
		}
	}
}

// A Timing is one call under a Judge. It has a lock of its own, since it is told of each block.
type Timing struct {
	judge  *Judge
	member *timed
	ctx    context.Context //nolint:containedctx // It is the call's own.
	cancel context.CancelCauseFunc
	leaves func(outlier.Verdict) bool

	mu      sync.Mutex
	meter   outlier.Meter
	waiting int // 0 or 1
	counted bool
	earlier time.Duration
}

// Time begins to time a call, paused. Its context ends with ErrSlow if its server is not sound and leaves, which may be nil, agrees. End must follow.
func (j *Judge) Time(ctx context.Context, name string, rank int, leaves func(outlier.Verdict) bool) (context.Context, *Timing) {
	t := &Timing{judge: j, leaves: leaves}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	j.change(func(now time.Duration, _ outlier.Rule) {
		if j.timed[name] == nil {
			j.timed[name] = &timed{rank: rank, open: map[*Timing]bool{}}
		}
		t.member = j.timed[name]
		t.member.open[t] = true
		t.member.span.Shift(now, 1)
	})
	return t.ctx, t
}

func (t *Timing) set(waiting int, bytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.meter.Shift(time.Since(t.judge.born), waiting-t.waiting)
	t.meter.Did(0, bytes)
	t.waiting, t.counted = waiting, t.counted || waiting > 0
}

// Resume says that the caller now waits for the server, and nothing else.
func (t *Timing) Resume() { t.set(1, 0) }

// Backdate counts a wait that has only now proved to be for the server.
func (t *Timing) Backdate(wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.earlier += wait
}

// Pause says that so many bytes have come, and that the time until Resume is not the server's.
func (t *Timing) Pause(bytes int64) { t.set(0, bytes) }

func (t *Timing) take() outlier.Pace {
	t.mu.Lock()
	defer t.mu.Unlock()
	earlier := outlier.Pace{Busy: t.earlier, Waited: t.earlier}
	t.earlier = 0
	return t.meter.Take(time.Since(t.judge.born)).Plus(earlier)
}

// End takes the call's error, and returns that or ErrSlow.
func (t *Timing) End(err error) error {
	if t.Pause(0); err != nil && errors.Is(context.Cause(t.ctx), ErrSlow) {
		err = ErrSlow
	}
	t.cancel(nil)
	p := t.take()
	if err == nil && t.counted {
		p.Calls++
	}
	t.judge.change(func(now time.Duration, _ outlier.Rule) {
		delete(t.member.open, t)
		t.member.span.Shift(now, -1)
		t.member.ended = t.member.ended.Plus(p)
	})
	return err
}
