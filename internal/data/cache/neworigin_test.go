package cache

import (
	"errors"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

func TestAFileOnAnOriginThatTheCacheHasNotHeardOfIsNotCalledMissing(t *testing.T) {
	r := newRegion(t, shortLease, 1, 1, 64<<20)
	c, entry := r.caches["c0"], r.add(block).entry
	for _, class := range []error{content.ErrUnavailable, content.ErrCorrupt} {
		joined := false
		err := c.trySources(entry, func(*upstream, *api.Node, bool) error {
			if !joined {
				r.Join(&api.Node{Name: "after-" + c.node.Directory().Servers(api.Role_ROLE_ORIGIN, "")[0].GetName(), Role: api.Role_ROLE_ORIGIN}, "")
			}
			joined = true
			return class
		})
		if err == nil || content.Permanent(err) {
			t.Errorf("the old origins' refusal is taken as final: %v", err)
		}
		if err := c.trySources(entry, func(*upstream, *api.Node, bool) error { return class }); !errors.Is(err, class) {
			t.Errorf("once the new one has refused too: %v", err)
		}
	}
}

func TestAFileIsNotCalledMissingUntilAMatchmakerHasAnswered(t *testing.T) {
	r := newRegion(t, shortLease, 1, 1, 64<<20)
	c, entry := r.caches["c0"], r.add(block).entry
	c.stop() // it hears no more, and its wait ends at once
	if err := c.trySources(entry, func(*upstream, *api.Node, bool) error { return content.ErrUnavailable }); err == nil || content.Permanent(err) {
		t.Errorf("a cache that cannot hear the leader says: %v", err)
	}
}

func TestAFileOfARemovedOriginIsCalledMissing(t *testing.T) {
	r := newRegion(t, shortLease, 1, 1, 64<<20)
	f := makeFile(1, 1, block)
	f.entry.Origins = []string{"removed"}
	if err := r.try(t.Context(), r.client, f, 0, block); !errors.Is(err, content.ErrUnavailable) {
		t.Errorf("the read ends with %v", err)
	}
}
