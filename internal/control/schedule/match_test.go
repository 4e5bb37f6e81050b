package schedule

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/tess/api/resource"

	"example.org/tess/internal/control/schedule/state"
	"example.org/tess/internal/platform/seedtest"
)

func eachPolicy(t *testing.T, test func(t *testing.T, g *rig)) {
	for _, policy := range Policies() {
		t.Run(policy, func(t *testing.T) { test(t, newRig(t, Config{Policy: policy})) })
	}
}

func TestWarmFirstTakesTheWarmestAndThenAny(t *testing.T) {
	g := newRig(t, Config{Policy: "warm-first"})
	g.hold("a", 1, 2)
	cold := g.submit(Task{User: "u"}, reading(8, 9))
	half := g.submit(Task{User: "u"}, reading(1, 9))
	warm := g.submit(Task{User: "v"}, reading(1, 2))
	p := g.join(Machine{Resources: Resources{Cores: 3}, Region: "a"})
	g.expect([2]uint64{warm, p}, [2]uint64{half, p}, [2]uint64{cold, p})
}

func TestAJobGoesToTheIdleRegionThatHoldsItsInputs(t *testing.T) {
	g := newRig(t, Config{Policy: "warm-first"})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	b := g.join(Machine{Resources: Resources{Cores: 1}, Region: "b"})
	g.hold("b", 1)
	g.expect()
	g.expect([2]uint64{g.submit(Task{User: "u"}, reading(1)), b})
}

func TestEachNeedRulesOutAPilot(t *testing.T) {
	needs := Needs{Resources: Resources{Cores: 2, Memory: 4 * gib, Disk: 9 * gib}, Time: 500, Tags: []string{"gpu", "el9"}}
	good := Machine{Resources: Resources{Cores: 2, Memory: 4 * gib, Disk: 9 * gib}, Region: "a", Deadline: 600, Tags: []string{"el9", "x", "gpu"}}
	eachPolicy(t, func(t *testing.T, g *rig) {
		g.hold("a")
		task := g.submit(Task{User: "u"}, Job{Needs: needs})
		for _, spoil := range []func(*Machine){
			func(m *Machine) { m.Cores-- },
			func(m *Machine) { m.Memory-- },
			func(m *Machine) { m.Disk-- },
			func(m *Machine) { m.Deadline = 400 },
			func(m *Machine) { m.Tags = m.Tags[:2] },
			func(m *Machine) { m.OneUser, m.User = true, "v" },
		} {
			m := good
			spoil(&m)
			g.join(m)
			g.expect()
		}
		w := g.Explain(g.waiting[JobID{Task: task, Job: 0}])
		if w.Fit != 0 || [...]int{w.Lack[resource.Cores], w.Lack[resource.Memory], w.Lack[resource.Disk], w.LackTime, w.LackTags, w.OtherUser} != [...]int{1, 1, 1, 1, 1, 1} {
			t.Errorf("explained as %+v", w)
		}
		g.expect([2]uint64{task, g.join(good)})
	})
}

func TestJobsThatFitNoPilotStayOutOfTheWindow(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		p := g.join(Machine{Resources: Resources{Cores: 1, Memory: gib}, Region: "a"})
		parked := g.submit(Task{User: "u"}, many(100_000, Job{Needs: Needs{Resources: Resources{Memory: 9 * gib}}})...)
		g.expect([2]uint64{g.submit(Task{User: "u"}, Job{}), p})
		if g.reads != 1 {
			t.Errorf("read %d jobs to bind one", g.reads)
		}
		g.expect([2]uint64{parked, g.join(Machine{Resources: Resources{Cores: 1, Memory: 9 * gib}, Region: "a"})})
		if len(g.state.Window) > defaultWindow+chunk {
			t.Errorf("the window holds %d jobs", len(g.state.Window))
		}
	})
}

func TestASmallTaskOvertakesItsUsersFullWindow(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		p := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		g.submit(Task{User: "u"}, many(2*defaultWindow, Job{})...)
		g.match()
		small := g.submit(Task{User: "u"}, Job{})
		g.finish(10)
		g.expect([2]uint64{small, p})
	})
}

func TestSlotTimeFollowsWeights(t *testing.T) {
	for _, policy := range Policies() {
		g := newRig(t, Config{Policy: policy, Window: 400, GroupWeights: map[string]float64{"higgs": 4}})
		g.join(Machine{Resources: Resources{Cores: 60}, Region: "a"})
		lengths := map[uint64]float64{}
		for i, user := range []Task{{User: "short"}, {User: "long"}, {User: "h1", Group: "higgs"}, {User: "h2", Group: "higgs"}} {
			length := 100 * float64(1+i%2*3)
			lengths[g.submit(user, many(6000, Job{Saves: true, Estimate: length})...)] = length
		}
		used, ends := map[uint64]float64{}, map[AttemptID]float64{}
		for now := 10.0; now < 10_000; now += 10 {
			g.Advance(now)
			g.running = slices.DeleteFunc(g.running, func(b Binding) bool {
				if used[b.ID.Task] += 10; ends[b.ID] <= now {
					g.End(b.ID, &Usage{Computed: lengths[b.ID.Task]})
				}
				return ends[b.ID] <= now
			})
			for _, b := range g.match() {
				ends[b.ID] = now + lengths[b.ID.Task]
			}
		}
		for i, task := range slices.Sorted(maps.Keys(used)) {
			if want := 100_000 * float64(1+i/2); math.Abs(used[task]/want-1) > 0.05 {
				t.Errorf("%s: user %d had %.0f slot-seconds, want %.0f", policy, i, used[task], want)
			}
		}
	}
}

func TestAUserRunsNoMoreThanTheLimit(t *testing.T) {
	g := newRig(t, Config{MaxRunning: 2})
	p := g.join(Machine{Resources: Resources{Cores: 8}, Region: "a"})
	task := g.submit(Task{User: "u"}, many(5, Job{})...)
	g.expect([2]uint64{task, p}, [2]uint64{task, p})
	g.finish(1)
	g.expect([2]uint64{task, p})
}

func TestNarrowJobsDoNotStarveAWideOne(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		g.join(Machine{Resources: Resources{Cores: 4}, Region: "a"})
		g.submit(Task{User: "narrow"}, many(1000, Job{Saves: true})...)
		g.match()
		wide := g.submit(Task{User: "wide"}, Job{Saves: true, Needs: Needs{Resources: Resources{Cores: 4}}})
		for range 16 { // one slot comes free at a time
			g.Advance(g.state.Now + 25)
			g.finish(100)
			if bound := g.match(); len(bound) > 0 && bound[0].ID.Task == wide {
				return
			}
		}
		t.Error("the wide job never started")
	})
}

func TestAnInterruptedJobWaitsBrieflyForItsCheckpointsRegion(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "home"})
		task := g.submit(Task{User: "u"}, Job{Saves: true}, Job{Saves: true})
		g.match()
		away := g.join(Machine{Resources: Resources{Cores: 1}, Region: "away"})
		g.Offer(Job{ID: AttemptID{JobID: JobID{Task: task, Job: 1}, Attempt: 2}, Saves: true, Resume: "home"})
		g.expect()
		if g.Due() > g.state.Now+2 {
			t.Fatalf("the wait lasts %g s", g.Due()-g.state.Now)
		}
		g.Advance(g.state.Now + 2)
		g.expect([2]uint64{task, away})
	})
}

// Bug 5305.
func TestAFailedJobDoesNotWaitForARegionWhoseMachinesItAvoids(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		bad := g.join(Machine{Resources: Resources{Cores: 1}, Region: "home"})
		away := g.join(Machine{Resources: Resources{Cores: 1}, Region: "away"})
		failed := Job{Saves: true, Resume: "home", Avoid: []Place{g.state.Pilots[bad].Machine.Place}}
		g.expect([2]uint64{g.submit(Task{User: "u"}, failed), away})
	})
}

func TestAFailedJobTriesAnotherMachineIfThereIsOne(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		bad := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		failed := Job{Avoid: []Place{g.state.Pilots[bad].Machine.Place}}
		g.expect([2]uint64{g.submit(Task{User: "u"}, failed), bad})
		g.finish(1)
		other := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		g.expect([2]uint64{g.submit(Task{User: "u"}, failed, failed), other})
	})
}

func TestAFailedJobGivesOtherMachinesTimeToBeHeard(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		bad := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		failed := Job{Avoid: []Place{g.state.Pilots[bad].Machine.Place}, AvoidsUntil: g.state.Now + lease}
		task := g.submit(Task{User: "u"}, failed)
		g.expect()
		g.Advance(g.state.Now + lease)
		g.expect([2]uint64{task, bad})
	})
}

func TestAFailedJobWaitsForAMachineThatHasJustLostTouch(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		bad := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		g.RemovePilot(g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"}))
		task := g.submit(Task{User: "u"}, Job{Avoid: []Place{g.state.Pilots[bad].Machine.Place}})
		g.expect()
		g.Advance(g.state.Now + 2*lease)
		g.expect([2]uint64{task, bad})
	})
}

func TestAFailedJobWaitsForAMachineWhoseCacheHasYetToBeHeard(t *testing.T) {
	for _, heard := range []bool{true, false} {
		g := newRig(t, Config{Links: links()})
		g.hold("a", 1)
		want, good := g.join(Machine{Resources: Resources{Cores: 8}, Region: "a"}), g.join(Machine{Resources: Resources{Cores: 1}, Region: "b"})
		failed := reading(1)
		failed.Avoid = []Place{g.state.Pilots[want].Machine.Place}
		task := g.submit(Task{User: "u"}, failed)
		g.expect()
		if heard {
			g.hold("b", 1)
			want = good
		} else {
			g.Advance(g.state.Now + 10*lease)
		}
		g.expect([2]uint64{task, want})
	}
}

func TestAJobRunsOnlyWhereItsSoftwareFitsButSharesThat(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		g.join(Machine{Resources: Resources{Cores: 2, Disk: 4 * gib}, Region: "a"})
		task := g.submit(Task{User: "u", Software: 10 * gib}, many(2, Job{Needs: Needs{Resources: Resources{Disk: gib}}})...)
		g.expect()
		large := g.join(Machine{Resources: Resources{Cores: 2, Disk: 12 * gib}, Region: "a"})
		g.expect([2]uint64{task, large}, [2]uint64{task, large})
	})
}

func TestAFailedJobDoesNotWaitForMachinesThatDoNotFitIt(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		only := g.join(Machine{Resources: Resources{Cores: 1, Disk: 10 * gib}, Region: "a"})
		g.join(Machine{Resources: Resources{Cores: 1, Disk: gib}, Region: "a"})
		g.join(Machine{Resources: Resources{Cores: 1, Disk: 10 * gib}, Region: "a", OneUser: true, User: "other"})
		failed := Job{Needs: Needs{Resources: Resources{Disk: 5 * gib}}, Avoid: []Place{g.state.Pilots[only].Machine.Place}}
		g.expect([2]uint64{g.submit(Task{User: "u"}, failed), only})
	})
}

func TestAFailedJobsInputsFollowItToAnotherRegionsMachine(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a", 1)
	g.hold("b")
	bad, good := g.join(Machine{Resources: Resources{Cores: 32}, Region: "a"}), g.join(Machine{Resources: Resources{Cores: 1}, Region: "b"})
	failed := reading(1)
	failed.Avoid = slices.Repeat([]Place{g.state.Pilots[bad].Machine.Place}, 2)
	task := g.submit(Task{User: "u"}, failed)
	g.expect()
	g.pass(2)
	g.hold("b", g.ordered("b")...)
	g.expect([2]uint64{task, good})
}

func TestALongJobThatCannotSaveKeepsOffReclaimableMachines(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		spot := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Reclaimable: true, Site: "cloud"})
		steady := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		for range 20 { // the site takes its machines back within minutes
			g.Reclaimed("cloud")
		}
		task := g.submit(Task{User: "u"}, many(2, Job{Estimate: 7200})...)
		g.expect([2]uint64{task, steady})
		g.Advance(g.state.Now + lease)
		g.expect()
		g.RemovePilot(steady)
		g.Advance(g.state.Now + lease)
		g.expect([2]uint64{task, spot})
	})
}

func TestAJobThatCannotSaveRisksAReclaimOnlyIfWaitingWouldCostMore(t *testing.T) {
	g := newRig(t, Config{})
	spot := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Reclaimable: true})
	steady := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.expect([2]uint64{g.submit(Task{User: "u"}, Job{Estimate: 1800}), steady})
	g.expect([2]uint64{g.submit(Task{User: "u"}, Job{Estimate: 1800}), spot})
}

func TestFactoriesShareTheWorkThatFitsTheirPilots(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		g.submit(Task{User: "u"}, many(40, Job{Needs: Needs{Resources: Resources{Memory: 2 * gib}}})...)
		g.submit(Task{User: "u"}, many(99, Job{Needs: Needs{Resources: Resources{Memory: 9 * gib}}})...)
		m := Machine{Resources: Resources{Cores: 8, Memory: 8 * gib}, Region: "a"}
		g.SetSupply("f", m, 100)
		alone := g.Wanted("f", m, state.Never)
		g.SetSupply("g", m, 3)
		if shared, capped := g.Wanted("f", m, state.Never), g.Wanted("g", m, state.Never); alone != 10 || shared != 5 || capped != 3 {
			t.Errorf("wanted %d pilots alone, %d beside another factory, and %d of its 3", alone, shared, capped)
		}
		g.expect()
	})
}

// churn does random things to a scheduler, checking it after each, and returns what it decided.
func churn(t *testing.T, policy string, seed uint64) (decided []string) {
	rng := rand.New(rand.NewPCG(seed, 0))
	g := newRig(t, Config{Policy: policy, Window: 60})
	region := func() string { return fmt.Sprint("r", rng.IntN(3)) }
	var pilots []uint64
	for range 600 {
		switch rng.IntN(9) {
		case 0:
			needs := Needs{Resources: Resources{Cores: 1 + rng.IntN(3), Memory: int64(rng.IntN(5))}, Tags: []string{"a"}[:rng.IntN(4)/3]}
			jobs := make([]Job, 1+rng.IntN(30))
			for i := range jobs {
				jobs[i] = reading(rng.Uint64N(20), rng.Uint64N(20))
				jobs[i].Needs, jobs[i].Saves = needs, rng.IntN(5) > 0
				jobs[i].Needs.Disk = int64(rng.IntN(5))
			}
			g.submit(Task{User: fmt.Sprint("u", rng.IntN(12)), Streams: rng.IntN(4) == 0}, jobs...)
			g.SetColumns(g.nextID-rng.Uint64N(3), Columns{ID: rng.Uint64N(4), Names: []string{"a", "b", "c"}[rng.IntN(3):]})
			g.Measured(rng.Uint64N(4), rng.Int64N(gib), gib)
		case 1:
			pilots = append(pilots, g.join(Machine{
				Region: region(), Resources: Resources{Cores: 1 + rng.IntN(4), Memory: int64(rng.IntN(9)), Disk: int64(rng.IntN(9))},
				Tags: []string{"a"}[:rng.IntN(2)], Reclaimable: rng.IntN(2) == 0,
			}))
		case 2:
			if len(pilots) > 8 {
				g.RemovePilot(pilots[rng.IntN(len(pilots))])
			}
		case 3, 4:
			r := region()
			g.hold(r)
			some := Held{Selections: []uint64{1 + rng.Uint64N(3), 4}[rng.IntN(3):], Bytes: rng.Int64N(gib)}
			g.SetHeld(r, rng.Uint64N(20), []Held{{}, {Parts: Whole}, {Parts: Whole}, {Parts: rng.Uint64()}, some, some}[rng.IntN(6)])
		case 5:
			if task := rng.Uint64N(g.nextID + 1); rng.IntN(3) == 0 {
				g.CloseTask(task)
				maps.DeleteFunc(g.waiting, func(id JobID, _ Job) bool { return id.Task == task })
			} else if rng.IntN(8) == 0 {
				g.RemoveCache(region())
			}
		default:
			if len(g.running) > 0 {
				g.finish(500)
				g.allSaved()
			}
		}
		g.Advance(g.state.Now + 10*rng.Float64())
		decided = append(decided, fmt.Sprint(g.match()), fmt.Sprint(g.orders))
		g.orders = nil
		g.audit()
	}
	return decided
}

func TestRandomHistoriesKeepTheIndexesRightAndRepeatExactly(t *testing.T) {
	for _, policy := range Policies() {
		for seed := range seedtest.Count(8) {
			t.Run(fmt.Sprint(policy, "/", seed), func(t *testing.T) {
				if !slices.Equal(churn(t, policy, seed), churn(t, policy, seed)) {
					t.Error("the same history gave other decisions")
				}
			})
		}
	}
}

// BenchmarkMatch ends and starts one job at a time, under 400,000 jobs of 4,000 users and 500 shapes.
func BenchmarkMatch(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 0))
	g := newRig(b, Config{})
	for f := range uint64(100_000) {
		g.hold(fmt.Sprint("r", f/100%12), f)
	}
	for i := range 20_000 {
		g.join(Machine{Resources: Resources{Cores: 1, Memory: 1000}, Region: fmt.Sprint("r", i%12)})
	}
	for len(g.waiting) < 400_000+b.N {
		jobs, first := make([]Job, 50), rng.Uint64N(1000)*100
		needs := Needs{Resources: Resources{Cores: 1, Memory: int64(rng.IntN(500))}}
		for i := range jobs {
			jobs[i] = reading(first+2*uint64(i), first+2*uint64(i)+1)
			jobs[i].Needs = needs
		}
		g.submit(Task{User: fmt.Sprint("u", rng.IntN(4000))}, jobs...)
	}
	g.match()
	b.ResetTimer()
	for range b.N {
		g.Advance(g.state.Now + 1e-4)
		g.finish(1000)
		g.match()
	}
}

func TestAMachineWhoseNetworkIsFullGetsWorkLast(t *testing.T) {
	g := newRig(t, Config{})
	full, free := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"}), g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.SetCongested(full, true)
	g.expect([2]uint64{g.submit(Task{User: "u"}, Job{}), free})
	g.expect([2]uint64{g.submit(Task{User: "u"}, Job{}), full})
}

func TestTheWindowIsBoundedByInputsToo(t *testing.T) {
	g := newRig(t, Config{Window: 100})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	files := make([]uint64, 500)
	for i := range files {
		files[i] = uint64(i)
	}
	g.submit(Task{User: "u"}, many(100, reading(files...))...)
	g.match()
	if n := len(g.state.Window); n == 0 || n > 10 {
		t.Errorf("the window holds %d jobs of 500 inputs", n)
	}
}

func TestALargeTaskSendsScoutsBeforeItsTurn(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.submit(Task{User: "heavy"}, Job{Saves: true, Estimate: 5000})
	g.match()
	g.Advance(5000)
	g.End(g.running[0].ID, nil)
	g.submit(Task{User: "other"}, many(20, Job{Saves: true, Estimate: 100})...)
	large := g.submit(Task{User: "heavy"}, many(400, Job{Saves: true, Estimate: 100})...)
	g.join(Machine{Resources: Resources{Cores: 9}, Region: "a"})
	scouts := 0
	for _, b := range g.match() {
		if b.ID.Task == large {
			scouts++
		}
	}
	if scouts != 4 {
		t.Errorf("%d of its jobs have started", scouts)
	}
}

func TestWideJobsThatStartElsewhereDoNotKeepOneWaiting(t *testing.T) {
	g := newRig(t, Config{Links: map[string]float64{"a": 1, "b": 1}})
	g.hold("a", 1)
	g.hold("b", 2)
	g.join(Machine{Resources: Resources{Cores: 2}, Region: "a"})
	g.join(Machine{Resources: Resources{Cores: 2}, Region: "b"})
	narrow, wideA, wideB := reading(1), reading(1), reading(2)
	narrow.Estimate, wideA.Estimate, wideB.Estimate, wideA.Needs.Cores, wideB.Needs.Cores = 10, 10, 10, 2, 2
	g.submit(Task{User: "u"}, many(3000, narrow)...)
	g.submit(Task{User: "v"}, many(1500, wideB)...)
	g.match()
	wide := g.submit(Task{User: "w"}, many(1500, wideA)...)
	for range 60 {
		g.finish(10)
		if slices.ContainsFunc(g.pass(3), func(b Binding) bool { return b.ID.Task == wide }) {
			return
		}
	}
	t.Error("none of the wide jobs in region a has started")
}
