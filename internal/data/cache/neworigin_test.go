package cache

import (
	"errors"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/bugtest"
)

func TestAFileOnAnOriginThatTheCacheHasNotHeardOfIsNotCalledMissing(t *testing.T) {
	r := newRegion(t, shortLease, 1, 1, 64<<20)
	f := r.add(block)
	f.entry.Origins = []string{"just-joined"}
	for _, c := range r.caches {
		err := c.trySources(f.entry, func(*upstream, *api.Node, bool) error { return content.ErrUnavailable })
		bugtest.Shows(t, errors.Is(err, content.ErrUnavailable), "4621: the old origins' refusal is taken as final", err)
	}
}
