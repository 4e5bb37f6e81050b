package store

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/liveness"
)

// A region's stores stand in for others that are away. What they take then would be lost with a region that has nothing to do
// with it, if the stores that they stood in for came back empty, or never. So they send it home, which makes their copies surplus.

// sendStraysHome goes through a regional store's objects whenever the stores have settled after a change, and through its guests once a lease.
func (s *server) sendStraysHome(ctx context.Context) error {
	if s.Region == placement.Centre {
		return nil
	}
	var after packs.ID
	var rest time.Time
	target, done := s.resumed, s.resumed != nil
	defer func() { s.unfinished.CompareAndSwap(false, !done || target == nil || !target.equal(s.surveyed.Load())) }()
	return s.every(ctx, func() bool {
		v := s.view.Load()
		if v == nil || v.inGrace() || !v.equal(s.surveyed.Load()) || time.Now().Before(rest) {
			return false
		}
		r, lease := repair{server: s, view: v, copies: newCopies()}, s.Directory().Lease()
		if !v.equal(target) {
			target, after, done = v, packs.ID{}, false
		}
		var objects []packs.Object
		var err error
		if done {
			if err = r.sendGuestsHome(ctx); s.guests.needPass() {
				target = nil
			}
		} else if objects, err = s.disk.List(after, surveyBatch); err == nil {
			err = r.sendHome(ctx, objects)
		}
		switch {
		case err != nil:
			s.Log.Debug("cannot send other regions' objects home, and will try again", "error", err)
			rest = time.Now().Add(lease)
		case len(objects) > 0:
			after = objects[len(objects)-1].ID
		default:
			done, rest = true, time.Now().Add(lease)
		}
		return true
	})
}

func (r repair) sendGuestsHome(ctx context.Context) error {
	for ids := range slices.Chunk(r.guests.all(), surveyBatch) {
		var objects []packs.Object
		for _, id := range ids {
			if o, err := r.disk.Find(id); err == nil {
				objects = append(objects, o)
			} else if errors.Is(err, packs.ErrNotFound) {
				r.guests.forget(id)
			}
		}
		if err := r.sendHome(ctx, objects); err != nil {
			return err
		}
	}
	return nil
}

func (r repair) sendHome(ctx context.Context, objects []packs.Object) error {
	if len(objects) == 0 {
		return nil
	}
	homes, err := r.homes(ctx, storeclient.Keys(idsOf(objects)))
	if err != nil {
		return err
	}
	var strays []packs.Object
	for _, o := range objects {
		if home, known := homes[o.Key]; !known {
			r.guests.askAgain(o.ID)
		} else if home == r.Region {
			r.guests.forget(o.ID)
		} else {
			strays = append(strays, o)
		}
	}
	if len(strays) == 0 {
		return nil
	}
	found, err := r.count(ctx, r.view, r.view.up, idsOf(strays))
	for i, h := range found {
		r.copies.Go(func() error { return r.copyHome(ctx, strays[i], homes[strays[i].Key], h.staying) })
	}
	return errors.Join(err, r.copies.Wait())
}

// copyHome gives an object the copies that it would lack without other regions. It stays a guest while a store that should have one is away or full.
func (r repair) copyHome(ctx context.Context, o packs.Object, home string, holders []*api.Node) error {
	peers := placement.AtHome(placement.Order(r.Directory(), home, o.Key), home)
	wanted := func(peer *api.Node) bool {
		return r.view.policy.Adds(placement.AtHome(holders, home), peer) && placement.Among(r.view.policy.Keepers(append(slices.Clip(holders), peer), home, o.Key), peer)
	}
	defer func() {
		if slices.ContainsFunc(peers, wanted) {
			r.guests.note(o.ID, guest{exiled: len(placement.AtHome(holders, home)) == 0})
		} else {
			r.guests.forget(o.ID)
		}
	}()
	for _, peer := range peers {
		room := placement.SpaceOf(r.view.statuses[peer.GetName()]).BelowReserve()
		if !placement.Among(r.view.up, peer) || room < o.Size || !wanted(peer) {
			continue
		}
		_, err := r.send(ctx, shipment{id: o.ID, size: o.Size, mode: packs.Sparing, open: r.opener(o.ID, unpaced)}, peer, nil)
		if status := liveness.Status(err); errors.Is(err, packs.ErrNotFound) || status == http.StatusGone {
			return nil // deleted or dropped meanwhile
		} else if err == nil {
			holders = append(holders, peer)
		} else if status != http.StatusInsufficientStorage {
			return err
		}
	}
	r.noteSurplus(o.ID, holders)
	return nil
}
