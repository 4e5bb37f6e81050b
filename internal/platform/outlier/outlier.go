// Package outlier finds the server or disk that is far slower than its peers, and says when to take it back.
//
// Slowness is known only by comparison, and only with peers that worked at the same time. So where all are busy,
// or the observer's own link is full, nobody is slow, and one member always remains. See journal/slow-parts.md.
//
// The package has no clock, lock or goroutine. Times count from any fixed moment.
package outlier

import (
	"maps"
	"slices"
	"time"
)

const (
	// Factor is how many times slower than its peers an outlier is. To be taken back it must come within half of that.
	Factor = 4
	// Looks is how many stretches a window has. Each must be slow, so one stall, or a pause of the observer, condemns nobody.
	Looks = 4

	// These are in windows. An outlier rests twice as long each time that it soon proves slow again.
	firstRest, longestRest = 8, 256
	sampleLasts            = 4
	memory                 = 32
)

// A Rule fits the judgement to a kind of work.
type Rule struct {
	// Window is for how long a member must have been both busy and slow.
	Window time.Duration
	// Floor is the time for a call, and for each MiB, that is never slow, however quick the others are.
	Floor time.Duration
}

// A Verdict is how a member stands. Later ones are worse.
type Verdict int

// The verdicts.
const (
	Sound Verdict = iota
	// Doubted says that it may be slow, and no peer has worked meanwhile. Giving one some work settles that.
	Doubted
	Slow
)

// A Group is members that do the same kind of work. Its zero value is ready for use.
type Group struct{ members map[string]*member }

type stretch struct {
	Pace
	began time.Duration
}

type member struct {
	rank    int
	fresh   Pace      // since the last look
	open    stretch   // too short to judge as yet
	good    Pace      // the last stretch, if it was within the floor
	bad     []stretch // the latest in a row that were not
	heard   time.Duration
	verdict Verdict

	// These are of its last rest.
	found, bar         Pace // its own pace, and a peer's
	rest, since, until time.Duration
}

// Note adds to what a member has done since the last look. It is compared only with those of its rank or higher,
// so give a lower rank to one that ought to be quicker, as by being nearer.
// What is noted of a slow member is a sample: it rests for as long as those are slow.
func (g *Group) Note(name string, rank int, p Pace) {
	if p == (Pace{}) {
		return
	}
	if g.members == nil {
		g.members = map[string]*member{}
	}
	if g.members[name] == nil {
		g.members[name] = &member{}
	}
	m := g.members[name]
	m.rank, m.fresh = rank, m.fresh.Plus(p)
}

// Look brings the verdicts up to date. Call it Looks times in a window, at least while calls are under way.
func (g *Group) Look(now time.Duration, r Rule) {
	for name, m := range g.members {
		if m.digest(now, r); now-max(m.heard, m.open.began) > memory*r.Window && m.verdict != Slow {
			m.forget()
			if m.rest == 0 || now-m.until > longestRest*r.Window {
				delete(g.members, name)
			}
		}
	}
	var all []*member
	for _, name := range slices.Sorted(maps.Keys(g.members)) {
		all = append(all, g.members[name])
	}
	for _, m := range all {
		m.judge(now, r, all)
	}
}

// Condemn is for a caller that has seen one member beat another at the very same work.
func (g *Group) Condemn(now time.Duration, r Rule, name string, rank int, own, rival Pace) {
	g.Note(name, rank, own)
	if m := g.members[name]; m != nil && m.verdict != Slow {
		m.condemn(now, r, own, rival)
	}
}

// Acquit takes a member back at once.
func (g *Group) Acquit(name string) {
	if m := g.members[name]; m != nil && m.verdict != Sound {
		m.forget()
	}
}

// Verdict is that of the last look.
func (g *Group) Verdict(name string) Verdict {
	if m := g.members[name]; m != nil {
		return m.verdict
	}
	return Sound
}

// Bar is the pace of a peer that a slow member fell behind.
func (g *Group) Bar(name string) Pace {
	if m := g.members[name]; m != nil {
		return m.bar
	}
	return Pace{}
}

// Settled reports whether no look is needed until more is noted.
func (g *Group) Settled() bool {
	for _, m := range g.members {
		if m.verdict != Sound || len(m.bad) > 0 {
			return false
		}
	}
	return true
}

// Outliers names the slow members, in order.
func (g *Group) Outliers() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.members)), func(name string) bool { return g.Verdict(name) != Slow })
}

func (m *member) digest(now time.Duration, r Rule) {
	if m.fresh == (Pace{}) {
		return
	}
	if m.fresh.worked() {
		m.heard = now
	}
	m.open.Pace, m.fresh = m.open.Plus(m.fresh), Pace{}
	m.open.began = now - m.open.Busy
	// A little under a stretch will do, or a look that comes early would double it.
	switch full := m.open.Busy >= r.Window/Looks*3/4; {
	case m.verdict == Slow && (full || m.open.Calls > 0):
		if m.open.Over(r.Floor) && m.open.behind(m.bar, Factor/2) {
			m.until = min(max(m.until, now+sampleLasts*r.Window), m.since+longestRest*r.Window)
		} else if !m.open.worked() {
			return // the sample goes on
		}
	case !full:
		return
	case m.open.Over(r.Floor), len(m.bad) > 0 && m.open.Plus(Pace{Calls: -min(m.open.Calls, 1)}).Over(r.Floor): // one of its calls may have begun in the last
		m.good, m.bad, m.heard = Pace{}, append(m.bad[max(len(m.bad)+1-Looks, 0):], m.open), now
	default:
		m.good, m.bad = m.open.Pace, nil
	}
	m.open = stretch{}
}

func (m *member) pace() Pace {
	p := m.good.Plus(m.open.Pace)
	for _, s := range m.bad {
		p = p.Plus(s.Pace)
	}
	return p
}

func (m *member) forget() {
	m.verdict, m.fresh, m.open, m.good, m.bad = Sound, Pace{}, stretch{}, Pace{}, nil
}

func (m *member) judge(now time.Duration, r Rule, all []*member) {
	if m.verdict != Slow && len(m.bad) < Looks {
		m.verdict = Sound
		return
	}
	peers := slices.DeleteFunc(slices.Clone(all), func(p *member) bool {
		return p == m || p.rank < m.rank || p.verdict == Slow || !p.pace().worked() && len(p.bad) == 0
	})
	if m.verdict == Slow {
		_, lags := beaten(peers, func(p Pace) bool { return m.found.yieldsLess(p, Factor/2) || !p.yieldsLess(m.bar, Factor/2) })
		if now >= m.until || !lags && slices.ContainsFunc(peers, func(p *member) bool { return len(p.bad) == Looks }) {
			m.forget()
		}
		return
	}
	own, known := m.pace(), len(peers)
	_, lagged := beaten(peers, own.Behind)
	peers = slices.DeleteFunc(peers, func(p *member) bool { return p.heard <= m.bad[0].began })
	switch bar, lags := beaten(peers, own.Behind); {
	case lags:
		m.condemn(now, r, own, bar)
	case len(peers) == 0 && (lagged || known == 0):
		m.verdict = Doubted
	default:
		m.verdict = Sound
	}
}

// beaten reports whether at least half of the peers of some rank do better, and returns the pace of one that does.
func beaten(peers []*member, better func(Pace) bool) (Pace, bool) {
	votes := map[int]int{}
	for _, p := range peers {
		if votes[p.rank]--; better(p.pace()) {
			votes[p.rank] += 2
		}
	}
	for _, p := range peers {
		if votes[p.rank] >= 0 && better(p.pace()) {
			return p.pace(), true
		}
	}
	return Pace{}, false
}

func (m *member) condemn(now time.Duration, r Rule, own, bar Pace) {
	if now-m.until > longestRest*r.Window {
		m.rest = 0
	}
	m.forget()
	m.rest = min(max(2*m.rest, firstRest*r.Window), longestRest*r.Window)
	m.verdict, m.found, m.bar, m.since, m.until = Slow, own, bar, now, now+m.rest
}
