package dispatch

import (
	"testing"

	"example.org/tess/api"
)

type forgetful struct{ cacheScheduler }

func (forgetful) RemoveCache(string) {}

func TestACacheThatToldBeforeItWasListedIsAskedAgain(t *testing.T) {
	call := make(chan *api.OrdersResponse, 1)
	c := &cache{name: "new", incarnation: 7, prompted: true, waiting: call}
	cs := &caches{generation: &generation{dir: &api.Directory{}}, sched: forgetful{}, byName: map[string]*cache{c.name: c}}
	if cs.sweep(); !c.down || len(call) > 0 {
		t.Fatalf("a cache that is not listed is down: %v, and was asked %d times", c.down, len(call))
	}
	cs.dir = &api.Directory{Nodes: []*api.Node{{Name: c.name, Role: api.Role_ROLE_CACHE}}}
	if cs.sweep(); len(call) == 0 || !(<-call).GetTellNow() {
		t.Error("it is listed, and was not asked what it holds")
	}
}
