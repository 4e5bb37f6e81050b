package schedule

import "testing"

func autoSaved() Task {
	return Task{User: "u", Saving: Saving{ByStep: true, Images: true, Every: 30 * lease}}
}

// startsAfter returns how long the next job waits, to a lease.
func (g *rig) startsAfter() (float64, Binding) {
	g.t.Helper()
	for began := g.state.Now; g.state.Now < began+200*lease; g.Advance(g.state.Now + lease) {
		if bound := g.match(); len(bound) > 0 {
			return g.state.Now - began, bound[0]
		}
	}
	g.t.Fatal("no job starts")
	return 0, Binding{}
}

func TestAJobWaitsForTheClassOfItsImageNoLongerThanThatIsWorth(t *testing.T) {
	for name, c := range map[string]struct {
		busy, gone  bool
		least, most float64
	}{
		"it is idle":  {},
		"it is busy":  {busy: true, least: 40 * lease, most: 45 * lease},
		"it has gone": {gone: true, least: 10 * lease, most: 15 * lease},
	} {
		g := afterShortJobs(t)
		g.Advance(g.state.Now + lease)
		like := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Class: "like"})
		if c.busy {
			g.expect([2]uint64{g.submit(Task{User: "v"}, Job{Estimate: 1e6}), like})
		} else if c.gone {
			g.RemovePilot(like)
		}
		g.join(Machine{Resources: Resources{Cores: 8}, Region: "a", Class: "other"})
		g.submit(autoSaved(), Job{Saves: true, Image: "like", Done: 40 * lease, Interrupted: 1})
		if waited, b := g.startsAfter(); waited < c.least || waited > c.most || (b.Pilot == like) != (c.most == 0) {
			t.Errorf("%s: it starts on pilot %d after %.0f s", name, b.Pilot, waited)
		}
	}
}

func TestALongJobRisksAReclaimOnlyOnceItsTaskHasStoredAnImage(t *testing.T) {
	g := afterShortJobs(t)
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Class: "x"})
	spot := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Class: "y", Reclaimable: true})
	g.submit(autoSaved(), many(2, Job{Estimate: 100_000})...)
	_, first := g.startsAfter()
	for range 20 {
		if g.Advance(g.state.Now + lease); first.Pilot == spot || len(g.match()) > 0 {
			t.Fatal("one has started on the reclaimable machine, though it may be a program that cannot be saved")
		}
	}
	g.SetMovable(first.ID, 0)
	_, second := g.startsAfter()
	if g.Life(first.ID) != 0 || g.Life(second.ID) <= 0 {
		t.Errorf("their machines last %.0f and %.0f s", g.Life(first.ID), g.Life(second.ID))
	}
	for unsaved, exposed := range map[float64]bool{20 * lease: false, 70 * lease: true} {
		if g.Observe(second.ID, Usage{Computed: unsaved, Unsaved: unsaved}); g.steward.Exposed(g.runs[second.ID]) != exposed {
			t.Errorf("after %.0f s with no image, exposed is not %v", unsaved, exposed)
		}
	}
}
