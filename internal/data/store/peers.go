package store

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
)

// A store that has been away for less than this many leases is taken to be restarting, and its objects are not copied again.
const graceLeases = 2

// view is all that can change what a survey would do, other than objects arriving or being dropped. It is immutable.
type view struct {
	peers    map[string]peerView
	draining bool
	policy   placement.Policy
	returns  int // times that a store has come back after its grace, so that no view from before equals one from after

	runs       map[string]run // of each peer, the last that has answered
	others, up []*api.Node
	statuses   map[string]*api.NodeStatus
	erred      map[string]string // as in storeclient.Holding
	restarting map[string]bool   // the stores that are away, and not yet overdue
}

func (v *view) inGrace() bool { return len(v.restarting) > 0 }

type peerView struct {
	Line     string `json:"line"` // that of its run, and empty if it does not answer
	Site     string `json:"site"`
	Draining bool   `json:"draining"`
}

// generation is empty for a store that does not answer.
func (v *view) generation(name string) string {
	if v.peers[name].Line == "" {
		return ""
	}
	return v.runs[name].Generation
}

func (v *view) equal(other *view) bool {
	return other != nil && v.draining == other.draining && v.policy == other.policy && v.returns == other.returns && maps.Equal(v.peers, other.peers)
}

// outdated reports whether a store has joined since v was taken. It may hold copies that v would have made again.
func (s *server) outdated(v *view) bool {
	return slices.ContainsFunc(s.partners(""), func(peer *api.Node) bool {
		_, known := v.peers[peer.GetName()]
		return !known
	})
}

func (s *server) tick() time.Duration { return min(s.Directory().Lease()/4, time.Second) }

// every calls step a few times a lease and at each change of the directory, and at once while it returns true.
func (s *server) every(ctx context.Context, step func() (more bool)) error {
	for ctx.Err() == nil {
		changed := s.Changed()
		if step() {
			continue
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(s.tick()):
		}
	}
	return nil
}

// watchPeers keeps s.view current.
func (s *server) watchPeers(ctx context.Context) error {
	awaySince, overdue, returns := map[string]time.Time{}, map[string]bool{}, 0
	var settled time.Time
	records, runs := map[string]record{}, map[string]run{}
	if s.resumed != nil {
		runs = s.resumed.runs
	}
	return s.every(ctx, func() bool {
		others := s.partners("")
		v := &view{peers: map[string]peerView{}, statuses: map[string]*api.NodeStatus{}, restarting: map[string]bool{}, erred: map[string]string{},
			draining: s.draining(), policy: placement.Of(s.Directory()), others: others, returns: returns, runs: map[string]run{}}
		defer func() { runs = v.runs }()
		answers := s.greet(ctx, others)
		for _, peer := range others {
			name := peer.GetName()
			_, failed := s.unanswered.LoadAndDelete(name)
			idle := s.view.Load() != nil && s.view.Load().equal(s.surveyed.Load())
			v.runs[name] = runs[name].then(answers[name])
			records[name] = records[name].after(answers[name].Generation, failed, idle, time.Now(), graceLeases*s.Directory().Lease())
			if records[name].shunned {
				delete(answers, name)
				awaySince[name] = records[name].first
			}
			seen := peerView{Site: peer.GetSite(), Draining: peer.GetDraining()}
			if answers[name].Generation != "" {
				seen.Line = v.runs[name].Line
			}
			v.peers[name] = seen
			if standing := answers[name].Standing; standing != nil {
				v.statuses[name], v.erred[name] = standing.Status, answers[name].Erred
			}
			if answers[name].Generation != "" {
				if overdue[name] {
					returns++
				}
				delete(awaySince, name)
				delete(overdue, name)
				v.up = append(v.up, peer)
				continue
			}
			if awaySince[name].IsZero() {
				awaySince[name] = time.Now()
			}
			overdue[name] = time.Since(awaySince[name]) > graceLeases*s.Directory().Lease()
			if !overdue[name] {
				v.restarting[name] = true
			}
		}
		// When a link comes back, the stores behind it answer one by one. What the later ones hold must not be copied across it again.
		if returns != v.returns {
			settled = time.Now().Add(min(s.patience(), s.Directory().Lease()))
		}
		if len(v.up) < len(others) && time.Now().Before(settled) {
			return false
		}
		v.returns = returns
		s.view.Store(v)
		return false
	})
}
