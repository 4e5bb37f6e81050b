package schedule

import (
	"testing"

	"example.org/tess/internal/control/schedule/spec"
)

func TestInputsAreCopiedToIdleSteadyCoresFromARegionThatHasFew(t *testing.T) {
	for name, saves := range map[string]bool{"it cannot save": false, "it saves every two hours": true} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, Config{Links: links()})
			g.hold("a", 1, 2)
			g.hold("b")
			g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
			g.join(Machine{Resources: Resources{Cores: 64}, Region: "a", Reclaimable: true})
			steady := g.join(Machine{Resources: Resources{Cores: 8}, Region: "b"})
			long := reading(1, 2)
			long.Saves, long.Estimate = saves, 7200
			g.submit(Task{User: "u", Saving: spec.Saving{Every: 7200}}, many(30, long)...)
			g.carry("b", 2)
			g.pass(2)
			on := map[uint64]int{}
			for _, b := range g.running {
				on[b.Pilot]++
			}
			if len(g.running) != 9 || on[steady] != 8 {
				t.Errorf("jobs run on %v, of which %d has the eight steady cores", on, steady)
			}
			g.audit()
		})
	}
}
