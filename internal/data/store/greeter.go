package store

import (
	"context"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
)

// All stores watch all, so most of their questions would cross a region's link. On a full one each would also time out, and cost a
// new handshake. So a store beyond a link is asked only once a lease, and waited for as long, in the background. It is asked at once
// if there is news: a store that starts, or may have lost objects, greets all the others, and its greeting names its generation.

// leastFarGap bounds the share of a link that greetings take where leases are short.
const leastFarGap = 10 * time.Second

// farPatience is how long a store beyond a link may be silent, where no upload waits for it. To give up sooner would
// only put the same bytes on a full link again, and have the store's objects copied as if it were dead.
func (s *server) farPatience() time.Duration {
	return max(s.patience(), s.Directory().Lease()/2, leastFarGap/2)
}

func (s *server) farClient() *storeclient.Client {
	patient := *s.client
	patient.LeastPatience = s.farPatience()
	return &patient
}

// greetings is what the stores beyond links have last answered.
type greetings struct {
	mu  sync.Mutex
	far map[string]*greeting
}

type greeting struct {
	answer storeclient.Holding
	asking bool
	due    time.Time
	as     string // this store's generation when it last asked
}

// heard takes a store's generation from anything else that it has said, or "" if it failed to answer.
func (g *greetings) heard(name, generation string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if far := g.far[name]; far != nil && far.answer.Generation != generation {
		far.due = time.Time{}
	}
}

// greet returns the answers of the peers that are there.
func (s *server) greet(ctx context.Context, peers []*api.Node) map[string]storeclient.Holding {
	g, token, generation, lease := &s.greetings, s.Token(auth.Store), s.generation(), s.Directory().Lease()
	var near []*api.Node
	var asking sync.WaitGroup
	g.mu.Lock()
	known := g.far
	g.far = map[string]*greeting{}
	for _, peer := range peers {
		name := peer.GetName()
		if placement.To(peer, s.Region) == placement.Near {
			near = append(near, peer)
			continue
		}
		far := known[name]
		if far == nil {
			far = new(greeting)
		}
		if g.far[name] = far; far.asking || far.answer.Generation != "" && far.as == generation && time.Now().Before(far.due) {
			continue
		}
		far.asking, far.as, far.due = true, generation, time.Now().Add(max(lease, leastFarGap))
		asking.Go(func() {
			answer := s.farClient().Greet(ctx, token, []*api.Node{peer}, generation)[name]
			g.mu.Lock()
			defer g.mu.Unlock()
			far.answer, far.asking = answer, false
		})
	}
	g.mu.Unlock()
	soon, answered := context.WithTimeout(ctx, s.patience())
	go func() { asking.Wait(); answered() }()
	answers := s.client.Greet(ctx, token, near, generation)
	<-soon.Done()
	g.mu.Lock()
	defer g.mu.Unlock()
	for name, far := range g.far {
		answers[name] = far.answer
	}
	return answers
}
