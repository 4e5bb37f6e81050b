package schedule

import (
	"slices"
	"testing"

	"example.org/tess/api"
)

func pooled(user string, slots int, idle float64) Task {
	return Task{User: user, HoldSlots: slots, HoldS: idle}
}

// heldRig has one pilot of three slots. The user u has had them all and holds two, and another has a long queue and the third.
func heldRig(t *testing.T) (g *rig, pilot, other uint64) {
	g = newRig(t, Config{})
	g.hold("a", 1, 2)
	pilot = g.join(Machine{Resources: Resources{Cores: 3}, Region: "a"})
	first := g.submit(pooled("u", 2, 100), many(3, Job{})...)
	g.match()
	other = g.submit(Task{User: "other"}, many(100, Job{})...)
	g.Advance(11)
	for range 3 {
		g.finish(10)
	}
	g.CloseTask(first)
	g.expect([2]uint64{other, pilot})
	return g, pilot, other
}

func TestHeldSlotsAreChargedAndGoBackWhenTheyHaveBeenIdle(t *testing.T) {
	g, pilot, other := heldRig(t)
	g.submit(Task{User: "u"}, Job{Needs: Needs{Tags: []string{"absent"}}})
	for g.Due() < 111 {
		g.Advance(g.Due())
		g.expect()
	}
	if g.Due() != 111 {
		t.Errorf("due at %g", g.Due())
	}
	g.Advance(111)
	g.expect([2]uint64{other, pilot}, [2]uint64{other, pilot})
	if used := g.state.Users["u"].Used; used < 229 || used > 230 {
		t.Errorf("three slots for 10 s and two for 100 s were charged as %g", used)
	}
	if len(g.holds.holders)+len(g.holds.byUser)+g.state.Users["u"].Pilots > 0 {
		t.Error("the holder is remembered")
	}
	g.audit()
}

func TestAPoolsJobIsCutOverItsHeldSlotsAheadOfAnyQueue(t *testing.T) {
	g, _, _ := heldRig(t)
	g.submit(Task{User: "u"}, Job{})
	g.expect()
	g.submit(pooled("u", 2, 100), inSteps(10, 1, 2))
	if got := ranges(g.match()); !slices.Equal(got, [][2]uint32{{0, 10}, {10, 20}}) {
		t.Errorf("bound %v", got)
	}
	g.audit()
}

func TestAMergeBorrowsAHeldSlotAndLeavesTheTermsAlone(t *testing.T) {
	g, pilot, _ := heldRig(t)
	merge := g.submit(Task{User: "u", Borrows: true}, Job{})
	g.expect([2]uint64{merge, pilot})
	g.End(g.running[len(g.running)-1].ID, &Usage{Computed: 1})
	g.CloseTask(merge)
	g.expect()
	next := g.submit(pooled("u", 2, 100), many(2, Job{})...)
	g.expect([2]uint64{next, pilot}, [2]uint64{next, pilot})
	g.audit()
}

func TestALaterTaskGivesHeldSlotsBack(t *testing.T) {
	g, pilot, other := heldRig(t)
	g.submit(pooled("u", 1, 0), Job{Needs: Needs{Tags: []string{"absent"}}})
	g.expect([2]uint64{other, pilot}, [2]uint64{other, pilot})
}

func TestABusyPoolKeepsOnlyItsSlotsAndOnlyForSoLong(t *testing.T) {
	if longestHold != api.LongestHold.Seconds() {
		t.Fatal("the planner's limit is not the one that users are told")
	}
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 4}, Region: "a"})
	g.Recall("u", 1e9)
	pool := g.submit(pooled("u", 2, 100), many(1000, Job{})...)
	g.match()
	g.submit(Task{User: "other"}, many(1000, Job{})...)
	for now := 101.0; now < longestHold+300; now += 100 {
		g.Advance(now)
		for range 4 {
			g.finish(100)
		}
		got, want := len(slices.DeleteFunc(g.match(), func(b Binding) bool { return b.ID.Task != pool })), 2
		if now > longestHold {
			want = 0
		}
		if got != want {
			t.Fatalf("at %g s the pool got %d slots, want %d", now, got, want)
		}
	}
}

func TestHoldsEndWithTheirPilot(t *testing.T) {
	g, pilot, _ := heldRig(t)
	g.RemovePilot(pilot)
	g.finish(1)
	g.Advance(1011)
	g.match()
	if used, busy := g.state.Users["u"].Used, g.state.Region("a").Busy; used > 30 || busy != 0 {
		t.Errorf("used %g, with %d cores busy", used, busy)
	}
}

func TestAFullPoolsWorkGoesToColdSlotsOnlyIfItLasts(t *testing.T) {
	g := newRig(t, Config{})
	g.hold("a", 1)
	g.join(Machine{Resources: Resources{Cores: 200}, Region: "a"})
	g.submit(pooled("u", 2, 100), many(2, Job{})...)
	g.match()
	g.finish(1)
	g.finish(1)
	g.submit(pooled("u", 2, 100), many(3, inSteps(100, 1))...)
	for now := 1.0; now < 1+keptTime; now++ {
		g.Advance(now)
		if g.match(); len(g.running) != 2 || len(g.Trims()) > 0 {
			t.Fatalf("at %g s it runs or trims %v", now, g.running)
		}
	}
	trims := 0
	for now := 1.0 + keptTime; now < 2*lease; now++ {
		g.Advance(now)
		if g.match(); len(g.running) < 10 {
			t.Fatalf("at %g s it has %d slots", now, len(g.running))
		}
		trims += len(slices.DeleteFunc(g.Trims(), func(trim Trim) bool { return trim.ID.Job > 1 }))
	}
	if trims == 0 {
		t.Error("the first two gave up no steps")
	}
}

func TestAUsersOtherTaskIsToldOfTheSlotsThatTheirPoolHolds(t *testing.T) {
	g, _, other := heldRig(t)
	for task, want := range map[uint64]int{g.submit(Task{User: "u"}, Job{}): 2, other: 0} {
		if w := g.Explain(Job{ID: AttemptID{JobID: JobID{Task: task}}}); w.OwnHeld != want {
			t.Errorf("task %d is told of %d", task, w.OwnHeld)
		}
	}
}
