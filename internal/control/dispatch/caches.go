package dispatch

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/auth"
)

const (
	// warmthGrace is how many seconds a new leader waits for the caches' snapshots before it binds anything.
	warmthGrace = 1.0
	// cacheLeases is how long a cache may be silent before what it held counts as lost.
	cacheLeases = 2
)

// A cache is what one cache has told this generation, and the orders that it has yet to confirm.
type cache struct {
	name, region string
	incarnation  uint64
	seq          uint64
	complete     bool // its snapshot has arrived in full
	down         bool // it must start again with a snapshot
	heard        float64
	retained     []uint64 // the answer to request seq, which a repeat must get too
	stats        *api.CacheStats
	failing      []*api.Unavailable
	rate         float64 // of bytes that came over the link, lately
	rateFrom     struct{ at, bytes float64 }

	sent    *api.OrdersResponse // not yet known to be obeyed
	next    *api.OrdersResponse
	orders  uint64 // the seq of the newest that was sent
	waiting chan *api.OrdersResponse
}

// Tell implements api.WarmthHandler.
func (s *Service) Tell(ctx context.Context, req *api.TellRequest) (*api.TellResponse, error) {
	if len(req.GetFiles()) != len(req.GetParts()) {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("files and parts differ in length"))
	}
	if len(req.GetFiles()) > 1000 {
		defer s.oneAtATime(ctx)()
	}
	caller := auth.Caller(ctx)
	token := s.cfg.Node.Keys.SignOldest(auth.Relay, &api.Claims{Role: api.Role_ROLE_CACHE, Id: caller.GetId(), Name: caller.GetName(), Region: caller.GetRegion()})
	resp, err := ask(ctx, s, func(r *reconciler) *api.TellResponse {
		c := r.cache(caller)
		if !r.tell(c, req) {
			return &api.TellResponse{NeedSnapshot: true}
		}
		return &api.TellResponse{Retained: c.retained, RelayToken: token}
	})
	if err == nil && !resp.GetNeedSnapshot() && len(resp.GetRetained()) < len(req.GetEvicting()) {
		// One that has been deposed, and has yet to find out, does not know what its successor has bound.
		if err := s.cfg.Log.Barrier(ctx); err != nil {
			return nil, unavailable(err)
		}
	}
	return resp, err
}

func (r *reconciler) cache(caller *api.Claims) *cache {
	c := r.caches[caller.GetName()]
	if c == nil || c.region != caller.GetRegion() { // the name may have been given to a cache of another region
		r.sched.RemoveCache(caller.GetName())
		c = &cache{name: caller.GetName(), region: caller.GetRegion(), down: true}
		r.caches[c.name] = c
	}
	return c
}

// tell applies a cache's changes, or returns false if it has missed earlier ones.
func (r *reconciler) tell(c *cache, req *api.TellRequest) bool {
	known := !c.down && c.incarnation == req.GetIncarnation()
	switch {
	case known && req.GetSeq() <= c.seq && (req.GetSeq() == c.seq || !req.GetReset_()):
		return true // a repeat
	case req.GetReset_():
		r.sched.AddCache(c.name, c.region)
		if c.incarnation == 0 { // it has not been heard from in this generation
			for _, st := range req.GetStaged() {
				r.sched.RecallStaged(c.region, schedule.Input{File: st.GetFile(), Size: st.GetSize()}, st.GetParts(), st.GetAgeS())
			}
		}
		c.incarnation, c.down, c.stats = req.GetIncarnation(), false, nil
		c.sent, c.next = nil, &api.OrdersResponse{Reset_: true}
	case !known || req.GetSeq() != c.seq+1:
		return false
	}
	c.seq, c.heard, c.complete = req.GetSeq(), r.now, !req.GetPartial()
	remains := make(map[uint64]uint64, len(req.GetEvicting()))
	for _, file := range req.GetEvicting() {
		remains[file] = 0
	}
	for i, file := range req.GetFiles() {
		if _, evicting := remains[file]; evicting {
			remains[file] = req.GetParts()[i]
		} else {
			r.sched.SetWarmth(c.name, file, req.GetParts()[i])
		}
	}
	r.sched.SetDelayed(c.name, req.GetDelayed())
	c.failing = req.GetFailing()
	if stats := req.GetStats(); stats != nil {
		traffic := schedule.Traffic{Capacity: stats.GetRoomBytes(), Pinnable: stats.GetPinnableBytes(), Backlog: stats.GetDemandBacklogBytes(), RoundTrip: stats.GetRoundTripS()}
		if c.stats == nil {
			c.rateFrom.at, c.rateFrom.bytes = r.now, float64(fetched(stats))
		} else {
			traffic.Fetched = max(0, fetched(stats)-fetched(c.stats))
		}
		if dt := r.now - c.rateFrom.at; dt >= min(r.lease(), 5) {
			c.rate = max(0, float64(fetched(stats))-c.rateFrom.bytes) / dt
			c.rateFrom.at, c.rateFrom.bytes = r.now, float64(fetched(stats))
		}
		first := c.stats == nil
		c.stats = stats
		r.sched.SetTraffic(c.name, traffic)
		if first && r.sizesKnown(c.region) {
			r.sched.Repin(c.region)
		}
	}
	c.retained = r.judgeEvictions(c, req.GetEvicting(), remains) // after its size, which decides what can be pinned
	for _, u := range req.GetUnavailable() {
		for _, id := range r.sched.Unavailable(u.GetFile()) {
			r.lacksInput(id, u.GetFile(), u.GetReason())
		}
	}
	c.deliver(r.id)
	return true
}

// fetched returns the bytes that have come over the link to a cache.
func fetched(stats *api.CacheStats) int64 { return stats.GetOriginBytes() + stats.GetRegionBytes() }

// warmthKnown reports whether binding may begin: right after an election, unknown is not cold.
func (r *reconciler) warmthKnown() bool {
	if r.now >= warmthGrace {
		return true
	}
	for _, n := range r.dir.Servers(api.Role_ROLE_CACHE, "") {
		if c := r.caches[n.GetName()]; c == nil || !c.complete {
			return false
		}
	}
	return true
}

func (r *reconciler) sweepCaches() {
	for name, c := range r.caches {
		gone := r.dir.Node(name) == nil
		if !c.down && (gone || r.now > max(c.heard+cacheLeases*r.lease(), r.graceUntil)) {
			c.down, c.rate = true, 0
			r.sched.RemoveCache(name)
		}
	}
}

// Owner implements schedule.Source.
func (r *reconciler) Owner(file uint64, region string) string {
	for _, n := range content.Owners(file, r.dir.Servers(api.Role_ROLE_CACHE, region)) {
		if c := r.caches[n.GetName()]; c != nil && !c.down {
			return c.name
		}
	}
	return ""
}

// order passes the planner's orders to the caches concerned.
func (r *reconciler) order(all []schedule.Orders) {
	for _, o := range all {
		owner := func(file uint64) *api.OrdersResponse {
			if c := r.caches[r.Owner(file, o.Region)]; c != nil {
				return c.pending()
			}
			return &api.OrdersResponse{}
		}
		for _, file := range o.Unstage {
			to := owner(file)
			to.Unstage = append(to.Unstage, file)
		}
		for _, st := range o.Stage {
			if file, err := catalog.File(r.db, st.File); r.check(err) {
				to := owner(st.File)
				to.Stage = append(to.Stage, &api.Stage{File: file, Parts: st.Parts, FromRegion: st.From})
			}
		}
		for _, rk := range o.Ranks {
			to := r.caches[rk.Cache].pending()
			to.Ranks = append(to.Ranks, &api.Ranked{File: rk.File, Rank: wireRank(rk.Rank)})
		}
		for _, n := range r.dir.Servers(api.Role_ROLE_CACHE, o.Region) {
			if c := r.caches[n.GetName()]; c != nil {
				c.deliver(r.id)
			}
		}
	}
}

func wireRank(rank schedule.Rank) api.Rank {
	return [...]api.Rank{
		schedule.ScannedOnce: api.Rank_RANK_SCANNED_ONCE, schedule.HeldElsewhere: api.Rank_RANK_HELD_ELSEWHERE, schedule.Ordinary: api.Rank_RANK_ORDINARY,
		schedule.Wanted: api.Rank_RANK_WANTED, schedule.NeededSoon: api.Rank_RANK_NEEDED_SOON, schedule.Pinned: api.Rank_RANK_PINNED,
	}[rank]
}

func (c *cache) pending() *api.OrdersResponse {
	if c.next == nil {
		c.next = &api.OrdersResponse{}
	}
	return c.next
}

// deliver answers a waiting call with the orders that the cache has not confirmed, or else with the next.
func (c *cache) deliver(generation uint64) {
	if c.waiting == nil || c.down {
		return
	}
	if c.sent == nil && c.next != nil {
		c.orders++
		c.sent, c.next = c.next, nil
		c.sent.Generation, c.sent.Seq = generation, c.orders
	}
	if c.sent != nil {
		c.waiting <- c.sent
		c.waiting = nil
	}
}

// Orders implements api.WarmthHandler.
func (s *Service) Orders(ctx context.Context, req *api.OrdersRequest) (*api.OrdersResponse, error) {
	r, err := s.leading()
	if err != nil {
		return nil, err
	}
	call := make(chan *api.OrdersResponse, 1)
	r.post(func() {
		c := r.cache(auth.Caller(ctx))
		if req.GetGeneration() == r.id && req.GetSeq() == c.sent.GetSeq() {
			c.sent = nil
		}
		c.waiting = call
		c.deliver(r.id)
	})
	// Orders that go to a call which has ended stay unconfirmed, and so are sent again.
	held, cancel := context.WithDeadline(ctx, time.Now().Add(s.hold(req.GetHoldS())))
	defer cancel()
	resp, err := await(held, r, call)
	if err != nil && r.ctx.Err() == nil {
		return &api.OrdersResponse{Generation: req.GetGeneration(), Seq: req.GetSeq()}, nil
	}
	return resp, err
}
