package store

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
)

// Repair around a store that then returns leaves more copies than are wanted. A store drops one of its own in four steps:
//
//  1. It stops answering for the copy, so that from now on nobody counts it.
//  2. The stores that are to keep the object read their copies through. One that has taken step 1 itself says no, and so does one
//     that no leader has admitted since it started: it may be running from an old folder under its mount.
//  3. The leader checks those stores against the logged directory and settings, and logs the decision.
//  4. It deletes the copy, unless the object has been sent to it again since step 1.
//
// Of stores that drop one object at once, the last to take step 1 has counted only copies that stay. A keeper that fails after
// step 2 is repaired around as if the copy had already gone, so no pause before step 4 does harm. A decision is never stored or
// replayed: it lapses with the process that asked for it, and a store that returns with an old disk starts from step 1.

// shedBatchBytes bounds the reading that a failure wastes.
const shedBatchBytes = 8 << 30

// leaving holds the copies that are between the first step and the last.
type leaving struct {
	ids      sync.Map
	deleting sync.Mutex
}

func (l *leaving) has(id packs.ID) bool {
	_, ok := l.ids.Load(id)
	return ok
}

// cancel returns once the copy has either been deleted or will stay.
func (l *leaving) cancel(id packs.ID) {
	if l.has(id) {
		l.deleting.Lock()
		defer l.deleting.Unlock()
		l.ids.Delete(id)
	}
}

// noteSurplus takes the holders that a count of an object's copies has ended with. Any of them may have missed its copy in its own count.
func (r repair) noteSurplus(id packs.ID, holders []*api.Node) {
	keepers := r.view.policy.Keepers(holders, r.Region, id.Key)
	if len(keepers) < len(holders) && slices.ContainsFunc(holders, func(n *api.Node) bool { return n.GetRegion() != r.Region }) {
		keepers = nil // only the leader knows where it belongs, and each will ask
	}
	for _, n := range holders {
		if placement.Among(keepers, n) {
			continue
		} else if n.GetName() == r.Name {
			r.surplusSeen.Store(true)
		} else {
			r.surplusOn.Store(n.GetName(), true)
		}
	}
}

// shedSurplus goes through the objects whenever a count has found a surplus copy here or it needs relief, and the stores have settled.
func (s *server) shedSurplus(ctx context.Context) error {
	var after packs.ID
	var began, rest time.Time // began is zero between passes
	relieves := false
	defer func() { s.unfinished.CompareAndSwap(false, !began.IsZero()) }()
	return s.every(ctx, func() bool {
		v := s.view.Load()
		if v == nil || v.inGrace() || v.draining || !v.equal(s.surveyed.Load()) || time.Now().Before(rest) {
			return false
		}
		s.tellSurplus(ctx, v)
		if began.IsZero() {
			if relieves = needsRelief(s, v, relieves); !s.surplusSeen.Swap(false) && !relieves {
				return false
			}
			began = time.Now()
		}
		objects, err := s.disk.List(after, surveyBatch)
		for i, bytes := 0, int64(0); i < len(objects); i++ {
			if bytes += objects[i].Size; bytes > shedBatchBytes {
				objects = objects[:i+1]
			}
		}
		if err == nil && len(objects) > 0 {
			err = s.shed(ctx, v, objects, newRelief(s, v, relieves))
		}
		switch lease := s.Directory().Lease(); {
		case err != nil:
			s.Log.Debug("cannot drop surplus copies, and will try again", "error", err)
			rest = time.Now().Add(lease)
		case len(objects) > 0:
			after = objects[len(objects)-1].ID
		default:
			after, began, rest = packs.ID{}, time.Time{}, time.Now().Add(max(lease, 10*time.Since(began)))
		}
		return true
	})
}

// tellSurplus passes on what counts have found of other stores' copies. Nothing else may ever tell them, so it is kept until they have heard.
func (s *server) tellSurplus(ctx context.Context, v *view) {
	for _, peer := range v.up {
		if _, seen := s.surplusOn.LoadAndDelete(peer.GetName()); seen && !s.client.TellSurplus(ctx, s.Token(auth.Store), peer) {
			s.surplusOn.Store(peer.GetName(), true)
		}
	}
}

// A surplus is a copy here, and the stores that make it so.
type surplus struct {
	id      packs.ID
	keepers []*api.Node
}

// shed drops the surplus copies among some objects.
func (s *server) shed(ctx context.Context, v *view, objects []packs.Object, relief *relief) error {
	holders, err := s.count(ctx, v, v.up, idsOf(objects))
	var spare []string
	for i, h := range holders {
		if len(h.staying) > v.policy.Copies {
			spare = append(spare, objects[i].Key)
		}
	}
	if len(spare) == 0 && relief.excess <= 0 || err != nil {
		return err
	}
	homes, err := s.homes(ctx, spare) // so nothing is read in vain while there is no leader that may decide
	if err != nil {
		return err
	}
	var found []surplus
	var needed []int
	for i, h := range holders {
		if key := objects[i].Key; h.uploading {
			continue
		} else if keepers := v.policy.Keepers(h.staying, homes[key], key); placement.Among(keepers, s.self()) {
			needed = append(needed, i)
		} else {
			found, relief.excess = append(found, surplus{objects[i].ID, keepers}), relief.excess-objects[i].Size
		}
	}
	for _, i := range needed {
		relief.offer(ctx, objects[i], holders[i].staying)
	}
	found = slices.DeleteFunc(append(found, relief.wait()...), func(c surplus) bool { return !s.suffice(c.keepers) })
	for _, c := range found {
		s.leaving.ids.Store(c.id, true)
	}
	defer func() {
		s.leaving.ids.Clear()
		for _, c := range found {
			s.hint([]packs.ID{c.id}) // those that stay are counted again
		}
	}()
	proved := s.proveSurplus(ctx, v, found)
	if len(proved) == 0 {
		return nil
	}
	if err := s.askToDrop(ctx, proved); err != nil {
		return err
	}
	s.leaving.deleting.Lock()
	defer s.leaving.deleting.Unlock()
	var ids []packs.ID
	for _, c := range proved {
		if s.leaving.has(c.id) {
			ids = append(ids, c.id)
		}
	}
	s.sheddings.Add(1)
	if err := s.disk.Shed(ids); err != nil {
		return err
	}
	s.shedCopies.Add(float64(len(ids)))
	return nil
}

// proveSurplus returns the copies whose keepers have all just read theirs.
func (s *server) proveSurplus(ctx context.Context, v *view, found []surplus) []surplus {
	var mu sync.Mutex
	whole := map[packs.ID]int{}
	var asking sync.WaitGroup
	for _, peer := range v.up {
		var ids []packs.ID
		for _, c := range found {
			if placement.Among(c.keepers, peer) {
				ids = append(ids, c.id)
			}
		}
		asking.Go(func() {
			for _, id := range s.client.Verify(ctx, s.Token(auth.Store), peer, ids) {
				mu.Lock()
				whole[id]++
				mu.Unlock()
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(slices.Clone(found), func(c surplus) bool { return whole[c.id] < len(c.keepers) })
}

// vouchesFor is a keeper's part. It looks at the mark before the disk: a copy is marked before it is deleted, and unmarked after.
func (s *server) vouchesFor(id packs.ID, wrap func(io.Reader) io.Reader) bool {
	return s.Admitted() && !s.leaving.has(id) && !s.draining() && s.disk.Check(id, wrap) == nil
}

func (s *server) askToDrop(ctx context.Context, copies []surplus) error {
	req := &api.DropCopiesRequest{}
	for _, c := range copies {
		drop := &api.SurplusCopy{Object: c.id.Key}
		for _, keeper := range c.keepers {
			drop.Keepers = append(drop.Keepers, keeper.GetName())
		}
		req.Copies = append(req.Copies, drop)
	}
	_, err := s.askLeader(ctx, req)
	return err
}

// homes returns where the log says that objects belong. One of which it says nothing reads as the centre's, which is safest.
func (s *server) homes(ctx context.Context, objects []string) (map[string]string, error) {
	answer, err := s.askLeader(ctx, &api.DropCopiesRequest{Objects: objects})
	return answer.GetHomes(), err
}

func (s *server) askLeader(ctx context.Context, req *api.DropCopiesRequest) (*api.DropCopiesResponse, error) {
	return api.NewCustodyClient(s.Control, dial.MatchmakerURL).DropCopies(dial.WithPatience(ctx, 10*s.patience()), req)
}
