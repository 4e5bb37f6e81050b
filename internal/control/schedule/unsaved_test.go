package schedule

import (
	"testing"

	"example.org/tess/api"
)

func stepped(estimate float64, steps uint32) Job {
	return Job{Saves: true, Estimate: estimate, Steps: steps, End: steps, CutFrom: steps, Share: 1}
}

func TestWorkThatWouldGoAnHourUnsavedWaitsForASteadyMachine(t *testing.T) {
	atSite := []string{api.SitesTag([]string{"cloud", "campus"})}
	for name, c := range map[string]struct {
		saving Saving
		job    Job
		waits  bool
	}{
		"an hour":                    {Saving{}, Job{Estimate: 3600}, true},
		"long steps":                 {Saving{ByStep: true}, stepped(36_000, 2), true},
		"rare saves":                 {Saving{Every: 7200}, Job{Saves: true, Estimate: 36_000}, true},
		"short steps":                {Saving{ByStep: true}, stepped(36_000, 20), false},
		"frequent saves":             {Saving{Every: 600}, Job{Saves: true, Estimate: 36_000}, false},
		"a short job and rare saves": {Saving{Every: 7200}, Job{Saves: true, Estimate: 600}, false},
		"named sites":                {Saving{}, Job{Estimate: 3600, Needs: Needs{Tags: atSite}}, false},
		"too large for the other":    {Saving{}, Job{Estimate: 36_000, Needs: Needs{Resources: Resources{Disk: gib}}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, Config{})
			steady := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Tags: atSite})
			g.expect([2]uint64{g.submit(Task{User: "u"}, Job{Estimate: 100_000}), steady})
			spot := g.join(Machine{Resources: Resources{Cores: 20, Disk: 20 * gib}, Region: "a", Reclaimable: true, Site: "cloud", Tags: atSite})
			task := g.submit(Task{User: "u", Saving: c.saving}, many(20, c.job)...)
			g.match()
			for range 100 {
				g.Advance(g.state.Now + lease)
				g.match()
			}
			if started := len(g.running) > 1; started == c.waits {
				t.Fatalf("%d jobs of task %d run on pilot %d", len(g.running)-1, task, spot)
			}
		})
	}
}

func TestASteadyMachineThatServesAnotherUserStrandsNoJob(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", OneUser: true, User: "other"})
	spot := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Reclaimable: true})
	g.submit(Task{User: "u"}, Job{Estimate: 36_000})
	for range 1000 {
		g.Advance(g.state.Now + 10*lease)
		if bound := g.match(); len(bound) > 0 && bound[0].Pilot == spot {
			return
		}
	}
	t.Error("it never ran")
}

func TestUnsavedWorkTakesAnIdleSteadySlotFirst(t *testing.T) {
	cold := Job{Estimate: 1800, Inputs: []Input{{File: 1, Size: 1000, End: 1}}}
	for name, job := range map[string]Job{"cold inputs": cold, "steps": stepped(3600, 2)} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, Config{})
			g.hold("a")
			g.join(Machine{Resources: Resources{Cores: 4}, Region: "a", Reclaimable: true})
			steady := g.join(Machine{Resources: Resources{Cores: 4}, Region: "a"})
			g.submit(Task{User: "u", Saving: Saving{ByStep: true}}, many(4, job)...)
			g.match()
			g.hold("a", 1)
			g.match()
			for _, b := range g.running {
				if b.Pilot != steady {
					t.Errorf("job %v is on the reclaimable machine", b.ID)
				}
			}
			if len(g.running) != 4 {
				t.Errorf("%d jobs run", len(g.running))
			}
		})
	}
}

func TestALongJobsInputsGoToWhereTheSteadyMachinesAre(t *testing.T) {
	g := newRig(t, Config{})
	g.hold("a", 1)
	g.hold("b")
	g.join(Machine{Resources: Resources{Cores: 4}, Region: "a", Reclaimable: true})
	steady := g.join(Machine{Resources: Resources{Cores: 1}, Region: "b"})
	task := g.submit(Task{User: "u"}, Job{Estimate: 36_000, Inputs: []Input{{File: 1, Size: gib, End: 1}}})
	g.expect()
	if j := g.state.Window[0]; j.Home != g.state.Region("b") {
		t.Fatal("its input is not ordered for the steady machine")
	}
	g.hold("b", 1)
	g.expect([2]uint64{task, steady})
}

func TestANewLeaderHearsOfAllMachinesBeforeItRisksALongJob(t *testing.T) {
	g := newRig(t, Config{})
	spot := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Reclaimable: true})
	task := g.submit(Task{User: "u"}, Job{Estimate: 36_000})
	g.tasks[task].Submitted = -1
	g.expect()
	g.Advance(g.state.Now + lease)
	g.expect([2]uint64{task, spot})
}

func TestALongJobLeavesTheOnlySteadyMachineIfItFailedThere(t *testing.T) {
	for _, estimate := range []float64{1800, 7200} {
		g := newRig(t, Config{})
		g.hold("a")
		bad := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		spot := g.join(Machine{Resources: Resources{Cores: 2}, Region: "a", Reclaimable: true})
		failed := Job{Estimate: estimate, Avoid: []Place{g.state.Pilots[bad].Machine.Place}}
		g.expect([2]uint64{g.submit(Task{User: "u"}, failed), spot})
		other := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		g.expect([2]uint64{g.submit(Task{User: "u"}, failed), other})
	}
}

func TestAJobOfRareSavesOutwaitsASlowBatchQueue(t *testing.T) {
	for _, comes := range []bool{true, false} {
		g := newRig(t, Config{})
		g.SetSupply("f", steadyCore(), 10)
		pilot := g.join(spotCore())
		task, began := g.submit(Task{User: "u", Saving: Saving{Every: 7200}}, Job{Saves: true, Estimate: 7200}), g.state.Now
		for g.state.Now < began+59*lease {
			g.expect()
			g.Advance(g.state.Now + lease)
		}
		if comes {
			pilot = g.join(steadyCore())
		} else {
			g.Advance(began + 62*lease)
		}
		g.expect([2]uint64{task, pilot})
	}
}

func TestJobsDoNotWaitBesideIdleSlotsForOneBusySteadySlotElsewhere(t *testing.T) {
	for _, estimate := range []float64{0, 1200} {
		g := newRig(t, Config{})
		g.join(Machine{Resources: Resources{Cores: 8}, Region: "a", Reclaimable: true})
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "b"})
		g.submit(Task{User: "u"}, many(6, Job{Estimate: estimate})...)
		g.match()
		for range 4 {
			g.Advance(g.state.Now + lease/4)
			g.match()
		}
		if len(g.running) != 6 {
			t.Errorf("with an estimate of %g s, %d jobs of 6 run after a lease", estimate, len(g.running))
		}
	}
}
