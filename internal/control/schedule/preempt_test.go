package schedule

import (
	"slices"
	"testing"

	"example.org/tess/internal/control/schedule/state"
)

// allSaved makes every running attempt movable.
func (g *rig) allSaved() {
	for _, b := range g.running {
		g.SetMovable(b.ID, 0)
	}
}

func TestAWideJobPreemptsNarrowOnesAndNoSlotIdlesMeanwhile(t *testing.T) {
	g := newRig(t, Config{})
	p := g.join(Machine{Resources: Resources{Cores: 4}, Region: "a"})
	g.submit(Task{User: "narrow"}, many(1000, Job{Saves: true, Estimate: 100})...)
	g.match()
	wide := g.submit(Task{User: "wide"}, many(50, Job{Saves: true, Estimate: 100, Needs: Needs{Resources: Resources{Cores: 4}}})...)
	for range 16 {
		g.allSaved()
		g.Advance(g.state.Now + 25)
		g.finish(100)
		bound := g.match()
		if g.audit(); g.state.Pilots[p].Free.Cores != 0 {
			t.Fatalf("%d cores are idle", g.state.Pilots[p].Free.Cores)
		}
		if at := slices.IndexFunc(bound, func(b Binding) bool { return b.ID.Task == wide }); at >= 0 {
			if len(bound) != 1 || len(bound[at].Preempts) != 3 {
				t.Fatalf("bound %+v, want only the wide job, in place of three", bound)
			}
			return
		}
	}
	t.Error("the wide job never started")
}

func TestAShortWaitForInputsDoesNotPinAJobThatOutlastsTheTypicalOne(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 2}, Region: "a"})
	g.submit(Task{User: "narrow"}, many(state.SmallTask+1, Job{Saves: true, Estimate: 1})...)
	for range state.SmallTask {
		g.match()
		g.finish(1)
	}
	g.match()
	g.submit(Task{User: "wide"}, Job{Estimate: 1, Needs: Needs{Resources: Resources{Cores: 2}}})
	const stalled = 5
	for began := g.state.Now; g.state.Now < began+100*stalled; {
		g.Advance(g.state.Now + 1)
		for _, b := range g.running {
			g.SetMovable(b.ID, stalled)
		}
		if bound := g.match(); len(bound) > 0 {
			if ran := g.state.Now - began; len(bound[0].Preempts) != 1 || ran < 10*stalled {
				t.Errorf("bound %+v after %v s", bound, ran)
			}
			return
		}
	}
	t.Error("the wide job never started")
}

// lateLongJob submits a long job when all four slots' jobs are nearly done, and returns what is then bound.
func lateLongJob(t *testing.T, running Job, saved bool) []Binding {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 4}, Region: "a"})
	g.submit(Task{User: "ada"}, many(state.SmallTask+4, running)...)
	for range state.SmallTask {
		g.match()
		g.finish(100)
	}
	if g.match(); saved {
		g.allSaved()
	}
	g.Advance(g.state.Now + 90)
	g.submit(Task{User: "ada"}, Job{Saves: true, Estimate: 1000})
	return g.match()
}

func TestALateLongJobTakesTheSlotOfOneThatIsNearlyDone(t *testing.T) {
	short := Job{Saves: true, Estimate: 100}
	if then := lateLongJob(t, short, true); len(then) != 1 || len(then[0].Preempts) != 1 {
		t.Errorf("bound %+v, want the long job in place of one", then)
	}
	if then := lateLongJob(t, short, false); len(then) > 0 {
		t.Errorf("a job that had not saved gave way: %+v", then)
	}
	short.Preempted = 20
	if then := lateLongJob(t, short, true); len(then) != 1 {
		t.Errorf("a job that loses nothing by it did not give way, since it has before: %+v", then)
	}
}

func TestANewSchedulerRecallsSharesAndRunTimes(t *testing.T) {
	g := newRig(t, Config{})
	g.Recall("heavy", 1e6)
	heavy := g.submit(Task{User: "heavy"}, many(100, Job{Saves: true, Estimate: 10})...)
	g.RecallRuns(heavy, 40, 40*500)
	light := g.submit(Task{User: "light"}, many(100, Job{Saves: true, Estimate: 500})...)
	g.expect([2]uint64{light, g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})})
	if got := g.tasks[heavy].Waiting[0].Length; got != 500 {
		t.Errorf("jobs that have taken 500 s are expected to take %g", got)
	}
}

func TestALightUserIsNotStarvedByAShortQueueOfLongerJobs(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 100}, Region: "a"})
	g.Recall("heavy", 1e8)
	g.submit(Task{User: "heavy"}, many(150, Job{Saves: true, Estimate: 1000})...)
	g.match()
	light := g.submit(Task{User: "light"}, many(state.SmallTask+5, Job{Saves: true, Estimate: 600})...)
	for range 10 { // the scouts go first in any case
		for range 10 {
			g.Advance(g.state.Now + 1)
			g.match()
		}
		g.End(g.running[0].ID, nil)
		g.running = g.running[1:]
		g.match()
	}
	if last := g.running[len(g.running)-1]; last.ID.Task != light {
		t.Errorf("the heavy user got the slot")
	}
}
