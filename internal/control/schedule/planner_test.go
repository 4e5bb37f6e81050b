package schedule

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"example.org/tess/internal/control/schedule/staging"
)

// links caps each region's link at a file a minute.
func links() map[string]float64 {
	return map[string]float64{"a": gib / 60, "b": gib / 60, "c": gib / 60}
}

// pass lets time go by, in steps short enough for the sweep to go round, and returns what was bound.
func (g *rig) pass(seconds float64) (bound []Binding) {
	for end := g.state.Now + seconds; g.state.Now < end; {
		g.Advance(g.state.Now + 1)
		bound = append(bound, g.match()...)
	}
	return bound
}

// ordered returns the files that a region has been told to stage since the last call, and forgets all orders for it.
func (g *rig) ordered(region string) (files []uint64) {
	g.orders = slices.DeleteFunc(g.orders, func(o Orders) bool {
		for _, st := range o.Stage {
			if o.Region == region {
				files = append(files, st.File)
			}
		}
		return o.Region == region
	})
	return files
}

// carry lands n of a region's orders, one a minute, and returns their files.
func (g *rig) carry(region string, n int) (landed []uint64) {
	g.t.Helper()
	var queue []uint64
	for len(landed) < n {
		g.pass(2)
		if queue = append(queue, g.ordered(region)...); len(queue) == 0 {
			g.t.Fatalf("region %s was told to stage only %v", region, landed)
		}
		for part := 1; part <= 32; part++ {
			g.Advance(g.state.Now + 1.8)
			g.match()
			g.SetWarmth(region, queue[0], Whole>>(64-2*part))
			g.SetTraffic(region, Traffic{Capacity: g.state.Caches[region].Capacity, Fetched: gib / 32})
		}
		landed, queue = append(landed, queue[0]), queue[1:]
	}
	return landed
}

func TestAColdJobIsStagedInOneRegionAndBoundOnlyOnceItIsThere(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a", 1)
	g.hold("b")
	a := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "b"})
	task := g.submit(Task{User: "u"}, reading(1, 2))
	if bound := g.match(); len(bound) > 0 {
		t.Fatalf("bound %v before its data", bound)
	}
	if w := g.Explain(g.waiting[JobID{Task: task, Job: 0}]); w.Data != DataOnOrder || w.Region != "a" || w.Missing != gib || w.Arrival < 30 || w.Arrival > 120 {
		t.Errorf("explained as %+v", w)
	}
	g.pass(3)
	if a, b := g.ordered("a"), g.ordered("b"); !slices.Equal(a, []uint64{2}) || len(b) > 0 {
		t.Fatalf("staged %v in a and %v in b", a, b)
	}
	g.hold("a", 2)
	g.expect([2]uint64{task, a})
}

func TestALinkTakesTheDensestFilesAndStaysWithTheirNeighbours(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 100}, Region: "a"})
	var sparse, dense []Job
	for f := range uint64(30) {
		sparse = append(sparse, reading(100+f))
		dense = append(dense, many(20, reading(f, f+1, f+2))...)
	}
	g.submit(Task{User: "u"}, sparse...)
	g.submit(Task{User: "v"}, dense...)
	landed := g.carry("a", 6)
	if slices.Max(landed)-slices.Min(landed) != 5 || slices.Max(landed) >= 100 {
		t.Errorf("staged %v", landed)
	}
}

func TestWorkIsCopiedToARegionThatWouldRunDry(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a", 1, 2)
	g.hold("b")
	g.join(Machine{Resources: Resources{Cores: 2}, Region: "a"})
	b := g.join(Machine{Resources: Resources{Cores: 2}, Region: "b"})
	g.submit(Task{User: "u"}, many(30, reading(1))...)
	g.submit(Task{User: "u"}, many(200, reading(2))...)
	if landed := g.carry("b", 1); landed[0] != 2 {
		t.Errorf("copied file %d", landed[0])
	}
	if g.match(); g.running[len(g.running)-1].Pilot != b {
		t.Errorf("running: %v", g.running)
	}
}

func TestARegionRunsFirstWhatIsReadyNowhereElse(t *testing.T) {
	g := newRig(t, Config{Links: map[string]float64{"a": 1000, "b": 1000}})
	g.hold("a", 1, 2)
	g.cramp("b", 1, 1)
	g.submit(Task{User: "u"}, many(100, reading(1))...)
	only := g.submit(Task{User: "u"}, many(100, reading(2))...)
	a := g.join(Machine{Resources: Resources{Cores: 2}, Region: "a"})
	g.join(Machine{Resources: Resources{Cores: 2}, Region: "b"})
	g.pass(5)
	for range 20 {
		g.finish(1000)
		if b := g.pass(1)[0]; b.Pilot == a && b.ID.Task != only {
			t.Fatal("region a took a job that b could run")
		}
	}
}

func TestDataGoesWhereAPilotFitsTheJob(t *testing.T) {
	for name, needs := range map[string]Needs{"memory": {Resources: Resources{Memory: 2}}, "disk": {Resources: Resources{Disk: 2}}, "time": {Time: 5000}} {
		g := newRig(t, Config{Links: links()})
		g.hold("a", 1)
		g.hold("b")
		g.join(Machine{Resources: Resources{Cores: 8, Memory: 1, Disk: 1}, Region: "a", Deadline: 1000})
		g.join(Machine{Resources: Resources{Cores: 1, Memory: 2, Disk: 2}, Region: "b"})
		j := reading(1)
		j.Needs = needs
		g.submit(Task{User: "u"}, j)
		if g.carry("b", 1); len(g.match()) != 1 {
			t.Errorf("a job with more %s than its data's region has did not start", name)
		}
	}
}

func TestASmallTaskGetsTheLinkBeforeMoreValuableFiles(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 10}, Region: "a"})
	var hot []Job
	for f := range uint64(50) {
		hot = append(hot, many(50, reading(f))...)
	}
	g.submit(Task{User: "heavy"}, hot...)
	g.carry("a", 2)
	g.submit(Task{User: "light"}, reading(99))
	if landed := g.carry("a", 2); !slices.Contains(landed, 99) {
		t.Errorf("staged %v", landed)
	}
}

func TestWorkOfLittleValueIsStagedAfterTheStatedWait(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.submit(Task{User: "other"}, Job{Saves: true, Estimate: 1000}) // since one of the others that never ended would show that they are long
	g.match()
	var hot, lone []Job
	for f := range uint64(40) {
		j := reading(f)
		j.Estimate = 30
		hot = append(hot, many(50, j)...)
		j = reading(100 + f)
		j.Estimate = 0.01
		lone = append(lone, j)
	}
	g.submit(Task{User: "light"}, lone...)
	g.submit(Task{User: "heavy"}, hot...)
	landed := g.carry("a", 12)
	if first := slices.IndexFunc(landed, func(f uint64) bool { return f >= 100 }); first < 7 || first > 11 {
		t.Errorf("staged %v, though the stated wait is eight files' time", landed)
	}
}

func TestSparseReadersRunWithoutStagingAsFarAsTheirMissesFit(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 1000}, Region: "a"})
	var jobs []Job
	for f := range uint64(1000) {
		jobs = append(jobs, reading(f))
	}
	g.submit(Task{User: "u", Streams: true}, jobs...)
	before := len(g.pass(5))
	for _, b := range g.running {
		g.End(b.ID, &Usage{Computed: 1000, Read: gib / 50, Missed: gib / 20})
	}
	// The link carries 1/60 of a file a second, and each job now asks for 1/20,000.
	after := len(g.pass(5))
	if staged := g.ordered("a"); len(staged) > 0 || before == 0 || after < 4*before || after > 20_000/60 {
		t.Errorf("staged %v, and started %d jobs before measuring and %d after", staged, before, after)
	}
}

func TestAJobLargerThanTheCachesStillRuns(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a")
	g.SetTraffic("a", Traffic{Capacity: 2 * gib})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.submit(Task{User: "u"}, reading(1, 2, 3))
	if bound := g.pass(2); len(bound) != 1 || len(g.ordered("a")) > 0 {
		t.Errorf("bound %v", bound)
	}
}

func TestCachesAreToldWhatToKeep(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a", 1, 2, 3, 4)
	g.hold("b", 4)
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.submit(Task{User: "u"}, reading(5))
	g.carry("a", 1)
	g.match()
	g.finish(1)
	g.submit(Task{User: "u"}, reading(1))
	g.match()
	g.submit(Task{User: "u"}, reading(2))
	g.pass(3)
	ranks := g.ranks["a"]
	ranks[3] = cmp.Or(ranks[3], Ordinary)
	if [...]Rank{ranks[1], ranks[2], ranks[3], ranks[4], ranks[5]} != [...]Rank{Pinned, NeededSoon, Ordinary, HeldElsewhere, ScannedOnce} {
		t.Errorf("ranks: %v", ranks)
	}
}

func TestWhatAJobThatIsReadyNowhereHasSoFarIsKept(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a", 1, 2)
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.submit(Task{User: "u"}, reading(1, 3, 4, 5))
	g.pass(3)
	if ranks := g.ranks["a"]; ranks[1] != NeededSoon || cmp.Or(ranks[2], Ordinary) != Ordinary || g.state.Window[0].Home != nil {
		t.Errorf("ranks: %v", ranks)
	}
}

func TestStagingGoesNoFurtherAheadThanTheCachesKeep(t *testing.T) {
	g := newRig(t, Config{})
	g.hold("a")
	g.SetTraffic("a", Traffic{Capacity: 10 * gib})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	var jobs []Job
	for f := range uint64(100) {
		jobs = append(jobs, reading(f))
	}
	g.submit(Task{User: "u"}, jobs...)
	staged := 0
	for range 100 {
		g.pass(1)
		files := g.ordered("a")
		g.hold("a", files...)
		staged += len(files)
	}
	if staged < 5 || staged > 10 {
		t.Errorf("staged %d files into room for 10", staged)
	}
}

func TestALinkGoesOnPastAnOriginThatSendsNothing(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.origin = func(f uint64) string { return []string{"down", "up"}[f/100] }
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 10}, Region: "a"})
	var jobs []Job
	for f := range uint64(50) {
		jobs = append(jobs, many(10, reading(f))...)
	}
	g.submit(Task{User: "u"}, append(jobs, reading(100))...)
	g.pass(10 * lease)
	if files := g.ordered("a"); !slices.Contains(files, 100) || len(files) > 2*staging.MaxStuck {
		t.Errorf("ordered %v", files)
	}
}

func TestLinksTakeTurnsAtAnOriginAndTheHungriestGoesFirst(t *testing.T) {
	g := newRig(t, Config{Links: links(), Egress: map[string]float64{"": gib / 60}})
	g.hold("a", 99)
	g.hold("b")
	g.join(Machine{Resources: Resources{Cores: 10, Memory: 10}, Region: "a"})
	g.join(Machine{Resources: Resources{Cores: 10}, Region: "b"})
	var jobs []Job
	for f := range uint64(20) {
		jobs = append(jobs, many(10, reading(f))...)
	}
	own := reading(99)
	own.Needs.Memory = 1 // or b would copy its file from a, and leave the origin free
	g.submit(Task{User: "u"}, many(200, own)...)
	g.match()
	g.submit(Task{User: "u"}, jobs...)
	if g.pass(5); len(g.ordered("a")) > 0 || len(g.ordered("b")) == 0 {
		t.Error("the region with work of its own drew on the origin")
	}
}

func TestALongJobStartsBeforeFairShareWouldLetIt(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 2}, Region: "a"})
	g.submit(Task{User: "heavy"}, Job{Saves: true, Estimate: 5000})
	g.match()
	g.Advance(5000)
	g.submit(Task{User: "other"}, many(100, Job{Saves: true, Estimate: 100})...)
	g.match()
	long := g.submit(Task{User: "heavy"}, slices.Concat([]Job{{Saves: true, Estimate: 6000}}, many(20, Job{Saves: true, Estimate: 1}))...)
	g.pass(3)
	g.End(g.running[0].ID, nil)
	if b := g.match()[0]; b.ID.JobID != (JobID{Task: long, Job: 0}) {
		t.Errorf("bound %v", b)
	}
}

func TestTheForecastLearnsWhatPredictsRunTimes(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	// A job takes 100 s a file, whatever its user says.
	spec := func(i int) Job {
		j := reading([]uint64{1, 2, 3, 4, 5, 6, 7}[:1+i%7]...)
		j.Estimate = []float64{10, 3000, 200}[i%3]
		return j
	}
	g.hold("a", 1, 2, 3, 4, 5, 6, 7)
	for i := range 200 {
		g.submit(Task{User: "u"}, spec(i))
		g.match()
		g.finish(100 * float64(1+i%7))
	}
	g.submit(Task{User: "u"}, Job{})
	g.match()
	task := g.submit(Task{User: "u"}, spec(6))
	g.match()
	if got := float64(g.tasks[task].Waiting[0].Length); math.Abs(got/700-1) > 0.15 {
		t.Errorf("expects %.0f s of seven files", got)
	}
}
