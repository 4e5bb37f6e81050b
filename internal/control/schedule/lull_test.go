package schedule

import (
	"slices"
	"testing"
)

// overdueS is the wait that makes the harness's jobs due.
const overdueS = statedWait * 1000

// flushed returns a grid whose one region has had ten files through room for five, and holds the last five.
func flushed(t *testing.T) *grid {
	g := newGrid(t, Config{Links: links()})
	g.cramp("a", 5, 6, 7, 8, 9, 10)
	for f := range uint64(10) {
		g.RecallStaged("a", Input{File: f + 1, Size: gib}, Whole, 0)
	}
	g.join(Machine{Region: "a", Cores: 1})
	return g
}

// idle lets much time go by, in long steps.
func (g *grid) idle(seconds float64) {
	for end := g.now + seconds; g.now < end; {
		g.Advance(g.now + 50)
		g.match()
	}
}

func TestALinkWaitsForALullInTasksThatReturnToEvictedData(t *testing.T) {
	g := flushed(t)
	task := g.submit(Task{User: "u"}, many(50, reading(1))...)
	g.idle(overdueS / 2)
	if w := g.Explain(g.waiting[JobID{Task: task, Job: 0}]); w.Data != DataHeld || w.Arrival < overdueS/2 || w.Arrival > overdueS {
		t.Errorf("explained as %+v", w)
	}
	g.submit(Task{User: "v"}, many(50, reading(1))...)
	g.idle(overdueS * 0.9)
	if ordered := g.ordered("a"); len(ordered) > 0 {
		t.Fatalf("ordered %v while tasks were arriving", ordered)
	}
	g.idle(overdueS * 0.11)
	if ordered := g.ordered("a"); !slices.Contains(ordered, 1) {
		t.Errorf("ordered %v in the lull", ordered)
	}
}

func TestSteadySubmissionsHoldALinkOnlySoLong(t *testing.T) {
	g := flushed(t)
	start := g.now
	for len(g.ordered("a")) == 0 {
		if g.now-start > (lingerWaits+1)*overdueS {
			t.Fatal("the link never went on")
		}
		g.submit(Task{User: "u"}, many(50, reading(1))...)
		g.idle(overdueS / 4)
	}
	if waited := g.now - start; waited < lingerWaits*overdueS {
		t.Errorf("the link went on after %g s", waited)
	}
}

func TestALinkDoesNotWaitForALull(t *testing.T) {
	for name, prepare := range map[string]func(*grid){
		"for new data":     func(g *grid) { g.submit(Task{User: "u"}, many(50, reading(99))...) },
		"for a small task": func(g *grid) { g.submit(Task{User: "u"}, reading(1)) },
		"once half a day has shown that little is asked for again": func(g *grid) {
			g.Advance(g.now + pageLeases*lease + 1)
			g.RecallStaged("a", Input{File: 11, Size: gib}, Whole, 0)
			g.submit(Task{User: "u"}, many(50, reading(1))...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := flushed(t)
			prepare(g)
			if g.pass(5); len(g.ordered("a")) == 0 {
				t.Error("nothing was ordered")
			}
		})
	}
}
