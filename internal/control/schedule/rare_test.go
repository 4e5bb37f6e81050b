package schedule

import "testing"

func TestRareMachinesGoFirstToTheJobsThatNeedThemAndGetTheirInputs(t *testing.T) {
	for name, c := range map[string]struct {
		has, needs Needs
		want       int
	}{
		"GPUs": {Needs{Resources: Resources{Cores: 8, GPUs: 2}}, Needs{Resources: Resources{GPUs: 1}}, 2},
		"tags": {Needs{Resources: Resources{Cores: 8}, Tags: []string{"arm"}}, Needs{Tags: []string{"arm"}}, 8},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, Config{Links: links()})
			g.hold("a", 1, 2)
			g.hold("b", 3)
			one := c.needs
			one.Cores = 1
			g.join(Machine{Resources: one.Resources, Tags: one.Tags, Region: "a"})
			g.join(Machine{Resources: Resources{Cores: 256}, Region: "a"})
			large := g.join(Machine{Resources: c.has.Resources, Tags: c.has.Tags, Region: "b"})
			rare := reading(1, 2)
			rare.Needs = c.needs
			task := g.submit(Task{User: "u"}, many(60, rare)...)
			g.RecallRuns(task, 1, 1000)
			g.carry("b", 2) // though the first region has idle cores for them all
			g.pass(2)
			g.RecallRuns(g.submit(Task{User: "u"}, many(30, reading(3))...), 1, 1000)
			g.pass(2)
			for _, b := range g.running {
				if b.Pilot == large {
					g.End(b.ID, nil)
				}
			}
			got := 0
			for _, b := range g.match() {
				if b.Pilot == large && b.ID.Task == task {
					got++
				}
			}
			if got != c.want {
				t.Errorf("beside a shorter task, the large machine took %d jobs that need it, want %d", got, c.want)
			}
			g.audit()
		})
	}
}
