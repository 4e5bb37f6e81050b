package schedule

import (
	"fmt"
	"slices"
	"testing"

	"example.org/tess/internal/control/schedule/state"
)

// inWindow counts a task's jobs there.
func (g *rig) inWindow(task uint64) int { return len(g.tasks[task].Waiting) }

// Bugs 6501 and 6503.
func TestFactoriesAndLinksSeeAUsersPartOfTheWindowBehindJobsThatDoNotStart(t *testing.T) {
	for name, stuck := range map[string]Job{"no pilot has the time": {Needs: Needs{Time: 172_800}}, "their inputs never come": reading(1)} {
		g := newRig(t, Config{Window: 300})
		g.hold("a")
		m := Machine{Resources: Resources{Cores: 8}, Region: "a", Deadline: 86_400}
		g.SetSupply("f", m, 12)
		g.submit(Task{User: "ann"}, many(1000, stuck)...)
		g.pass(2)
		g.submit(Task{User: "bob"}, many(1000, Job{})...)
		g.pass(2)
		if wanted := g.Wanted("f", m, 86_400); wanted != 12 || len(g.state.Window) > 300+chunk {
			t.Errorf("%s: %d pilots are wanted, and the window holds %d jobs", name, wanted, len(g.state.Window))
		}
	}
}

func TestEveryJobRunsOnceThoughItHasLeftTheWindowAndComeBack(t *testing.T) {
	g := newRig(t, Config{Window: 40})
	g.join(Machine{Resources: Resources{Cores: 2, Disk: gib}, Region: "a"})
	for i := range 30 {
		jobs := many(5+7*i%60, Job{})
		for n := range jobs {
			jobs[n].Needs.Disk = int64(n%3) * gib // of which one size fits no pilot yet
		}
		g.submit(Task{User: fmt.Sprint("u", i%4), Priority: i % 2}, jobs...)
		g.pass(1)
		g.finish(1)
		g.audit()
	}
	g.join(Machine{Resources: Resources{Cores: 1, Disk: 2 * gib}, Region: "a"})
	for g.pass(lease); len(g.running) > 0; g.pass(1) {
		g.finish(1) // the rig fails a job that is bound twice
	}
	if len(g.waiting) > 0 || g.Runnable() {
		t.Errorf("%d jobs never ran, and some are thought to wait: %v", len(g.waiting), g.Runnable())
	}
}

func TestJobsThatNoPilotSuitsCountForNothingUntilOneDoes(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Deadline: 20 * lease})
	g.submit(Task{User: "bob"}, many(2, Job{Saves: true, Estimate: 10})...)
	g.match()
	never := g.submit(Task{User: "ann"}, many(100, Job{Needs: Needs{Time: 30 * lease}, Estimate: 30 * lease})...)
	later := g.submit(Task{User: "ann"}, many(100, Job{Needs: Needs{Time: 15 * lease}, Estimate: 15 * lease})...)
	if g.pass(2); g.inWindow(never) != 0 || g.inWindow(later) != 100 {
		t.Errorf("the window has %d jobs that fit no pilot, and %d that do", g.inWindow(never), g.inWindow(later))
	}
	if g.pass(12 * lease); g.inWindow(later) != 0 || g.state.Counted != 2 || !g.HasWaiting(never) || g.Queued(later) != 100 {
		t.Errorf("once the pilot is too old, %d of %d are left, and %d count toward the typical one", g.inWindow(later), g.Queued(later), g.state.Counted)
	}
	g.join(Machine{Resources: Resources{Cores: 300}, Region: "a"})
	if bound := g.match(); len(bound) != 201 {
		t.Errorf("a pilot with no end got %d jobs", len(bound))
	}
}

// Bugs 6504 and 6505.
func TestATaskOfWhichNothingEntersTheWindowIsReadBesideOthers(t *testing.T) {
	for _, user := range []string{"ann", "bob"} {
		g := newRig(t, Config{})
		m := Machine{Resources: Resources{Cores: 100}, Region: "a"}
		g.join(m)
		g.SetSupply("f", m, 1)
		own := many(50_000, Job{})
		for i := 1; i < len(own); i++ {
			own[i].Needs.Tags = []string{fmt.Sprint(i)}
		}
		g.submit(Task{User: "ann"}, own...)
		g.Wanted("f", m, state.Never)
		g.submit(Task{User: user}, many(99, Job{})...)
		if bound, _ := g.Match(); len(bound) != 100 || g.reads > len(own)/2 {
			t.Errorf("beside %s, %d jobs started after %d had been read", user, len(bound), g.reads)
		}
	}
}

// Bug 7310.
func TestPilotsThatWouldNotTakeAJobDoNotCountForIt(t *testing.T) {
	for name, other := range map[string]Machine{"another's": {OneUser: true, User: "ann"}, "draining": {Finishing: func(uint64) bool { return true }}} {
		g := newRig(t, Config{Links: links()})
		g.hold("a", 1)
		g.hold("b")
		other.Resources, other.Region = Resources{Cores: 8}, "a"
		g.join(other)
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "b", Deadline: 3600})
		j := reading(1)
		j.Saves, j.Estimate = false, 7200
		g.submit(Task{User: "bob"}, j)
		if g.carry("b", 1); len(g.running)+len(g.pass(2)) == 0 {
			t.Errorf("%s: the job has not started", name)
		}
	}
}

// Bug 7306.
func TestAJobOfStepsKeepsOffPilotsThatEndBeforeOneCan(t *testing.T) {
	for name, j := range map[string]Job{"by its forecast": {Estimate: 600}, "by its lost run": {Barren: 80}} {
		g := newRig(t, Config{})
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Deadline: 90})
		j.Saves, j.Steps, j.End, j.CutFrom = true, 2, 2, 2
		lasting := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		g.submit(Task{User: "u", Saving: Saving{ByStep: true}}, j)
		if bound := g.pass(2); len(bound) != 1 || bound[0].Pilot != lasting {
			t.Errorf("%s: bound %+v", name, bound)
		}
	}
}

// Bug 7307.
func TestAReservationMovesToTheMachineThatHasRoomSoonest(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 2}, Region: "a"})
	g.submit(Task{User: "ann"}, Job{Estimate: 40_000})
	g.match()
	wide := g.submit(Task{User: "bob"}, Job{Needs: Needs{Resources: Resources{Cores: 2}}, Estimate: 10})
	g.pass(2)
	other := g.join(Machine{Resources: Resources{Cores: 2}, Region: "a"})
	for job := range uint32(2) {
		g.Adopt(other, Task{ID: 1000, User: "cy"}, Job{ID: AttemptID{JobID: JobID{Task: 1000, Job: job}}, Estimate: 10}, 0)
	}
	g.submit(Task{User: "cy"}, many(100, Job{Estimate: 10})...)
	g.pass(5)
	for job := range uint32(2) {
		g.End(AttemptID{JobID: JobID{Task: 1000, Job: job}}, &Usage{Computed: 10})
		g.pass(1)
	}
	if !slices.ContainsFunc(g.running, func(b Binding) bool { return b.ID.Task == wide }) {
		t.Error("the wide job still waits for the long one")
	}
}

// Bug 7309.
func TestJobsWithSmallInputsDoNotKeepALargerOneOutOfTheCache(t *testing.T) {
	g := newRig(t, Config{})
	g.hold("a", span(1, 105)...)
	g.SetTraffic("a", Traffic{Capacity: 1000 * gib, Pinnable: 10*gib + gib/2})
	g.join(Machine{Resources: Resources{Cores: 12}, Region: "a"})
	g.submit(Task{User: "ann"}, cold(1, 100, 10)...)
	g.pass(2)
	j := reading(101, 102, 103, 104)
	j.Estimate = 10
	large := g.submit(Task{User: "bob"}, j)
	for range 20 {
		g.pass(1)
		g.finish(10)
	}
	if g.HasWaiting(large) || len(g.running) < 5 {
		t.Errorf("after 20 jobs have ended, %d run, and the larger one waits: %v", len(g.running), g.HasWaiting(large))
	}
}

// Bug 7311.
func TestAShortTaskOfOverTwentyJobsIsNotLastOnTheLink(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 16}, Region: "a"})
	g.submit(Task{User: "ann"}, cold(1000, 300, 3000)...)
	g.pass(2)
	g.submit(Task{User: "bob"}, cold(1, 21, 100)...)
	if landed := g.carry("a", 45); slices.Min(landed) > 21 {
		t.Errorf("staged %v", landed)
	}
}

func TestSmallTasksWhoseInputsNeverComeDoNotHideTheirOwnersOthers(t *testing.T) {
	g := newRig(t, Config{Window: 100, Links: links()})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 16}, Region: "a"})
	for i := range uint64(300) {
		g.submit(Task{User: "u"}, cold(10*i+1, 3, 100)...)
	}
	g.pass(2)
	g.submit(Task{User: "u"}, many(16, Job{})...)
	if bound := g.pass(2 * lease); len(bound) != 16 || len(g.state.Window) > 100+chunk {
		t.Errorf("%d of 16 jobs have started, and the window holds %d", len(bound), len(g.state.Window))
	}
	g.audit()
}

func TestInputsLeaveARegionWhoseOnlyMachineForThemIsBusy(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a", 1)
	g.hold("b")
	g.join(Machine{Resources: Resources{Cores: 1, Disk: 100 * gib}, Region: "a"})
	g.submit(Task{User: "ann"}, Job{Estimate: 1e5})
	g.match()
	g.join(Machine{Resources: Resources{Cores: 8, Disk: gib}, Region: "a"})
	g.join(Machine{Resources: Resources{Cores: 1, Disk: 100 * gib}, Region: "b"})
	j := reading(1)
	j.Needs.Disk = 50 * gib
	g.submit(Task{User: "bob"}, j)
	if g.pass(12 * lease); !slices.Equal(g.ordered("b"), []uint64{1}) {
		t.Error("its input is not sent to the idle machine")
	}
}

func TestAReservedPilotTakesShortJobsWhateverKeepsItFromMakingRoom(t *testing.T) {
	for name, c := range map[string]struct{ long, wide Resources }{
		"cores": {Resources{Cores: 1}, Resources{Cores: 4}},
		"disk":  {Resources{Disk: 6 * gib}, Resources{Disk: 6 * gib}},
	} {
		g := newRig(t, Config{})
		g.join(Machine{Resources: Resources{Cores: 4, Disk: 10 * gib}, Region: "a"})
		g.submit(Task{User: "ann"}, Job{Needs: Needs{Resources: c.long}, Estimate: 4000})
		g.match()
		wide := g.submit(Task{User: "bob"}, Job{Needs: Needs{Resources: c.wide}, Estimate: 10})
		g.pass(2)
		short := g.submit(Task{User: "cy"}, Job{Estimate: 10})
		long := g.submit(Task{User: "cy"}, Job{Estimate: 1e5})
		if g.pass(2); g.tasks[wide].Waiting[0].Reserved == nil || g.HasWaiting(short) || !g.HasWaiting(long) {
			t.Errorf("%s: the pilot runs %v", name, g.running)
		}
	}
}

func TestAReservedPilotIsNotLeftIdleByAJobThatWasWronglyThoughtShort(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 4}, Region: "a"})
	g.submit(Task{User: "ann"}, Job{Estimate: 1000})
	g.match()
	g.submit(Task{User: "bob"}, Job{Needs: Needs{Resources: Resources{Cores: 4}}, Estimate: 10})
	g.pass(2)
	g.submit(Task{User: "cy"}, Job{Estimate: 10})
	g.letPass(16)
	g.finish(1000)
	short := g.submit(Task{User: "dee"}, Job{Estimate: 10})
	if g.letPass(2); len(g.running) != 2 || g.HasWaiting(short) {
		t.Errorf("the pilot runs %v", g.running)
	}
}

// Bug 8455.
func TestGatheringRoomForALargeJobLetsInAFewWithLittleInput(t *testing.T) {
	g := newRig(t, Config{})
	g.hold("a", span(1, 200)...)
	g.SetTraffic("a", Traffic{Capacity: 1000 * gib, Pinnable: 50 * gib})
	g.join(Machine{Resources: Resources{Cores: 12}, Region: "a"})
	for i, files := range [][]uint64{span(1, 41), span(41, 61)} {
		j := reading(files...)
		j.Estimate = 3600
		g.submit(Task{User: fmt.Sprint("u", i)}, j)
		g.pass(20 * lease)
	}
	g.submit(Task{User: "bob"}, cold(101, 6, 3600)...)
	if bound := g.pass(2 * lease); len(bound) != 2 {
		t.Errorf("%d jobs of 1 GiB started, where 20 GiB are being gathered", len(bound))
	}
}
