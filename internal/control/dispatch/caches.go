package dispatch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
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

// caches tells the scheduler what the caches hold, and them what it orders.
type caches struct {
	*generation
	sched      cacheScheduler
	backlog    *backlog
	pins       *pins
	byName     map[string]*cache
	links      map[string]*linkUse // by region
	roundTrips map[string]float64  // likewise, as of metered
	metered    float64
	cold       int64 // bytes that have come since the clerk's last look, and that no cache had
}

// A cache is what one cache has told this generation, and the orders that it has yet to confirm.
type cache struct {
	name, region string
	incarnation  uint64
	seq          uint64
	oldestKey    uint32 // at its snapshot. The capabilities in its orders end with their key, so it then starts again.
	complete     bool   // its snapshot has arrived in full
	down         bool   // it must start again with a snapshot
	prompted     bool   // it has been asked to tell
	unlisted     bool   // it is down because the directory lacked it, as it may lack one that has just joined
	heard        float64
	retained     []uint64 // the answer to request seq, which a repeat must get too
	stats        *api.CacheStats
	failing      []*api.Unavailable

	sent    *api.OrdersResponse // not yet known to be obeyed
	next    *api.OrdersResponse
	defined map[uint64]bool // the selections that those and earlier ones have spelt out
	orders  uint64          // the seq of the newest that was sent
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
		c := r.caches.cache(caller)
		if req.GetAside() {
			return &api.TellResponse{Replaced: r.caches.replace(c, req)}
		}
		if !r.caches.tell(c, req) {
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

func (cs *caches) cache(caller *api.Claims) *cache {
	c := cs.byName[caller.GetName()]
	if c == nil || c.region != caller.GetRegion() { // the name may have been given to a cache of another region
		cs.sched.RemoveCache(caller.GetName())
		c = &cache{name: caller.GetName(), region: caller.GetRegion(), down: true}
		cs.byName[c.name] = c
	}
	return c
}

// tell applies a cache's changes, or returns false if it has missed earlier ones.
func (cs *caches) tell(c *cache, req *api.TellRequest) bool {
	oldestKey := slices.Min(cs.dir.GetKeyIds())
	known := !c.down && c.incarnation == req.GetIncarnation() && c.oldestKey == oldestKey
	switch {
	case known && req.GetSeq() <= c.seq && (req.GetSeq() == c.seq || !req.GetReset_()):
		return true // a repeat
	case req.GetReset_():
		cs.sched.AddCache(c.name, c.region)
		if c.incarnation == 0 { // it has not been heard from in this generation
			for _, st := range slices.Backward(req.GetStaged()) {
				cs.sched.RecallStaged(c.region, schedule.Input{File: st.GetFile(), Size: st.GetSize()}, schedule.Held{Parts: st.GetParts(), Bytes: st.GetBytes()}, st.GetAgeS())
			}
		}
		c.incarnation, c.oldestKey, c.down, c.stats = req.GetIncarnation(), oldestKey, false, nil
		c.sent, c.next, c.defined = nil, &api.OrdersResponse{Reset_: true}, map[uint64]bool{}
	case !known || req.GetSeq() != c.seq+1:
		return false
	}
	wasKnown := c.complete && !req.GetReset_()
	c.seq, c.heard, c.complete = req.GetSeq(), cs.now, !req.GetPartial()
	remains := make(map[uint64]schedule.Held, len(req.GetEvicting()))
	for _, file := range req.GetEvicting() {
		remains[file] = schedule.Held{}
	}
	for _, m := range req.GetMeasured() {
		cs.sched.Measured(m.GetSelection(), m.GetBytes(), m.GetOf())
	}
	for file, held := range holdings(req) {
		if _, evicting := remains[file]; evicting {
			remains[file] = held
		} else {
			cs.hold(c, file, held, wasKnown)
		}
	}
	cs.sched.SetDelayed(c.name, req.GetDelayed())
	cs.sched.PutOff(c.name, req.PutOff())
	c.failing = req.GetFailing()
	if stats := req.GetStats(); stats != nil {
		traffic := schedule.Traffic{Capacity: stats.GetRoomBytes(), Pinnable: stats.GetPinnableBytes(), Backlog: stats.GetDemandBacklogBytes()}
		if c.stats != nil {
			traffic.Fetched = max(0, fetched(stats)-fetched(c.stats))
		}
		cs.useLink(c.region, traffic.Fetched)
		first := c.stats == nil
		c.stats = stats
		traffic.RoundTrip = max(stats.GetRoundTripS(), cs.roundTrips[c.region])
		cs.sched.SetTraffic(c.name, traffic)
		cs.sched.SetServing(c.name, float64(stats.GetServeBytesPerS()))
		if first && cs.sizesKnown(c.region) {
			cs.sched.Repin(c.region)
		}
	}
	c.retained = cs.judgeEvictions(c, req.GetEvicting(), remains) // after its size, which decides what can be pinned
	for _, u := range req.GetUnavailable() {
		for _, id := range cs.sched.Unavailable(u.GetFile()) {
			cs.backlog.lacksInput(id, u.GetFile(), u.GetReason())
		}
	}
	c.deliver(cs.id)
	return true
}

// fetched returns the bytes that have come over the link to a cache.
func fetched(stats *api.CacheStats) int64 { return stats.GetOriginBytes() + stats.GetRegionBytes() }

// warmthKnown reports whether binding may begin: right after an election, unknown is not cold.
func (cs *caches) warmthKnown() bool {
	if cs.now >= warmthGrace {
		return true
	}
	for _, n := range cs.dir.Servers(api.Role_ROLE_CACHE, "") {
		if c := cs.byName[n.GetName()]; c == nil || !c.complete {
			return false
		}
	}
	return true
}

func (cs *caches) sweep() {
	cs.meterLinks()
	for name, c := range cs.byName {
		gone := cs.dir.Node(name) == nil
		if !c.down && (gone || cs.now > max(c.heard+cacheLeases*cs.lease(), cs.graceUntil)) {
			cs.drop(c)
			c.unlisted = gone
		}
		if c.unlisted && !gone && c.waiting != nil { // being idle, it would not tell again for a sixth of a lease
			c.waiting <- &api.OrdersResponse{TellNow: true}
			c.waiting, c.unlisted = nil, false
		}
	}
}

func (cs *caches) drop(c *cache) {
	c.down = true
	cs.sched.RemoveCache(c.name)
}

// replace drops a cache that has stepped aside, if another of its region still reports.
func (cs *caches) replace(c *cache, req *api.TellRequest) bool {
	standsIn := func(n *api.Node) bool {
		other := cs.byName[n.GetName()]
		return other != nil && other != c && !other.down && cs.now < other.heard+cs.lease()/2
	}
	if !c.down && c.incarnation == req.GetIncarnation() && c.seq == req.GetSeq() && slices.ContainsFunc(cs.dir.Servers(api.Role_ROLE_CACHE, c.region), standsIn) {
		cs.drop(c)
	}
	return c.down
}

// Owner implements schedule.Source.
func (cs *caches) Owner(file uint64, region string) string {
	for _, n := range content.Owners(file, cs.dir.Servers(api.Role_ROLE_CACHE, region)) {
		if c := cs.byName[n.GetName()]; c != nil && !c.down {
			return c.name
		}
	}
	return ""
}

// plan passes the planner's new orders to the caches concerned, and reports whether it has more.
func (cs *caches) plan() bool {
	all, more := cs.sched.Plan()
	for _, o := range all {
		for _, file := range o.Unstage {
			if c := cs.byName[cs.Owner(file, o.Region)]; c != nil {
				c.pending().Unstage = append(c.pending().Unstage, file)
			}
		}
		for _, st := range o.Stage {
			c := cs.byName[cs.Owner(st.File, o.Region)]
			if file, err := catalog.File(cs.db, st.File); cs.check(err) && c != nil {
				c.stage(file, st)
			}
		}
		for _, rk := range o.Ranks {
			to := cs.byName[rk.Cache].pending()
			to.Ranks = append(to.Ranks, &api.Ranked{File: rk.File, Rank: wireRank(rk.Rank)})
		}
		for _, n := range cs.dir.Servers(api.Role_ROLE_CACHE, o.Region) {
			if c := cs.byName[n.GetName()]; c != nil {
				c.deliver(cs.id)
			}
		}
	}
	return more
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
		c := r.caches.cache(auth.Caller(ctx))
		if c.incarnation == 0 && !c.prompted { // an idle cache would stay silent for far longer than warmthGrace
			c.prompted = true
			call <- &api.OrdersResponse{Generation: req.GetGeneration(), Seq: req.GetSeq(), TellNow: true}
			return
		}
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
	return s.grantOrders(resp), err
}

// snapshotsArriving reports whether large caches are still telling a new leader what they hold.
// Jobs that are known to be warm can start meanwhile, but staging would take the rest for cold.
func (cs *caches) snapshotsArriving() bool {
	if cs.now < cs.lease() {
		for _, c := range cs.byName {
			if !c.down && !c.complete && cs.now < c.heard+warmthGrace {
				return true
			}
		}
	}
	return false
}

// sizesKnown reports whether every cache of a region has given this generation an account of itself.
func (cs *caches) sizesKnown(region string) bool {
	return !slices.ContainsFunc(cs.dir.Servers(api.Role_ROLE_CACHE, region), func(n *api.Node) bool {
		c := cs.byName[n.GetName()]
		return c == nil || c.stats == nil
	})
}

// judgeEvictions lets c evict from files, so that only some parts of each remain, and returns those that it may not.
func (cs *caches) judgeEvictions(c *cache, files []uint64, remains map[uint64]schedule.Held) (retained []uint64) {
	if len(files) == 0 || !cs.pins.pinInherited(c.region) {
		return files
	}
	for _, file := range files {
		if cs.sched.MustKeep(c.name, file) {
			retained = append(retained, file)
		} else {
			cs.sched.SetHeld(c.name, file, remains[file])
		}
	}
	return retained
}

// whyFailing says why a cache could not fetch one of a job's inputs, if one has told.
func (cs *caches) whyFailing(inputs []schedule.Input) string {
	for _, name := range slices.Sorted(maps.Keys(cs.byName)) {
		c := cs.byName[name]
		for _, u := range c.failing {
			if !c.down && slices.ContainsFunc(inputs, func(in schedule.Input) bool { return in.File == u.GetFile() }) {
				return fmt.Sprintf("the last try to fetch an input to region %s failed: %s", c.region, u.GetReason())
			}
		}
	}
	return ""
}
