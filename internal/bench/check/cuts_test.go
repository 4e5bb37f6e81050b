package check

import (
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

func TestOnlyAHandoutThatCameToNothingMayFollowACommit(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*history.Attempt)
		want  string
	}{
		"refused":      {func(*history.Attempt) {}, ""},
		"taken on":     {func(a *history.Attempt) { a.Outlived = false }, "P2: a stale attempt committed"},
		"left running": {func(a *history.Attempt) { a.Outcome, a.EndedS = "", 0 }, "P2: a stale attempt committed"},
		"left a part":  {func(a *history.Attempt) { a.Outcome = history.PieceDone }, "P2: a stale attempt committed"},
		"committed":    {func(a *history.Attempt) { a.Outcome = history.Succeeded }, "P2: not exactly one attempt committed"},
	} {
		st := newStory()
		handout := history.Attempt{ID: "1.1.99", Handout: true, Outlived: true, Pilot: "p", Region: "r", BoundS: 8, EndedS: 9, Outcome: "stopped"}
		c.spoil(&handout)
		st.b.Attempts = append(st.b.Attempts, handout)
		if got := strings.Join(st.judge().Violations, "\n"); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: want %q, got %q", name, c.want, got)
		}
	}
}

func TestAHandoutThatCommitsEndsTheOtherAttempts(t *testing.T) {
	for endedS, want := range map[float64]string{7: "", 7.5: "outlasted the handout"} {
		st := newStory()
		st.a.Attempts[0].EndedS, st.a.Attempts[1].Handout = endedS, true
		if got := strings.Join(st.judge().Violations, "\n"); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}

// The first attempt does four intervals' work, and the second starts with none of it.
func TestLostWorkIsExcusedOnlyOnTheOtherSideOfACut(t *testing.T) {
	for name, c := range map[string]struct {
		first, second history.Attempt
		want          int
	}{
		"two handouts in turn":                {history.Attempt{Handout: true}, history.Attempt{Handout: true, BoundS: 5}, 1},
		"the first is said to leave nothing":  {history.Attempt{Handout: true, Outlived: true}, history.Attempt{Handout: true, BoundS: 5}, 1},
		"the leader disowns a handout's save": {history.Attempt{Handout: true, Outlived: true}, history.Attempt{BoundS: 5}, 1},
		"a handout ignores its region's save": {history.Attempt{}, history.Attempt{Handout: true, BoundS: 5}, 1},
		"the save is in another region":       {history.Attempt{Region: "far"}, history.Attempt{Handout: true, BoundS: 5}, 0},
		"two handouts side by side":           {history.Attempt{Handout: true, Outlived: true}, history.Attempt{Handout: true, BoundS: 3}, 0},
		"a handout beside the leader's":       {history.Attempt{}, history.Attempt{Handout: true, BoundS: 3}, 0},
	} {
		c.first.ID, c.first.EndedS, c.first.Outcome = "1", 4, "reclaimed"
		c.second.ID, c.second.EndedS, c.second.Outcome = "2", 20, history.Succeeded
		j := &job{
			Job:        &scenario.Job{Checkpoints: true},
			records:    []*history.Job{{Attempts: []history.Attempt{c.first, c.second}}},
			executions: []*history.Execution{{Attempt: "1", ToS: 4, ReachedS: 4}, {Attempt: "2", FromS: c.second.BoundS}},
		}
		n, r := &Night{Scenario: &scenario.Scenario{}, jobs: []*job{j}}, &Report{}
		n.CheckpointIntervalS = 1
		if n.measureReclaims(r); r.Reclaims.OverOneSave != c.want {
			t.Errorf("%s: %d interruptions cost over a save", name, r.Reclaims.OverOneSave)
		}
	}
}

// The first attempt is cut off from 5 s to 50 s, and works until 40 s. The second starts elsewhere at 30 s, with none of that.
func TestAfterACutAJobMustGoOnFromTheFurthestSave(t *testing.T) {
	for resumedS, want := range map[float64]int{21: 1, 39: 0} {
		j := &job{
			Job: &scenario.Job{Checkpoints: true},
			records: []*history.Job{{Attempts: []history.Attempt{
				{ID: "1", Region: "cut", EndedS: 30, Outcome: "lost"}, {ID: "2", BoundS: 30, EndedS: 51, Outcome: "stopped"}, {ID: "3", BoundS: 51, EndedS: 99, Outcome: history.Succeeded},
			}}},
			executions: []*history.Execution{
				{Attempt: "1", ToS: 40, ReachedS: 40}, {Attempt: "2", FromS: 30, ToS: 51, ReachedS: 21}, {Attempt: "3", FromS: 51, ToS: 99, ResumedS: resumedS, ReachedS: resumedS + 48, Busy: []scenario.Span{{From: 51, To: 99}}},
			},
		}
		n, r := &Night{Scenario: &scenario.Scenario{}, jobs: []*job{j}}, &Report{}
		n.CheckpointIntervalS, n.start.LeaseS = 1, 1
		n.faults = []timed[history.Fault]{{5, &history.Fault{Event: scenario.Event{Action: scenario.Partition, Kind: scenario.KindRegion, Target: "cut", DurationS: 45}}}}
		if n.measureReclaims(r); r.Reclaims.BehindAfterCut != want {
			t.Errorf("from %v s: %+v", resumedS, r.Reclaims)
		}
	}
}

// A handout finishes 30 of 40 steps of a second behind a cut that ends at 50 s. Elsewhere the job has been cut at step 5.
func TestStepsThatAnotherPieceRunsAgainAfterACutAreCounted(t *testing.T) {
	for name, c := range map[string]struct {
		first        int
		fromS, wantS float64
	}{
		"all after the cut":         {5, 60, 25},
		"some while the cut lasted": {5, 45.5, 15},
		"all while it lasted":       {5, 10, 0},
		"only the last that it did": {29, 60, 0},
	} {
		j := &job{Job: &scenario.Job{Inputs: []string{"f"}, Slices: 40, ComputeS: 40, Cores: 1}, steps: slices.Repeat([]scenario.Step{{ComputeS: 1}}, 40)}
		j.records = []*history.Job{{Attempts: []history.Attempt{
			{ID: "handout", Handout: true, Outlived: true, Region: "cut", BoundS: 6, EndedS: 50, Outcome: "stopped"},
			{ID: "piece", Piece: c.first, EndStep: 40, BoundS: c.fromS, EndedS: 99, Outcome: history.PieceDone},
		}}}
		run := func(attempt string, first, end int, at float64) {
			for step := first; step < end; step, at = step+1, at+1 {
				j.runs = append(j.runs, &history.Execution{Attempt: attempt, Step: new(step), FromS: at, ToS: at + 1, SleptS: 1, Saves: 1})
			}
		}
		run("handout", 0, 30, 6)
		run("piece", c.first, 40, c.fromS)
		j.foldRuns()
		n, r := &Night{Scenario: &scenario.Scenario{}, jobs: []*job{j}}, &Report{}
		n.Files = []scenario.File{{Name: "f"}}
		n.CheckpointIntervalS, n.start.LeaseS, n.archive = 1, 1, n.Archive()
		n.faults = []timed[history.Fault]{{5, &history.Fault{Event: scenario.Event{Action: scenario.Partition, Kind: scenario.KindRegion, Target: "cut", DurationS: 45}}}}
		n.measureReclaims(r)
		if n.describeRun(r); r.Reclaims.RedoneByPiecesS != c.wantS || (len(r.Warnings) > 0) != (c.wantS > 0) {
			t.Errorf("%s: %v s, and the warnings %q", name, r.Reclaims.RedoneByPiecesS, r.Warnings)
		}
	}
}
