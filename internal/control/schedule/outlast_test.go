package schedule

import "testing"

func TestJobsWithNoEstimateKeepOffReclaimableMachinesOnceAnotherHasRunAnHour(t *testing.T) {
	for computed, waits := range map[float64]bool{60: false, 3600: true} {
		g := newRig(t, Config{})
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		g.submit(Task{User: "u"}, many(2, Job{})...)
		g.Observe(g.match()[0].ID, Usage{Computed: computed})
		for range 10 {
			g.Advance(g.state.Now + lease)
			g.match()
		}
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Reclaimable: true})
		for range 10 {
			g.Advance(g.state.Now + lease)
			g.match()
		}
		if started := len(g.running) > 1; started == waits {
			t.Errorf("after one has computed for %v s, %d run", computed, len(g.running))
		}
	}
}

func TestALongJobDoesNotWaitForASteadyPilotThatEndsTooSoon(t *testing.T) {
	for _, job := range []Job{{Estimate: 7200}, {Estimate: 7200, Needs: Needs{Time: 7200}}} {
		g := newRig(t, Config{})
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Deadline: g.state.Now + 3600})
		spot := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Reclaimable: true})
		task := g.submit(Task{User: "u"}, job)
		g.expect([2]uint64{task, spot})
	}
}

func TestAJobThatCannotSaveAfterAllMovesOnlyToASteadyPilotWithTimeForIt(t *testing.T) {
	for lifetime, moves := range map[float64]bool{3600: false, 86400: true} {
		g := newRig(t, Config{})
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Reclaimable: true})
		task := g.submit(Task{User: "u"}, Job{Estimate: 7200, Saves: true})
		id := g.match()[0].ID
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Deadline: g.state.Now + lifetime})
		if g.BelongsOnSteady(Task{ID: task, User: "u"}, Job{ID: id, Estimate: 7200, Share: 1, Needs: Needs{Resources: Resources{Cores: 1}}}) != moves {
			t.Errorf("beside a steady pilot that lasts %v s it moves: %t", lifetime, !moves)
		}
	}
}
