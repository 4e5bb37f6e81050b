package schedule

import "testing"

func TestJobsWithNoEstimateKeepOffReclaimableMachinesOnceAnotherHasRunAnHour(t *testing.T) {
	for computed, waits := range map[float64]bool{60: false, 3600: true} {
		g := newRig(t, Config{})
		g.join(Machine{Region: "a", Cores: 1})
		g.submit(Task{User: "u"}, many(2, Job{})...)
		g.Observe(g.match()[0].ID, Usage{Computed: computed})
		for range 10 {
			g.Advance(g.state.Now + lease)
			g.match()
		}
		g.join(Machine{Region: "a", Cores: 1, Reclaimable: true})
		for range 10 {
			g.Advance(g.state.Now + lease)
			g.match()
		}
		if started := len(g.running) > 1; started == waits {
			t.Errorf("after one has computed for %v s, %d run", computed, len(g.running))
		}
	}
}
