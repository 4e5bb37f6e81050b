package schedule

import (
	"slices"
	"testing"
)

func untried(n int, files ...uint64) []Job {
	j := reading(files...)
	j.Untried = true
	return many(n, j)
}

// stockedRig has two regions of one core, whose relays ask for stocks. Both hold file 1.
func stockedRig(t *testing.T) (g *rig, a, b uint64) {
	g = newRig(t, Config{})
	a, b = g.join(Machine{Resources: Resources{Cores: 1, Disk: gib << 10}, Region: "a"}), g.join(Machine{Resources: Resources{Cores: 1, Disk: gib << 10}, Region: "b"})
	for _, region := range []string{"a", "b"} {
		g.hold(region, 1)
		g.Stocks().List(region)
	}
	return g, a, b
}

func (g *rig) letPass(leases int) (bound []Binding) {
	for range 4 * leases {
		g.Advance(g.state.Now + lease/4)
		bound = append(bound, g.match()...)
	}
	return bound
}

func TestAStockHasFourHoursOfJobsThatAreReadyThere(t *testing.T) {
	g, _, _ := stockedRig(t)
	warm := g.submit(Task{User: "u"}, untried(200, 1)...)
	g.match()
	g.submit(Task{User: "cold"}, untried(200, 2)...)
	g.submit(Task{User: "trivial"}, many(200, Job{Untried: true, Estimate: 0.01})...)
	g.submit(Task{User: "tried"}, many(200, reading(1))...)
	g.submit(Task{User: "software", Software: gib}, untried(200, 1)...)
	g.letPass(2)
	a, b := g.Stocks().List("a"), g.Stocks().List("b")
	for _, stock := range [][]JobID{a, b} {
		if len(stock) != 4*3600/1000+1 || slices.ContainsFunc(stock, func(id JobID) bool { return id.Task != warm }) {
			t.Errorf("a stock has %v", stock)
		}
	}
	if slices.ContainsFunc(a, func(id JobID) bool { return slices.Contains(b, id) }) {
		t.Errorf("the stocks %v and %v share a job", a, b)
	}
	g.SetWarmth("a", 1, 0)
	if left := g.Stocks().List("a"); len(left) > 0 {
		t.Errorf("%v are in stock without their input", left)
	}
}

func TestTheStockOfARegionThatIsAwayRunsLast(t *testing.T) {
	for _, returns := range []bool{false, true} {
		g, a, _ := stockedRig(t)
		task := g.submit(Task{User: "u"}, untried(40, 1)...)
		g.letPass(2)
		stock := g.Stocks().List("a")
		g.RemovePilot(a)
		g.Stocks().SetAway("a", true)
		g.letPass(6)
		if returns {
			g.Stocks().SetAway("a", false)
			if g.match(); len(g.state.Window) != 38 {
				t.Errorf("%d jobs are in the window once the region is back", len(g.state.Window))
			}
			continue
		}
		var order []JobID
		for len(g.running) > 0 {
			g.finish(1000)
			for _, b := range g.letPass(1) {
				order = append(order, b.ID.JobID)
			}
			if len(order) < 38 && !g.HasWaiting(task) {
				t.Fatal("the task looks forgotten")
			}
		}
		if first := slices.IndexFunc(order, func(id JobID) bool { return slices.Contains(stock, id) }); len(order) != 38 || first < 38-len(stock)-3 {
			t.Errorf("of %d jobs that ran, the one at %d was the first of the %d in stock", len(order), first, len(stock))
		}
		g.audit()
	}
}

func TestOnlyAJobThatIsExpectedToEndLastLeavesAStockEarly(t *testing.T) {
	g, a, _ := stockedRig(t)
	g.submit(Task{User: "other"}, many(30, reading(1))...)
	g.match()
	jobs := untried(30, 1)
	for i := range jobs {
		jobs[i].Region, jobs[i].Saves, jobs[i].Estimate = "a", false, 25_000
	}
	jobs[0].Estimate = 1e6
	g.RemovePilot(a)
	g.Stocks().SetAway("a", true)
	task := g.submit(Task{User: "u"}, jobs...)
	g.letPass(10)
	if long, usual := g.Stocks().SetAside(JobID{Task: task}), g.Stocks().SetAside(JobID{Task: task, Job: 1}); long || !usual {
		t.Errorf("the long job is set aside: %v; the others: %v", long, usual)
	}
}

func TestALongJobKeepsItsLeadInARegionThatIsAwayWhileThereIsOtherWork(t *testing.T) {
	for _, c := range []struct{ others, jobs, kept int }{{10, 30, 30}, {10, 1, 1}, {0, 1, 0}} {
		g, a, _ := stockedRig(t)
		g.RemovePilot(a)
		g.Stocks().SetAway("a", true)
		if c.others > 0 {
			g.submit(Task{User: "other"}, many(c.others, reading(1))...)
		}
		task := g.submit(Task{User: "u"}, many(c.jobs, Job{Region: "a", Estimate: 20_000, Interrupted: 1, Lost: []float64{10_000}})...)
		if g.letPass(30); g.tasks[task].Aside != c.kept {
			t.Errorf("beside %d other jobs, %d of %d are left to the region", c.others, g.tasks[task].Aside, c.jobs)
		}
	}
}

func TestAJobThatGoesFirstIsStockedWhileItWaits(t *testing.T) {
	g, _, _ := stockedRig(t)
	g.submit(Task{User: "u"}, untried(2, 1)...)
	g.match()
	task := g.submit(Task{User: "v"}, untried(1, 1)...)
	g.letPass(2)
	if len(g.state.Window) != 1 || !g.state.Window[0].Express {
		t.Fatal("the last job should be waiting, and go first")
	}
	if all := slices.Concat(g.Stocks().List("a"), g.Stocks().List("b")); !slices.Equal(all, []JobID{{Task: task}}) {
		t.Errorf("the stocks have %v", all)
	}
}

func TestASmallTaskDoesNotWaitForTheRegionThatHasItInStock(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		g, a, b := stockedRig(t)
		g.submit(Task{User: "u"}, untried(2, 1)...)
		g.match()
		jobs, away := untried(1, 1), "a"
		if newLeader {
			jobs[0].Region = away
			g.Stocks().SetAway(away, true)
		}
		urgent := g.submit(Task{User: "v"}, jobs...)
		if g.letPass(2); len(g.Stocks().List("b")) > 0 && !newLeader {
			a, away = b, "b"
		} else if len(g.Stocks().List("a")) == 0 && !newLeader {
			t.Fatal("the job is in no stock")
		}
		g.RemovePilot(a)
		g.Stocks().SetAway(away, true)
		g.submit(Task{User: "later"}, untried(60, 1)...)
		g.letPass(1)
		for len(g.running) > 0 {
			g.finish(1000)
		}
		if next := g.letPass(1); len(next) == 0 || next[0].ID.Task != urgent {
			t.Errorf("with a new leader %v, the other region went on with %v", newLeader, next)
		}
	}
}

// Bug 6402.
func TestJobsThatFitOnlyALostRegionKeepNoOthersAside(t *testing.T) {
	g, a, _ := stockedRig(t)
	there := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Tags: []string{"there"}})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "b"})
	g.submit(Task{User: "cy"}, many(4, Job{Estimate: 1e6, Saves: true})...)
	g.match()
	stuck := untried(22, 1)
	for i := range stuck {
		stuck[i].Needs.Tags = []string{"there"}
	}
	g.submit(Task{User: "ann"}, stuck[:4]...)
	g.submit(Task{User: "ann"}, stuck...)
	bobs := g.submit(Task{User: "bob"}, untried(40, 1)...)
	g.letPass(2)
	g.RemovePilot(a)
	g.RemovePilot(there)
	g.Stocks().SetAway("a", true)
	g.letPass(6)
	g.running = nil // those go on, so the night does not end
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "b"})
	for g.letPass(2); len(g.running) > 0; g.letPass(2) {
		g.finish(1000)
	}
	if g.HasWaiting(bobs) {
		t.Errorf("%d of bob's jobs wait beside an idle slot", g.Queued(bobs))
	}
}
