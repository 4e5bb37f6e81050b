package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/syntax/units"
)

func TestAStoreThatIsDownIsRemovedOnlyOnceItsOutputsHaveTwoCopies(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Lease = units.Duration(3 * time.Second)
	g := gridtest.Start(t, shape)
	task := g.Run("submit", "--count", "20", "--wait", "--", "echo", "{job}")
	awaitHealthy(g)
	stores := named(g, "store")
	g.Kill(stores[0])
	g.Kill(stores[1])
	g.Eventually("the refusal names single copies", func() bool {
		_, stderr, code := g.Try("admin", "node", "remove", stores[0])
		if code == 0 {
			t.Fatal("it was removed, though one store is left that answers")
		}
		return strings.Contains(stderr, "one copy")
	})
	startNodes(t, g, stores[1])
	g.Eventually("it is removed", func() bool { _, _, code := g.Try("admin", "node", "remove", stores[0]); return code == 0 })
	g.Kill(stores[1])
	if err := os.RemoveAll(g.Process(stores[1]).Dir); err != nil {
		t.Fatal(err)
	}
	g.Run("get", task, t.TempDir())
}

func TestTheCheckDoesNotPassOverABadCopy(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	task := g.Run("submit", "--wait", "--", "head", "-c", "20000", "/dev/urandom")
	data, _, _ := g.Try("logs", "--stdout", task+".0")
	awaitHealthy(g)
	var whole []string
	damaged := false
	for _, name := range named(g, "store") {
		if !damaged && parceltest.Flip(t, g.Process(name).Dir, []byte(data[100:1100])) {
			damaged = true
		} else {
			whole = append(whole, name)
		}
	}
	if !damaged {
		t.Fatal("found nothing to damage")
	}
	awaitHealthy(g)
	for _, name := range whole { // whichever has the other copy, one that was made after the damage is left
		g.Kill(name)
		g.Run("get", task, t.TempDir())
		startNodes(t, g, name)
	}
}
