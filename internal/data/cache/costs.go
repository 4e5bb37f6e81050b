package cache

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/liveness"
)

// A server whose archive is sick answers every probe, and fails slowly. So what its failures cost is remembered.

const (
	// slowFailure is the least cost that is worth remembering.
	slowFailure = time.Second
	// A server is avoided for avoidFactor times what a failure cost, and asked last for that file for rememberFactor times.
	avoidFactor, rememberFactor = 8, 100
	mostCosts                   = 1 << 16
)

type fileAt struct {
	file   uint64
	server string
}

type cost struct {
	took  time.Duration
	until time.Time
}

// costs is how long each server lately took to fail a file.
type costs struct {
	mu     sync.Mutex
	byFile map[fileAt]cost
}

func (c *costs) note(file uint64, server *api.Node, err error, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	key, now := fileAt{file, server.GetName()}, time.Now()
	switch {
	case err == nil:
		delete(c.byFile, key)
	case took >= slowFailure && !local(err) && !errors.Is(err, content.ErrDelayed) && !errors.Is(err, liveness.ErrSlow):
		if len(c.byFile) >= mostCosts {
			maps.DeleteFunc(c.byFile, func(_ fileAt, old cost) bool { return now.After(old.until) })
		}
		if c.byFile == nil || len(c.byFile) >= mostCosts {
			c.byFile = map[fileAt]cost{}
		}
		c.byFile[key] = cost{took, now.Add(rememberFactor * took)}
	}
}

// cheapestFirst moves the servers that were slow to fail a file to the end.
func (c *costs) cheapestFirst(file uint64, servers []*api.Node) []*api.Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	took := func(n *api.Node) time.Duration {
		if known := c.byFile[fileAt{file, n.GetName()}]; now.Before(known.until) {
			return known.took
		}
		return 0
	}
	slices.SortStableFunc(servers, func(a, b *api.Node) int { return cmp.Compare(took(a), took(b)) })
	return servers
}
