package store

import (
	"maps"
	"slices"
	"sync"

	"example.org/tess/internal/data/store/packs"
)

// mostAsked is how often, a lease apart, the leader is asked about an object whose attempt has not been logged as ended.
const mostAsked = 60

// guests are the objects of a regional store that may belong elsewhere: those that have just come, and those that could not go home yet.
type guests struct {
	mu     sync.Mutex
	byID   map[packs.ID]guest
	exiles int
	missed bool // some did not fit
}

type guest struct {
	asked  int  // in vain
	exiled bool // all its copies are in regions that have nothing to do with it
}

func (g *guests) note(id packs.ID, as guest) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.put(id, as)
}

func (g *guests) askAgain(id packs.ID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if asked := g.byID[id].asked + 1; asked < mostAsked {
		g.put(id, guest{asked: asked})
	} else {
		g.remove(id)
	}
}

func (g *guests) forget(id packs.ID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.remove(id)
}

func (g *guests) put(id packs.ID, as guest) {
	if g.remove(id); len(g.byID) >= backlogLimit {
		g.missed = true
	} else if g.byID[id] = as; as.exiled {
		g.exiles++
	}
}

func (g *guests) remove(id packs.ID) {
	if g.byID[id].exiled {
		g.exiles--
	}
	delete(g.byID, id)
}

func (g *guests) all() []packs.ID {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Keys(g.byID))
}

func (g *guests) countExiles() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.exiles
}

// needPass reports, once, that some were left out and there is room for them now.
func (g *guests) needPass() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	needed := g.missed && len(g.byID) < backlogLimit/2
	g.missed = g.missed && !needed
	return needed
}
