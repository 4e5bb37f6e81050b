package cache

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/outlier"
)

// Nothing goes around a file's owner, so a slow cache must step aside: when its disks or its way in are far behind
// its peers', or they find it far slower than their other sources.

// It steps aside for its way in after wayStrikes samples in a row have lagged its peers', which it asks for up to wayTries times.
const wayStrikes, wayTries = 2, 5

// standing is how a cache compares with its peers.
type standing struct {
	fetches *liveness.Judge // from origins, by member
	slow    atomic.Bool     // it has stepped aside for that
	// asks is the size of the sample that it wants its peers to take of their ways in, and asked that which one wants of it.
	asks, asked atomic.Int64
	wayIn       atomic.Pointer[outlier.Pace] // its last such sample, while one is wanted
	wayLags     atomic.Bool
}

// watchStanding steps aside while this cache is slow, and a fit one can stand in.
func (c *Cache) watchStanding(ctx context.Context) error {
	s, own := &c.standing, notes{lasts: c.answers.lasts, byName: map[string]note{}}
	for c.awaitLook(ctx) {
		now := note{Sent: c.counters.sent.Load(), Fetching: c.fetching()}
		last := own.swap(now)
		s.fetches.Note(c.node.Name, 0, now.Fetching.Since(last.Fetching))
		alone, reason := len(c.members.matching(present)) == 0, ""
		switch c.Blocks.SetAlone(alone); {
		case alone:
		case s.wayLags.Load():
			reason = "it fetches far more slowly than the other caches"
		case c.accused(last.sending):
			reason = "the other caches find it far slower than their other sources"
		}
		s.slow.Store(reason != "" || c.Blocks.AllSlow())
		c.ail(slow, reason)
	}
	return nil
}

// accused reports whether half of the peers find this cache slow, and alone get far more elsewhere than it sends to all.
// One that it finds slow in turn shows only that the way between them is.
func (c *Cache) accused(sending float64) bool {
	peers, accusers := c.answers.fresh(), 0
	for _, n := range peers {
		if n.FindsSlow[c.node.Name] > outlier.Factor*sending && !n.Slow && c.origins.paces.Verdict(n.From) != outlier.Slow {
			accusers++
		}
	}
	return accusers > 0 && 2*accusers >= len(peers)
}

// watchWayIn takes the samples that peers ask for, and tests a verdict on this cache's own fetches. Those may have
// been of slow files, or from a slow origin, or over a link that has just become full.
func (c *Cache) watchWayIn(ctx context.Context) error {
	s, name := &c.standing, c.node.Name
	for next := time.Now(); c.awaitLook(ctx); {
		began, verdict := time.Now(), s.fetches.Verdict(name)
		switch size := s.asked.Swap(0); {
		case s.wayLags.Load() && verdict == outlier.Slow:
			s.fetches.Note(name, 0, c.sampleWayIn(ctx, sampleSize(s.fetches.Bar(name).Rate())))
		case verdict != outlier.Sound && began.After(next):
			if s.wayLags.Store(c.wayInLags(ctx)); !s.wayLags.Load() {
				s.fetches.Acquit(name)
				next = time.Now().Add(idleAfterSample * s.wayIn.Load().Busy)
			}
		case size > 0:
			c.sampleWayIn(ctx, size)
		default:
			s.wayLags.Store(false)
			if !slices.ContainsFunc(c.answers.fresh(), func(n note) bool { return n.AsksWayIn > 0 }) {
				s.wayIn.Store(nil)
			}
		}
	}
	return nil
}

func (c *Cache) wayInLags(ctx context.Context) bool {
	s, size := &c.standing, c.linkSampleSize()
	s.asks.Store(size)
	defer s.asks.Store(0)
	for try, strikes := 0, 0; try < wayTries; try++ {
		own, votes, bar := c.sampleWayIn(ctx, size), 0, (*outlier.Pace)(nil)
		if !c.awaitLook(ctx) {
			break
		}
		for _, n := range c.answers.fresh() {
			if n.WayIn != nil && lags(own, *n.WayIn) {
				votes, bar = votes+1, n.WayIn
			} else if n.WayIn != nil {
				votes--
			}
		}
		if votes < 0 || !own.Over(liveness.TransferFloor) {
			break
		} else if bar == nil {
			continue
		}
		if strikes++; strikes == wayStrikes {
			s.fetches.Condemn(c.node.Name, 0, own, *bar)
			return true
		}
	}
	return false
}

// sampleWayIn returns the pace of the quickest origin, and keeps it for the peers.
func (c *Cache) sampleWayIn(ctx context.Context, size int64) (best outlier.Pace) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first sync.Once
	var all sync.WaitGroup
	for _, origin := range c.node.Directory().Servers(api.Role_ROLE_ORIGIN, "") {
		all.Go(func() {
			if p := c.sample(ctx, origin, size); p.Calls > 0 {
				first.Do(func() { best = p; cancel() })
			}
		})
	}
	all.Wait()
	c.standing.wayIn.Store(new(best))
	return best
}
