package schedule

import (
	"fmt"
	"testing"
)

func TestAJobThatStarvedWaitsInTheQueueForItsInput(t *testing.T) {
	g := newRig(t, Config{Links: map[string]float64{"a": gib}})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	job := reading(1)
	job.Starved = true
	g.submit(Task{User: "u", Streams: true}, job)
	if bound := g.pass(5); len(bound) > 0 || len(g.ordered("a")) != 1 {
		t.Fatalf("bound %v, and staged %v", bound, g.ordered("a"))
	}
	g.hold("a", 1)
	if bound := g.pass(1); len(bound) != 1 {
		t.Errorf("with its input there, bound %v", bound)
	}
}

func TestAJobThatKeepsFailingAtASiteTriesAnother(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		var failed Job
		var untried uint64
		for i := range 4 {
			place := Place{Host: fmt.Sprint("cut/host", i), Pilot: fmt.Sprint("p", i)}
			if untried = g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Place: place}); i < 3 {
				failed.Avoid = append(failed.Avoid, place)
			}
		}
		g.expect([2]uint64{g.submit(Task{User: "u"}, failed), untried})
		g.finish(1)
		other := g.join(Machine{Resources: Resources{Cores: 1}, Region: "b", Place: Place{Host: "sound/host", Pilot: "p"}})
		g.expect([2]uint64{g.submit(Task{User: "u"}, failed, failed), other})
	})
}
