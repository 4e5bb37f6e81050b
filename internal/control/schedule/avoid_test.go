package schedule

import "testing"

func TestAJobGoesBackToWhereItRanOutOfTimeRatherThanWhereItFailed(t *testing.T) {
	for _, hosts := range [][]string{{"a/x", "a/y", "a/z"}, {"a/x", "a/x", "a/x"}} {
		eachPolicy(t, func(t *testing.T, g *rig) {
			bad := g.join(Machine{Resources: Resources{Cores: 8}, Region: "a", Place: Place{Host: hosts[0]}})
			good := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Place: Place{Host: hosts[1]}})
			failed := Job{Avoid: []Place{g.state.Pilots[good].Machine.Place, g.state.Pilots[bad].Machine.Place}, Outgrew: 1}
			g.expect([2]uint64{g.submit(Task{User: "u"}, failed), good})
			g.finish(1)
			fresh := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Place: Place{Host: hosts[2]}})
			g.expect([2]uint64{g.submit(Task{User: "u"}, failed, failed), fresh})
		})
	}
}

func TestAJobGoesBackSoonToWhereItOnlyMissedItsData(t *testing.T) {
	for times := 1; times <= 2; times++ {
		eachPolicy(t, func(t *testing.T, g *rig) {
			busy := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
			g.expect([2]uint64{g.submit(Task{User: "u"}, Job{}), busy})
			bad, healed := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"}), g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
			job := Job{Avoid: []Place{g.state.Pilots[bad].Machine.Place}, Missed: times}
			for range times {
				job.Avoid = append(job.Avoid, g.state.Pilots[healed].Machine.Place)
			}
			task := g.submit(Task{User: "u"}, job, job)
			g.expect()
			g.Advance(g.state.Now + float64(10*times-1)*lease)
			g.expect()
			g.Advance(g.state.Now + 2*lease)
			g.expect([2]uint64{task, healed})
		})
	}
}

func TestAJobThatMayReturnDoesNotWaitLongBesideAnIdleMachine(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		busy := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		g.expect([2]uint64{g.submit(Task{User: "u"}, Job{}), busy})
		idle := g.join(Machine{Resources: Resources{Cores: 2}, Region: "b"})
		failed := []Place{g.state.Pilots[idle].Machine.Place}
		patient, eager := g.submit(Task{User: "u"}, Job{Avoid: failed}), g.submit(Task{User: "u"}, Job{Avoid: failed, ReturnLeases: 0.5})
		g.expect()
		g.Advance(g.state.Now + lease)
		g.Plan()
		if bound, _ := g.Match(); len(bound) != 1 || bound[0].ID.Task != eager || bound[0].Pilot != idle || !bound[0].Returns {
			t.Errorf("it binds %+v", bound)
		}
		if w := g.Explain(Job{ID: AttemptID{JobID: JobID{Task: patient}}, End: 1}); w.FitFree != 1 || w.Avoided != 1 {
			t.Errorf("the other is told %+v", w)
		}
	})
}

func TestAJobThatHasNoBetterMachineDoesNotCountAsReturning(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		only := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		g.submit(Task{User: "u"}, Job{Avoid: []Place{g.state.Pilots[only].Machine.Place}, ReturnLeases: 0.5})
		if bound, _ := g.Match(); len(bound) != 1 || bound[0].Returns {
			t.Errorf("it binds %+v", bound)
		}
	})
}
