package cache

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/dial"
)

const (
	// tellPage is the most files in one message.
	tellPage = 50_000
	// statsEvery is how stale the leader's counters may get while they are changing.
	statsEvery  = 100 * time.Millisecond
	callTimeout = 10 * time.Second
	// leaveTimeout is how long the leader may owe an answer before checkpoints evict without its leave.
	leaveTimeout = 2 * time.Second
)

// tell keeps the leader informed of what this cache holds, and asks its leave to evict, one message at a time.
func (c *Cache) tell(ctx context.Context) error {
	leader := api.NewWarmthClient(c.node.Control, dial.MatchmakerURL)
	tick := time.NewTicker(statsEvery)
	defer tick.Stop()
	last := &api.TellRequest{}
	var told, offered time.Time
	var replaced bool
	for reset := true; ctx.Err() == nil; {
		for c.unfit() && ctx.Err() == nil {
			if time.Since(offered) > c.node.Directory().Lease()/6 {
				aside := &api.TellRequest{Incarnation: c.incarnation, Seq: last.GetSeq(), Aside: true}
				if offered, replaced = time.Now(), persist(ctx, c, 0, leader.Tell, aside).GetReplaced(); replaced {
					reset = true
					c.stager.obey(&api.OrdersResponse{Reset_: true})
				}
			}
			if !replaced && errors.Is(context.Cause(c.fitness.whileWell()), content.ErrAside) {
				break // it may be the region's last, and still serves what it holds
			}
			<-tick.C
		}
		reset = reset || c.Blocks.Regrouped()
		req := &api.TellRequest{Incarnation: c.incarnation, Seq: last.GetSeq() + 1, Reset_: reset, Unavailable: c.stager.takeUnavailable(), Delayed: c.stager.delayedFiles()}
		req.Failing, req.Measured = c.stager.failing(), c.stager.locator.takeMeasured()
		if reset {
			c.Blocks.Retell()
			req.Staged = c.stager.history()
		}
		more := c.Blocks.Changes(req, tellPage)
		req.Partial, req.Stats = more && (reset || last.GetPartial()), c.stats()
		news := reset || last.GetPartial() || len(req.GetFiles()) > 0 || len(req.GetUnavailable())+len(req.GetMeasured()) > 0 || !slices.Equal(req.GetDelayed(), last.GetDelayed()) ||
			!slices.Equal(req.PutOff(), last.PutOff())
		quiet := time.Since(told)
		if c.tellNow.Swap(false) || news || quiet > c.node.Directory().Lease()/6 || quiet > statsEvery/2 && differ(req.GetStats(), last.GetStats()) {
			resp := persist(ctx, c, 0, leader.Tell, api.Sendable(req))
			reset, last, told = resp.GetNeedSnapshot(), req, time.Now()
			if resp != nil && !reset {
				c.Blocks.Settle(resp.GetRetained())
				c.bound.settled(resp.GetRelayToken())
			}
		}
		if !reset && !more {
			select {
			case <-c.Blocks.Changed():
			case <-tick.C:
			case <-ctx.Done():
			}
		}
	}
	return nil
}

func differ(a, b *api.CacheStats) bool {
	return a.GetServedBytes() != b.GetServedBytes() || a.GetOriginBytes() != b.GetOriginBytes() ||
		a.GetRegionBytes() != b.GetRegionBytes() || a.GetLentBytes() != b.GetLentBytes() ||
		a.GetUsedBytes() != b.GetUsedBytes() || a.GetDemandBacklogBytes() != b.GetDemandBacklogBytes()
}

// takeOrders obeys the planner. Through an outage the last orders stand.
func (c *Cache) takeOrders(ctx context.Context) error {
	leader := api.NewWarmthClient(c.node.Control, dial.MatchmakerURL)
	// A new leader learns what runs only as the pilots report, which takes up to a lease.
	unpin := time.AfterFunc(0, c.Blocks.Unpin)
	defer unpin.Stop()
	var whole bool // before the first reset, the orders may be the last of those for an earlier start
	for req := (&api.OrdersRequest{Incarnation: c.incarnation}); ; {
		hold := c.node.Directory().Lease() / 3
		req.HoldS = hold.Seconds()
		asked := time.Now()
		orders := persist(dial.OnLine(ctx, 1), c, hold, leader.Orders, req) // they may be long, and Tell keeps the cache in use
		if orders == nil {
			return nil
		}
		if orders.GetTellNow() {
			c.tellNow.Store(true)
			continue
		}
		if orders.GetReset_() {
			unpin.Reset(c.node.Directory().Lease())
		}
		if orders.GetReset_() || orders.GetGeneration() != req.GetGeneration() || orders.GetSeq() != req.GetSeq() {
			c.Blocks.Rank(orders.GetRanks(), orders.GetReset_()) // first, so that staging evicts by the new ranks
			c.stager.obey(orders)
		}
		if whole = whole || orders.GetReset_(); whole {
			c.bound.pinnedAsOf(asked)
		}
		req.Generation, req.Seq = orders.GetGeneration(), orders.GetSeq()
	}
}

// persist repeats a call until it succeeds. It returns nil only when ctx has ended.
func persist[Req, Resp any](ctx context.Context, c *Cache, hold time.Duration, call func(context.Context, *Req) (*Resp, error), req *Req) *Resp {
	for failures := 1; ; failures++ {
		resp, err := call(dial.WithPatience(ctx, hold+callTimeout), req)
		if err == nil {
			return resp
		}
		if failures%200 == 40 {
			c.node.Log.Warn("no answer from the planner", "error", err)
		}
		if dial.Pause(ctx, failures, min(c.longestPause(), 250*time.Millisecond)) != nil {
			return nil
		}
	}
}
