package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/liveness"
)

const (
	surveyBatch   = storeclient.HoldsBatch
	batchesAtOnce = 8 // so that a survey does not wait a round trip for each
	copiers       = 32
	retryAfter    = 250 * time.Millisecond // doubles, up to half a lease
)

var errPeerChanged = errors.New("a store has joined, stopped or started again")

// survey asks about every object whenever the view has changed. A store that is away for a moment only interrupts it.
func (s *server) survey(ctx context.Context) error {
	var target *view
	var after packs.ID
	done := false
	return s.every(ctx, func() bool {
		now := s.view.Load()
		if now == nil || now.inGrace || s.outdated(now) {
			return false
		}
		if !now.equal(target) || done && s.backlog.needsSurvey() {
			s.surveys.Add(1)
			s.backlog.surveyBegins()
			target, after, done = now, packs.ID{}, false
		}
		if done {
			return false
		}
		objects, err := s.disk.List(after, batchesAtOnce*surveyBatch)
		if err == nil {
			err = s.surveyObjects(ctx, now, objects)
		}
		switch {
		case err != nil:
			return false
		case len(objects) > 0:
			after = objects[len(objects)-1].ID
		default:
			done = true
			s.backlog.surveyEnds()
			s.surveyed.Store(now)
		}
		return true
	})
}

func (s *server) surveyObjects(ctx context.Context, v *view, objects []packs.Object) error {
	r := repair{s, v, newCopies(), true}
	var batches errgroup.Group
	for batch := range slices.Chunk(objects, surveyBatch) {
		ids := make([]packs.ID, len(batch))
		for i, o := range batch {
			ids[i] = o.ID
		}
		batches.Go(func() error {
			return r.batch(ctx, ids, func(_ int, left *entry) {
				if left != nil {
					s.backlog.add(*left)
				}
			})
		})
	}
	return errors.Join(batches.Wait(), r.copies.Wait())
}

// repairBacklog runs beside the survey, which may take hours when a whole disk is to be copied.
// It does not wait for its copies either, since one may be of 100 GB.
func (s *server) repairBacklog(ctx context.Context) error {
	copies := newCopies()
	err := s.every(ctx, func() bool {
		v := s.view.Load()
		if v == nil {
			return false
		}
		var ids []packs.ID
		entries := s.backlog.take(surveyBatch)
		if len(entries) == 0 {
			return false
		}
		entries = slices.DeleteFunc(entries, func(e *entry) bool {
			if _, err := s.disk.Find(e.id); errors.Is(err, packs.ErrNotFound) {
				s.backlog.settle(e, nil)
				return true
			}
			ids = append(ids, e.id)
			return false
		})
		err := repair{s, v, copies, false}.batch(ctx, ids, func(i int, left *entry) {
			if left != nil {
				left.tries = entries[i].tries + 1
				left.due = time.Now().Add(min(retryAfter<<min(left.tries, 16), s.Directory().Lease()/2))
			}
			s.backlog.settle(entries[i], left)
		})
		if err != nil {
			for _, e := range entries {
				s.backlog.settle(e, e)
			}
		}
		return err == nil
	})
	return errors.Join(err, copies.Wait())
}

// A repair gives objects the copies that they lack.
type repair struct {
	*server
	view   *view
	copies *errgroup.Group // those that fail go to the backlog, so it has no error
	// verifies has it read the copies here of what a draining store holds, since they are about to be relied on.
	verifies bool
}

func newCopies() *errgroup.Group {
	copies := new(errgroup.Group)
	copies.SetLimit(copiers)
	return copies
}

// batch starts the copies that some objects need. Unless it fails, it calls done for each, with what is left to do for it or nil.
func (r repair) batch(ctx context.Context, ids []packs.ID, done func(i int, left *entry)) error {
	r.asked.Add(float64(len(ids) * len(r.view.up)))
	if r.outdated(r.view) {
		return errPeerChanged
	}
	uploading := r.uploading.among(ids)
	answers := r.ask(ctx, r.view.up, ids)
	for _, peer := range r.view.up {
		if answers[peer.GetName()].Generation != r.view.peers[peer.GetName()].generation {
			return errPeerChanged
		}
		uploading = append(uploading, answers[peer.GetName()].Uploading...)
	}
	for i, id := range ids {
		leaving := func(peer *api.Node) bool { return peer.GetDraining() && answers[peer.GetName()].Has[i] }
		if r.verifies && !r.view.draining && slices.ContainsFunc(r.view.up, leaving) {
			if err := r.verify(ctx, id); err != nil { // watchDamage sees to one that is bad
				return err
			}
		}
	}
	for i, id := range ids {
		if slices.Contains(uploading, i) {
			done(i, &entry{id: id, due: time.Now().Add(retryAfter)})
			continue
		}
		var sites []string // of the copies that are staying
		if !r.view.draining {
			sites = append(sites, r.Site)
		}
		var lacking []*api.Node
		for _, peer := range r.view.up {
			if peer.GetDraining() {
				continue
			} else if answers[peer.GetName()].Has[i] {
				sites = append(sites, peer.GetSite())
			} else {
				lacking = append(lacking, peer)
			}
		}
		if !slices.ContainsFunc(lacking, func(peer *api.Node) bool { return adds(sites, peer) }) {
			done(i, r.left(id, sites, nil))
			continue
		}
		r.copies.Go(func() error {
			done(i, r.mend(ctx, id, sites, lacking))
			return nil
		})
	}
	return nil
}

// adds reports whether a copy on peer would be the second, or the first at a second site.
func adds(sites []string, peer *api.Node) bool {
	return len(sites) < 2 || !slices.ContainsFunc(sites, func(site string) bool { return site != sites[0] || site == peer.GetSite() })
}

// mend copies an object until it is on two stores that are staying, at two sites if that can be.
func (r repair) mend(ctx context.Context, id packs.ID, sites []string, lacking []*api.Node) *entry {
	var failure error
	for _, peer := range r.partners(id.Key) {
		if !slices.ContainsFunc(lacking, func(n *api.Node) bool { return n.GetName() == peer.GetName() }) || !adds(sites, peer) {
			continue
		}
		_, err := r.send(ctx, peer, id, packs.Beside, r.opener(id, unpaced))
		if errors.Is(err, packs.ErrNotFound) || liveness.Status(err) == http.StatusGone {
			return nil // deleted or dropped meanwhile
		}
		if err != nil {
			failure = fmt.Errorf("copy %s to %s: %w", id.Key, peer.GetName(), err)
			continue
		}
		r.repairs.Inc()
		sites = append(sites, peer.GetSite())
	}
	if failure != nil && ctx.Err() == nil {
		r.repairWarnings.Do(func() { r.Log.Warn("repair is incomplete, and will be tried again", "error", failure) })
	}
	return r.left(id, sites, failure)
}

// left returns an object's entry for the backlog, or nil if only a change of view could give it better copies.
func (r repair) left(id packs.ID, sites []string, failure error) *entry {
	oneSite := !slices.ContainsFunc(sites, func(site string) bool { return site != sites[0] })
	e := &entry{id: id, lack: secondCopy, due: time.Now().Add(retryAfter)}
	if len(sites) < 2 {
		return e
	}
	elsewhere := func(peer peerView) bool { return !peer.draining && peer.site != sites[0] }
	if !oneSite || failure == nil && !r.view.inGrace || !slices.ContainsFunc(slices.Collect(maps.Values(r.view.peers)), elsewhere) {
		return nil
	}
	e.lack = secondSite
	return e
}

// recheck adds to the backlog an object that a survey may have passed over while it arrived:
// the store with its other copy may be the one that has lost its disk. since is s.surveys from before it arrived.
func (s *server) recheck(id packs.ID, since uint64) {
	if s.surveys.Load() != since {
		s.backlog.add(entry{id: id, lack: unknown})
	}
}
