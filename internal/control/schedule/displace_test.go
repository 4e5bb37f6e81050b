package schedule

import (
	"slices"
	"testing"
)

// allSaved makes every running attempt movable.
func (g *grid) allSaved() {
	for _, b := range g.running {
		g.SetMovable(b.ID)
	}
}

func TestAWideJobDisplacesNarrowOnesAndNoSlotIdlesMeanwhile(t *testing.T) {
	g := newGrid(t, Config{})
	p := g.join(Machine{Region: "a", Cores: 4})
	g.submit(Task{User: "narrow"}, many(1000, Job{Saves: true, Estimate: 100})...)
	g.match()
	wide := g.submit(Task{User: "wide"}, many(50, Job{Saves: true, Estimate: 100, Needs: Needs{Cores: 4}})...)
	for range 16 {
		g.allSaved()
		g.Advance(g.now + 25)
		g.finish(100)
		bound := g.match()
		if g.audit(); g.pilots[p].free.cores != 0 {
			t.Fatalf("%d cores are idle", g.pilots[p].free.cores)
		}
		if at := slices.IndexFunc(bound, func(b Binding) bool { return b.ID.Task == wide }); at >= 0 {
			if len(bound) != 1 || len(bound[at].Displaces) != 3 {
				t.Fatalf("bound %+v, want only the wide job, in place of three", bound)
			}
			return
		}
	}
	t.Error("the wide job never started")
}

// lateLongJob submits a long job when the only slot's job is nearly done, and returns what is then bound.
func lateLongJob(t *testing.T, running Job, saved bool) (first Binding, then []Binding) {
	g := newGrid(t, Config{})
	g.join(Machine{Region: "a", Cores: 1})
	g.submit(Task{User: "ada"}, many(smallTask+1, running)...)
	for range smallTask {
		g.match()
		g.finish(100)
	}
	first = g.match()[0]
	if saved {
		g.allSaved()
	}
	g.Advance(g.now + 90)
	g.submit(Task{User: "ada"}, Job{Saves: true, Estimate: 1000})
	return first, g.match()
}

func TestALateLongJobTakesTheSlotOfOneThatIsNearlyDone(t *testing.T) {
	short := Job{Saves: true, Estimate: 100}
	if first, then := lateLongJob(t, short, true); len(then) != 1 || !slices.Equal(then[0].Displaces, []AttemptID{first.ID}) {
		t.Errorf("bound %+v, want the long job in place of %v", then, first.ID)
	}
	if _, then := lateLongJob(t, short, false); len(then) > 0 {
		t.Errorf("a job that had not saved gave way: %+v", then)
	}
	short.Displaced = maxDisplaced
	if _, then := lateLongJob(t, short, true); len(then) > 0 {
		t.Errorf("a job gave way once too often: %+v", then)
	}
}

func TestANewSchedulerRecallsSharesAndRunTimes(t *testing.T) {
	g := newGrid(t, Config{})
	g.Recall("heavy", 1e6)
	heavy := g.submit(Task{User: "heavy"}, many(100, Job{Saves: true, Estimate: 10})...)
	g.RecallRuns(heavy, 40, 40*500)
	light := g.submit(Task{User: "light"}, many(100, Job{Saves: true, Estimate: 500})...)
	g.expect([2]uint64{light, g.join(Machine{Region: "a", Cores: 1})})
	if got := g.expected(g.tasks[heavy].jobs[0]); got != 500 {
		t.Errorf("jobs that have taken 500 s are expected to take %g", got)
	}
}
