package schedule

import "testing"

func steadyCore() Machine {
	return Machine{Resources: Resources{Cores: 1, Memory: 64 * gib, Disk: 64 * gib}, Region: "a"}
}

func spotCore() Machine {
	m := steadyCore()
	m.Reclaimable = true
	return m
}

func TestAJobThatProvesLongOnAReclaimableMachineIsRacedOnASteadyOne(t *testing.T) {
	for _, saves := range []bool{false, true} {
		g := uneven{rig: newRig(t, Config{})}
		spot := g.join(spotCore())
		g.expect([2]uint64{g.submit(Task{User: "u"}, Job{Saves: saves}), spot})
		g.hold("b")
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "b", Tags: []string{"b"}})
		g.submit(Task{User: "v"}, many(100, Job{Saves: true, Estimate: 36_000, Needs: Needs{Tags: []string{"b"}}})...) // so that it is no straggler
		steady := g.join(steadyCore())
		if all := g.remedies(3500); len(all.Races) > 0 {
			t.Fatalf("within the hour: %v", all)
		}
		races := g.remedies(200).Races
		if saves && len(races) > 0 || !saves && (len(races) != 1 || races[0].Pilot != steady) {
			t.Errorf("after an hour, if saving is %v: %v", saves, races)
		}
	}
}

func TestAJobStartsBesidePendingSteadyPilotsAndIsRacedWhenOneComes(t *testing.T) {
	g := uneven{rig: newRig(t, Config{})}
	g.SetSupply("f", steadyCore(), 10)
	spot := g.join(spotCore())
	long := g.submit(Task{User: "u"}, Job{Estimate: 7200})
	g.expect()
	g.Advance(g.state.Now + 19*lease)
	g.expect()
	for range 3 { // other work goes first, though its user has had more
		g.expect([2]uint64{g.submit(Task{User: "v"}, Job{Saves: true, Estimate: 100}), spot})
		g.remedies(2 * lease)
		g.finish(100)
	}
	g.expect([2]uint64{long, spot})
	g.remedies(2 * lease)
	if n := g.Wanted("f", steadyCore(), 86400); n != 1 {
		t.Fatalf("while it runs alone, %d steady pilots are wanted", n)
	}
	steady := g.join(steadyCore())
	if races := g.remedies(lease).Races; len(races) != 1 || races[0].Pilot != steady {
		t.Fatalf("once one has come: %v", races)
	}
	if n := g.Wanted("f", steadyCore(), 86400); n != 0 {
		t.Errorf("once it is raced, %d more are wanted", n)
	}
}

func TestTheWaitForSteadyPilotsStartsAgainWhenTheLastLeaves(t *testing.T) {
	g := newRig(t, Config{})
	g.SetSupply("f", steadyCore(), 10)
	steady := g.join(steadyCore())
	g.join(spotCore())
	g.expect([2]uint64{g.submit(Task{User: "u"}, many(2, Job{Estimate: 7200})...), steady})
	g.Advance(g.state.Now + 30*lease)
	g.RemovePilot(steady)
	g.Advance(g.state.Now + 10*lease)
	g.expect()
}

func TestAStragglerThatCannotSaveIsRacedOnASteadyMachineFirst(t *testing.T) {
	g := uneven{rig: newRig(t, Config{})}
	spot := g.join(spotCore())
	g.expect([2]uint64{g.submit(Task{User: "u"}, Job{Estimate: 60}), spot})
	g.join(spotCore())
	steady := g.join(steadyCore())
	g.Advance(g.state.Now + 3000)
	g.match()
	races := g.Remedies(func(id AttemptID) (Job, bool) {
		id.Attempt++
		return Job{ID: id, Estimate: 60}, true
	}).Races
	if len(races) != 1 || races[0].Pilot != steady {
		t.Error(races)
	}
}

func TestAJobOfLongStepsGivesUpOnAFactoryThatStartsNothingForAnHour(t *testing.T) {
	g, job := newRig(t, Config{}), Job{Saves: true, Estimate: 36_000, Steps: 5, End: 5, CutFrom: 1, Share: 1}
	g.SetSupply("f", steadyCore(), 10)
	g.join(spotCore())
	g.submit(Task{User: "u", Saving: Saving{ByStep: true}}, job)
	for leases := range 65 {
		if g.match(); len(g.running) > 0 && leases < 60 {
			t.Fatalf("it took a reclaimable machine after %d leases", leases)
		}
		g.Advance(g.state.Now + lease)
	}
	if len(g.running) == 0 {
		t.Error("it still waits beside an idle pilot")
	}
}

func TestAJobOfRareSavesTakesASteadyMachineOnceOneIsIdle(t *testing.T) {
	for _, saving := range []Saving{{ByStep: true}, {Every: 7200}, {Every: 300}} {
		g, job := uneven{rig: newRig(t, Config{})}, Job{Saves: true, Estimate: 36_000}
		if saving.ByStep {
			job.Steps, job.End, job.CutFrom, job.Share = 5, 5, 5, 1
		}
		g.join(spotCore())
		g.submit(Task{User: "u", Saving: saving}, job)
		g.SetMovable(g.match()[0].ID, 0)
		g.join(steadyCore())
		if all := g.remedies(2 * lease); (len(all.Races) == 1) != saving.ByStep || (len(all.Moves) == 1) != (saving.Every == 7200) {
			t.Errorf("with %+v: %+v", saving, all)
		}
	}
}

func TestAJobThatGaveUpWaitingMovesBeforeItsFirstSave(t *testing.T) {
	g := uneven{rig: newRig(t, Config{})}
	g.SetSupply("f", steadyCore(), 10)
	g.join(spotCore())
	g.submit(Task{User: "u", Saving: Saving{Every: 7200}}, Job{Saves: true, Estimate: 36_000})
	for range 65 {
		g.remedies(lease)
	}
	g.join(steadyCore())
	if all := g.remedies(lease); len(all.Moves) != 1 {
		t.Errorf("once a steady machine has come: %+v", all)
	}
}
