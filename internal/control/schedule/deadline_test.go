package schedule

import "testing"

func TestAJobThatCannotSaveKeepsOffAPilotThatEndsTooSoon(t *testing.T) {
	g := newRig(t, Config{})
	ending := g.join(Machine{Resources: Resources{Cores: 2}, Region: "a", Deadline: 600})
	fresh := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Deadline: 40_000})
	long := g.submit(Task{User: "u"}, many(2, Job{Estimate: 3600})...)
	g.expect([2]uint64{long, fresh})
	short := g.submit(Task{User: "u"}, Job{Estimate: 60})
	g.expect([2]uint64{short, ending})

	// An estimate is no limit, so the job takes its chance once there is nothing better.
	g.RemovePilot(fresh)
	for _, now := range []float64{10, 20} {
		g.Advance(now)
	}
	g.expect([2]uint64{long, ending})
	g.audit()
}

func TestAGuessedTimeHasAFactoryStartAPilotHoweverShortItsLife(t *testing.T) {
	g := newRig(t, Config{})
	m := Machine{Resources: Resources{Cores: 1}, Region: "a", Deadline: 1801}
	g.SetSupply("f", m, 5)
	g.submit(Task{User: "u"}, Job{Estimate: 7200})
	if wanted := g.Wanted("f", m, 1800); wanted != 1 {
		t.Errorf("wanted %d pilots", wanted)
	}
}
