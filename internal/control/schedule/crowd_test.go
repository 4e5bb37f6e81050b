package schedule

import "testing"

func TestJobsOfCountlessMemorySizesMakeFewClassesAndTakeWhatTheyAsk(t *testing.T) {
	g := newRig(t, Config{})
	const jobs = 2000
	specs := many(jobs, Job{})
	for i := range specs {
		specs[i].Needs.Memory = gib + int64(jobs-i)
	}
	busy := g.join(Machine{Resources: Resources{Cores: 1, Memory: 8 * gib}, Region: "a", Tags: []string{"other"}})
	g.expect([2]uint64{g.submit(Task{User: "other"}, Job{}), busy})
	task := g.submit(Task{User: "u"}, specs...)
	g.expect()
	classes := map[any]bool{}
	for _, j := range g.state.Window {
		classes[j.Class] = true
	}
	if len(g.state.Window) != jobs || len(classes) > 300 {
		t.Errorf("%d jobs are in %d classes", len(g.state.Window), len(classes))
	}
	g.expect([2]uint64{task, g.join(Machine{Resources: Resources{Cores: 4, Memory: gib + 1}, Region: "a"})})
}

func TestAJobWhoseInputsOverflowTheCachesIsPromisedNoData(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 8}, Region: "a"})
	g.submit(Task{User: "u", Streams: true}, many(8, Job{Inputs: []Input{{File: 1, Size: 1 << 50, End: 1}}})...)
	g.pass(2)
	for _, j := range g.state.Window {
		if w := g.Explain(Job{ID: j.ID}); j.Streamed == nil && (w.Data != DataPassing || w.Arrival > 0) {
			t.Errorf("it is told %+v", w)
		}
	}
	if len(g.state.Window) == 0 {
		t.Error("no job waits")
	}
}

func TestJobsThatFitNoPilotShareNoClassWithThoseThatDo(t *testing.T) {
	g := newRig(t, Config{Window: 16})
	const lent = gib + 1000
	pilot := g.join(Machine{Resources: Resources{Cores: 1, Memory: lent}, Region: "a"})
	for i := range int64(300) {
		g.submit(Task{User: "u"}, Job{Needs: Needs{Resources: Resources{Memory: 2*gib + i}}})
	}
	g.submit(Task{User: "u"}, many(100, Job{Needs: Needs{Resources: Resources{Memory: lent + 1}}})...)
	g.expect()
	if n := len(g.state.Window); n > 0 {
		t.Errorf("%d jobs that fit no pilot are in the window", n)
	}
	g.expect([2]uint64{g.submit(Task{User: "u"}, Job{Needs: Needs{Resources: Resources{Memory: lent}}}), pilot})
}
