package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/outlier"
)

const (
	surveyBatch   = storeclient.HoldsBatch
	batchesAtOnce = 8 // so that a survey does not wait a round trip for each
	copiers       = 32
	retryAfter    = 250 * time.Millisecond // doubles, up to half a lease
	// nearTries take about as long as a store's grace.
	nearTries = 8
)

var (
	errPeerChanged = errors.New("a store has joined, stopped or started again")
	errOwned       = errors.New("its upload has yet to end")
)

// survey asks about every object whenever the view has changed. A store that is away for a moment only interrupts it.
func (s *server) survey(ctx context.Context) error {
	var at lap
	target, done := s.resumed, s.resumed != nil
	return s.every(ctx, func() bool {
		now := s.view.Load()
		if now == nil || now.inGrace() || s.outdated(now) {
			return false
		}
		if !now.equal(target) || done && s.backlog.needsSurvey() {
			s.surveys.Add(1)
			s.surveying.Store(true)
			s.backlog.surveyBegins()
			target, at, done = now, lap{after: at.after, end: at.after.Key}, false
		}
		if done {
			return false
		}
		objects, err := s.disk.List(at.after, batchesAtOnce*surveyBatch)
		if err == nil {
			err = s.surveyObjects(ctx, now, objects)
		}
		switch {
		case err != nil:
			return false
		case at.pass(objects):
			done = true
			s.backlog.surveyEnds()
			s.surveyed.Store(now)
			s.surveying.Store(false)
		}
		return true
	})
}

// A lap goes once round the objects. It begins where the last was broken off, or a store that comes and goes would keep repair from the later ones.
type lap struct {
	after   packs.ID
	end     string // the key at which it began
	wrapped bool
}

// pass moves on past the objects that follow l.after, and reports whether the lap is over.
func (l *lap) pass(objects []packs.Object) (over bool) {
	if len(objects) == 0 {
		over, l.after, l.wrapped = l.wrapped || l.end == "", packs.ID{}, true
	} else {
		l.after = objects[len(objects)-1].ID
		over = l.wrapped && l.after.Key > l.end
	}
	if over {
		*l = lap{}
	}
	return over
}

func (s *server) surveyObjects(ctx context.Context, v *view, objects []packs.Object) error {
	r := repair{s, v, newCopies(), true}
	var batches errgroup.Group
	for batch := range slices.Chunk(objects, surveyBatch) {
		batches.Go(func() error {
			return r.batch(ctx, idsOf(batch), func(_ int, left *entry) {
				if left != nil {
					s.backlog.add(*left)
				}
			})
		})
	}
	return errors.Join(batches.Wait(), r.copies.Wait())
}

func idsOf(objects []packs.Object) []packs.ID {
	ids := make([]packs.ID, len(objects))
	for i, o := range objects {
		ids[i] = o.ID
	}
	return ids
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
			if left == nil && v.inGrace() { // the store that is away may have a copy too, and no survey follows its return
				left = &entry{id: ids[i]}
			}
			if left != nil {
				left.tries, left.owner = entries[i].tries+1, entries[i].owner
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

// A holding is what a count has found of one object that is here.
type holding struct {
	staying    []*api.Node // the stores that have it and stay, this one included
	onDraining bool        // another that is draining has it
	uploading  bool        // a client is storing it through some store
	passing    bool        // and that one has it, so it is being sent on
}

// countNearby is count, but asks other regions' stores only about the objects whose copies it has not found without them.
// It does without those that are late, since a copy too many is better than a repair at the pace of another region's link.
func (s *server) countNearby(ctx context.Context, v *view, ids []packs.ID) ([]holding, error) {
	near := slices.DeleteFunc(slices.Clone(v.up), func(n *api.Node) bool { return placement.To(n, s.Region) == placement.Foreign && !n.GetDraining() })
	found, err := s.count(ctx, v, near, ids)
	if err != nil || len(near) == len(v.up) {
		return found, err
	}
	var places []int
	var lacking []packs.ID
	for i, h := range found {
		if len(h.staying) < v.policy.Copies || !placement.Apart(h.staying) {
			places, lacking = append(places, i), append(lacking, ids[i])
		}
	}
	if len(lacking) == 0 {
		return found, nil
	}
	soon, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer time.AfterFunc(max(s.Directory().Lease()/2, 2*s.patience()), giveUp).Stop()
	uploading := s.uploading.among(lacking)
	answers, err := s.poll(soon, v, v.up, lacking)
	late := func(n *api.Node) bool { return answers[n.GetName()].Generation != v.generation(n.GetName()) }
	switch {
	case err != nil && soon.Err() == nil:
		return found, err
	case slices.ContainsFunc(near, late):
		return found, ctx.Err()
	}
	for i, h := range s.tally(v, slices.DeleteFunc(slices.Clone(v.up), late), answers, len(lacking), uploading) {
		found[places[i]] = h
	}
	return found, ctx.Err()
}

// count asks some of the stores that are up about some objects. It fails if one is no longer as the view has it.
func (s *server) count(ctx context.Context, v *view, peers []*api.Node, ids []packs.ID) ([]holding, error) {
	uploading := s.uploading.among(ids)
	answers, err := s.poll(ctx, v, peers, ids)
	if err != nil {
		return nil, err
	}
	return s.tally(v, peers, answers, len(ids), uploading), nil
}

// poll is count's questions. It returns the answers that it got even if it fails.
func (s *server) poll(ctx context.Context, v *view, peers []*api.Node, ids []packs.ID) (answers map[string]storeclient.Holding, err error) {
	s.asked.Add(float64(len(ids) * len(peers)))
	if s.outdated(v) {
		return nil, errPeerChanged
	}
	near := func(n *api.Node) bool { return placement.To(n, s.Region) == placement.Near }
	far := make(chan map[string]storeclient.Holding)
	go func() {
		far <- s.farClient().Holds(ctx, s.Token(auth.Store), slices.DeleteFunc(slices.Clone(peers), near), ids)
	}()
	answers = s.ask(ctx, slices.DeleteFunc(slices.Clone(peers), func(n *api.Node) bool { return !near(n) }), ids)
	maps.Copy(answers, <-far)
	for _, peer := range peers {
		if answers[peer.GetName()].Generation != v.generation(peer.GetName()) {
			if _, answered := answers[peer.GetName()]; !answered {
				s.unanswered.Store(peer.GetName(), true)
			}
			s.greetings.heard(peer.GetName(), answers[peer.GetName()].Generation)
			return answers, errPeerChanged
		}
	}
	return answers, nil
}

// tally takes some stores' answers about n objects, and the places of those that were being uploaded here before it asked.
func (s *server) tally(v *view, peers []*api.Node, answers map[string]storeclient.Holding, n int, uploading []int) []holding {
	found, self := make([]holding, n), s.self()
	self.Draining = false // the view says whether it counts
	for i := range found {
		h := &found[i]
		h.uploading = slices.Contains(uploading, i)
		if h.passing = h.uploading; !v.draining {
			h.staying = []*api.Node{self}
		}
		for _, peer := range peers {
			has := answers[peer.GetName()].Has[i]
			if slices.Contains(answers[peer.GetName()].Uploading, i) {
				h.uploading, h.passing = true, h.passing || has
			}
			if has && peer.GetDraining() {
				h.onDraining = true
			} else if has {
				h.staying = append(h.staying, peer)
			}
		}
	}
	return found
}

// batch starts the copies that some objects need. Unless it fails, it calls done for each, with what is left to do for it or nil.
// The survey and the backlog may both have an object. Only the one that claimed it before counting copies it, or each copy would be sent twice.
func (r repair) batch(ctx context.Context, ids []packs.ID, done func(i int, left *entry)) error {
	claimed := map[packs.ID]bool{}
	for _, id := range ids {
		if _, taken := r.claims.LoadOrStore(id, true); !taken {
			claimed[id] = true
		}
	}
	defer func() {
		for id := range claimed {
			r.claims.Delete(id)
		}
	}()
	found, err := r.countNearby(ctx, r.view, ids)
	if err != nil {
		return err
	}
	for i, h := range found {
		if r.verifies && !r.view.draining && h.onDraining {
			if err := r.verify(ctx, ids[i]); err != nil { // watchDamage sees to one that is bad
				return err
			}
		}
	}
	for i, h := range found {
		switch id := ids[i]; {
		case h.passing, h.uploading && r.backlog.entry(id).tries < nearTries: // that upload may be stuck, and another have committed
			e := &entry{id: id, due: time.Now().Add(retryAfter)}
			if len(h.staying) < placement.Least {
				e.lack = secondCopy
			}
			done(i, e)
		case !r.wants(h.staying, r.view.up):
			done(i, r.left(id, h.staying, nil))
		case !claimed[id]:
			done(i, &entry{id: id, lack: r.lackOf(h.staying), due: time.Now().Add(retryAfter)})
		default:
			delete(claimed, id)
			r.copies.Go(func() error {
				left := r.mend(ctx, id, h.staying)
				r.claims.Delete(id)
				done(i, left)
				return nil
			})
		}
	}
	return nil
}

// wants reports whether one of some stores could add to an object's copies.
func (r repair) wants(holders, stores []*api.Node) bool {
	return slices.ContainsFunc(stores, func(n *api.Node) bool { return r.view.policy.Adds(holders, n) })
}

// mend copies an object until its holders are as many, and as far apart, as the policy wants and the stores that are up allow.
// Until it has been tried for some time, it goes no further than a store that may only be restarting, so that no link is crossed in vain.
// Nor does a further copy ever go on to another region because the centre was silent: it would need the same link.
// An upload that has had no receipt belongs to its pilot or relay, which is still sending it, perhaps by another store. Repair takes it across no link.
func (r repair) mend(ctx context.Context, id packs.ID, holders []*api.Node) *entry {
	var failure error
	unanswered := false
	known := r.backlog.entry(id)
	ctx = context.WithValue(ctx, ownerKey{}, known.owner)
	owned := sync.OnceValue(func() bool { return known.owner != "" && r.unconfirmed(ctx, id.Key) })
	peers, furthest := r.racer.Paces.Prefer(r.partners(id.Key), outlier.Slow, r.standsIn), placement.Foreign
	if placement.Apart(holders) { // so a further copy may be at this site, and need cross no link
		slices.SortStableFunc(peers, func(a, b *api.Node) int { return int(placement.To(a, r.Region) - placement.To(b, r.Region)) })
	}
	for i, peer := range peers {
		name, distance := peer.GetName(), placement.To(peer, r.Region)
		if distance > furthest || !r.view.policy.Adds(holders, peer) {
			continue
		}
		if peer.GetRegion() != r.Region && placement.Among(r.view.up, peer) && owned() {
			failure = cmp.Or(failure, errOwned)
			continue
		}
		awaited := r.view.restarting[name]
		if placement.Among(r.view.up, peer) {
			equals := slices.DeleteFunc(placement.Elsewhere(peers[i+1:], r.self()), func(n *api.Node) bool {
				return placement.To(n, r.Region) != distance || !placement.Among(r.view.up, n) || !r.view.policy.Adds(holders, n)
			})
			holder, err := r.passOn(ctx, holders, peer, id)
			if errors.Is(err, errNoNeighbour) {
				holder, err = r.copyTo(ctx, peer, equals, id, len(holders))
			}
			if err == nil {
				r.repairs.Inc()
				holders = append(holders, holder)
				continue
			}
			if errors.Is(err, packs.ErrNotFound) || liveness.Status(err) == http.StatusGone {
				return nil // deleted or dropped meanwhile
			}
			unanswered = unanswered || liveness.Status(err) == 0
			failure, awaited = fmt.Errorf("copy %s to %s: %w", id.Key, name, err), liveness.Status(err) != http.StatusInsufficientStorage
		}
		if awaited && known.tries < nearTries || unanswered && distance == placement.Central && placement.Apart(holders) {
			furthest = distance
		}
	}
	if failure != nil && !errors.Is(failure, errOwned) && ctx.Err() == nil {
		r.repairWarnings.Do(func() { r.Log.Warn("repair is incomplete, and will be tried again", "error", failure) })
	}
	left := r.left(id, holders, failure)
	if left == nil && !r.view.equal(r.server.view.Load()) { // a store may have come back, and the surveys have passed the new copy by
		return &entry{id: id, lack: unknown}
	}
	if left == nil && unanswered { // a copy that got no answer may have landed too
		return &entry{id: id, due: time.Now().Add(r.patience())}
	}
	return left
}

func (r repair) standsIn(slow, other *api.Node) bool {
	return slow.GetRegion() == other.GetRegion() && placement.StandsIn(r.self())(slow, other)
}

// copyTo uses another store's reserve only for a last copy that no store which is away or draining can add to.
// It returns the store that took the copy, which is one of the others if the peer was late.
func (r repair) copyTo(ctx context.Context, peer *api.Node, others []*api.Node, id packs.ID, copies int) (*api.Node, error) {
	o, err := r.disk.Find(id)
	if err != nil {
		return nil, err
	}
	c := shipment{id: id, size: o.Size, mode: packs.Sparing, open: r.opener(id, unpaced)}
	var receipt string
	if status := r.view.statuses[peer.GetName()]; status != nil && placement.SpaceOf(status).BelowReserve() < o.Size {
		err = refuse(http.StatusInsufficientStorage, "it has only its reserve left")
	} else {
		receipt, err = r.send(ctx, c, peer, others)
	}
	if liveness.Status(err) == http.StatusInsufficientStorage && copies < placement.Least && !r.view.draining &&
		len(placement.Staying(r.view.up)) == len(r.view.others) && !r.unconfirmed(ctx, id.Key) {
		c.mode = packs.Beside
		receipt, err = r.send(ctx, c, peer, others)
	}
	if c.mode == packs.Sparing && liveness.Status(err) == http.StatusInsufficientStorage {
		r.sparedAt.Store(new(time.Now()))
	}
	return r.signer(receipt), err
}

// left returns an object's entry for the backlog, or nil if its copies suffice, and only a change of view could give it better ones.
func (r repair) left(id packs.ID, holders []*api.Node, failure error) *entry {
	r.noteSurplus(id, holders)
	e := &entry{id: id, lack: r.lackOf(holders), due: time.Now().Add(retryAfter)}
	if e.lack == furtherCopy && (failure == nil && !r.view.inGrace() || !r.wants(holders, r.view.others)) {
		return nil
	}
	return e
}

// lackOf says what some holders lack, if they lack anything.
func (s *server) lackOf(holders []*api.Node) lack {
	switch {
	case len(holders) < placement.Least:
		return secondCopy
	case !s.suffice(holders):
		return secondSite
	}
	return furtherCopy
}

// completeCopies follows an upload that two stores have synced. Where the grid keeps more, it makes them before the upload is answered, unless
// that is slow. So each committed output either has its copies or is known to lack some.
func (s *server) completeCopies(ctx context.Context, id packs.ID, size int64, holders []*api.Node) {
	policy, v := placement.Of(s.Directory()), s.view.Load()
	switch {
	case policy.Copies == placement.Least:
	case v == nil || v.policy != policy:
		s.backlog.add(entry{id: id, lack: unknown})
	case s.needsLink(policy, holders) && !s.crossings.Clear(s.Region, size): // it would be given up half sent, and its sender would look for a faster store
		s.backlog.add(entry{id: id, lack: s.lackOf(placement.Staying(holders))})
	default:
		const bytesPerS = 20e6
		ctx, giveUp := context.WithCancel(ctx)
		defer giveUp()
		defer time.AfterFunc(2*storeclient.LateAfter(s.patience())+api.Duration(float64(size)/bytesPerS), giveUp).Stop()
		if left := (repair{server: s, view: v}).mend(ctx, id, placement.Staying(holders)); left != nil {
			s.backlog.add(*left)
		}
	}
}

// needsLink reports whether some holders' further copies must cross this store's link.
func (s *server) needsLink(policy placement.Policy, holders []*api.Node) bool {
	far := func(n *api.Node) bool { return n.GetRegion() != s.Region }
	return s.Region != placement.Centre && !slices.ContainsFunc(holders, far) && len(s.Directory().Servers(api.Role_ROLE_STORE, s.Region)) < policy.Copies
}

// recheck adds to the backlog an object that a survey may have passed over while it arrived:
// the store with its other copy may be the one that has lost its disk. since is s.surveys from before it arrived.
// It also adds one whose sender has gone, and so may have had other stores take it.
func (s *server) recheck(sender context.Context, id packs.ID, since uint64) {
	if s.surveys.Load() != since {
		s.backlog.add(entry{id: id, lack: unknown})
	} else if sender.Err() != nil {
		s.countLater(id)
	}
}
