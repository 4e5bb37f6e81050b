package schedule

import (
	"math"
	"testing"
)

// readFor has the running jobs report for some time that they wait for a part of it, and get so many bytes a second together.
func (g *rig) readFor(seconds, waiting, rate float64, used *Usage) {
	const step = 20
	for range int(seconds / step) {
		g.Advance(g.state.Now + step)
		used.Waited, used.Computed = used.Waited+step*waiting, used.Computed+step*(1-waiting)
		used.Fetched += int64(step * rate / float64(len(g.running)))
		for _, b := range g.running {
			g.Observe(b.ID, *used)
		}
		g.match()
	}
}

func TestTheLeaderLearnsWhatCachesDeliverWhateverTheyClaim(t *testing.T) {
	const cores, rate = 40, 3.5e6
	g := newRig(t, Config{})
	g.hold("a", 1)
	g.SetServing("a", 4e9)
	g.join(Machine{Resources: Resources{Cores: cores}, Region: "a", Site: "s"})
	g.submit(Task{User: "u"}, many(200, reading(1))...)
	g.match()
	var used Usage
	limit := func(when string, region, site float64) {
		t.Helper()
		if r, s := g.ReadLimit("a", ""), g.ReadLimit("a", "s"); math.Abs(r-region) > region/5 || math.Abs(s-site) > site/5 {
			t.Fatalf("%s, the limits are %g and %g", when, r, s)
		}
	}
	g.readFor(1000, 0.01, rate/10, &used)
	limit("while jobs hardly wait", 4e9, 0)
	g.readFor(1000, 0.5, rate, &used)
	limit("while they wait", rate, rate)

	for _, b := range g.running[:cores/2] {
		g.End(b.ID, nil)
	}
	g.running = g.running[cores/2:]
	if n := len(g.match()); n != cores/2 {
		t.Errorf("a limit that was only learned let %d of %d slots be filled", n, cores/2)
	}
	g.running = g.running[:cores/2]
	g.readFor(2000, 0.5, 3*rate, &used)
	limit("once they get more", 3*rate, 3*rate)
	g.readFor(40000, 0, rate, &used)
	limit("long after they last waited", 4e9, 0)
}
