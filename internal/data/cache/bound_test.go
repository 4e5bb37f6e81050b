package cache

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/waittest"
)

// A relay gives one answer to every cache, or fails if it has none.
type relay struct{ answer *api.HandedResponse }

func (r relay) Handed(context.Context, *api.HandedRequest) (*api.HandedResponse, error) {
	if r.answer == nil {
		return nil, errors.New("the relay is down")
	}
	return r.answer, nil
}

func (r *region) startRelays(answers ...*api.HandedResponse) {
	for i, answer := range answers {
		n := r.Join(&api.Node{Name: fmt.Sprint("relay", i), Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
		path, handler := api.NewHandoutsHandler(relay{answer})
		n.Handle(path, handler, auth.Relay, api.Role_ROLE_CACHE)
		r.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
	}
	r.settle()
}

func handed(files ...*file) *api.HandedResponse {
	resp := &api.HandedResponse{RecordedS: 1e6}
	for _, f := range files {
		resp.Files = append(resp.Files, f.entry.GetId())
	}
	return resp
}

// cutOff fills a cache whose leader has pinned the second file and no longer answers.
func (r *region) cutOff() (held []*file) {
	p, c := &planner{t: r.t, orders: make(chan *api.OrdersResponse)}, r.caches["c0"]
	path, handler := api.NewWarmthHandler(deafPlanner{p})
	r.Matchmaker.Handle(path, handler, auth.Control, api.Role_ROLE_CACHE)
	c.bound.settled(r.Matchmaker.Keys.Sign(auth.Relay, &api.Claims{Role: api.Role_ROLE_CACHE, Name: "c0"}))
	held = r.fillWith(16 * block)
	p.orders <- &api.OrdersResponse{Reset_: true}
	p.rank(api.Rank_RANK_PINNED, held[1])
	return held
}

// readOften returns how many times the origin sent a file, which outgrows the memory, for five readers.
func (r *region) readOften() float64 {
	hot := r.add(75 * block)
	for range 5 {
		r.read(hot)
	}
	return float64(hot.sent.Load()) / float64(len(hot.data))
}

func TestACutOffCacheKeepsTheFilesOfJobsThatWereBoundMeanwhile(t *testing.T) {
	r := newRegion(t, briefLease, 1, 1, 8<<20)
	held := r.cutOff()
	r.startRelays(handed(), handed(held[0]))
	if times := r.readOften(); times > 2 {
		t.Errorf("the origin sent a file %.1f times", times)
	}
	r.read(held[:2]...)
	r.wantSent(0, held[:2]...)
}

func TestACacheThatRestartsWithNoLeaderRemembersThePins(t *testing.T) {
	r := newRegion(t, briefLease, 1, 1, 8<<20)
	held, c := r.cutOff(), r.caches["c0"]
	r.startRelays(handed(held[0]))
	waittest.Until(t, "the pin to be saved", func() bool { return len(loadBoundFiles(c.node, c.Blocks).saved.GetFiles()) > 0 })
	c.stop()
	r.restart(c)
	if times := r.readOften(); times > 2 {
		t.Errorf("the origin sent a file %.1f times", times)
	}
	r.read(held[:2]...)
	r.wantSent(0, held[:2]...)
}

func TestACutOffCacheEvictsNothingIfARelayCannotTell(t *testing.T) {
	for name, answer := range map[string]*api.HandedResponse{"down": nil, "restarted": {}} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, briefLease, 1, 1, 8<<20)
			r.cutOff()
			r.startRelays(handed(), answer)
			r.readOften()
			if evicted := r.caches["c0"].Blocks.Unasked(); evicted > 0 {
				t.Errorf("it evicted %d bytes that may be a bound job's", evicted)
			}
		})
	}
}
