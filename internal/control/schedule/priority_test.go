package schedule

import (
	"slices"
	"testing"

	"example.org/tess/internal/control/schedule/state"
)

// order runs every job on one slot, and returns their tasks in the order in which they started.
func (g *rig) order() (tasks []uint64) {
	g.join(Machine{Resources: Resources{Cores: 1, Memory: gib}, Region: "a"})
	for len(g.match()) > 0 {
		g.Advance(g.state.Now + 0.01) // too little for a sweep to put jobs right
		tasks = append(tasks, g.finish(0.01).ID.Task)
		g.audit()
	}
	return tasks
}

func TestAUsersTasksRunInTheOrderOfTheirPriorities(t *testing.T) {
	for _, window := range []int{0, 16} {
		g := newRig(t, Config{Window: window})
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", OneUser: true, User: "other"}) // so that the first are posted before the rest come
		small := g.submit(Task{User: "u", Priority: -1}, many(2, Job{})...)
		plain := g.submit(Task{User: "u"}, many(40, Job{})...)
		g.expect()
		urgent := g.submit(Task{User: "u", Priority: 7}, many(60, Job{})...)
		wide := g.submit(Task{User: "u", Priority: 3}, many(30, Job{Needs: Needs{Resources: Resources{Memory: gib}}})...)
		if got, want := slices.Compact(g.order()), []uint64{urgent, wide, plain, small}; !slices.Equal(got, want) {
			t.Errorf("with a window of %d, tasks ran in the order %v, and not %v", window, got, want)
		}
	}
}

func TestAPriorityTakesNoSlotFromAnotherUser(t *testing.T) {
	othersJobs := func(priority int) (n int) {
		g := newRig(t, Config{})
		other := g.submit(Task{User: "other"}, many(100, Job{})...)
		g.submit(Task{User: "u"}, many(100, Job{})...)
		g.submit(Task{User: "u", Priority: priority}, many(100, Job{})...)
		for _, task := range g.order()[:100] {
			if task == other {
				n++
			}
		}
		return n
	}
	if plain, raised := othersJobs(0), othersJobs(100); raised < plain || plain < 40 {
		t.Errorf("the other user had %d of the first 100 starts, and %d without the priority", raised, plain)
	}
}

func TestTheInputsOfAUsersHigherPriorityCrossTheLinkFirst(t *testing.T) {
	for _, raised := range []uint64{0, 1} {
		g := newRig(t, Config{Links: links()})
		g.hold("a")
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		for file := range uint64(2) {
			task := Task{User: "u"}
			if file == raised {
				task.Priority = 1
			}
			g.submit(task, many(30, reading(file+1))...)
		}
		g.expect()
		if first := g.orders[0].Stage[0].File; first != raised+1 {
			t.Errorf("file %d came before file %d", first, raised+1)
		}
	}
}

// Bugs 8450 and 8451. In one region all jobs are on one board, so these need two.
func TestNeitherAPriorityNorAStreamPassesAnotherUsersJobsThatCouldRunAnywhere(t *testing.T) {
	for name, submit := range map[string]func(g *rig){
		"priority": func(g *rig) {
			g.submit(Task{User: "ann", Priority: 1}, many(3000, Job{Estimate: jobS})...)
			g.submit(Task{User: "ann"}, many(3000, Job{Estimate: jobS})...)
		},
		"stream": func(g *rig) {
			jobs := cold(1, 3000, jobS)
			task := g.submit(Task{User: "ann", Streams: true}, jobs...)
			g.tasks[task].Appetite = state.Appetite{Read: 1, Of: 1000, Missed: 1, Lacked: 1000}
		},
	} {
		g := newRig(t, Config{Links: map[string]float64{"a": gib, "b": gib}})
		for _, region := range []string{"a", "b"} {
			g.hold(region)
			g.join(Machine{Resources: Resources{Cores: 6}, Region: region})
		}
		starts := func(of uint64) (n int) {
			for range 200 {
				if g.pass(1); g.finish(jobS/12).ID.Task == of {
					n++
				}
			}
			return n
		}
		submit(g)
		g.pass(5)
		starts(0)
		if his := starts(g.submit(Task{User: "bob"}, many(3000, Job{Estimate: jobS})...)); his < 80 {
			t.Errorf("%s: bob, who had used nothing, had %d of 200 starts", name, his)
		}
	}
}
