package schedule

import "testing"

// afterShortJobs returns a grid whose typical job takes a second.
func afterShortJobs(t *testing.T) *rig {
	g := newRig(t, Config{})
	p := g.join(Machine{Resources: Resources{Cores: 4}, Region: "a"})
	g.submit(Task{User: "u"}, many(4, Job{})...)
	for range g.match() {
		g.finish(1)
	}
	g.RemovePilot(p)
	return g
}

func TestJobsOfUnknownLengthTakeIdleSteadySlotsFirstAndWaitForNone(t *testing.T) {
	g := afterShortJobs(t)
	spot, steady := g.join(Machine{Resources: Resources{Cores: 8}, Region: "a", Reclaimable: true}), g.join(Machine{Resources: Resources{Cores: 2}, Region: "a"})
	g.submit(Task{User: "u"}, many(3, Job{})...)
	g.settle()
	on := map[uint64]int{}
	for _, b := range g.running {
		on[b.Pilot]++
	}
	if on[steady] != 2 || on[spot] != 1 {
		t.Errorf("%d run on the steady machine, and %d on the other", on[steady], on[spot])
	}
}

func TestAJobThatHasLostAnHourInAllWaitsForASteadyMachine(t *testing.T) {
	for name, c := range map[string]struct {
		lost  []float64
		waits bool
	}{
		"at once":    {[]float64{3600}, true},
		"bit by bit": {[]float64{1500, 1500, 1500}, true},
		"a minute":   {[]float64{60}, false},
	} {
		g := afterShortJobs(t)
		steady := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		g.expect([2]uint64{g.submit(Task{User: "u"}, Job{Estimate: 100_000}), steady})
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Reclaimable: true})
		g.submit(Task{User: "u"}, Job{Interrupted: len(c.lost), Lost: c.lost})
		for range 100 {
			g.match()
			g.Advance(g.state.Now + lease)
		}
		if started := len(g.running) > 1; started == c.waits {
			t.Errorf("%s: %d jobs run", name, len(g.running))
		}
	}
}

func TestAnInterruptedJobNeedsAPilotWithAsMuchTimeAsItHasRun(t *testing.T) {
	g := afterShortJobs(t)
	g.join(Machine{Resources: Resources{Cores: 8}, Region: "a", Deadline: g.state.Now + 600})
	lasting := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.expect([2]uint64{g.submit(Task{User: "u"}, Job{Interrupted: 1, Lost: []float64{7200}}), lasting})
}
