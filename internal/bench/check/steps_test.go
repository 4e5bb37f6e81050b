package check

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// A cutStory is a night of one job of six steps of 1 s. Steps 0 and 1 run in region r while the rest begin in region far,
// whose pilot is lost half way through step 4. A third attempt goes on in r, from the step that resume names.
type cutStory struct {
	story
	merge *history.Execution
}

func (st *cutStory) run(attempt string, step int, from, slept float64) {
	st.add(from+slept, history.Entry{Execution: &history.Execution{
		Job: "a", Attempt: attempt, Step: &step, FromS: from, ToS: from + slept, SleptS: slept, ReachedS: slept, Saves: int(slept),
		Busy: []scenario.Span{{From: from, To: from + slept}},
	}})
}

// commit has the merge be given those steps' outputs, and commit what it makes of them.
func (st *cutStory) commit(steps ...int) {
	sum := sha256.New()
	st.merge.Parts = nil
	for _, step := range steps {
		st.merge.Parts = append(st.merge.Parts, history.Part{Step: step, Attempt: []string{"1.0.1", "1.0.1@2", "1.0.2@2"}[step/2]})
		from, to := fileSize*int64(step%3)/3, fileSize*int64(step%3+1)/3
		sum.Write(scenario.StepDigest("a", step/3, step%3, st.s.Files[step/3].Content(from, to-from)))
	}
	*st.fetched = history.Fetch{Job: "a", Size: 100, Line: fmt.Sprintf("%x 1.0.1@6-x", sum.Sum(nil)), Final: true}
}

func newCutStory(resume int) *cutStory {
	s := newStory().s
	s.Regions = append(s.Regions, scenario.Region{Name: "far", OnlineAtStart: true, LinkBytesPerS: 1e5, CacheNodes: []scenario.CacheNode{{Name: "f", Bytes: 1e8}}})
	s.Pilots = append(s.Pilots, scenario.Pilot{Name: "q", Site: "s", Slots: 1, OnlineAtStart: true})
	s.Jobs = []scenario.Job{{Name: "a", Inputs: []string{"warm", "cold"}, Fraction: 1, ComputeS: 6, Cores: 1, Slices: 3, Tag: scenario.TagSmall}}
	s.Bounds = scenario.Bounds{FinishS: 2, WorkSlotS: 6, MustCommit: 1}
	st := &cutStory{merge: &history.Execution{Job: "a", Attempt: "1.0.1@6", Step: new(6), FromS: 15, ToS: 15, Results: []string{"1.0.1@6-x"}}}
	st.s, st.fetched = s, &history.Fetch{}
	st.a = &history.Job{Name: "a", Task: 1, State: history.Committed, Final: true, Attempts: []history.Attempt{
		{ID: "1.0.1", EndStep: 2, Pilot: "p", Region: "r", BoundS: 5, EndedS: 7.5, Outcome: history.PieceDone},
		{ID: "1.0.1@2", Piece: 2, EndStep: 6, Pilot: "q", Region: "far", BoundS: 5, EndedS: 8, Outcome: "lost"},
		{ID: "1.0.2@2", Piece: 2, EndStep: 6, Pilot: "p", Region: "r", BoundS: 10, EndedS: 15, Outcome: history.PieceDone},
		{ID: "1.0.1@6", Piece: 6, EndStep: 6, Pilot: "p", Region: "r", BoundS: 15, EndedS: 16, Outcome: history.Succeeded},
	}}
	st.add(-1, history.Entry{Submit: &history.Submit{Key: "k", Jobs: 1, Task: 1}})
	st.add(0, history.Entry{Start: &history.Start{LeaseS: 1}})
	st.run("1.0.1", 0, 5, 1)
	st.run("1.0.1", 1, 6.25, 1)
	st.run("1.0.1@2", 2, 5, 1)
	st.run("1.0.1@2", 3, 6, 1)
	st.run("1.0.1@2", 4, 7, 0.5)
	for step := resume; step < 6; step++ {
		st.run("1.0.2@2", step, float64(10+step-resume), 1)
	}
	st.commit(0, 1, 2, 3, 4, 5)
	st.add(15, history.Entry{Execution: st.merge})
	st.add(16, history.Entry{End: &history.End{}})
	for _, e := range []history.Entry{{Status: &history.Status{Task: 1, Total: 1, Committed: 1, Final: true}}, {Job: st.a}, {Fetch: st.fetched}} {
		st.add(17, e)
	}
	return st
}

func TestFiguresOfAJobInPieces(t *testing.T) {
	r := newCutStory(4).judge()
	if len(r.Violations)+len(r.Warnings) > 0 {
		t.Fatal(r.Violations, r.Warnings)
	}
	for name, pair := range map[string][2]float64{
		"computing": {r.SlotS.Computing, 6}, "redone": {r.SlotS.Redone, 0.5}, "stalled": {r.SlotS.Stalled, 0.25}, "redo": {r.RedoIntervals.Mean, 0.5},
		"lost": {r.Reclaims.LostUnwarnedS.Mean, 0.5}, "share": {r.WorkShare["far"], 2.0 / 6}, "small extra": {r.SmallTaskExtraP99S, 15},
		"pieces": {float64(r.Pieces.Pieces), 2}, "turnaround": {r.Turnaround.Small.OverIdeal.P50, 8},
	} {
		if math.Abs(pair[0]-pair[1]) > 0.01 {
			t.Errorf("%s is %g, want %g", name, pair[0], pair[1])
		}
	}
}

func TestEachMiscountedStepIsCaught(t *testing.T) {
	const wrong = "P3: wrong answer"
	for _, c := range []struct {
		spoil func(*cutStory)
		want  []string
	}{
		{func(st *cutStory) { st.commit(0, 1, 2, 4, 5) }, []string{"steps: a step was dropped", wrong}},
		{func(st *cutStory) { st.commit(0, 1, 2, 3, 3, 4, 5) }, []string{"steps: a step was counted twice", wrong}},
		{func(st *cutStory) { st.commit(0, 1, 4, 5, 2, 3) }, []string{"steps: steps were out of order", wrong}},
		{func(st *cutStory) { st.commit(0, 1, 2, 4, 5); st.merge.Results = nil }, []string{wrong}},
		{func(st *cutStory) { st.merge.Parts[1].Step = history.NoStep }, []string{"steps: a step's output is not whole", "steps: a step was dropped"}},
		{func(st *cutStory) { st.run("1.0.1", 2, 7.25, 0) }, []string{"steps: a step ran outside its piece"}},
		{func(st *cutStory) { st.run("1.0.1@3", 3, 7, 1) }, []string{"P1: an attempt ran that is not on record"}},
		{func(st *cutStory) { st.a.Attempts[1].Outcome, st.a.Attempts[1].EndedS = history.PieceDone, 11 }, []string{"steps: a stale piece was accepted"}},
	} {
		st := newCutStory(4)
		c.spoil(st)
		if got := st.judge().Violations; !slices.EqualFunc(got, c.want, strings.HasPrefix) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestAnInterruptedPieceMayLoseOneStep(t *testing.T) {
	for resume, overruns := range map[int]int{4: 0, 3: 1, 2: 1} {
		if got := newCutStory(resume).judge().Reclaims; got.Interruptions != 1 || got.OverOneSave != overruns {
			t.Errorf("resumed at step %d: %+v", resume, got)
		}
	}
	st := newCutStory(2)
	st.s.Regions[1].CacheNodes = append(st.s.Regions[1].CacheNodes, scenario.CacheNode{Name: "g"})
	st.add(9, history.Entry{Fault: &history.Fault{Event: scenario.Event{Action: scenario.Wipe}, Nodes: []string{"f", "g"}}})
	if got := st.judge().Reclaims; got.Excused != 1 {
		t.Errorf("its caches were wiped: %+v", got)
	}
}
