package schedule

import "testing"

func TestALoneOrderLeavesADeadOriginForARegionThatHasTheFile(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a")
	g.hold("b", 1)
	g.SetTraffic("a", Traffic{Capacity: 1000 * gib, Backlog: 1}) // so that the origin's pace is not measured
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.submit(Task{User: "u"}, reading(1))
	for range 9 * lease {
		g.Advance(g.state.Now + 1)
		g.match()
		for _, o := range g.orders {
			if len(o.Stage) > 0 && o.Stage[0].From == "b" {
				return
			}
		}
	}
	t.Errorf("the orders were %v", g.orders)
}
