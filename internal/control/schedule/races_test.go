package schedule

import (
	"slices"
	"testing"
)

// uneven is a grid of one-core machines, of which the first has run jobs at a third of the others' speed.
type uneven struct {
	*rig
	pilots []uint64
}

func newUneven(t *testing.T, machines int) uneven {
	g := uneven{rig: newRig(t, Config{})}
	for range machines {
		g.pilots = append(g.pilots, g.join(Machine{Region: "r", Resources: Resources{Cores: 1}}))
	}
	g.submit(Task{User: "bob"}, many(40*machines, Job{Estimate: 100})...)
	for bound := g.match(); len(bound) > 0; bound = g.match() {
		for _, b := range bound {
			took := 100.0
			if b.Pilot == g.pilots[0] {
				took = 300
			}
			g.End(b.ID, &Usage{Computed: took})
		}
	}
	return g
}

// fill gives each machine a job of an hour, and returns the slow one's.
func (g uneven) fill(j Job) (slow Binding, others []Binding) {
	j.Estimate = 3600
	for range g.pilots {
		g.submit(Task{User: "ada"}, j)
	}
	bound := g.match()
	if len(bound) != len(g.pilots)-1 {
		g.t.Fatalf("the slow machine is %d, and long jobs were bound so: %v", g.pilots[0], bound)
	}
	g.Advance(g.state.Now + 4*3600) // by when waiting has cost more than the slow machine would
	return g.match()[0], bound
}

func (g uneven) remedies(after float64) Remedies {
	g.Advance(g.state.Now + after)
	g.match()
	return g.Remedies(func(id AttemptID) (Job, bool) {
		id.Attempt++
		return Job{ID: id, Estimate: 3600}, true
	})
}

func TestAStragglerThatCouldMoveIsRacedOnlyOnASlotThatNobodyWants(t *testing.T) {
	g := newUneven(t, 6)
	slow, others := g.fill(Job{Saves: true})
	if all := g.remedies(300); len(all.Races) > 0 {
		t.Fatalf("with no idle slot: %v", all)
	}
	g.End(others[0].ID, nil)
	all := g.remedies(60)
	if len(all.Races) != 1 || all.Races[0].Of != slow.ID || all.Races[0].Pilot != others[0].Pilot {
		t.Fatalf("with an idle slot: %v", all)
	}
	if again := g.remedies(60); len(again.Races)+len(again.Stops) > 0 {
		t.Fatalf("with nothing new: %v", again)
	}
	task := g.submit(Task{User: "bob"}, Job{Estimate: 100})
	if stops := g.remedies(5).Stops; len(stops) != 1 || stops[0] != all.Races[0].ID {
		t.Fatalf("with a waiting job, these are stopped: %v", stops)
	}
	g.expect([2]uint64{task, others[0].Pilot})
}

func TestARacerThatIsLeftAloneKeepsItsSlot(t *testing.T) {
	g := newUneven(t, 6)
	slow, others := g.fill(Job{})
	g.End(others[0].ID, nil)
	if all := g.remedies(300); len(all.Races) != 1 {
		t.Fatal(all)
	}
	g.RemovePilot(slow.Pilot)
	g.End(slow.ID, nil)
	g.submit(Task{User: "bob"}, Job{Estimate: 100})
	if all := g.remedies(60); len(all.Stops) > 0 {
		t.Fatal(all)
	}
}

func TestAStragglerThatSavesIsMovedOnce(t *testing.T) {
	g := newUneven(t, 6)
	slow, others := g.fill(Job{Saves: true})
	for _, b := range append(others, slow) {
		g.SetMovable(b.ID, 0)
	}
	if all := g.remedies(300); len(all.Races) > 0 || len(all.Moves) != 1 || all.Moves[0] != slow.ID {
		t.Fatal(all)
	}
	if all := g.remedies(60); len(all.Moves) > 0 {
		t.Fatal(all)
	}
}

func TestARacerDoesNotUseUpItsOwnersLimit(t *testing.T) {
	g := newUneven(t, 6)
	_, others := g.fill(Job{})
	for _, b := range others {
		g.End(b.ID, nil)
	}
	g.state.Config.MaxRunning = 2
	if all := g.remedies(300); len(all.Races) != 1 {
		t.Fatal(all)
	}
	g.submit(Task{User: "ada"}, Job{Estimate: 100})
	if all := g.remedies(5); len(all.Stops) != 1 || len(g.match()) != 1 {
		t.Fatal(all)
	}
}

func TestAJobThatCannotLeaveASlowMachineIsRacedInTheNextFreeSlotAndKeepsIt(t *testing.T) {
	g := newUneven(t, 6)
	slow, others := g.fill(Job{})
	for _, b := range others {
		g.End(b.ID, nil)
	}
	g.submit(Task{User: "ada"}, many(30, Job{Estimate: 400, Saves: true})...)
	bound := g.match()
	if races := append(g.remedies(120).Races, g.Claims(nextAttempt)...); len(races) > 0 {
		t.Fatalf("with no free slot: %v", races)
	}
	g.End(bound[0].ID, nil)
	if races := g.Claims(nextAttempt); len(races) != 1 || races[0].Of != slow.ID || races[0].Pilot != bound[0].Pilot {
		t.Fatalf("once a slot has come free: %v", races)
	}
	if again := g.remedies(60); len(again.Races)+len(again.Stops) > 0 {
		t.Errorf("while other jobs wait: %v", again)
	}
	g.audit()
}

func TestAJobIsRacedAgainForAsLongAsItsRacersLandOnSlowMachines(t *testing.T) {
	g := uneven{rig: newRig(t, Config{})}
	slow := map[uint64]bool{}
	teach := func(pilot uint64, jobs int) {
		slow[pilot] = true
		g.submit(Task{User: "bob"}, many(jobs, Job{Estimate: 100})...)
		for bound := g.match(); len(bound) > 0; bound = g.match() {
			for _, b := range bound {
				g.End(b.ID, &Usage{Computed: map[bool]float64{false: 100, true: 300}[slow[b.Pilot]]})
			}
		}
	}
	for range 12 {
		g.join(Machine{Region: "r", Resources: Resources{Cores: 2}})
	}
	g.submit(Task{User: "ada"}, Job{Estimate: 100_000})
	last := g.match()[0]
	for round := range 3 {
		teach(last.Pilot, 200<<(2*round))
		g.Advance(g.state.Now + 600)
		var races []Race
		for range 3 {
			g.Advance(g.state.Now + 10)
			g.match()
			races = append(races, g.Remedies(func(id AttemptID) (Job, bool) {
				id.Attempt += uint32(1 + round)
				return Job{ID: id, Estimate: 100_000}, true
			}).Races...)
		}
		if len(races) != 1 || g.state.Slow(g.state.Pilots[races[0].Pilot]) {
			t.Fatalf("in round %d: %v", round, races)
		}
		last = races[0].Binding
	}
}

func TestJobsAreFearedToBeAsLongAsThoseOfTheirTaskThatStillRun(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Region: "r", Resources: Resources{Cores: 2}})
	g.submit(Task{User: "ada"}, many(30, Job{Estimate: 1000, Saves: true})...)
	g.match()
	g.finish(1000)
	g.match()
	g.Advance(3000)
	g.Observe(g.running[0].ID, Usage{Computed: 3000})
	if g.match(); g.state.Window[0].Urgency < 3000 {
		t.Errorf("a waiting job is thought to need %g s at worst", g.state.Window[0].Urgency)
	}
}

func TestAJobFarBehindItsPeersIsRacedThoughItsMachineIsNotKnownToBeSlow(t *testing.T) {
	g := uneven{rig: newRig(t, Config{})}
	for range 2 {
		g.join(Machine{Region: "r", Resources: Resources{Cores: 12}})
	}
	g.submit(Task{User: "ada"}, many(24, Job{Estimate: 3600})...)
	g.match()
	g.Advance(3600)
	slices.Reverse(g.running)
	for range 23 {
		g.finish(3600)
	}
	g.Advance(3 * 3600)
	g.submit(Task{User: "ada"}, many(400, Job{Estimate: 400, Saves: true})...)
	bound := g.match()
	g.remedies(120)
	for _, b := range bound {
		g.End(b.ID, nil)
	}
	if races := g.Claims(nextAttempt); len(races) != 1 || races[0].Of != g.running[0].ID || races[0].Pilot == g.running[0].Pilot {
		t.Errorf("races: %v", races)
	}
}

func TestAJobWithAForkIsRacedOnAnyIdleSlot(t *testing.T) {
	for fork, races := range map[float64]int{0: 0, 20: 0, 600: 1} {
		g := uneven{rig: newRig(t, Config{})}
		g.join(Machine{Region: "r", Resources: Resources{Cores: 2}})
		g.submit(Task{User: "ada"}, Job{Estimate: 3600, Saves: true, Fork: fork})
		g.match()
		if all := g.remedies(30); len(all.Races) != races {
			t.Errorf("with a fork that is worth %v s: %v", fork, all)
		}
	}
}

func TestTheLastPiecesKeepOffASlowMachineWhileOthersAreIdle(t *testing.T) {
	g := newUneven(t, 6)
	g.hold("r", 1)
	job := inSteps(2, 1)
	job.Estimate = 3600
	g.submit(Task{User: "ada"}, job)
	g.state.Refresh(g.state.Pilots[g.pilots[0]]) // so that it asks first
	if bound := g.match(); len(bound) != 2 || bound[0].Pilot == g.pilots[0] || bound[1].Pilot == g.pilots[0] {
		t.Errorf("the slow machine is %d, and the pieces were bound so: %+v", g.pilots[0], bound)
	}
}
