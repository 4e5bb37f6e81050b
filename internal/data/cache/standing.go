package cache

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/outlier"
)

// Nothing goes around a file's owner, so a slow cache must step aside: when its disks, its way in or its cores are far behind
// its peers', or they find it far slower than their other sources.

// It steps aside for its way in once wayStrikes samples in a row have lagged its peers', for which it waits up to wayLooks.
const wayStrikes, wayLooks = 2, 4 * outlier.Looks

// While it stands aside, it holds its samples to what its peers got then. The link may have filled since, so
// every so many it compares with fresh ones of theirs.
const retestEvery = 8

// standing is how a cache compares with its peers.
type standing struct {
	fetches *liveness.Judge // from origins, by member
	wakes   *liveness.Judge // likewise, of sleepers
	slow    atomic.Bool     // it has stepped aside for that
	// asks is the size of the sample that it wants its peers to take of their ways in, and asked that which one wants of it.
	asks, asked atomic.Int64
	wayIn       atomic.Pointer[outlier.Pace] // its last such sample, while one is wanted
	wayLags     atomic.Bool
	sending     atomic.Int64 // bytes a second, lately
	allowance   allowance
	// proven has the names of the slow servers that have also lagged on a sample. Reads alone may have waited for something else.
	proven sync.Map
}

// watchStanding steps aside while this cache is slow, and a fit one can stand in.
func (c *Cache) watchStanding(ctx context.Context) error {
	s, own := &c.standing, notes{lasts: c.answers.lasts, byName: map[string]note{}}
	for c.awaitLook(ctx) {
		now := note{Sent: c.counters.sent.Load(), Fetching: c.fetching()}
		last := own.swap(now)
		s.sending.Store(int64(last.sending))
		s.fetches.Note(c.node.Name, 0, now.Fetching.Since(last.Fetching))
		d := c.node.Directory()
		share := d.Region(c.node.Region).GetLinkBytesPerS() / float64(max(len(d.Servers(api.Role_ROLE_CACHE, c.node.Region)), 1))
		c.link.setCap(d.Region(c.node.Region).GetLinkBytesPerS())
		c.link.setAim(share, s.allowance.earn(time.Now(), c.link.received.Load(), now.Fetching.Rate(), share))
		alone, reason := len(c.members.matching(present)) == 0, ""
		switch c.Blocks.SetAlone(alone); {
		case alone:
		case s.wayLags.Load():
			reason = "it fetches far more slowly than the other caches"
		case s.wakes.Verdict(c.node.Name) == outlier.Slow:
			reason = "it waits far longer for a core than the other caches"
		case c.accused(last.sending):
			reason = "the other caches find it far slower than their other sources"
		}
		s.slow.Store(reason != "" || c.Blocks.AllSlow())
		c.ail(slow, reason)
	}
	return nil
}

// A sleeper asks to be woken after nap. A mean of up to slowNap is never slow.
const nap, slowNap = 50 * time.Millisecond, 200 * time.Millisecond

// timeWakes measures how long this process waits for a core. Its peers cannot tell that from their own waits, which are in all that they time.
func (c *Cache) timeWakes(ctx context.Context) error {
	for last := time.Now(); ctx.Err() == nil; {
		time.Sleep(nap)
		took := time.Since(last)
		c.standing.wakes.Note(c.node.Name, 0, outlier.Of(took, 0))
		last = last.Add(took)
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
	for rested := 0; c.awaitLook(ctx); {
		asked := slices.ContainsFunc(c.answers.fresh(), func(n note) bool { return n.AsksWayIn > 0 })
		switch size, verdict := s.asked.Swap(0), s.fetches.Verdict(name); {
		case s.wayLags.Load() && verdict == outlier.Slow:
			if rested++; rested%retestEvery == 0 && s.allowance.forLink() && !c.testWayIn(ctx) {
				s.wayLags.Store(false)
				s.fetches.Acquit(name)
			} else if bar := s.fetches.Bar(name); s.allowance.forLink() {
				own, _ := c.wayInLags(ctx, sampleSize(bar), bar)
				s.fetches.Note(name, 0, own)
			}
			for range outlier.Looks {
				c.awaitLook(ctx)
			}
		case verdict != outlier.Sound && s.allowance.forLink():
			if s.wayLags.Store(c.testWayIn(ctx)); !s.wayLags.Load() {
				s.fetches.Acquit(name)
			}
		case size > 0 && s.wayIn.Load() == nil: // the asker's allowance bounds these
			s.wayIn.Store(new(c.sampleWayIn(ctx, size)))
		default:
			if s.wayLags.Store(false); !asked && size == 0 {
				s.wayIn.Store(nil)
			}
		}
	}
	return nil
}

// testWayIn compares samples with the middle one of its peers'.
func (c *Cache) testWayIn(ctx context.Context) bool {
	s, size := &c.standing, sampleSize(c.fetching())
	s.asks.Store(size)
	defer s.asks.Store(0)
	var peers []note
	for look := 0; len(peers) == 0; look++ {
		if look == wayLooks || !c.awaitLook(ctx) {
			return false
		}
		peers = slices.DeleteFunc(c.answers.fresh(), func(n note) bool { return n.WayIn == nil })
	}
	slices.SortFunc(peers, func(a, b note) int { return cmp.Compare(a.WayIn.Rate(), b.WayIn.Rate()) })
	bar := *peers[len(peers)/2].WayIn
	for strike := 1; ; strike++ {
		if own, lagged := c.wayInLags(ctx, size, bar); !lagged {
			s.allowance.spend(size * int64(len(peers)*len(c.originNodes())))
			return false
		} else if strike == wayStrikes {
			s.fetches.Condemn(c.node.Name, 0, own, bar)
			return true
		}
	}
}

func (c *Cache) wayInLags(ctx context.Context, size int64, bar outlier.Pace) (outlier.Pace, bool) {
	own := c.sampleWayIn(ctx, size)
	lagged := lags(own, bar) && !c.busy(bar)
	if !lagged {
		c.standing.allowance.spend(size * int64(len(c.originNodes())))
	}
	return own, lagged
}

// busy reports whether this cache's requests wait behind what it sends, which is not far less than its peers get. Its network is
// then sound. If it stepped aside, what it holds would cross the link again, and its readers would crowd the others.
func (c *Cache) busy(bar outlier.Pace) bool {
	return c.link.lags() && outlier.Factor*float64(c.standing.sending.Load()) > bar.Rate()
}

func (c *Cache) originNodes() []*api.Node {
	return c.node.Directory().Servers(api.Role_ROLE_ORIGIN, "")
}

// sampleWayIn returns the pace of the quickest origin.
func (c *Cache) sampleWayIn(ctx context.Context, size int64) (best outlier.Pace) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first sync.Once
	var all sync.WaitGroup
	for _, origin := range c.originNodes() {
		all.Go(func() {
			if p := c.sample(ctx, origin, size); p.Busy > 0 {
				first.Do(func() { best = p; cancel() })
			}
		})
	}
	all.Wait()
	return best
}
