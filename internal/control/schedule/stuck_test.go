package schedule

import (
	"math"
	"testing"
)

func TestAPilotOfOneUserGetsTheirWorkHoweverLongItHasIdled(t *testing.T) {
	for _, named := range []string{"u", ""} {
		g := newRig(t, Config{})
		p := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", OneUser: true, User: named})
		if named == "" {
			first := g.submit(Task{User: "u"}, Job{})
			g.expect([2]uint64{first, p})
			g.finish(1)
			g.CloseTask(first)
		}
		g.pass(lease)
		g.submit(Task{User: "other"}, Job{})
		g.expect([2]uint64{g.submit(Task{User: "u"}, Job{}), p})
		g.finish(1)
		g.RemovePilot(p)
		if n := g.state.Users["u"].Pilots; n != 0 {
			t.Errorf("the user is kept for %d pilots that have gone", n)
		}
	}
}

func TestAbsurdEstimatesLeaveTheSumsFinite(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	task := g.submit(Task{User: "u"}, Job{Estimate: 1e-40}, Job{Estimate: 1.8e9}, Job{Estimate: 1e300}, Job{Estimate: 1e-300})
	for range 4 {
		g.pass(5)
		g.finish(1)
	}
	g.CloseTask(task)
	if !(math.Abs(g.state.Work) < 1) || !(g.state.Length < math.MaxFloat32) {
		t.Errorf("with no job left there are %g core-seconds of work, and a job takes %g s", g.state.Work, g.state.Length)
	}
}

func TestJobsThatAreLargerThanTheCacheAllRunAndLeaveRoomForOthers(t *testing.T) {
	g := newRig(t, Config{})
	g.cramp("a", 2)
	g.join(Machine{Resources: Resources{Cores: 8}, Region: "a"})
	var jobs []Job
	for f := range uint64(12) {
		jobs = append(jobs, Job{Estimate: 1e6, Inputs: []Input{{File: f + 1, Size: 3 * gib}}})
	}
	g.submit(Task{User: "u"}, jobs...)
	g.pass(lease)
	g.submit(Task{User: "other"}, Job{Inputs: []Input{{File: 100, Size: 1000}}})
	g.pass(lease)
	if files := g.ordered("a"); len(files) != 1 || files[0] != 100 {
		t.Errorf("the files %v are staged, and another user needs file 100", files)
	}
	for ended := range jobs {
		if len(g.running) == 0 {
			t.Fatalf("after %d jobs none runs", ended)
		}
		g.finish(1e6)
		g.pass(lease)
	}
}

func TestAFullWindowTakesOnlySoManyInputsOfSmallTasks(t *testing.T) {
	g := newRig(t, Config{Window: 10})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	wide := Job{Inputs: make([]Input, 10_000)}
	for i := range wide.Inputs {
		wide.Inputs[i].File = uint64(i + 1)
	}
	for range 40 {
		g.submit(Task{User: "u"}, wide)
	}
	more := true
	for n := 0; more && n < 100; n++ {
		_, more = g.Match()
	}
	if inputs := len(g.state.Window) * len(wide.Inputs); more || inputs > 150_000 {
		t.Errorf("the window has %d inputs, and the scheduler is still busy: %v", inputs, more)
	}
}
