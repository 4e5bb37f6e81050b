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

// sendStraysHome goes through a regional store's objects whenever the stores have settled after a change.
func (s *server) sendStraysHome(ctx context.Context) error {
	if s.Region == placement.Centre {
		return nil
	}
	var after packs.ID
	var target *view
	var rest time.Time
	done := false
	return s.every(ctx, func() bool {
		v := s.view.Load()
		if v == nil || v.inGrace() || !v.equal(s.surveyed.Load()) || time.Now().Before(rest) {
			return false
		}
		if !v.equal(target) || done && s.straySeen.Swap(false) {
			target, after, done = v, packs.ID{}, false
		} else if done {
			return false
		}
		objects, err := s.disk.List(after, surveyBatch)
		if err == nil && len(objects) > 0 {
			err = repair{server: s, view: v, copies: newCopies()}.sendHome(ctx, objects)
		}
		switch lease := s.Directory().Lease(); {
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

func (r repair) sendHome(ctx context.Context, objects []packs.Object) error {
	homes, err := r.homes(ctx, storeclient.Keys(idsOf(objects)))
	strays := slices.DeleteFunc(slices.Clone(objects), func(o packs.Object) bool {
		home, known := homes[o.Key]
		return !known || home == r.Region
	})
	if len(strays) == 0 {
		return err
	}
	found, err := r.count(ctx, r.view, r.view.up, idsOf(strays))
	for i, h := range found {
		r.copies.Go(func() error { return r.copyHome(ctx, strays[i], homes[strays[i].Key], h.staying) })
	}
	return errors.Join(err, r.copies.Wait())
}

// copyHome gives an object the copies that it would lack without other regions, as far as there is room.
func (r repair) copyHome(ctx context.Context, o packs.Object, home string, holders []*api.Node) error {
	for _, peer := range placement.AtHome(placement.Order(r.Directory(), home, o.Key), home) {
		room := placement.SpaceOf(r.view.statuses[peer.GetName()]).BelowReserve()
		if !placement.Among(r.view.up, peer) || room < o.Size || !r.view.policy.Adds(placement.AtHome(holders, home), peer) ||
			!placement.Among(r.view.policy.Keepers(append(slices.Clip(holders), peer), home, o.Key), peer) {
			continue
		}
		_, err := r.send(ctx, shipment{o.ID, o.Size, packs.Sparing, r.opener(o.ID, unpaced)}, peer, nil)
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
