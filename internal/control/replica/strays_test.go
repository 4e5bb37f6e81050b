package replica

import (
	"sync/atomic"
	"testing"

	"example.org/tess/internal/platform/waittest"
)

func TestAnEmptyDiskIsAdmittedOnlyIfTheGridListsIt(t *testing.T) {
	t.Parallel()
	var unlisted atomic.Bool
	var refusals atomic.Int32
	g := newGroup(t, 4, func(c *Config) {
		c.MayJoin = func(string, string) bool { return !unlisted.Load() || refusals.Add(1) < 0 }
	})
	stray := g.followers()[0]
	stray.halt()
	waittest.Until(t, "it is removed", func() bool {
		_ = g.leader().Remove(t.Context(), stray.cfg.Name) // the count tells
		return len(g.leader().Status().Members) == 3
	})
	unlisted.Store(true)
	stray.cfg.Dir = t.TempDir()
	stray.begin()
	waittest.Until(t, "it has asked", func() bool {
		if len(g.leader().Status().Members) > 3 {
			t.Fatal("it is back in the group")
		}
		return refusals.Load() > 3
	})
	unlisted.Store(false)
	g.awaitVoters(4)
}
