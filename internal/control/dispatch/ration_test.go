package dispatch_test

import (
	"testing"

	"example.org/tess/api"
)

func TestANewLeaderBindsNothingUntilItKnowsTheStoresRoom(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 600})
	g.depose()
	g.storesDown.Store(true) // as they are until they report
	g.elect()
	task, p := g.submit(1), g.pilot("p")
	for range 20 {
		if r := p.sync(nil); len(r.GetBindings()) > 0 {
			t.Fatal("a job was bound, though its user may be held")
		}
	}
	g.storesDown.Store(false)
	if b := p.take(); b.GetId().GetTask() != task {
		t.Errorf("%v was bound", b.GetId())
	}
}
