package schedule

import (
	"reflect"
	"slices"
	"testing"

	"example.org/tess/internal/control/schedule/staging"
)

func TestACopyComesFromAnotherRegionIfTheOriginHasACap(t *testing.T) {
	for egress, from := range map[float64]string{gib / 60: "a", gib: "a", 0: ""} {
		g := newRig(t, Config{Links: links(), Egress: map[string]float64{"": egress}})
		g.hold("a", 99)
		g.hold("b")
		g.hold("c")
		g.join(Machine{Resources: Resources{Cores: 10}, Region: "b"})
		g.submit(Task{User: "u"}, many(10, reading(1))...)
		g.pass(2)
		g.join(Machine{Resources: Resources{Cores: 10, Memory: 1}, Region: "c"})
		j := reading(99)
		j.Needs.Memory = 1
		g.submit(Task{User: "u"}, j)
		g.pass(2)
		var got []Stage
		for _, o := range g.orders {
			got = append(got, o.Stage...)
		}
		if want := []Stage{{File: 1, Parts: Whole}, {File: 99, Parts: Whole, From: from}}; !reflect.DeepEqual(got, want) {
			t.Errorf("with an egress of %g, ordered %v, want %v", egress, got, want)
		}
	}
}

// sources lands every order for a region at once, unless it names a slow source, and returns their sources.
func (g *rig) sources(region string, slow ...string) (from []string) {
	orders := g.orders
	g.orders = nil
	for _, o := range orders {
		for _, st := range o.Stage {
			if o.Region != region {
				continue
			}
			if from = append(from, st.From); slices.Contains(slow, st.From) {
				g.Advance(g.state.Now + 25)
				g.match()
				g.SetWarmth(region, st.File, 1)
				g.Advance(g.state.Now + 25)
				g.match()
			}
			g.hold(region, st.File)
		}
	}
	return from
}

// lending has region a hold some files, and jobs that read them fit only in b.
func lending(t *testing.T, files uint64) *rig {
	g := newRig(t, Config{Links: map[string]float64{"a": gib / 10, "b": gib / 10}})
	g.hold("b")
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "b"})
	var jobs []Job
	for f := range files {
		g.hold("a", f)
		jobs = append(jobs, many(30, reading(f))...)
	}
	g.submit(Task{User: "u"}, jobs...)
	return g
}

func TestAnOriginWithNoCapIsPassedOverOnceItProvesSlow(t *testing.T) {
	for slow, last := range map[string]string{"": "a", "a": ""} {
		g := lending(t, 8)
		var from []string
		for i := 0; i < 100 && len(from) < 8; i++ {
			g.pass(1)
			from = append(from, g.sources("b", slow)...)
		}
		if len(from) != 8 || from[0] != "" || from[7] != last {
			t.Errorf("while %q was slow, files came from %q", slow, from)
		}
	}
}

func TestAnEvictedFileComesBackFromARegionAndNotFromItsOrigin(t *testing.T) {
	g := lending(t, 1)
	g.pass(3)
	first := g.sources("b")
	g.SetWarmth("b", 0, 0)
	g.pass(3)
	if from := append(first, g.sources("b")...); !slices.Equal(from, []string{"", "a"}) {
		t.Errorf("came from %q", from)
	}
}

func TestAnInterruptedJobsInputsFollowItFromItsOldRegion(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a", 1)
	g.hold("b")
	old := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.submit(Task{User: "u"}, reading(1))
	j, id := reading(1), g.match()[0].ID
	g.RemovePilot(old)
	g.End(id, nil)
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "b"})
	j.ID, j.Interrupted = AttemptID{JobID: id.JobID, Attempt: 2}, 1
	g.Offer(j)
	if g.pass(3); !slices.Equal(g.sources("b"), []string{"a"}) {
		t.Errorf("the orders were %v", g.orders)
	}
}

func TestARegionWhoseOutputsFillItsLinkLendsNothing(t *testing.T) {
	g := lending(t, 1)
	g.pass(3)
	first := g.sources("b")
	g.Uploaded("a", staging.UploadMemory*lease*gib/10)
	g.SetWarmth("b", 0, 0)
	g.pass(3)
	if from := append(first, g.sources("b")...); !slices.Equal(from, []string{"", ""}) {
		t.Errorf("came from %q", from)
	}
}

func TestAnOrderThatItsOriginDoesNotAnswerGoesToARegion(t *testing.T) {
	g := lending(t, 1)
	g.pass(lease)
	if from := g.sources("b"); !slices.Equal(from, []string{"", "a"}) {
		t.Errorf("ordered from %q", from)
	}
}

func TestFilesOnTapeHoldUpNoOtherUser(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 10}, Region: "a"})
	var jobs []Job
	for f := range uint64(50) {
		jobs = append(jobs, many(10, reading(f))...)
	}
	task := g.submit(Task{User: "tape"}, jobs...)
	g.pass(2)
	g.submit(Task{User: "disk"}, many(30, Job{Saves: true, Estimate: 1, Inputs: []Input{{File: 100, Size: gib}}})...)
	g.SetDelayed("a", g.ordered("a"))
	g.pass(3)
	if ordered := g.ordered("a"); len(ordered) == 0 || ordered[0] != 100 {
		t.Errorf("ordered %v", ordered)
	}
	if w := g.Explain(g.waiting[JobID{Task: task, Job: 499}]); w.Data != DataDelayed {
		t.Errorf("explained as %+v", w)
	}
}

func TestFilesThatAnOriginPutsOffKeepNoRoomAndHoldUpNobody(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 10}, Region: "a"})
	var jobs []Job
	for f := range uint64(50) {
		jobs = append(jobs, many(10, reading(f))...)
	}
	g.submit(Task{User: "closed"}, jobs...)
	g.pass(2)
	g.submit(Task{User: "closed"}, many(30, reading(100))...)
	g.submit(Task{User: "open"}, many(30, reading(101))...)
	orders := map[uint64]int{}
	for range 10 * int(lease) {
		ordered := g.ordered("a")
		g.PutOff("a", slices.DeleteFunc(slices.Clone(ordered), func(f uint64) bool { return f >= 100 }))
		for _, f := range ordered {
			if orders[f]++; f >= 100 {
				g.SetWarmth("a", f, ^uint64(0))
			}
		}
		if kept := g.state.Caches["a"].Ordered; kept > 2*gib {
			t.Fatalf("files that were put off keep %d bytes of the cache", kept)
		}
		g.pass(1)
	}
	if orders[100] != 1 || orders[101] != 1 || orders[25] < 2 {
		t.Errorf("the files were ordered so often: %v", orders)
	}
}

func TestMirrorsHaveACapOnlyIfEachHas(t *testing.T) {
	for second, want := range map[float64]string{gib: "1 [] b", 0: "1 []"} {
		g := newRig(t, Config{Links: links(), Egress: map[string]float64{"x": gib, "y": second}})
		g.origin = func(uint64) string { return "x y" }
		g.hold("a")
		g.hold("b", 1)
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		g.submit(Task{User: "u"}, reading(1))
		g.expectOrders("a", want)
	}
}

func TestACappedOriginSendsWhatARegionFailsTo(t *testing.T) {
	g := newRig(t, Config{Links: map[string]float64{"a": gib, "b": gib}, Egress: map[string]float64{"": gib}})
	g.hold("a", 1)
	g.hold("b")
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "b"})
	g.submit(Task{User: "u"}, reading(1))
	var from []string
	for _, st := range g.idleFor(60, 1)["b"] {
		from = append(from, st.From)
	}
	if !slices.Equal(from, []string{"a", ""}) {
		t.Errorf("ordered it from %q", from)
	}
}

func TestALinkThatDrawsOnMirrorsHasSeveralFilesOnOrder(t *testing.T) {
	for origin, want := range map[string]int{"x": 1, "x y": 4} {
		g := newRig(t, Config{Links: map[string]float64{"a": gib / 1.1}})
		g.origin = func(uint64) string { return origin }
		g.hold("a")
		g.join(Machine{Resources: Resources{Cores: 1000}, Region: "a"})
		g.RecallRuns(g.submit(Task{User: "u"}, cold(1, 900, 100)...), 1, 100)
		g.match()
		r := g.state.Region("a")
		if beyond := len(r.Transfers) - int(r.Top()*g.stager.Lookahead(r)/gib); beyond != want {
			t.Errorf("from %q it has %d on order, and %d beyond its lookahead; want %d", origin, len(r.Transfers), beyond, want)
		}
	}
}
