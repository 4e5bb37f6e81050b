package schedule

import "testing"

// settle matches for some seconds, so that the sweep has seen every job.
func (g *rig) settle() {
	for range 5 {
		g.match()
		g.Advance(g.state.Now + 1)
	}
}

func TestAJobDoesNotWaitForIdleSteadyCoresThatItCannotUse(t *testing.T) {
	for name, idle := range map[string]Machine{
		"it ends too soon":       {Deadline: 600, Resources: Resources{Memory: gib, Disk: gib}, Tags: []string{"x"}},
		"it lacks memory":        {Resources: Resources{Disk: gib}, Tags: []string{"x"}},
		"it lacks disk":          {Resources: Resources{Memory: gib}, Tags: []string{"x"}},
		"it lacks a tag":         {Resources: Resources{Memory: gib, Disk: gib}},
		"it serves another user": {OneUser: true, User: "other", Resources: Resources{Memory: gib, Disk: gib}, Tags: []string{"x"}},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, Config{})
			m := Machine{Resources: Resources{Cores: 1, Memory: gib, Disk: gib}, Region: "a", Tags: []string{"x"}}
			busy := g.join(m)
			g.expect([2]uint64{g.submit(Task{User: "u"}, Job{Estimate: 36_000}), busy})
			idle.Region, idle.Cores, m.Reclaimable = "a", 1, true
			g.join(idle)
			spot := g.join(m)
			g.submit(Task{User: "u"}, Job{Estimate: 3000, Needs: Needs{Resources: Resources{Memory: gib, Disk: gib}, Tags: m.Tags}})
			if g.settle(); len(g.running) != 2 || g.running[1].Pilot != spot {
				t.Errorf("these run: %v", g.running)
			}
		})
	}
}
