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
			g.hold("a", 1, 2, 3)
			g.hold("b", 3)
			one := c.needs
			one.Cores = 1
			g.join(Machine{Resources: one.Resources, Tags: one.Tags, Region: "a"})
			g.join(Machine{Resources: Resources{Cores: 64}, Region: "a"})
			rare := reading(1, 2)
			rare.Needs = c.needs
			g.Recall("u", 1e6)
			task := g.submit(Task{User: "u"}, many(60, rare)...)
			g.submit(Task{User: "u"}, many(50, reading(3))...)
			g.pass(2)
			large := g.join(Machine{Resources: c.has.Resources, Tags: c.has.Tags, Region: "b"})
			g.carry("b", 2)
			g.pass(2)
			for round := range 2 { // first beside idle cores, and then beside a task that would come first
				got := 0
				for _, b := range g.running {
					if b.Pilot == large {
						g.End(b.ID, nil)
						if b.ID.Task == task {
							got++
						}
					}
				}
				if got != c.want {
					t.Fatalf("in round %d the large machine ran %d jobs that need it, want %d", round, got, c.want)
				}
				g.running = nil
				g.submit(Task{User: "u"}, many(40, reading(3))...)
				g.pass(2)
			}
			g.audit()
		})
	}
}
