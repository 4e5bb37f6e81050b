package schedule

import (
	"maps"
	"slices"
	"testing"

	"example.org/tess/internal/control/schedule/state"
)

// cramp gives a region one cache with room for so many files, which holds some.
func (g *rig) cramp(region string, room int64, files ...uint64) {
	g.hold(region, files...)
	g.SetTraffic(region, Traffic{Capacity: room*gib + gib/100})
}

// spend has a region fetch a file from its origin twice, under an earlier leader.
func (g *rig) spend(region string, file uint64) {
	for range 2 {
		g.RecallStaged(region, Input{File: file, Size: gib}, Held{Parts: Whole}, 0)
	}
}

func TestEachCacheIsSentOnlyWhatItHasRoomFor(t *testing.T) {
	g := newRig(t, Config{})
	g.cramp("a", 100)
	g.AddCache("small", "a")
	g.SetTraffic("small", Traffic{Capacity: 3*gib + gib/2})
	g.ranks["small"] = map[uint64]Rank{}
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	var jobs []Job
	for f := range uint64(40) {
		jobs = append(jobs, reading(f))
	}
	g.submit(Task{User: "u"}, jobs...)
	for range 60 {
		g.pass(1)
		for _, f := range g.ordered("a") {
			g.SetWarmth(g.Owner(f, "a"), f, Whole)
		}
		g.audit()
	}
	if small, large := len(g.state.Caches["small"].Files), len(g.state.Caches["a"].Files); small != 3 || large < 3 {
		t.Errorf("staged %d files into room for 3, and %d into room for 100", small, large)
	}
}

func TestAJobWaitsUntilItsInputsCanBePinned(t *testing.T) {
	g := newRig(t, Config{Links: map[string]float64{"a": gib}})
	g.cramp("a", 3, 1, 2)
	g.join(Machine{Resources: Resources{Cores: 8}, Region: "a"})
	g.submit(Task{User: "u"}, reading(1, 2))
	g.match()
	g.submit(Task{User: "v", Streams: true}, reading(3), reading(4))
	if bound := g.pass(10); len(bound) != 1 {
		t.Fatalf("with room for one more file, %d jobs were bound", len(bound))
	}
	g.audit()
	g.finish(1000)
	if bound := g.pass(10); len(bound) != 1 {
		t.Errorf("%d jobs were bound once there was room", len(bound))
	}
}

func TestRunningJobsLeaveRoomForCheckpoints(t *testing.T) {
	g := newRig(t, Config{})
	g.hold("a", 1, 2, 3, 4)
	g.SetTraffic("a", Traffic{Capacity: 5 * gib, Pinnable: 3*gib + gib/2})
	g.join(Machine{Resources: Resources{Cores: 8}, Region: "a"})
	g.submit(Task{User: "u"}, reading(1), reading(2), reading(3), reading(4))
	if bound := g.pass(3); len(bound) != 3 {
		t.Errorf("%d jobs were bound where three files may be pinned", len(bound))
	}
}

func TestAStreamedFileIsPinnedBeforeAnyOfItIsThere(t *testing.T) {
	g := newRig(t, Config{Links: map[string]float64{"a": gib}})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.submit(Task{User: "u", Streams: true}, reading(1))
	if bound := g.pass(5); len(bound) != 1 || g.ranks["a"][1] != Pinned {
		t.Fatalf("bound %v, with ranks %v", bound, g.ranks["a"])
	}
	g.finish(1)
	if g.pass(1); g.ranks["a"][1] != Ordinary {
		t.Errorf("after the job, the ranks are %v", g.ranks["a"])
	}
	g.audit()
}

func TestAJobThatPassesThroughPinsNothing(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.cramp("a", 2, 1)
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.submit(Task{User: "u"}, reading(1, 2, 3))
	if bound := g.pass(3); len(bound) != 1 || g.ranks["a"][1] == Pinned {
		t.Errorf("bound %v, with ranks %v", bound, g.ranks["a"])
	}
}

func TestARegionThatHasRefetchedEnoughLeavesTheNextToAnother(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a", 2)
	g.hold("b")
	g.spend("a", 1)
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "b"})
	g.submit(Task{User: "u"}, reading(1, 2))
	g.pass(5)
	if a, b := g.ordered("a"), g.ordered("b"); len(a) > 0 || len(b) == 0 {
		t.Errorf("a was sent for %v, and b for %v", a, b)
	}
}

func TestARefetchThatNoRegionCanAffordGoesLastButGoes(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a")
	g.spend("a", 1)
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.submit(Task{User: "u"}, append(many(50, reading(1)), reading(2), reading(3))...)
	if landed := g.carry("a", 3); slices.Index(landed, 1) != 2 {
		t.Errorf("files came in the order %v", landed)
	}
}

func TestCachesFullOfUnfinishedJobsInputsGiveWayToOneWholeJob(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.cramp("a", 4, 1, 2, 3, 11)
	g.spend("a", 9)
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.submit(Task{User: "u"}, slices.Concat(many(10, reading(1, 4, 5)), many(10, reading(2, 6, 7)), many(10, reading(3, 8, 10)), many(10, reading(11, 12, 13)))...)
	g.pass(5)
	ordered := g.ordered("a")
	kept := map[uint64]uint64{4: 1, 6: 2, 8: 3, 12: 11}[slices.Min(append(ordered, 99))]
	if len(ordered) != 2 || g.ranks["a"][kept] != NeededSoon {
		t.Errorf("ordered %v, with ranks %v", ordered, g.ranks["a"])
	}
}

func TestAFrugalLinkTakesTheJobThatLetsMostGo(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a", 1, 2, 3)
	g.spend("a", 9)
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	// File 4 lets far more work start, but then it and file 3 must stay for the jobs that still lack 6. File 5 finishes with three files.
	g.submit(Task{User: "u"}, slices.Concat(many(20, reading(3, 4)), many(20, reading(3, 4, 6, 7, 8, 10)), many(2, reading(1, 2, 5)))...)
	if g.pass(5); !slices.Equal(g.ordered("a"), []uint64{5}) {
		t.Error("file 5 did not come first")
	}
}

// stream opens a task whose jobs have been seen to read a fifth of their inputs, and to miss little of that.
func (g *rig) stream(jobs ...Job) {
	id := g.submit(Task{User: "u", Streams: true}, jobs...)
	g.tasks[id].Appetite = state.Appetite{Read: 20, Of: 100, Missed: 1, Lacked: 100}
}

func TestAStreamingJobRunsThoughWhatIsHeldOfItsInputsFillsTheCache(t *testing.T) {
	g := newRig(t, Config{Links: map[string]float64{"a": gib}})
	g.cramp("a", 2, 1, 2)
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.stream(reading(1, 2, 3))
	if bound := g.pass(10); len(bound) != 1 {
		t.Errorf("bound %v", bound)
	}
}

func TestStreamingJobsGetRoomForAllThatTheyRead(t *testing.T) {
	g := newRig(t, Config{Links: map[string]float64{"a": gib}})
	g.cramp("a", 1)
	g.join(Machine{Resources: Resources{Cores: 8}, Region: "a"})
	g.stream(reading(1), reading(2), reading(3), reading(4), reading(5), reading(6))
	if bound := g.pass(10); len(bound) != 3 {
		t.Errorf("%d jobs were bound in room for one file, and each may fetch 30%% of one", len(bound))
	}
	g.audit()
}

// oversized submits streaming jobs that each read one file, which is larger than the only cache, and binds the first.
func (g *rig) oversized(files ...uint64) AttemptID {
	g.hold("a")
	g.SetTraffic("a", Traffic{Capacity: gib * 2 / 5})
	g.join(Machine{Resources: Resources{Cores: 8}, Region: "a"})
	var jobs []Job
	for _, f := range files {
		jobs = append(jobs, reading(f))
	}
	g.submit(Task{User: "u", Streams: true}, jobs...)
	bound := g.pass(5)
	if len(bound) != 1 {
		g.t.Fatalf("before any job has shown what it reads, bound %v", bound)
	}
	return bound[0].ID
}

func TestRoomForAnOversizedInputIsGivenBackOnceItsJobIsSeenToReadLittle(t *testing.T) {
	for _, files := range [][]uint64{{1, 1, 1, 1, 1, 1}, {1, 2, 3, 4, 5, 6}} {
		g := newRig(t, Config{Links: map[string]float64{"a": gib}})
		g.Observe(g.oversized(files...), Usage{Computed: 1e6, Read: 10})
		if bound := g.pass(10); len(bound) != 5 || g.ranks["a"][1] != Pinned {
			t.Errorf("with the files %v, %d more jobs were bound, with ranks %v", files, len(bound), g.ranks["a"])
		}
		g.audit()
	}
}

func TestAnOversizedInputPassesThroughOnceItsJobIsSeenToReadItAll(t *testing.T) {
	g := newRig(t, Config{Links: map[string]float64{"a": 1000 * gib}})
	g.Observe(g.oversized(1, 2, 3, 4, 5, 6), Usage{Computed: 1e6, Read: gib})
	if bound := g.pass(10); len(bound) == 0 || len(bound) > 3 {
		t.Errorf("%d more jobs were bound, and a region has three places for them", len(bound))
	}
	g.audit()
}

func TestANewLeaderGivesBackTheRoomOfJobsThatShareAnOversizedInput(t *testing.T) {
	g := newRig(t, Config{Links: map[string]float64{"a": gib}})
	g.hold("a", 2)
	g.SetTraffic("a", Traffic{Capacity: 2 * gib})
	pilot, task := g.join(Machine{Resources: Resources{Cores: 8}, Region: "a"}), g.submit(Task{User: "u", Streams: true}, reading(2))
	job := reading(1)
	job.Inputs[0].Size = 5 * gib
	for n := range uint32(2) {
		job.ID.Task, job.ID.Job, job.ID.Attempt, job.End = task, 10+n, 1, 1
		g.Adopt(pilot, g.tasks[task].Task, job, 0)
	}
	for _, id := range slices.Collect(maps.Keys(g.runs)) {
		g.Observe(id, Usage{Computed: 1e6, Read: 10})
	}
	if bound := g.pass(10); len(bound) != 1 {
		t.Errorf("bound %v", bound)
	}
}

func TestASecondCopyIsNotEvictedFirstWhileItIsBeingCompleted(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a", 1, 2, 3)
	g.hold("b", 1, 9)
	g.hold("c", 9)
	for _, region := range []string{"a", "b"} {
		g.join(Machine{Resources: Resources{Cores: 1}, Region: region})
	}
	g.submit(Task{User: "u"}, many(30, reading(1, 2, 3))...)
	if g.pass(5); g.ranks["b"][1] == HeldElsewhere || g.ranks["b"][9] != HeldElsewhere {
		t.Errorf("the ranks are %v", g.ranks["b"])
	}
}

func TestAWideJobStartsThoughTheCachesWereFullWhenItsPilotEmptied(t *testing.T) {
	g := newRig(t, Config{})
	g.hold("a", 1, 2, 3)
	pinnable := func(files int64) { g.SetTraffic("a", Traffic{Capacity: 9 * gib, Pinnable: files*gib + gib/2}) }
	pinnable(3)
	g.join(Machine{Resources: Resources{Cores: 2}, Region: "a"})
	g.submit(Task{User: "u"}, Job{})
	g.match()
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Tags: []string{"other"}})
	narrow, wide := reading(1, 2), reading(3)
	narrow.Needs.Tags, wide.Needs.Cores = []string{"other"}, 2
	g.submit(Task{User: "u"}, narrow)
	g.match()
	g.submit(Task{User: "v"}, wide)
	if g.pass(3); g.state.Window[0].Reserved == nil {
		t.Fatal("no pilot makes room")
	}
	pinnable(2)
	for want := range 2 {
		g.finish(1)
		if bound := g.pass(10); len(bound) != want {
			t.Fatalf("after %d jobs, bound %v", want+1, bound)
		}
	}
}
