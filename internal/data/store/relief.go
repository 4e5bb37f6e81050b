package store

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
)

// A relief has a nearly full store move copies to roomy ones of its own region. An upload needs room on two stores, so the room
// of one alone, as when it is new or a removal has emptied it, could otherwise never be used.
//
// It only makes a copy here surplus, by sending one more. That is then dropped like any other.
type relief struct {
	store  *server
	view   *view
	excess int64            // bytes that have yet to go
	room   map[string]int64 // that each store may yet take

	copies *errgroup.Group
	mu     sync.Mutex
	moved  []surplus
}

// newRelief moves nothing unless it is wanted.
func newRelief(s *server, v *view, wanted bool) *relief {
	r := &relief{store: s, view: v, room: map[string]int64{}, copies: newCopies()}
	for _, peer := range placement.Staying(v.up) {
		if room := placement.SpaceOf(v.statuses[peer.GetName()]).BelowRelief(); room > 0 && peer.GetRegion() == s.Region {
			r.room[peer.GetName()] = room
		}
	}
	if usage, err := s.disk.Usage(); wanted && err == nil {
		r.excess = -placement.Space{Used: usage.Bytes, Free: usage.Free}.BelowRelief()
	}
	return r
}

// needsRelief goes on with one that has begun until it is complete, since a pass may drop only some of its copies.
func needsRelief(s *server, v *view, begun bool) bool {
	usage, err := s.disk.Usage()
	r := newRelief(s, v, true)
	return err == nil && (usage.BelowReserve() < 0 || begun && r.excess > 0) && len(v.up) >= v.policy.Copies && len(r.room) > 0
}

// offer starts to move an object, if more must go and some store's copy would do as well as the one here.
func (r *relief) offer(ctx context.Context, o packs.Object, holders []*api.Node) {
	if r.excess <= 0 {
		return
	}
	s := r.store
	others := slices.DeleteFunc(slices.Clone(holders), func(n *api.Node) bool { return n.GetName() == s.Name })
	if !hasTurn(r.view, s.self(), others, o.Key) {
		return
	}
	for _, peer := range s.partners(o.Key) {
		keepers := append(slices.Clip(others), peer)
		if r.room[peer.GetName()] < max(o.Size, 1) || placement.Among(others, peer) || r.view.policy.Adds(keepers, s.self()) || !s.suffice(keepers) {
			continue
		}
		r.excess, r.room[peer.GetName()] = r.excess-o.Size, r.room[peer.GetName()]-o.Size
		r.copies.Go(func() error {
			if _, err := s.send(ctx, shipment{id: o.ID, size: o.Size, mode: packs.Sparing, open: s.opener(o.ID, unpaced)}, peer, nil); err != nil {
				return err
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			r.moved = append(r.moved, surplus{o.ID, keepers})
			return nil
		})
		return
	}
}

// hasTurn gives an object to one of the holders that may be moving copies. If two moved theirs at once, neither would vouch for the other, and both would stay.
func hasTurn(v *view, self *api.Node, others []*api.Node, object string) bool {
	movers := slices.DeleteFunc(slices.Clone(others), func(n *api.Node) bool { return placement.SpaceOf(v.statuses[n.GetName()]).BelowRelief() >= 0 })
	return content.Rendezvous(content.Key(object), append(movers, self), func(n *api.Node) (string, int64) { return n.GetName(), 1 })[0] == self
}

// wait returns the copies that have become surplus.
func (r *relief) wait() []surplus {
	if err := r.copies.Wait(); err != nil {
		r.store.Log.Debug("cannot move a copy to a store with more room", "error", err)
	}
	return r.moved
}
