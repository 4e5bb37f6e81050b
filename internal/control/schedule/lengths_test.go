package schedule

import "testing"

// busyWith returns a grid of one slot on which a task of ten-second jobs has begun, and the attempt that runs there now.
func busyWith(t *testing.T, job Job) (*rig, Binding) {
	g := newRig(t, Config{})
	g.hold("a", 1, 2)
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	job.Estimate = 10
	g.submit(Task{User: "u"}, many(100, job)...)
	return g, g.match()[0]
}

func (g *rig) expectSeconds() {
	g.t.Helper()
	g.pass(1)
	if length, left := g.state.Length, g.state.Remaining(); length > 40 || left > 40*100 {
		g.t.Errorf("a typical job is taken to last %.0f s, and all 100 to need %.0f", length, left)
	}
}

func TestATinyFileDoesNotMakeJobsOfSecondsLastHours(t *testing.T) {
	job := inSteps(1, 1, 2)
	job.Inputs[0].Size = gib / 5000
	t.Run("as a piece", func(t *testing.T) {
		piece := job
		piece.Inputs, piece.End, piece.Share = job.Inputs[:1], 1, 0.0002
		g, first := busyWith(t, job)
		piece.ID = first.ID
		g.Adopt(first.Pilot, g.tasks[first.ID.Task].Task, piece, 0)
		g.finish(0.3)
		g.expectSeconds()
	})
	t.Run("as a finished step", func(t *testing.T) {
		g, first := busyWith(t, job)
		g.Advance(1.3)
		g.Observe(first.ID, Usage{Computed: 0.3, Next: 1})
		g.expectSeconds()
	})
}

func TestARangeOfEntriesIsNotTakenForOneStep(t *testing.T) {
	g, first := busyWith(t, inSteps(10_000, 1, 2))
	g.pass(3)
	g.Observe(first.ID, Usage{Computed: 3})
	g.expectSeconds()
}

func TestSmallPiecesAddUpToTheirJob(t *testing.T) {
	g := newRig(t, Config{})
	g.hold("a", 1)
	g.join(Machine{Resources: Resources{Cores: 20}, Region: "a"})
	task := g.submit(Task{User: "u"}, inSteps(20, 1))
	if pieces := g.match(); len(pieces) != 20 {
		t.Fatalf("bound %v", ranges(pieces))
	}
	for g.finish(81); len(g.running) > 0; {
		g.finish(1)
	}
	if got := g.state.Forecast.Typical(); got < 90 || got > 110 {
		t.Errorf("the pieces of task %d took 100 s, and a job is taken to last %.0f", task, got)
	}
}

func TestNoPieceIsCutShorterThanItsSetupIsWorth(t *testing.T) {
	pieces := func(setup float64) int {
		g := newRig(t, Config{})
		g.hold("a", 1)
		g.join(Machine{Resources: Resources{Cores: 20}, Region: "a"})
		for range 6 {
			g.submit(Task{User: "u"}, inSteps(20, 1))
			for g.match(); len(g.running) > 0; g.running = g.running[1:] {
				g.End(g.running[0].ID, &Usage{Computed: 5, Setup: setup})
			}
		}
		g.submit(Task{User: "u"}, inSteps(20, 1))
		return len(g.match())
	}
	if free, dear := pieces(0), pieces(4); free != 20 || dear > 10 {
		t.Errorf("a job was cut into %d pieces, and into %d where each takes 4 s to set up", free, dear)
	}
}
