package e2e

import (
	"testing"

	"example.org/tess/api"
)

func TestAStoreThatHasLeftIsNotWaitedForAsAWitness(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	g.Run("admin", "node", "drain", "store-2")
	g.amend(func(l *api.Layout) {
		l.Destinations[0].Stores, l.Destinations[0].Durable = []string{"store-1", "store-2"}, true
	})
	g.comesToPass()
	g.Run("admin", "node", "remove", "store-2")
	g.Run("wait", "--timeout", "2m", g.submit(someFiles, "--deliver", "disk:skim", "--drop-copies"))
}

func TestDroppedOutputsAreReadByTheStoresThatReachThem(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 2)
	g.amend(func(l *api.Layout) {
		l.Destinations = append(l.Destinations, &api.Destination{Name: "local", Url: t.TempDir(), Stores: []string{"r0-store-0", "r0-store-1"}, Durable: true})
	})
	task := g.submit(someFiles, "--wait", "--deliver", "local:skim", "--drop-copies")
	g.Run("export", task, "disk:again")
	g.likeGet(task, "again")
}
