package schedule

import (
	"math"
	"slices"
	"testing"
)

// Bug 6803.
func TestAJobWhoseImagesHaveLapsedIsNotPreempted(t *testing.T) {
	for unsaved, leaves := range map[float64]bool{10 * lease: true, 70 * lease: false, math.Inf(1): false} {
		g := newRig(t, Config{})
		g.join(Machine{Resources: Resources{Cores: 2}, Region: "a", Class: "x"})
		g.submit(autoSaved(), Job{Estimate: 1e5})
		running := g.match()[0]
		g.runs[running.ID].Job.Express = false // or it would never leave
		g.SetMovable(running.ID, 0)
		g.Advance(80 * lease)
		g.Observe(running.ID, Usage{Computed: 79 * lease, Unsaved: unsaved})
		g.SetMovable(running.ID, 0) // as a pilot of release 0.9 goes on saying
		g.submit(Task{User: "v"}, Job{Needs: Needs{Resources: Resources{Cores: 2}}, Estimate: 100})
		var bound []Binding
		for range 20 {
			g.Advance(g.state.Now + lease)
			bound = append(bound, g.match()...)
		}
		if left := len(bound) == 1 && len(bound[0].Preempts) == 1; left != leaves {
			t.Errorf("after %g s with no image: %v", unsaved, bound)
		}
	}
}

// Bug 6805.
func TestAPilotIsGivenBackOnlyIfItsJobsImagesResumeElsewhere(t *testing.T) {
	for class, dismissed := range map[string]int{"like": 1, "other": 0} {
		g := newRig(t, Config{})
		own := g.join(Machine{Resources: Resources{Cores: 2}, Region: "a", Class: "like"})
		task := autoSaved()
		task.ID, task.Jobs = 1000, 1
		id := AttemptID{JobID: JobID{Task: task.ID}, Attempt: 1}
		g.Adopt(own, task, Job{ID: id, Needs: Needs{Resources: Resources{Cores: 1}}, Estimate: 1e5}, 0)
		g.SetMovable(id, 0)
		g.join(Machine{Resources: Resources{Cores: 4}, Region: "a", Class: class})
		g.Advance(100)
		g.match()
		g.state.Pilots[own+1].Free.Cores -= 2 // so that it is not the emptiest
		if gone, _ := g.dismissed(func(pilot uint64) float64 { return map[uint64]float64{own: 60}[pilot] }); len(gone) != dismissed {
			t.Errorf("beside a machine of the class %q, these are dismissed: %v", class, gone)
		}
	}
}

// Bug 7308.
func TestAJobFindsTheOneIdleMachineOfItsClassAtOnce(t *testing.T) {
	for place := range 5 {
		g, like := newRig(t, Config{}), uint64(0)
		for i := range 200 {
			class := map[bool]string{true: "like", false: "other"}[i == 20+40*place]
			if id := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Class: class}); class == "like" {
				like = id
			}
		}
		g.Advance(2 * lease)
		g.match()
		g.expect([2]uint64{g.submit(autoSaved(), Job{Saves: true, Image: "like", Done: 40 * lease, Interrupted: 1}), like})
	}
}

// Bug 5600. Each machine is a class of its own.
func TestAJobWhoseImageTiesItToASlowMachineIsRacedAfresh(t *testing.T) {
	g := newUneven(t, 6)
	for i, id := range g.pilots {
		p := g.state.Pilots[id]
		m := p.Machine
		g.RemovePilot(id)
		m.Class = m.Host
		g.pilots[i] += 1000
		g.SetPilot(g.pilots[i], m)
	}
	task := autoSaved()
	task.ID, task.Jobs = 2000, 1
	id := AttemptID{JobID: JobID{Task: task.ID}, Attempt: 1}
	g.Adopt(g.pilots[0], task, Job{ID: id, Estimate: 3600, Share: 1}, 0)
	g.SetMovable(id, 0)
	var races []Race
	for range 5 {
		races = slices.Concat(races, g.remedies(lease).Races, g.Claims(nextAttempt))
	}
	if len(races) != 1 || races[0].Of != id || g.runs[races[0].ID].Job.Image != "" {
		t.Errorf("beside five idle machines that are three times as fast: %v", races)
	}
}

func TestARacerThatHasOutlastedATypicalJobKeepsItsSlot(t *testing.T) {
	g := newUneven(t, 20)
	_, others := g.fill(Job{Saves: true})
	g.End(others[0].ID, nil)
	if all := g.remedies(60); len(all.Races) != 1 {
		t.Fatal(all)
	}
	g.remedies(2 * g.state.Length)
	g.submit(Task{User: "bob"}, Job{Estimate: 100})
	if all := g.remedies(60); len(all.Stops) > 0 {
		t.Errorf("these are stopped: %v", all.Stops)
	}
}

// Bug 8591. Slots come free so seldom that no pilot asks for the larger job in between.
func TestRoomThatIsBeingGatheredIsLentOnlyOnce(t *testing.T) {
	g := newRig(t, Config{})
	g.hold("a", span(1, 200)...)
	g.SetTraffic("a", Traffic{Capacity: 1000 * gib, Pinnable: 30*gib + gib/2})
	g.join(Machine{Resources: Resources{Cores: 28}, Region: "a"})
	g.submit(Task{User: "ann"}, cold(1, 100, 50*lease)...)
	g.pass(2)
	j := reading(span(101, 110)...)
	j.Estimate = 10
	large := g.submit(Task{User: "bob"}, j)
	for range 16 {
		g.pass(4 * lease)
		g.finish(50 * lease)
	}
	if g.HasWaiting(large) {
		t.Error("after 16 jobs have ended, the larger one still waits")
	}
}

// By the plan its home has time for it, but the jobs that run there go on and on.
func TestAJobInPerilThatItsHomeKeepsWaitingGetsASecondCopy(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a", span(1, 9)...)
	g.hold("b")
	g.join(Machine{Resources: Resources{Cores: 64}, Region: "a"})
	g.submit(Task{User: "ann"}, many(64, Job{Estimate: 1000})...)
	g.pass(2)
	g.join(Machine{Resources: Resources{Cores: 4, Disk: 100 * gib}, Region: "b"})
	g.submit(Task{User: "bob"}, many(12, Job{Estimate: 1000, Needs: Needs{Resources: Resources{Disk: gib}}})...)
	j := reading(span(1, 9)...)
	j.Estimate = 80_000
	g.pass(2)
	g.submit(Task{User: "cy"}, j)
	if g.pass(5 * lease); len(g.ordered("b")) > 0 {
		t.Error("its inputs are sent before it has waited")
	}
	if g.pass(20 * lease); len(g.ordered("b")) == 0 {
		t.Error("its inputs are not sent to the other region")
	}
}
