package schedule

import "testing"

// Bug 5782. A task of long jobs with a short estimate has filled the reclaimable half of the grid.
func TestInsuranceOfReclaimableMachinesLeavesTheSteadyOnesToOtherUsers(t *testing.T) {
	const jobs = 160
	g := newPerilous(t, bySite)
	short := g.queue(1, 12000)
	g.run(shortS, short)
	for job := range uint32(jobs) {
		spot := g.join(Machine{Region: "r", Site: "spot", Reclaimable: true, Resources: Resources{Cores: 1}})
		g.Adopt(spot, Task{ID: 1000, User: "long", Jobs: jobs}, Job{ID: AttemptID{JobID: JobID{Task: 1000, Job: job}, Attempt: 1}, Estimate: shortS, Share: 1}, 0)
	}
	if races := g.run(5000, short); len(races) == 0 || len(races) > g.state.Cores/16 {
		t.Errorf("racers have taken %d of %d cores, while %d jobs wait", len(races), g.state.Cores, len(g.tasks[short[0]].Waiting))
	}
}
