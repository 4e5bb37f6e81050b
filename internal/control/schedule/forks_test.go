package schedule

import "testing"

func nextAttempt(id AttemptID) (Job, bool) {
	id.Attempt++
	return Job{ID: id, Estimate: 3600}, true
}

func TestAForkIsTakenUpBesideWaitingJobs(t *testing.T) {
	for lead, worth := range map[float64]bool{1200: true, 200: false, 0: false} {
		g := uneven{rig: newRig(t, Config{})}
		g.join(Machine{Region: "r", Resources: Resources{Cores: 2}})
		g.submit(Task{User: "ada", Saving: Saving{Every: 300}}, Job{Estimate: 3600, Saves: true, Fork: lead})
		g.match()
		g.submit(Task{User: "bob"}, many(3, Job{Estimate: 3600})...)
		other := g.match()[0]
		if g.remedies(30); len(g.Claims(nextAttempt)) > 0 {
			t.Fatal("it is raced with no slot free")
		}
		g.End(other.ID, nil)
		if races := g.Claims(nextAttempt); (len(races) == 1) != worth {
			t.Errorf("with a save that may be %g s ahead: %v", lead, races)
		}
		if all := g.remedies(lease); len(all.Stops) > 0 {
			t.Errorf("the racer gives way to a waiting job: %v", all)
		}
	}
}
