package cache

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/liveness"
)

// Trouble at an origin or a store is waited out, since another cache could do no better. But if only the way
// from this cache to it is broken, another could, and so this one steps aside.

const (
	// reachPath asks a cache whether it is fit and reaches the server of that name.
	reachPath = "/v1/reaches/"
	// recallQuery makes that a call for help, which a cache answers even if it has stepped aside for another server.
	recallQuery = "recall"
	// missesHeader is how a cache that can call no peer asks: its answer to a probe names the servers that it misses.
	missesHeader = "Tess-Misses"
	// vouchPath tells it that the caller is fit and reaches the server of that name.
	vouchPath = "/v1/vouches/"
	// cutLooks is how many looks in a row, a patience apart, must find a server to be in reach of others only.
	cutLooks = 3
)

// reaches reports whether a server gives any answer.
func (c *Cache) reaches(ctx context.Context, server *api.Node) bool {
	u := c.origins
	if server.GetRole() == api.Role_ROLE_STORE {
		u = c.stores
	}
	address := server.GetAddress()
	signs := func() int64 { return u.failed.Heard(address) + u.source(address).reads.Load() }
	before := signs()
	_, _ = u.failed.Fetch(ctx, liveness.Request{Method: http.MethodGet, Address: address, Path: "/healthz"}, c.originPatience())
	return signs() != before
}

// standsIn reports whether this cache reaches the origin or store of that name, and is fit or recalled.
func (c *Cache) standsIn(ctx context.Context, name string, recalled bool) bool {
	server := c.node.Directory().Node(name)
	role := server.GetRole()
	return (role == api.Role_ROLE_ORIGIN || role == api.Role_ROLE_STORE) && (recalled || !c.unfit()) && c.reaches(ctx, server)
}

func (c *Cache) serveReach(w http.ResponseWriter, r *http.Request) {
	recall := r.URL.Query().Has(recallQuery) && c.onlyCutOff()
	if !c.standsIn(r.Context(), r.PathValue("server"), recall) {
		w.WriteHeader(http.StatusServiceUnavailable)
	} else if recall {
		c.recalled.Store(true)
	}
}

func (c *Cache) serveProbe(w http.ResponseWriter, r *http.Request) {
	if c.members.unanswered() {
		for _, name := range c.suspectNames() {
			w.Header().Add(missesHeader, name)
		}
	}
	c.members.ServeHTTP(w, r)
}

// vouch tells the peer at an address if this cache could stand in for it with a server.
func (c *Cache) vouch(address, name string) {
	ctx, cancel := context.WithTimeout(c.life, 2*c.originPatience())
	defer cancel()
	if c.standsIn(ctx, name, false) {
		c.members.answersOK(ctx, "https://"+address+vouchPath+name)
	}
}

func (c *Cache) serveVouch(_ http.ResponseWriter, r *http.Request) {
	if name := r.PathValue("server"); slices.Contains(c.suspectNames(), name) {
		c.vouched.Store(name, true)
	}
}

func (c *Cache) onlyCutOff() bool {
	problems := c.problems()
	c.fitness.mu.Lock()
	defer c.fitness.mu.Unlock()
	return slices.Equal(problems, []string{c.fitness.reasons[cutOff]})
}

// peerReaches reports whether another of the region's caches could stand in for this one with a server.
// If no fit one could, it recalls those that have stepped aside: caches that are cut off from different servers take turns.
func (c *Cache) peerReaches(ctx context.Context, server *api.Node) bool {
	path := reachPath + server.GetName()
	return c.peerAnswersOK(ctx, path) || !c.unfit() && c.peerAnswersOK(ctx, path+"?"+recallQuery)
}

func (c *Cache) peerAnswersOK(ctx context.Context, path string) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*c.originPatience())
	defer cancel()
	peers := slices.DeleteFunc(slices.Clone(c.members.current().list.GetNodes()), func(n *api.Node) bool { return n.GetName() == c.node.Name })
	return anyAtOnce(peers, func(peer *api.Node) bool { return c.members.answersOK(ctx, "https://"+peer.GetAddress()+path) })
}

func (m *members) answersOK(ctx context.Context, url string) bool {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	resp, err := m.client.Do(req)
	return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
}

// watchSources follows the suspects until each is in reach again, or has left, or until a peer recalls this cache.
func (c *Cache) watchSources(ctx context.Context) error {
	looks := map[string]int{}
	for {
		select {
		case <-time.After(c.patience()):
		case <-ctx.Done():
			return nil
		}
		if c.recalled.Swap(false) {
			c.suspects.Clear()
			clear(looks)
		}
		names := c.suspectNames()
		found := make([]string, len(names))
		var looking sync.WaitGroup
		for i, name := range names {
			looking.Go(func() { found[i] = c.lookAt(ctx, name) })
		}
		looking.Wait()
		reason := ""
		for i, name := range names {
			if found[i] == "" {
				delete(looks, name)
			} else if looks[name]++; looks[name] >= cutLooks {
				reason = found[i]
			}
		}
		c.ail(cutOff, reason)
	}
}

// lookAt says why another cache would do better with a suspect, if one would.
func (c *Cache) lookAt(ctx context.Context, name string) (reason string) {
	_, vouched := c.vouched.LoadAndDelete(name)
	switch server := c.node.Directory().Node(name); {
	case server == nil || c.reaches(ctx, server):
		c.suspects.Delete(name)
	case vouched:
		return fmt.Sprintf("it cannot reach the %s %s, nor call the cache that can", server.GetRole().Word(), name)
	case c.peerReaches(ctx, server):
		return fmt.Sprintf("it cannot reach the %s %s, which another cache can", server.GetRole().Word(), name)
	}
	return ""
}

// watchIsolation steps aside while this cache needs a source, and reaches no source and no peer.
// It cannot learn whether a peer does better, but its readers may reach one.
func (c *Cache) watchIsolation(ctx context.Context) error {
	for looks := 0; ; {
		select {
		case <-time.After(c.patience()):
		case <-ctx.Done():
			return nil
		}
		if len(c.suspectNames()) == 0 || !c.members.unanswered() || c.reachesASource(ctx) {
			looks = 0
			c.ail(isolated, "")
		} else if looks++; looks >= cutLooks {
			c.ail(isolated, "it reaches no origin, no store and no other cache")
		}
	}
}

func (c *Cache) suspectNames() (names []string) {
	for name := range c.suspects.Range {
		names = append(names, name.(string))
	}
	slices.Sort(names)
	return names
}

func (c *Cache) reachesASource(ctx context.Context) bool {
	d := c.node.Directory()
	return anyAtOnce(slices.Concat(d.Servers(api.Role_ROLE_ORIGIN, ""), d.Servers(api.Role_ROLE_STORE, "")), func(n *api.Node) bool { return c.reaches(ctx, n) })
}

// anyAtOnce asks of all the servers at once, and returns at the first yes.
func anyAtOnce(servers []*api.Node, ask func(*api.Node) bool) bool {
	answers := make(chan bool, len(servers))
	for _, n := range servers {
		go func() { answers <- ask(n) }()
	}
	return slices.ContainsFunc(servers, func(*api.Node) bool { return <-answers })
}
