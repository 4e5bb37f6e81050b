package schedule

import "testing"

// lateRegion returns a full grid whose region a has two cores and files 0 to 199, and b has a hundred cores and file 0.
// A heavy user has far more work on a's other files than the links could move.
func lateRegion(t *testing.T) (g *rig, heavy uint64) {
	g = newRig(t, Config{Links: map[string]float64{"a": gib / 500, "b": gib / 500}})
	g.hold("a", span(0, 200)...)
	g.hold("b", 0)
	g.join(Machine{Resources: Resources{Cores: 2}, Region: "a"})
	g.join(Machine{Resources: Resources{Cores: 100}, Region: "b"})
	g.submit(Task{User: "heavy"}, many(102, reading())...)
	g.match()
	return g, g.submit(Task{User: "heavy"}, cold(100, 100, 1000)...)
}

// nextInA lets some time pass, and returns the task that a new core of region a gets.
func nextInA(g *rig, after float64) uint64 {
	for range 50 {
		g.Advance(g.state.Now + after/50)
		g.match()
	}
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	return g.match()[0].ID.Task
}

func TestALateRegionPutsOffWhatOthersCanRun(t *testing.T) {
	interrupted := reading(0)
	interrupted.Interrupted = 1
	for name, c := range map[string]struct {
		jobs  []Job
		after float64
		waits bool
	}{
		"ready elsewhere":                 {many(10, reading(0)), 100, true},
		"interrupted and ready elsewhere": {many(10, interrupted), 100, true},
		"cheap to move":                   {many(10, reading(1)), 100, true},
		"as dear to move":                 {cold(1, 10, 1000), 100, false},
		"overdue":                         {many(10, reading(0)), 30_000, false},
	} {
		g, heavy := lateRegion(t)
		g.submit(Task{User: "light"}, c.jobs...)
		if waits := nextInA(g, c.after) == heavy; waits != c.waits {
			t.Errorf("%s: it is %v that the light user waits", name, waits)
		}
	}
}

func TestTwoLinksRelieveALateRegionOfDifferentJobs(t *testing.T) {
	g := newRig(t, Config{Links: map[string]float64{"a": gib / 20, "b": gib / 20, "c": gib / 20}})
	g.hold("a", span(0, 60)...)
	g.join(Machine{Resources: Resources{Cores: 2}, Region: "a"})
	g.submit(Task{User: "u"}, many(60, reading(span(0, 24)...))...)
	g.submit(Task{User: "u"}, many(20, reading(span(30, 54)...))...)
	g.settle()
	g.hold("b", span(0, 12)...)
	g.hold("c")
	for _, r := range []string{"b", "c"} {
		g.join(Machine{Resources: Resources{Cores: 100}, Region: r})
	}
	if landed := g.carry("c", 3); landed[2] < 30 {
		t.Errorf("region b had half of files 0 to 23, and c staged %v", landed)
	}
}
