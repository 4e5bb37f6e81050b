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

func TestTheInputsOfTheTaskWithLeastLeftCrossTheLinkFirst(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 200}, Region: "a"})
	g.submit(Task{User: "ann"}, slices.Concat(many(30, reading(1)), many(5000, reading(3, 4, 5, 6, 7, 8, 9, 10)))...)
	g.submit(Task{User: "bob"}, many(25, reading(2))...)
	g.expect()
	var files []uint64
	for range 10 {
		files = append(files, g.carry("a", 1)...)
	}
	if slices.Index(files, 2) > slices.Index(files, 1) {
		t.Errorf("the link carried %v", files)
	}
}
