package schedule

import (
	"slices"
	"testing"
)

// cold returns jobs of some length that read a file each, from first on.
func cold(first uint64, n int, seconds float64) (jobs []Job) {
	for f := range uint64(n) {
		j := reading(first + f)
		j.Estimate = seconds
		jobs = append(jobs, j)
	}
	return jobs
}

func newLinked(t *testing.T, caps map[string]float64, cores int) *rig {
	g := newRig(t, Config{Links: caps})
	for _, r := range []string{"a", "b"} {
		g.hold(r)
		g.join(Machine{Resources: Resources{Cores: cores}, Region: r})
	}
	return g
}

func TestLongJobsGetTheirInputsBeforeShortOnesThatAreNearlyReady(t *testing.T) {
	g := newLinked(t, links(), 200)
	short := cold(100, 30, 20)
	for i := range short {
		held := span(uint64(200+10*i), uint64(203+10*i))
		g.hold("a", held...)
		short[i].Inputs = append(short[i].Inputs, reading(held...).Inputs...)
	}
	g.submit(Task{User: "u"}, short...)
	g.submit(Task{User: "u"}, cold(0, 30, 1500)...)
	if landed := g.carry("a", 3); slices.Max(landed[1:]) >= 100 { // the first is ordered before all jobs have been read
		t.Errorf("staged %v", landed)
	}
}

func TestASlowLinkBeginsNoJobThatAFastOneWouldCompleteLongBefore(t *testing.T) {
	g := newLinked(t, map[string]float64{"a": gib / 60, "b": gib / 6000}, 100)
	g.submit(Task{User: "u"}, cold(0, 30, 100)...)
	if g.carry("a", 3); len(g.ordered("b")) > 0 {
		t.Error("the slow link was given a file that takes it three times as long as the other needs for all")
	}
}

func TestAJammedCacheGetsNoMoreHeavyReadersUntilItsJobsStopWaiting(t *testing.T) {
	g := newRig(t, Config{})
	g.hold("a", 1)
	g.SetServing("a", 2.0*gib/1000)
	g.join(Machine{Resources: Resources{Cores: 16}, Region: "a"})
	task := g.submit(Task{User: "u"}, many(100, reading(1))...)
	if bound := g.pass(20); len(bound) != 16 {
		t.Fatalf("%d started before any was seen to wait", len(bound))
	}
	report := func(computed float64) []Binding {
		for _, b := range g.running {
			g.Observe(b.ID, Usage{Computed: computed})
		}
		return g.pass(20)
	}
	report(2)
	g.End(g.running[0].ID, nil)
	if bound := g.pass(10); len(bound) > 0 {
		t.Errorf("while all wait, %v started", bound)
	}
	if w := g.Explain(g.waiting[JobID{Task: task, Job: 99}]); w.Jammed != 1 || w.Backlogged > 0 {
		t.Errorf("explained as %+v", w)
	}
	if bound := report(32); len(bound) != 1 {
		t.Errorf("once none waits, %v started", bound)
	}
	g.audit()
}

func TestANewLeaderIsWaryOfUnknownOutputsBehindAThinLink(t *testing.T) {
	g := newLinked(t, map[string]float64{"a": gib, "b": gib / 4000}, 40)
	g.hold("b", 1)
	g.submit(Task{User: "u"}, many(100, reading(1))...)
	if n := len(g.pass(3)); n == 0 || n > 10 {
		t.Errorf("%d jobs started there", n)
	}
}

func TestAHandoutThatWouldEndTheNightIsStoppedSoThatItCanBeCut(t *testing.T) {
	for estimate, want := range map[float64]int{120: 0, 36000: 1} {
		g := uneven{rig: newRig(t, Config{})}
		p := g.join(Machine{Resources: Resources{Cores: 8}, Region: "a"})
		id := AttemptID{JobID: JobID{Task: 99}, Attempt: 1, Handout: 1}
		g.Adopt(p, Task{ID: 99, User: "u", Jobs: 1}, Job{ID: id, Estimate: estimate, Saves: true, Steps: 20, End: 20, CutFrom: 20, Share: 1}, 0)
		if moves := g.remedies(70).Moves; len(moves) != want {
			t.Errorf("of a job of %g s: moves %v", estimate, moves)
		}
	}
}

func TestAJobLeavesASlowMachineThoughItHasWaitedForItsInputs(t *testing.T) {
	g := newUneven(t, 6)
	slow, _ := g.fill(Job{Saves: true})
	g.Advance(g.state.Now + 1000)
	g.Observe(slow.ID, Usage{Computed: 400})
	g.SetMovable(slow.ID, 600)
	if all := g.remedies(60); !slices.Equal(all.Moves, []AttemptID{slow.ID}) {
		t.Fatal(all)
	}
}

func TestAJobWhoseSavesWereUnknownIsTrimmedOnceItHasResumed(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 8}, Region: "a"})
	g.submit(Task{User: "u"}, Job{Estimate: 36000, Saves: true, Steps: 20, End: 20, CutFrom: 20, Untold: true, Share: 1})
	if bound := g.pass(5); len(bound) != 1 || len(g.Trims()) > 0 {
		t.Fatalf("it was bound as %v, or trimmed, before its save was known", bound)
	}
	g.Observe(g.running[0].ID, Usage{Computed: 5, Next: 4})
	if g.pass(2); !slices.ContainsFunc(g.Trims(), func(trim Trim) bool { return trim.End > 4 && trim.End < 20 }) {
		t.Error("it kept all its steps beside seven idle slots")
	}
}
