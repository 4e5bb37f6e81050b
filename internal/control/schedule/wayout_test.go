package schedule

import (
	"slices"
	"testing"
)

func TestAJobWaitsForAThinWayOutOnlyWhileLinksAreTheLimit(t *testing.T) {
	for coldJobs, copied := range map[int]bool{1: true, 900: false} {
		g := newLinked(t, map[string]float64{"a": gib / 60, "b": gib / 60_000}, 400)
		g.submit(Task{User: "u"}, cold(1000, coldJobs, 100)...)
		g.pass(5)
		g.hold("b", span(0, 100)...)
		g.submit(Task{User: "v"}, cold(0, 100, 100)...)
		if started := len(g.pass(5)); started > 50 {
			t.Fatalf("%d jobs started behind the thin link", started)
		}
		if landed := g.carry("a", 6); slices.Min(landed) < 100 != copied {
			t.Errorf("with %d cold jobs waiting, it staged %v", coldJobs, landed)
		}
		g.audit()
	}
}

func TestOutputsAreCommittedOnARegionsStoresRatherThanBehindAThinLink(t *testing.T) {
	for _, thin := range []float64{2e5, 8e5} {
		u := newUplinks(t, Config{Links: map[string]float64{"stores": 1e6, "thin": thin}}, map[string]float64{"stores": 1e9, "thin": thin}, "stores", "thin")
		u.SetKeeps("stores", true, true)
		task := u.write(Task{User: "u"}, 640, 4e5)
		if u.play(1000); u.ended[task] > 85 {
			t.Errorf("beside a link of %g it took %.0f s, and the region with stores needs 80 alone", thin, u.ended[task])
		}
	}
}

func TestAFullWayOutIsNotLeftForAnEmptyOneThatCouldTakeLittle(t *testing.T) {
	g := newRig(t, Config{Links: map[string]float64{"wide": 1e8, "thin": 2e6}})
	for region, cores := range map[string]int{"wide": 200, "thin": 4} {
		g.join(Machine{Resources: Resources{Cores: cores}, Region: region})
		g.SetKeeps(region, true, true)
	}
	g.state.Send(g.state.Region("wide"), 1e12)
	task := g.submit(Task{User: "u"}, many(1000, Job{Estimate: 100})...)
	g.state.LearnOutput(g.tasks[task], 1e8)
	if started := len(g.pass(5)); started != 204 {
		t.Errorf("%d jobs started on 204 cores", started)
	}
}
