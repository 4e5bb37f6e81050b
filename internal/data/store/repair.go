package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/liveness"
)

const (
	surveyBatch = storeclient.HoldsBatch
	copiers     = 32

	// A store that has been away for less than this many leases is taken to be
	// restarting: its objects are reported as single copies, but not copied again.
	graceLeases = 2
	// Objects are surveyed this often even if nothing is known to have happened.
	surveyLeases = 60
)

// view is all that can change what a survey would do, other than objects arriving.
type view struct {
	peers    map[string]peerView
	draining bool
}

type peerView struct {
	generation, site string // generation is empty if it does not answer
	draining         bool
	overdue          bool // away for longer than the grace
}

// repair surveys every object whenever the view changes, and the lonely ones meanwhile.
func (s *server) repair(ctx context.Context) error {
	var surveyed view
	var due time.Time
	awaySince := map[string]time.Time{}
	for {
		lease := s.Directory().Lease()
		now, up := s.look(ctx, awaySince)
		round := &survey{server: s, up: up, mayCopy: true, draining: now.draining}
		for _, p := range now.peers {
			round.mayCopy = round.mayCopy && (p.generation != "" || p.overdue)
		}
		ids, overflowed := s.lonely.take()
		var err error
		if overflowed || time.Now().After(due) || now.draining != surveyed.draining || !maps.Equal(now.peers, surveyed.peers) {
			err = round.all(ctx)
			if round.complete {
				s.singleCopies.Store(round.single.Load())
				s.surveyed.Store(&now)
			}
			s.drained.Store(now.draining && err == nil)
			surveyed, due = now, time.Now().Add(surveyLeases*lease)
		} else {
			for batch := range slices.Chunk(ids, surveyBatch) {
				err = errors.Join(err, round.batch(ctx, batch))
			}
			if round.single.Load() > 0 && s.singleCopies.Load() == 0 {
				due = time.Time{} // only a whole survey can count them
			}
		}
		err = errors.Join(err, s.findLost(ctx))
		if soon := time.Now().Add(lease); err != nil && ctx.Err() == nil && due.After(soon) {
			s.Log.Warn("repair is incomplete, and will be tried again", "error", err)
			due = soon
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(min(lease/4, time.Second)):
		}
	}
}

// look returns the view, and the other stores that answer.
func (s *server) look(ctx context.Context, awaySince map[string]time.Time) (view, []*api.Node) {
	d, others := s.Directory(), s.partners("")
	answers := s.ask(ctx, others, nil)
	v := view{peers: map[string]peerView{}, draining: s.draining()}
	var up []*api.Node
	for _, peer := range others {
		name := peer.GetName()
		p := peerView{generation: answers[name].Generation, site: peer.GetSite(), draining: peer.GetDraining()}
		if p.generation != "" {
			delete(awaySince, name)
			up = append(up, peer)
		} else if since, ok := awaySince[name]; ok {
			p.overdue = time.Since(since) > graceLeases*d.Lease()
		} else {
			awaySince[name] = time.Now()
		}
		v.peers[name] = p
	}
	return v, up
}

// survey gives objects the copies that they lack.
type survey struct {
	*server
	up       []*api.Node
	mayCopy  bool // no store is within its grace
	draining bool
	single   atomic.Uint64
	complete bool // it has counted the copies of every object
}

func (s *survey) all(ctx context.Context) error {
	s.surveys.Add(1)
	var failure error
	for after := (packs.ID{}); ctx.Err() == nil; {
		objects, err := s.disk.List(after, surveyBatch)
		if err != nil || len(objects) == 0 {
			s.complete = err == nil
			return errors.Join(failure, err)
		}
		ids := make([]packs.ID, len(objects))
		for i, o := range objects {
			ids[i] = o.ID
		}
		if err := s.batch(ctx, ids); errors.Is(err, errPeerLeft) {
			return err
		} else if err != nil {
			failure = err
		}
		after = ids[len(ids)-1]
		s.singleCopies.Store(max(s.singleCopies.Load(), s.single.Load()))
	}
	return ctx.Err()
}

var errPeerLeft = errors.New("a store stopped answering")

func (s *survey) batch(ctx context.Context, ids []packs.ID) error {
	answers := s.ask(ctx, s.up, ids)
	if len(answers) < len(s.up) {
		return errPeerLeft
	}
	var g errgroup.Group
	g.SetLimit(copiers)
	for i, id := range ids {
		var holders, lacking []*api.Node
		for _, peer := range s.partners(id.Key) {
			if answer, ok := answers[peer.GetName()]; !ok || peer.GetDraining() {
				continue
			} else if answer.Has[i] {
				holders = append(holders, peer)
			} else {
				lacking = append(lacking, peer)
			}
		}
		g.Go(func() error { return s.mend(ctx, id, holders, lacking) })
	}
	return g.Wait()
}

// mend copies an object until it is on two stores that are staying, at two sites if that can be.
func (s *survey) mend(ctx context.Context, id packs.ID, holders, lacking []*api.Node) error {
	if !s.draining {
		holders = append(holders, &api.Node{Site: s.Site})
	}
	var failure error
	for _, peer := range lacking {
		newSite := !slices.ContainsFunc(holders, func(h *api.Node) bool { return h.GetSite() != holders[0].GetSite() || h.GetSite() == peer.GetSite() })
		if !s.mayCopy || len(holders) >= 2 && !newSite {
			continue
		}
		_, err := s.send(ctx, peer, id, packs.Beside, s.opener(id, unpaced))
		if errors.Is(err, packs.ErrNotFound) || liveness.Status(err) == http.StatusGone {
			return nil // deleted or dropped meanwhile, or never kept
		}
		if err != nil {
			failure = fmt.Errorf("copy %s to %s: %w", id.Key, peer.GetName(), err)
			continue
		}
		s.repairs.Inc()
		holders = append(holders, peer)
	}
	if len(holders) < 2 {
		s.single.Add(1)
	}
	return failure
}

// recheck has the next round look at an object that a survey may have passed over while it arrived:
// the store with its other copy may be the one that has lost its disk. since is s.surveys from before it arrived.
func (s *server) recheck(id packs.ID, since uint64) {
	if s.surveys.Load() != since {
		s.lonely.add(id)
	}
}

// lonely gathers new objects that got no second copy, or none at another site.
type lonely struct {
	mu         sync.Mutex
	ids        []packs.ID
	overflowed bool
}

func (l *lonely) add(id packs.ID) {
	const most = 100_000
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.ids) < most {
		l.ids = append(l.ids, id)
	} else {
		l.overflowed = true
	}
}

func (l *lonely) take() (ids []packs.ID, overflowed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	ids, overflowed = l.ids, l.overflowed
	l.ids, l.overflowed = nil, false
	return ids, overflowed
}
