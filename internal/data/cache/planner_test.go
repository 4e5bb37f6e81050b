package cache

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/waittest"
)

// planner is the leader's side of Warmth, for the one cache of r0. It ignores the other regions.
type planner struct {
	delayed atomic.Int64 // files, in the last message
	t       *testing.T
	orders  chan *api.OrdersResponse
	// calling is held through each call of Orders, and guards sent.
	calling sync.Mutex
	sent    *api.OrdersResponse

	mu          sync.Mutex
	seq         uint64
	parts       map[uint64]uint64 // nil until a snapshot comes
	sparse      map[uint64]*api.Sparse
	measured    []*api.Measured
	unavailable []*api.Unavailable
	staged      []*api.Staged // as of the last snapshot
	bound       uint64        // a file that it retains, and never pins
}

func (r *region) startPlanner() *planner {
	p := &planner{t: r.t, orders: make(chan *api.OrdersResponse)}
	path, handler := api.NewWarmthHandler(p)
	r.Matchmaker.Handle(path, handler, auth.Control, api.Role_ROLE_CACHE)
	return p
}

func (p *planner) Tell(ctx context.Context, req *api.TellRequest) (*api.TellResponse, error) {
	p.delayed.Store(int64(len(req.GetDelayed())))
	if auth.Caller(ctx).GetRegion() != "r0" {
		return &api.TellResponse{}, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if req.GetReset_() {
		p.parts, p.sparse, p.staged = map[uint64]uint64{}, map[uint64]*api.Sparse{}, req.GetStaged()
	} else if p.parts == nil || req.GetSeq() != p.seq+1 {
		return &api.TellResponse{NeedSnapshot: true}, nil
	}
	p.seq, p.unavailable = req.GetSeq(), append(p.unavailable, req.GetUnavailable()...)
	resp := &api.TellResponse{}
	for i, id := range req.GetFiles() {
		if id == p.bound && slices.Contains(req.GetEvicting(), id) {
			resp.Retained = append(resp.Retained, id)
		} else {
			p.parts[id], p.sparse[id] = req.GetParts()[i], nil
		}
	}
	for _, s := range req.GetSparse() {
		if !slices.Contains(resp.GetRetained(), s.GetFile()) {
			p.sparse[s.GetFile()] = s
		}
	}
	p.measured = append(p.measured, req.GetMeasured()...)
	return resp, nil
}

// Orders repeats its last answer until the cache confirms it, as the leader does: a reply may be lost.
func (p *planner) Orders(ctx context.Context, req *api.OrdersRequest) (*api.OrdersResponse, error) {
	if auth.Caller(ctx).GetRegion() != "r0" {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	p.calling.Lock()
	defer p.calling.Unlock()
	if req.GetSeq() != p.sent.GetSeq() {
		p.t.Log("a reply with orders was lost")
		return p.sent, nil
	}
	select {
	case p.sent = <-p.orders:
		p.sent.Seq = req.GetSeq() + 1
		return p.sent, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *planner) stage(parts uint64, files ...*file) {
	orders := &api.OrdersResponse{}
	for _, f := range files {
		orders.Stage = append(orders.Stage, &api.Stage{File: f.entry, Parts: parts})
	}
	p.orders <- orders
}

// knows returns a condition: that the planner has been told of exactly these parts of f.
func (p *planner) knows(f *file, parts uint64) func() bool {
	return func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.parts[f.entry.GetId()] == parts
	}
}

func TestStagingIsToldAndSharesFetchesWithReaders(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	p := r.startPlanner()
	whole, tiny, partial := r.add(150*block+7), r.add(5), r.add(128*block)
	p.stage(content.AllParts, whole, tiny)
	r.crowd(10, whole)()
	p.stage(0xf00f, partial)
	waittest.Until(t, "the whole files", func() bool { return p.knows(whole, content.AllParts)() && p.knows(tiny, content.AllParts)() })
	waittest.Until(t, "the parts", p.knows(partial, 0xf00f))
	r.wantSent(0, whole, tiny)
	r.wantSent(-112*block, partial)

	waittest.Until(t, "the orders to end", func() bool { return len(r.caches["c0"].stager.history()) == 3 })
	p.mu.Lock()
	p.parts = nil // as after an election
	p.mu.Unlock()
	r.read(r.add(1))
	waittest.Until(t, "a snapshot", p.knows(partial, 0xf00f))
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.staged) != 3 || p.staged[2].GetFile() != partial.entry.GetId() || p.staged[2].GetParts() != 0xf00f {
		t.Errorf("the snapshot says that origins filled %v", p.staged)
	}
}

func TestPinnedFileOutlastsAScanAndEvictionIsTold(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 8<<20)
	p := r.startPlanner()
	pinned, wanted, ordinary := r.add(20*block), r.add(20*block), r.add(20*block)
	p.orders <- &api.OrdersResponse{Ranks: []*api.Ranked{
		{File: pinned.entry.GetId(), Rank: api.Rank_RANK_PINNED}, {File: wanted.entry.GetId(), Rank: api.Rank_RANK_WANTED},
	}}
	p.stage(content.AllParts, pinned, wanted, ordinary)
	waittest.Until(t, "staging", p.knows(wanted, content.AllParts))
	waittest.Until(t, "staging", func() bool { return p.knows(pinned, content.AllParts)() && p.knows(ordinary, content.AllParts)() })
	scanned := r.add(300 * block)
	r.read(scanned, pinned, wanted)
	r.wantSent(0, pinned, wanted, scanned)
	waittest.Until(t, "word of the eviction", p.knows(ordinary, 0))
}

func TestStagingAndReadersGoRoundAFileThatTheLeaderRetains(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 8<<20)
	p := r.startPlanner()
	bound, staged, scanned := r.add(20*block), []*file{r.add(60 * block), r.add(60 * block), r.add(60 * block)}, r.add(300*block)
	p.mu.Lock()
	p.bound = bound.entry.GetId()
	p.mu.Unlock()
	r.read(bound)
	for _, f := range staged {
		p.stage(content.AllParts, f)
		waittest.Until(t, "staging", p.knows(f, content.AllParts))
	}
	r.read(scanned)
	waittest.Until(t, "the file to count as warm", p.knows(bound, content.AllParts))
	r.read(bound)
	r.wantSent(0, append(staged, bound, scanned)...)
}

func TestStagingGoesPastFilesThatCannotCome(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	p := r.startPlanner()
	missing, hashing, dropped, good := r.add(block), r.add(40*block), r.add(40*block), r.add(40*block)
	r.files.Delete(missing.entry.GetId())
	hashed := make(chan struct{})
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		if req.File == hashing.entry.GetId() || req.File == dropped.entry.GetId() {
			select {
			case <-hashed:
			case <-ctx.Done():
			}
		}
		return r.honest(ctx, req, out)
	})
	p.stage(content.AllParts, missing, hashing, dropped, good)
	waittest.Until(t, "the last file", p.knows(good, content.AllParts))
	p.orders <- &api.OrdersResponse{Unstage: []uint64{dropped.entry.GetId()}}
	p.orders <- &api.OrdersResponse{} // taken only once the last has been obeyed
	close(hashed)
	waittest.Until(t, "the slow file", p.knows(hashing, content.AllParts))
	waittest.Until(t, "word of the missing file", func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return len(p.unavailable) == 1 && p.unavailable[0].GetFile() == missing.entry.GetId() && strings.Contains(p.unavailable[0].GetReason(), "no such file")
	})
	waittest.Until(t, "the fetches to end", r.caches["c0"].idle)
	if sent := dropped.sent.Load(); sent >= dropped.entry.GetSize() {
		t.Errorf("all %d bytes of a file were staged after its order was withdrawn", sent)
	}
}
