package control

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/platform/dial"
)

const (
	tellEvery = 100 * time.Millisecond
	tellPage  = 50_000 // files, as in a real cache
	// Each region's cache completes this many ordered files, and drops as many others, between two reports.
	churn = 5
	// warmRegions is how many regions hold each dataset at the start.
	warmRegions = 3
)

// A cache stands for all the caches of a region. It holds no bytes.
type cache struct {
	leader api.WarmthClient
	id     uint64
	rand   *rand.Rand
	speed  int // how many files it can fetch for each that it drops

	mu      sync.Mutex
	files   []uint64
	untold  []uint64 // the rest of a snapshot; files does not change meanwhile
	holds   map[uint64]bool
	pinned  map[uint64]bool
	staging []uint64
	fetched int64
	seq     uint64
}

func (r *run) startCaches(ctx context.Context, background *errgroup.Group) error {
	caches := make([]*cache, r.Regions)
	for i := range caches {
		n, err := r.grid.impersonate(ctx, background, api.Role_ROLE_CACHE, cacheName(i), cacheBytes)
		if err != nil {
			return err
		}
		caches[i] = &cache{
			leader: api.NewWarmthClient(n.Control, dial.MatchmakerURL, uncompressed()),
			id:     rand.Uint64(), rand: rand.New(rand.NewPCG(r.Seed, uint64(100+i))), holds: map[uint64]bool{}, pinned: map[uint64]bool{},
			speed: 1,
		}
		if r.Nights > 0 { // or the queue would fill with jobs that wait for the links
			caches[i].speed = 100
		}
	}
	for i, d := range r.users.datasets {
		ids, err := r.users.files(ctx, d)
		if err != nil {
			return err
		}
		for k := range warmRegions {
			for _, id := range ids {
				caches[(i+k*(1+i/r.Regions%3))%r.Regions].add(id)
			}
		}
	}
	for _, c := range caches {
		background.Go(func() error { return c.tell(ctx) })
		background.Go(func() error { return c.obey(ctx) })
	}
	return nil
}

func (c *cache) add(file uint64) {
	if !c.holds[file] {
		c.holds[file], c.files = true, append(c.files, file)
	}
}

// next makes a report: a page of a snapshot, or what has changed.
func (c *cache) next(reset bool) *api.TellRequest {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seq++
	req := &api.TellRequest{Incarnation: c.id, Seq: c.seq, Reset_: reset}
	note := func(file, parts uint64) { req.Files, req.Parts = append(req.Files, file), append(req.Parts, parts) }
	if reset {
		c.untold = c.files
	}
	page := c.untold[:min(len(c.untold), tellPage)]
	for _, file := range page {
		note(file, math.MaxUint64)
	}
	c.untold = c.untold[len(page):]
	if len(c.untold) > 0 {
		req.Partial = true
		return req
	}
	for range churn {
		for n := 0; n < c.speed && len(c.staging) > 0; n++ {
			c.add(c.staging[0])
			note(c.staging[0], math.MaxUint64)
			c.staging, c.fetched = c.staging[1:], c.fetched+fileBytes
		}
		// Small catalogues lose files more slowly, so that they stay mostly warm.
		if i := c.rand.IntN(max(len(c.files), 20_000)); i < len(c.files) && !c.pinned[c.files[i]] {
			note(c.files[i], 0)
			delete(c.holds, c.files[i])
			c.files[i] = c.files[len(c.files)-1]
			c.files = c.files[:len(c.files)-1]
		}
	}
	req.Stats = &api.CacheStats{CapacityBytes: cacheBytes, RoomBytes: cacheBytes, UsedBytes: int64(len(c.files)) * fileBytes, OriginBytes: c.fetched, StagedBytes: c.fetched}
	return req
}

func (c *cache) tell(ctx context.Context) error {
	for reset := true; ctx.Err() == nil; {
		req := c.next(reset)
		resp, err := dial.Retry(ctx, tellEvery, c.leader.Tell, req)
		if err != nil {
			return err
		}
		reset = resp.NeedSnapshot
		if !reset && !req.Partial {
			_ = flow.Sleep(ctx, tellEvery) // the loop checks ctx
		}
	}
	return nil
}

func (c *cache) obey(ctx context.Context) error {
	req := &api.OrdersRequest{Incarnation: c.id, HoldS: 10}
	for {
		orders, err := dial.Retry(ctx, tellEvery, c.leader.Orders, req)
		if err != nil {
			return err
		}
		req.Generation, req.Seq = orders.Generation, orders.Seq
		c.mu.Lock()
		if orders.Reset_ {
			c.staging = nil
			clear(c.pinned)
		}
		for _, s := range orders.Stage {
			c.staging = append(c.staging, s.File.GetId())
		}
		for _, r := range orders.Ranks {
			delete(c.pinned, r.File)
			if r.Rank == api.Rank_RANK_PINNED {
				c.pinned[r.File] = true
			}
		}
		c.mu.Unlock()
	}
}
