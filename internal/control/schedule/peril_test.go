package schedule

import (
	"slices"
	"testing"

	"example.org/tess/internal/control/schedule/state"
)

// perilous is a grid of 40 machines of four cores at two sites, with a queue of short jobs that lasts about 10,000 s.
type perilous struct {
	*rig
	sites map[uint64]string // by pilot
	began map[AttemptID]float64
}

const shortS = 400

func newPerilous(t *testing.T, class func(site string) string) perilous {
	g := perilous{newRig(t, Config{}), map[uint64]string{}, map[AttemptID]float64{}}
	for i := range 40 {
		site := []string{"east", "west"}[i%2]
		g.sites[g.join(Machine{Region: "r", Site: site, Class: class(site), Resources: Resources{Cores: 4}})] = site
	}
	return g
}

func bySite(site string) string { return site }

func (g perilous) queue(users, jobs int) (tasks []uint64) {
	for u := range users {
		tasks = append(tasks, g.submit(Task{User: string(rune('a' + u))}, many(jobs, Job{Estimate: shortS, Saves: true})...))
	}
	return tasks
}

// run goes on for so long, and ends the short tasks' jobs as they fall due. It returns the races that began.
func (g perilous) run(seconds float64, short []uint64) (races []Race) {
	for end := g.state.Now + seconds; g.state.Now < end; {
		g.Advance(g.state.Now + 50)
		g.running = slices.DeleteFunc(g.running, func(b Binding) bool {
			if _, known := g.began[b.ID]; !known {
				g.began[b.ID] = g.state.Now - float64(b.ID.Job%7)*50
			}
			done := slices.Contains(short, b.ID.Task) && g.state.Now-g.began[b.ID] >= shortS
			if done {
				g.End(b.ID, &Usage{Computed: shortS})
			}
			return done
		})
		races = append(races, g.Claims(nextAttempt)...)
		g.match()
		races = append(races, g.Remedies(nextAttempt).Races...)
	}
	return races
}

func TestALongJobIsInsuredOnlyIfItWouldLoseAllWithItsSite(t *testing.T) {
	for name, c := range map[string]struct {
		task          Task
		job           Job
		oneClass      bool
		calm, insured bool
	}{
		"it cannot save":              {insured: true},
		"no machine has been lost":    {calm: true},
		"it has checkpoints":          {job: Job{Saves: true}},
		"its image is tied to a site": {task: autoSaved(), insured: true},
		"its image is not":            {task: autoSaved(), oneClass: true},
	} {
		g := newPerilous(t, func(site string) string { return map[bool]string{false: site, true: "all"}[c.oneClass] })
		c.task.User, c.job.Estimate = "long", 9000
		g.submit(c.task, c.job)
		long, short := g.match()[0], g.queue(1, 4000)
		if !c.calm {
			g.Reclaimed("east")
		}
		if c.task.Saving.Images {
			g.SetMovable(long.ID, 0)
			g.Observe(long.ID, Usage{})
		}
		if early := g.run(1500, short); len(early) > 0 {
			t.Errorf("%s: before it has proved long: %v", name, early)
		}
		races := g.run(2500, short)
		if insured := len(races) == 1 && races[0].Of == long.ID && g.sites[races[0].Pilot] != g.sites[long.Pilot]; insured != c.insured || len(races) > 1 {
			t.Errorf("%s: %v", name, races)
		} else if insured && (g.runs[races[0].ID] == nil || g.state.MayLeave(g.runs[long.ID])) {
			t.Errorf("%s: the racer has given way, or its rival may have to", name)
		}
	}
}

func TestAnOutlierOnAReclaimableMachineIsInsuredThoughNoSlotIsIdle(t *testing.T) {
	g := newPerilous(t, bySite)
	short := g.queue(1, 6000)
	g.run(shortS, short)
	spot := g.join(Machine{Region: "r", Site: "spot", Reclaimable: true, Resources: Resources{Cores: 1}})
	id := AttemptID{JobID: JobID{Task: 1000}, Attempt: 1}
	g.Adopt(spot, Task{ID: 1000, User: "long", Jobs: 1}, Job{ID: id, Estimate: shortS, Share: 1}, 0)
	if races := g.run(4500, short); len(races) != 1 || races[0].Of != id || g.runs[races[0].ID] == nil || !g.runs[races[0].ID].Keeps {
		t.Errorf("races: %v", races)
	}
}

func TestAHeavyUsersJobsGoFirstOnceThoseThatRunHaveProvedLong(t *testing.T) {
	g := newPerilous(t, bySite)
	heavy := g.submit(Task{User: "heavy"}, many(125, Job{Saves: true})...)
	first := g.match()
	for _, b := range first[100:] { // as if they had not been submitted yet
		g.End(b.ID, nil)
	}
	g.running = first[:100]
	short := g.queue(20, 165)
	g.run(5000, short)
	for _, b := range first[:100] {
		g.Observe(b.ID, Usage{Computed: 5000})
	}
	for _, b := range first[100:] {
		b.ID.Attempt++
		g.waiting[b.ID.JobID] = Job{ID: b.ID, Saves: true}
		g.Offer(g.waiting[b.ID.JobID])
	}
	for u := range 5 { // whose turns are next
		g.submit(Task{User: string(rune('A' + u))}, many(state.SmallTask+1, Job{Estimate: shortS / 10, Saves: true})...)
	}
	if g.run(shortS, short); len(g.tasks[heavy].Waiting) > 0 {
		t.Errorf("%d still wait", len(g.tasks[heavy].Waiting))
	}
}

func TestAWideJobInPerilReservesOnlyAMachineThatWillSoonHaveRoom(t *testing.T) {
	g := newPerilous(t, bySite)
	for pilot := range uint64(36) { // each gets a job that will not end
		id := AttemptID{JobID: JobID{Task: 1000, Job: uint32(pilot)}, Attempt: 1}
		g.Adopt(pilot+1, Task{ID: 1000, User: "stuck", Jobs: 36}, Job{ID: id, Estimate: 8000, Share: 1}, 0)
	}
	short := g.queue(1, 2000)
	g.run(1000, short)
	wide := g.submit(Task{User: "wide"}, many(state.SmallTask+1, Job{Estimate: 8000, Saves: true, Needs: Needs{Resources: Resources{Cores: 4}}})...)
	g.run(2*shortS, short)
	if begun := g.tasks[wide].Begun; begun != 4 {
		t.Errorf("%d have started", begun)
	}
	for _, j := range g.tasks[wide].Waiting {
		if p := j.Reserved; p != nil && p.ID <= 36 {
			t.Fatalf("pilot %d stands idle beside a job that has hours left", p.ID)
		}
	}
}

// Both tasks' jobs may be long. Those of one more likely are, and those of the other are nearly ready.
func TestLinksThatAreTheLimitGoByPeril(t *testing.T) {
	for _, weight := range []float64{0, DefaultWeights().Peril} {
		g := newLinked(t, links(), 400)
		g.state.Weights.Peril = weight
		ready := cold(100, 30, 5000)
		for i := range ready {
			held := span(uint64(2000+10*i), uint64(2002+10*i))
			g.hold("a", held...)
			ready[i].Inputs = append(ready[i].Inputs, reading(held...).Inputs...)
		}
		g.submit(Task{User: "u"}, cold(1000, 300, 20)...)
		g.submit(Task{User: "v"}, ready...)
		g.submit(Task{User: "w"}, cold(0, 30, 12000)...)
		scout := func(file uint64) bool { return file%100%8 == 0 }
		if landed := slices.DeleteFunc(g.carry("a", 12), scout); (slices.Max(landed) < 100) != (weight > 0) {
			t.Errorf("with a weight of %g, staged %v", weight, landed)
		}
	}
}

func TestAJobThatGivesUpItsImageIsStillKnownToBeLong(t *testing.T) {
	g := afterShortJobs(t)
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Class: "other"})
	g.submit(autoSaved(), Job{Saves: true, Image: "gone", Done: 40 * lease, Interrupted: 1})
	if _, b := g.startsAfter(); g.runs[b.ID].Left < 40*lease {
		t.Errorf("it is expected to take %.0f s", g.runs[b.ID].Left)
	}
}

func TestAJobInPerilLeavesASlowSiteWhileItsImageIsWorthLittle(t *testing.T) {
	for done, leaves := range map[float64]bool{300: true, 6000: false} {
		g := newPerilous(t, bySite)
		g.submit(Task{User: "teacher"}, many(1600, Job{Estimate: shortS})...)
		for bound := g.match(); len(bound) > 0; bound = g.match() {
			for _, b := range bound {
				g.End(b.ID, &Usage{Computed: map[string]float64{"east": 1.3 * shortS, "west": shortS / 1.3}[g.sites[b.Pilot]]})
			}
		}
		g.running = nil
		short := g.queue(1, 3000)
		g.run(1000, short)
		task := g.submit(autoSaved(), Job{Estimate: 16_000, Saves: true, Image: "east", Resume: "r", Done: done, Interrupted: 1})
		if g.match(); (g.state.ImageWait(g.tasks[task].Waiting[0]) == 0) != leaves {
			t.Errorf("after %g s it would wait %g s for its site", done, g.state.ImageWait(g.tasks[task].Waiting[0]))
		}
	}
}

// Bug 5762. It was posted as urgent however often the matcher sent it back as outranked, and Match never returned.
func TestAPreemptedJobInPerilYieldsToItsUsersHigherPriority(t *testing.T) {
	g := newPerilous(t, bySite)
	short := g.queue(1, 3000)
	g.run(1000, short)
	low := g.submit(Task{User: "u"}, Job{Estimate: 16_000, Saves: true, Interrupted: 1, Preempted: 1})
	g.submit(Task{User: "u", Priority: 5}, many(400, Job{Estimate: shortS})...)
	g.run(200, nil) // while no slot comes free
	if j := g.tasks[low].Waiting[0]; !g.state.InPeril(j) || !j.Outranked() {
		t.Fatalf("its peril is %g, and outranked is %v", j.Peril, j.Outranked())
	}
	if g.run(shortS, short); len(g.tasks[low].Waiting) == 0 {
		t.Error("it went first")
	}
}
