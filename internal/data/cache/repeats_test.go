package cache

import (
	"context"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// A deafPlanner gives orders, but no leave to evict.
type deafPlanner struct{ *planner }

func (deafPlanner) Tell(ctx context.Context, _ *api.TellRequest) (*api.TellResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestWithoutALeaderABlockPassesThroughMemoryOnlyOnce(t *testing.T) {
	r := newRegion(t, briefLease, 1, 1, 8<<20)
	p := &planner{t: t, orders: make(chan *api.OrdersResponse)}
	path, handler := api.NewWarmthHandler(deafPlanner{p})
	r.Matchmaker.Handle(path, handler, auth.Control, api.Role_ROLE_CACHE)
	p.orders <- &api.OrdersResponse{Reset_: true}
	p.rank(api.Rank_RANK_ORDINARY)
	r.fillWith(16 * block)
	hot := r.add(75 * block) // more than the memory holds, and less than the disk
	for range 5 {
		r.read(hot)
	}
	if sent := hot.sent.Load(); sent > 2*int64(len(hot.data)) {
		t.Errorf("the origin sent %d blocks of 75", sent/block)
	}
}

func TestACacheThatWasNeverToldThePinsEvictsNothing(t *testing.T) {
	r := newRegion(t, briefLease, 1, 1, 8<<20)
	r.fillWith(16 * block)
	hot := r.add(75 * block)
	for range 3 {
		r.read(hot)
	}
	if evicted := r.caches["c0"].Blocks.Unasked(); evicted > 0 {
		t.Errorf("it evicted %d bytes that may be a bound job's", evicted)
	}
}
