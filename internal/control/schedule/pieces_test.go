package schedule

import (
	"cmp"
	"slices"
	"testing"
)

// inSteps returns a job whose files are each read by so many steps.
func inSteps(slices uint32, files ...uint64) Job {
	j := reading(files...)
	for i := range j.Inputs {
		j.Inputs[i].First, j.Inputs[i].End = uint32(i)*slices, uint32(i+1)*slices
	}
	j.Steps = uint32(len(files)) * slices
	j.End, j.CutFrom, j.Share, j.Estimate = j.Steps, 1, 1, 0
	return j
}

// ranges returns the steps of some bindings, in order.
func ranges(bound []Binding) (all [][2]uint32) {
	for _, b := range bound {
		all = append(all, [2]uint32{b.ID.Piece, b.End})
	}
	slices.SortFunc(all, func(a, b [2]uint32) int { return cmp.Compare(a[0], b[0]) })
	return all
}

func TestAJobThatWasNeverSeenIsSpreadOverAnIdleGridAtOnce(t *testing.T) {
	for _, regions := range [][]string{{"a"}, {"a", "b"}} {
		for _, steps := range []uint32{1, 10, 10_000} {
			g := newRig(t, Config{})
			var files []uint64
			for f := range uint64(40 / min(steps, 10)) {
				files = append(files, f)
			}
			for i := range 10 {
				g.hold(regions[i%len(regions)], files...)
				g.join(Machine{Resources: Resources{Cores: 4}, Region: regions[i%len(regions)]})
			}
			job := inSteps(steps, files...)
			g.submit(Task{User: "u"}, job)
			pieces, at := ranges(g.match()), uint32(0)
			for _, piece := range pieces {
				if piece[0] != at || piece[1]-at > job.Steps/30 {
					t.Fatalf("%d steps were cut into %v", job.Steps, pieces)
				}
				at = piece[1]
			}
			if at != job.Steps {
				t.Errorf("%d steps were cut into %v", job.Steps, pieces)
			}
			g.audit()
		}
	}
}

func TestJobsStayWholeWhileTheQueueIsLong(t *testing.T) {
	g := newRig(t, Config{})
	g.hold("a", 1, 2, 3)
	g.join(Machine{Resources: Resources{Cores: 4}, Region: "a"})
	g.submit(Task{User: "u"}, many(100, inSteps(4, 1, 2, 3))...)
	if got := ranges(g.match()); !slices.Equal(got, slices.Repeat([][2]uint32{{0, 12}}, 4)) {
		t.Errorf("bound %v", got)
	}
}

func TestStepsRunWhereTheirFilesAre(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a", 1, 2)
	g.hold("b", 3)
	a := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "b"})
	g.submit(Task{User: "u"}, inSteps(1, 1, 2, 3))
	for steps := uint32(0); steps < 3; {
		g.pass(1)
		b := g.finish(100)
		steps += b.End - b.ID.Piece
		if (b.Pilot == a) != (b.End <= 2) {
			t.Errorf("bound %+v", b)
		}
	}
	g.audit()
}

func TestARunningJobGivesItsUnstartedStepsToSlotsThatJoin(t *testing.T) {
	g := newRig(t, Config{})
	g.hold("a", 1, 2)
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	job := inSteps(10, 1, 2)
	g.submit(Task{User: "u"}, job)
	first := g.match()[0]
	g.pass(100)
	g.Observe(first.ID, Usage{Computed: 100, Next: 2})
	if trims := g.Trims(); first.End != 20 || len(trims) > 0 {
		t.Fatalf("alone in its slot it was bound as %+v, and trimmed as %v", first, trims)
	}
	g.join(Machine{Resources: Resources{Cores: 3}, Region: "a"})
	g.pass(2)
	trims := g.Trims()
	if len(trims) != 1 || trims[0].End < 4 || trims[0].End > 9 {
		t.Fatalf("trimmed as %v", trims)
	}
	g.Trimmed(first.ID, 10)
	job.ID, job.Inputs, job.Share, job.Next, job.CutFrom = first.ID, job.Inputs[1:], 0.5, 10, 11
	job.ID.Piece = 10
	g.Offer(job)
	if got := ranges(g.pass(2)); len(got) != 3 || got[0][0] != 10 || g.ranks["a"][1] != Pinned {
		t.Errorf("bound %v, with ranks %v", got, g.ranks["a"])
	}
	g.audit()
}

func TestSavedStepsStayWithTheFirstPiece(t *testing.T) {
	g := newRig(t, Config{})
	g.hold("a", 2)
	g.join(Machine{Resources: Resources{Cores: 8}, Region: "a"})
	job := inSteps(4, 1, 2)
	job.Next, job.CutFrom = 4, 6
	g.submit(Task{User: "u"}, job)
	if got := ranges(g.match()); !slices.Equal(got, [][2]uint32{{0, 6}, {6, 7}, {7, 8}}) {
		t.Errorf("bound %v", got)
	}
}

func TestAnOfferReplacesThePiecesThatItOverlaps(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	job := inSteps(4, 1)
	job.ID = AttemptID{JobID: JobID{Task: g.submit(Task{User: "u"}, job)}, Attempt: 1}
	g.match()
	for _, steps := range [][3]uint32{{0, 1, 1}, {1, 2, 2}, {2, 4, 3}, {1, 3, 2}} {
		job.ID.Piece, job.End = steps[0], steps[1]
		g.Offer(job)
		if len(g.state.Window) != int(steps[2]) {
			t.Fatalf("%d units wait after offering %v", len(g.state.Window), steps[:2])
		}
	}
	g.WithdrawJob(job.ID.Task, 0)
	if g.audit(); g.Runnable() {
		t.Error("a piece still waits")
	}
}

func TestPiecesThatStreamHaveNoFileStagedWhole(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 16}, Region: "a"})
	g.submit(Task{User: "u", Streams: true}, inSteps(10_000, 1, 2, 3, 4))
	bound := g.pass(5)
	if staged := g.ordered("a"); len(bound) < 12 || len(staged) > 0 {
		t.Errorf("bound %v, and staged %v", ranges(bound), staged)
	}
	g.audit()
}

func TestAJobInStepsGivesItsSlotToALongJobThatCannotBeCut(t *testing.T) {
	for estimate, want := range map[float64]int{1: 0, 100_000: 1} {
		g := newRig(t, Config{})
		g.hold("a", 1)
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		job := inSteps(20, 1)
		job.Estimate = 100_000
		g.submit(Task{User: "u"}, many(30, job)...)
		g.match()
		g.submit(Task{User: "u"}, Job{Saves: true, Estimate: estimate})
		g.join(Machine{Resources: Resources{Cores: 50, Memory: -1}, Region: "b"})
		g.pass(3)
		if trims := g.Trims(); len(trims) != want || want == 1 && trims[0].End != 1 {
			t.Errorf("for a job of %g s, trimmed as %v", estimate, trims)
		}
	}
}
