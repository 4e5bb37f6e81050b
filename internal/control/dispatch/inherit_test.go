package dispatch_test

import (
	"fmt"
	"testing"

	"example.org/tess/api"
)

func TestANewLeaderTakesOverManyPilotsJobs(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 120})
	running := map[*pilot]*api.Binding{}
	for i := range 20 {
		g.submit(1)
		p := g.pilot(fmt.Sprint("p", i))
		running[p] = p.take()
	}
	g.depose()
	waiting := g.submit(1)
	g.elect()
	g.eventually("it has heard them all", func() bool {
		for p, b := range running {
			if resp := p.sync(holding(b)); len(resp.GetStop()) > 0 {
				t.Fatalf("a running job was stopped: %v", resp)
			}
		}
		return g.Enrolled(t.Context()) == len(running)
	})
	if attempts := g.job(waiting).Earlier; len(attempts) > 0 {
		t.Fatalf("a busy pilot was given %v", attempts)
	}
	for p, b := range running {
		p.succeed(b, "a", "b")
		g.expectCommitted(b.GetId().GetTask(), 1)
	}
}
