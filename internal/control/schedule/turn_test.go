package schedule

import (
	"fmt"
	"slices"
	"testing"
)

func TestSmallTasksThatOutlastTheirForecastsStopGoingFirst(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 16}, Region: "a"})
	busy := g.submit(Task{User: "carol"}, many(10_000, Job{Estimate: 20})...)
	g.match()
	for range 50 {
		g.submit(Task{User: "bob"}, many(20, Job{Estimate: 0.01})...)
	}
	alices := g.submit(Task{User: "alice"}, many(21, Job{Estimate: 0.01})...)
	g.match()
	g.CloseTask(busy)
	for range 6 {
		for _, b := range g.match() {
			if b.ID.Task == alices {
				return
			}
		}
		g.Advance(g.state.Now + 100)
		for len(g.running) > 0 {
			g.finish(100)
		}
	}
	t.Error("alice got no slot while 80 of bob's jobs ran")
}

// A shift is a full grid of 100 cores, on which every job takes 100 s whatever its estimate.
type shift struct {
	*rig
	ends map[AttemptID]float64
	had  map[string]int // jobs that each user has started
	user map[uint64]string
}

func newShift(t *testing.T, window int) *shift {
	g := &shift{newRig(t, Config{Window: window}), map[AttemptID]float64{}, map[string]int{}, map[uint64]string{}}
	g.join(Machine{Resources: Resources{Cores: 100}, Region: "a"})
	return g
}

func (g *shift) add(user string, jobs int, estimate float64) uint64 {
	task := g.submit(Task{User: user}, many(jobs, Job{Saves: true, Estimate: estimate})...)
	g.user[task] = user
	return task
}

// run lets so many seconds pass, and calls each, if it is set, once in ten. The first jobs end at different times.
func (g *shift) run(seconds int, each func()) {
	for range seconds / 10 {
		if each != nil {
			each()
		}
		g.Advance(g.state.Now + 10)
		g.running = slices.DeleteFunc(g.running, func(b Binding) bool {
			if g.ends[b.ID] <= g.state.Now {
				g.End(b.ID, &Usage{Computed: 100})
			}
			return g.ends[b.ID] <= g.state.Now
		})
		for _, b := range g.match() {
			g.ends[b.ID] = g.state.Now + float64(min(len(g.ends)+1, 100))
			g.had[g.user[b.ID.Task]]++
		}
	}
}

func TestTasksAreFinishedInTheOrderOfWhatIsLeftOfThem(t *testing.T) {
	g := newShift(t, 2000)
	g.add("bulk", 5000, 100)
	g.run(300, nil)
	larger := g.add("ann", 90, 100)
	smaller := g.add("bob", 45, 100)
	g.match()
	if w := g.Explain(g.waiting[JobID{Task: larger, Job: 89}]); !w.InTurn || w.Earlier != 1 || w.OwnEarlier != 0 {
		t.Errorf("the larger task is explained as %+v", w)
	}
	g.run(60, nil)
	if g.HasWaiting(smaller) || g.had["ann"] > 15 {
		t.Errorf("after 60 slots came free, the users had started %v", g.had)
	}
	bulk := g.had["bulk"]
	if g.run(70, nil); g.had["bulk"] != bulk {
		t.Errorf("the largest task took slots from one that is in turn: %v", g.had)
	}
}

func TestSplittingATaskOrUnderstatingItGainsLittle(t *testing.T) {
	for name, cheat := range map[string]func(g *shift) (each func()){
		"split": func(g *shift) func() {
			for range 120 {
				g.add("bob", 25, 100)
			}
			return nil
		},
		"a stream of small tasks":   func(g *shift) func() { return drip(g, "bob", 4, 100) },
		"a stream of larger ones":   func(g *shift) func() { return drip(g, "bob", 25, 100) },
		"estimates far too short":   func(g *shift) func() { return drip(g, "bob", 25, 0.001) },
		"estimates far too long":    func(g *shift) func() { return drip(g, "bob", 25, 1e5) },
		"one task, and understated": func(g *shift) func() { g.add("bob", 5000, 0.001); return nil },
	} {
		g := newShift(t, 100)
		g.add("ann", 5000, 100)
		g.run(100, nil)
		if g.run(3000, cheat(g)); g.had["bob"] > g.had["ann"]*11/10 {
			t.Errorf("%s: the users started %v", name, g.had)
		}
	}
}

// drip keeps a few of a user's tasks waiting.
func drip(g *shift, user string, jobs int, estimate float64) func() {
	tasks := make([]uint64, 3)
	return func() {
		for i, task := range tasks {
			if task == 0 || !g.HasWaiting(task) {
				tasks[i] = g.add(user, jobs, estimate)
			}
		}
	}
}

func TestAUserWhoHasHadTooMuchGetsOnlyASmallPartOfTheGridByTurns(t *testing.T) {
	g := newShift(t, 100)
	g.Recall("bob", 1e8)
	g.add("ann", 5000, 100)
	g.run(100, nil)
	if g.run(4000, drip(g, "bob", 25, 100)); g.had["bob"] > 400 || g.had["bob"] < 100 {
		t.Errorf("the users started %v", g.had)
	}
}

// The others' shares add up to more than the one machine that has the tag, so all of them stay in turn.
func TestALargeTaskIsNotPassedOverForEver(t *testing.T) {
	g := newShift(t, 100)
	g.join(Machine{Resources: Resources{Cores: 2}, Region: "a", Tags: []string{"x"}})
	tagged := Job{Saves: true, Estimate: 100, Needs: Needs{Tags: []string{"x"}}}
	g.add("bulk", 20_000, 100)
	g.user[g.submit(Task{User: "ann"}, many(1000, tagged)...)] = "ann"
	streams := make([]uint64, 4)
	g.run(12_000, func() {
		for i, task := range streams {
			if task == 0 || !g.HasWaiting(task) {
				streams[i] = g.submit(Task{User: fmt.Sprint("u", i)}, many(21, tagged)...)
			}
		}
	})
	if g.had["ann"] <= 10 {
		t.Errorf("the users started %v", g.had)
	}
}

func TestTheLastJobOfALargerTaskIsNotFirstInLine(t *testing.T) {
	for jobs, want := range map[int]bool{2: true, 20: false} {
		g := newRig(t, Config{})
		g.join(Machine{Resources: Resources{Cores: jobs - 1}, Region: "a"})
		g.submit(Task{User: "ann"}, many(jobs, Job{Estimate: 100})...)
		g.match()
		if g.pass(2); len(g.state.Window) != 1 || g.state.Window[0].Express != want {
			t.Errorf("the last of %d jobs is first in line: %v", jobs, !want)
		}
	}
}

func TestAJobIsCutForItsTurnOnlyIfItsTaskWouldEndSooner(t *testing.T) {
	job := inSteps(20, 1)
	job.Estimate = 100
	whole := job
	whole.CutFrom = whole.End
	for name, c := range map[string]struct {
		jobs []Job
		age  float64
		cut  bool
	}{
		"a new task":                   {[]Job{job}, 0, true},
		"beside a job that is as long": {[]Job{whole, job}, 0, false},
		"after a long wait":            {[]Job{job}, 2000, false},
	} {
		g := newShift(t, 2000)
		g.hold("a", 1)
		g.add("bulk", 5000, 100)
		g.match()
		task := g.submit(Task{User: "ann"}, c.jobs...)
		g.tasks[task].Submitted -= c.age
		var bound []Binding
		for range c.jobs {
			g.finish(100)
			bound = append(bound, g.match()...)
		}
		if last := bound[len(bound)-1]; last.ID.Task != task || last.End < job.Steps != c.cut {
			t.Errorf("%s: bound %+v", name, bound)
		}
	}
}

func TestARunThatHoldsUpItsTaskGivesUpStepsOnAFullGrid(t *testing.T) {
	for computed, want := range map[float64]int{1: 0, 40: 1} {
		g := newShift(t, 2000)
		g.hold("a", 1)
		g.add("bulk", 5000, 100)
		g.match()
		job := inSteps(10, 1)
		job.Estimate = 10
		g.submit(Task{User: "ann"}, job)
		g.finish(100)
		run := g.match()[0]
		g.Advance(g.state.Now + computed)
		g.Observe(run.ID, Usage{Computed: computed, Next: 1})
		if g.pass(10); len(g.Trims()) != want {
			t.Errorf("after a first step of %g s, %+v was not trimmed %d times", computed, run, want)
		}
	}
}

func TestJobsThatHaveProvedLongGoFirstThoughTheirUserHoldsTheGrid(t *testing.T) {
	for finished, want := range map[int]string{0: "bob", 5: "ann"} {
		g := newShift(t, 2000)
		task := g.add("ann", 120, 5000)
		g.RecallRuns(task, finished, 5000*float64(finished))
		g.match()
		g.add("bob", 200, 1000)
		g.pass(5)
		g.End(g.running[0].ID, nil)
		if bound := g.match(); g.user[bound[0].ID.Task] != want {
			t.Errorf("after %d of ann's jobs had finished, the slot did not go to %s", finished, want)
		}
	}
}
