package schedule

import "testing"

func TestALargeWindowGrowsALittleAtEachMatch(t *testing.T) {
	const cores = 1000
	g := newRig(t, Config{Window: 100})
	g.join(Machine{Region: "a", Resources: Resources{Cores: cores, Memory: cores * gib, Disk: cores * gib}})
	job := Job{Needs: Needs{Resources: Resources{Cores: 1}}}
	g.submit(Task{User: "ada"}, many(cores, job)...)
	if bound, _ := g.Match(); len(bound) != chunksPerFill*chunk {
		t.Errorf("free cores got %d jobs from one Match", len(bound))
	}
	g.match()
	g.submit(Task{User: "ada"}, many(5*cores, job)...)
	if _, more := g.Match(); !more || len(g.state.Window) > 100+(chunksToGrow+1)*chunk {
		t.Errorf("with every core busy one Match read %d jobs, and more is %v", len(g.state.Window), more)
	}
	if g.match(); len(g.state.Window) < windowPerCore*cores {
		t.Errorf("the window stopped at %d jobs", len(g.state.Window))
	}
}
