package schedule

import (
	"slices"
	"testing"
)

const day = 86400

func span(first, end uint64) (ids []uint64) {
	for id := first; id < end; id++ {
		ids = append(ids, id)
	}
	return ids
}

// idleRig has regions a and b, with a cache and a pilot each.
func idleRig(t *testing.T) *rig {
	g := newRig(t, Config{Links: map[string]float64{"a": gib, "b": gib}})
	for _, region := range []string{"a", "b"} {
		g.hold(region)
		g.join(Machine{Region: region, Resources: Resources{Cores: 8, Memory: 8 * gib, Disk: 100 * gib}})
	}
	return g
}

// readBefore has so many tasks read some files half a day ago.
func (g *rig) readBefore(tasks int, files []uint64) {
	for range tasks {
		g.nextID++
		g.Ahead().Used(g.nextID, reading(files...).Inputs, day/2)
	}
}

// idleFor lets time go by, and returns what was ordered in it. Each file lands at once unless it is absent.
func (g *rig) idleFor(seconds float64, absent ...uint64) map[string][]Stage {
	staged := map[string][]Stage{}
	for end := g.state.Now + seconds; g.state.Now < end; {
		g.orders = nil
		g.Advance(g.state.Now + 10)
		g.match()
		for _, o := range g.orders {
			for _, st := range o.Stage {
				if staged[o.Region] = append(staged[o.Region], st); !slices.Contains(absent, st.File) {
					g.hold(o.Region, st.File)
				}
			}
		}
	}
	return staged
}

func filesOf(stages []Stage) (ids []uint64) {
	for _, st := range stages {
		ids = append(ids, st.File)
	}
	return ids
}

func TestIdleLinksCopyWhatWasReadMostFirstAndThenRest(t *testing.T) {
	g := idleRig(t)
	seldom, often := span(0, 24), span(100, 124)
	g.hold("a", slices.Concat(seldom, often)...)
	g.readBefore(2, seldom)
	g.readBefore(9, often)
	staged := g.idleFor(day)
	if got := filesOf(staged["b"]); !slices.Equal(got, slices.Concat(often, seldom)) || len(staged["a"]) > 0 {
		t.Errorf("ordered %v", staged)
	}
	if slices.ContainsFunc(staged["b"], func(st Stage) bool { return st.From != "a" }) {
		t.Errorf("an origin was asked for what a region holds: %v", staged)
	}
}

func TestAYoungGridCopiesOnlyWhatItIsAskedFor(t *testing.T) {
	g := idleRig(t)
	g.hold("a", span(0, 24)...)
	g.Ahead().Used(1, reading(span(0, 24)...).Inputs, 0)
	g.Ahead().Added(reading(span(100, 124)...).Inputs, 24*gib, 0)
	g.Ahead().Asked(reading(200).Inputs, gib, 0)
	staged := g.idleFor(0.45 * day)
	if got := filesOf(slices.Concat(staged["a"], staged["b"])); !slices.Equal(got, []uint64{200, 200}) {
		t.Errorf("ordered %v", staged)
	}
	if staged := g.idleFor(day / 5); len(staged["a"]) != 24 || len(staged["b"]) != 48 {
		t.Errorf("once it had some history, it ordered %v", staged)
	}
}

func TestCopiesByDayGiveWayToAJobAtOnce(t *testing.T) {
	g := idleRig(t)
	g.RemoveCache("b")
	all := span(0, 24)
	g.Ahead().Asked(reading(all...).Inputs, 24*gib, 0)
	pending := filesOf(g.idleFor(10, all...)["a"])
	job := reading(500)
	job.Needs.Cores = 1
	g.orders = nil
	g.submit(Task{User: "u"}, job)
	g.match()
	var withdrawn, staged []uint64
	for _, o := range g.orders {
		withdrawn, staged = append(withdrawn, o.Unstage...), append(staged, filesOf(o.Stage)...)
	}
	if len(pending) == 0 || !slices.Equal(withdrawn, pending) || !slices.Equal(staged, []uint64{500}) {
		t.Fatalf("with %v on order, it withdrew %v and ordered %v", pending, withdrawn, staged)
	}
	g.hold("a", 500)
	if got := filesOf(g.idleFor(600)["a"]); !slices.Equal(got, all) {
		t.Errorf("afterwards it ordered %v", got)
	}
}

func TestASecondCopyDoesNotPushOutAnOnlyCopyThatIsInUse(t *testing.T) {
	g := idleRig(t)
	g.SetTraffic("a", Traffic{Capacity: 26 * gib})
	g.SetTraffic("b", Traffic{Capacity: 26 * gib})
	g.hold("a", span(0, 24)...)
	g.hold("b", span(100, 124)...)
	g.readBefore(80, span(0, 24))
	g.readBefore(4, span(100, 124))
	if staged := g.idleFor(day / 2); len(staged) > 0 {
		t.Errorf("ordered %v", staged)
	}
}

func TestAFullCacheIsToldToGiveUpItsLeastUsefulCopy(t *testing.T) {
	g := idleRig(t)
	shared := span(0, 24)
	g.readBefore(2, shared)
	for region, own := range map[string][]uint64{"a": span(100, 124), "b": span(200, 224)} {
		g.SetTraffic(region, Traffic{Capacity: 50 * gib})
		g.hold(region, slices.Concat(shared, own)...)
		g.readBefore(2, own)
	}
	g.idleFor(day / 10)
	if a, b := g.ranks["a"][0], g.ranks["b"][0]; (a == ScannedOnce) == (b == ScannedOnce) || g.ranks["a"][100] == ScannedOnce {
		t.Errorf("the two copies rank %v and %v; just one should go first", a, b)
	}
}

func TestFilesThatDoNotComeHoldUpNoOthers(t *testing.T) {
	g := idleRig(t)
	g.RemoveCache("b")
	gone, there := span(0, 24), span(100, 124)
	g.readBefore(9, gone)
	g.readBefore(2, there)
	got := filesOf(g.idleFor(day/5, gone...)["a"])
	if len(got) > 24+12 || len(got) <= 24 || !slices.Equal(got[len(got)-24:], there) {
		t.Errorf("ordered %v", got)
	}
}

func TestNewDatasetsCountForLittleWhereFewAreRead(t *testing.T) {
	for unread, first := range map[uint64]uint64{0: 100, 5000: 0} {
		g := idleRig(t)
		g.hold("a", span(0, 24)...)
		g.readBefore(5, span(0, 24))
		g.Ahead().Added(reading(span(1000, 1000+unread)...).Inputs, gib, 2*day)
		g.Ahead().Added(reading(span(100, 124)...).Inputs, 24*gib, 0)
		g.Ahead().Added(reading(span(200, 224)...).Inputs, 24*gib, 0)
		if got := filesOf(g.idleFor(day / 50)["b"]); len(got) == 0 || min(got[0], 100) != first {
			t.Errorf("with %d new files unread, it ordered %v", unread, got)
		}
	}
}

func TestARegionThatJoinsBetweenSurveysGetsCopiesToo(t *testing.T) {
	g := idleRig(t)
	g.hold("a", span(0, 24)...)
	g.readBefore(5, span(0, 24))
	g.idleFor(day / 40)
	g.hold("c")
	if got := filesOf(g.idleFor(day / 10)["c"]); !slices.Equal(got, span(0, 24)) {
		t.Errorf("ordered %v", got)
	}
}

func TestARequestOutlastsAPassingFault(t *testing.T) {
	all := span(0, 24)
	for name, fault := range map[string]func(*rig){
		"the origin stalls": func(g *rig) { g.idleFor(3*g.state.Config.Lease, all...) },
		"the origin is busy": func(g *rig) {
			g.SetTraffic("a", Traffic{Capacity: 500 * gib, Backlog: 50 * gib})
			g.idleFor(10, all...)
			g.SetTraffic("a", Traffic{Capacity: 500 * gib})
		},
	} {
		g := idleRig(t)
		g.Ahead().Asked(reading(all...).Inputs, 24*gib, 0)
		fault(g)
		if got := filesOf(g.idleFor(8 * g.state.Config.Lease)["b"]); !slices.Equal(got, all) {
			t.Errorf("after %s, it ordered %v", name, got)
		}
	}
}

func TestWhatWasFetchedForOneTaskIsNotCopiedAndGoesFirst(t *testing.T) {
	for tasks, kept := range map[int]bool{1: false, 2: true} {
		g, files := idleRig(t), span(1, 25)
		for range tasks {
			task := g.submit(Task{User: "u"}, many(2, reading(files...))...)
			for g.idleFor(600); len(g.running) > 0; {
				g.finish(100)
			}
			g.CloseTask(task)
			g.Ahead().Used(task, reading(files...).Inputs, 0)
		}
		home := g.state.Files[files[0]].Held[0].Cache.Name
		if staged := g.idleFor(day); len(staged) > 0 != kept || g.ranks[home][files[0]] == ScannedOnce == kept {
			t.Errorf("after %d tasks, idle links copied %v, and the rank is %v", tasks, staged, g.ranks[home][files[0]])
		}
	}
}

func TestWhatOneTaskReadIsNotFetchedAgainByDay(t *testing.T) {
	g := idleRig(t)
	g.readBefore(1, span(0, 24))
	if staged := g.idleFor(day); len(staged) > 0 {
		t.Errorf("ordered %v", staged)
	}
}
