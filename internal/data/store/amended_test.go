package store

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/waittest"
)

func TestAStoreTellsACheckOfTheSavesThatItHolds(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0")
	s := g.stores[0]
	waittest.Until(t, "word of the saves", func() bool {
		s.AmendStatus(func(status *api.NodeStatus) { status.UnhandedSaves = 7 })
		return g.inspect("", false)[s.Name].Status().GetUnhandedSaves() == 7
	})
}
