package checkpoint

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
)

// A job that waits makes no new saves, and a finished piece no new part, so their second copies must be made again for them.
// Whenever one of a server's peers has restarted, come back, left or stayed silent, it sees to it that another has each of its own.

const (
	incarnationPath = "/v2/checkpoint-incarnation"
	// goneLeases is how long a peer is silent before its copies count as lost.
	goneLeases = 2
)

// incarnation is one start of a server. It takes another when a disk of its saves fails.
type incarnation struct {
	ID string        `json:"id"`
	Up time.Duration `json:"up_ns"`
}

func (s *service) serveIncarnation() {
	s.node.Handle("GET "+incarnationPath, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(incarnation{*s.incarnation.Load(), time.Since(s.began)}) // fails only if the caller has gone
	}), auth.Data, s.role)
}

// peers are the other caches of a cache's region, or the other stores at which jobs look, but for those that are draining.
// A store at which no job looks has none unless it holds something, since each question would cross its region's link.
func (s *service) peers() []*api.Node {
	d := s.node.Directory()
	peers := d.Servers(s.role, s.node.Region)
	if s.role == api.Role_ROLE_STORE {
		if peers = placement.AtCentre(d); !placement.Among(peers, d.Node(s.node.Name)) && !s.holdsFromBefore(time.Now()) {
			return nil
		}
	}
	return slices.DeleteFunc(peers, func(n *api.Node) bool { return n.GetDraining() || n.GetName() == s.node.Name })
}

// incarnations has an entry for each peer, which is empty if it gave no answer.
func (s *service) incarnations(ctx context.Context, client *liveness.Client, peers []*api.Node) map[string]incarnation {
	answers := make([]incarnation, len(peers))
	var asking sync.WaitGroup
	for i, n := range peers {
		req := liveness.Request{Method: http.MethodGet, Address: n.GetAddress(), Name: n.GetName(), Path: incarnationPath, Token: s.node.Token(auth.Data)}
		asking.Go(func() {
			if text, err := client.Fetch(ctx, req, liveness.Patience(s.node.Directory().Lease())); err == nil {
				_ = json.Unmarshal(text, &answers[i]) // nonsense is no answer
			}
		})
	}
	asking.Wait()
	byName := map[string]incarnation{}
	for i, n := range peers {
		byName[n.GetName()] = answers[i]
	}
	return byName
}

// silences says since when each peer has given no answer. The time is zero once it has been taken for gone.
type silences map[string]time.Time

// note takes in a round of answers, and reports whether a peer's silence has just reached limit.
func (m silences) note(seen map[string]incarnation, now time.Time, limit time.Duration) (gone bool) {
	maps.DeleteFunc(m, func(name string, _ time.Time) bool { is, stays := seen[name]; return !stays || is.ID != "" })
	for name, is := range seen {
		switch since, was := m[name]; {
		case is.ID != "":
		case !was:
			m[name] = now
		case !since.IsZero() && now.Sub(since) >= limit:
			m[name], gone = time.Time{}, true
		}
	}
	return gone
}

// repair runs until ctx ends.
func (s *service) repair(ctx context.Context, toPeers, toStores *liveness.Client) {
	var known map[string]incarnation
	doubted, retry := s.began, time.Time{} // what came before doubted may have no other copy
	silent, relied := silences{}, reliance{}
	var failure error
	for {
		peers := s.peers()
		seen, now := s.incarnations(ctx, toPeers, peers), time.Now()
		for name, was := range known {
			if is, stays := seen[name]; !stays || is.ID != was.ID && is.ID != "" {
				doubted, retry = now, time.Time{}
			}
		}
		for name, is := range seen {
			if _, old := known[name]; !old && doubted.Before(now.Add(-is.Up)) {
				doubted = now.Add(-is.Up)
			}
		}
		if silent.note(seen, now, goneLeases*s.node.Directory().Lease()) {
			doubted, retry = now, time.Time{}
		}
		known = seen
		peers = slices.DeleteFunc(peers, func(n *api.Node) bool { return seen[n.GetName()].ID == "" })
		relied.note(seen, now.Add(liveness.Patience(s.node.Directory().Lease())))
		s.doubts.Store(newDoubts(relied, seen, doubted, failure))
		if !doubted.IsZero() && len(peers) > 0 && now.After(retry) {
			if failure = s.copyAgain(ctx, toPeers, toStores, peers, doubted); failure == nil {
				doubted = time.Time{}
				maps.DeleteFunc(relied, func(name string, _ reliedOn) bool { since, is := silent[name]; return is && since.IsZero() })
			} else if retry = time.Now().Add(s.node.Directory().Lease()); ctx.Err() == nil {
				s.node.Log.Warn("a job's progress has no second copy", "error", failure)
			}
			s.doubts.Store(newDoubts(relied, seen, doubted, failure))
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(node.StatusInterval(s.node.Directory())):
		}
	}
}

// copyAgain has a peer hold each save and part from before a time, or the stores if no peer takes it.
func (s *service) copyAgain(ctx context.Context, toPeers, toStores *liveness.Client, peers []*api.Node, before time.Time) (err error) {
	for _, sh := range s.shelves() {
		doubted := slices.DeleteFunc(sh.unhandedSaves(), func(v saved) bool { return v.at.After(before) })
		err = errors.Join(err, forEach(doubted, func(v saved) error {
			err := s.copyTo(ctx, toPeers, peers, 1, 1, sh, v)
			if err != nil && s.role == api.Role_ROLE_CACHE {
				err = s.handToStores(ctx, toStores, sh, v)
			}
			return v.blame(err)
		}))
	}
	return err
}
