package queue

import (
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/retry"
)

// sixSteps returns a job of a task that may leave out steps, with the given attempts.
func sixSteps(tries uint32, attempts ...*api.Attempt) *Job {
	info, h := newInfo("ada", 1), &History{Tries: tries}
	info.Spec.Program.Slices = 6
	for i, a := range attempts {
		a.Id = &api.AttemptID{Attempt: uint32(i + 1)}
		h.Runs = append(h.Runs, &Run{Attempt: a})
	}
	j := NewJob(info, &Plan{}, h)
	j.Task = &Header{Progress: &Progress{MaySkip: 3}}
	return j
}

func failedAt(pilot string, step uint32) *api.Attempt {
	return &api.Attempt{Pilot: pilot, Outcome: api.Outcome_OUTCOME_FAILED, Usage: &api.Usage{NextStep: step}}
}

func passedOn(pilot string, first, end uint32) *api.Attempt {
	return &api.Attempt{Pilot: pilot, Outcome: api.Outcome_OUTCOME_SYSTEM_FAULT, Usage: &api.Usage{NextStep: first, FailedEnd: end}}
}

// spare returns what is logged in place of a report, or nil if that is logged as it is.
func spare(p *Piece, r *api.Report) *api.Report {
	if judged := p.Past().Judge(r); judged != r {
		return judged
	}
	return nil
}

func TestStepsThatAreCutFromAFailedPieceAvoidItsMachine(t *testing.T) {
	some := failedAt("b", 0)
	some.EndStep = 3
	j := sixSteps(2, failedAt("a", 0), some)
	j.History.Pieces = []*PieceState{{}, {First: 2}, {First: 3}, {First: 6}}
	for first, want := range map[uint32]int{0: 2, 2: 2, 3: 1, 6: 0} {
		if got := j.Piece(first, 6).Past().Avoided(); len(got) != want {
			t.Errorf("the piece from step %d avoids %v, want %d machines", first, got, want)
		}
	}
}

func TestOnlyFailuresOnOtherPilotsAreConfirmed(t *testing.T) {
	confirmed := func(attempts ...*api.Attempt) *api.Confirmed {
		j := sixSteps(2, attempts...)
		return j.Piece(0, 6).Past().Confirmed(attempts[len(attempts)-1].GetId())
	}
	if c := confirmed(failedAt("a", 1), failedAt("a", 1), &api.Attempt{Pilot: "a"}); c != nil {
		t.Errorf("the only pilot is told %v", c)
	}
	if c := confirmed(failedAt("a", 1), failedAt("b", 1), passedOn("a", 2, 6), &api.Attempt{Pilot: "a"}); c != nil {
		t.Errorf("the only pilot that is left is told %v", c)
	}
	c := confirmed(failedAt("a", 0), failedAt("b", 1), passedOn("c", 2, 5), &api.Attempt{Pilot: "a"})
	if s := c.GetSteps(); len(s) != 2 || s[0].GetFirst() != 1 || s[0].GetEnd() != 2 || s[1].GetFirst() != 2 || s[1].GetEnd() != 5 {
		t.Errorf("it is told %v", c)
	}
}

func TestAMachineIsBlamedOnlyForAStepThatSucceedsElsewhere(t *testing.T) {
	whole := &api.Attempt{Outcome: api.Outcome_OUTCOME_SUCCEEDED}
	for name, c := range map[string]struct {
		ended   *api.Attempt
		skipped []*api.Skipped
		want    int
	}{
		"it succeeds":                {whole, nil, 2},
		"an earlier one is left out": {whole, []*api.Skipped{{Step: 1, EndStep: 2}}, 2},
		"it is left out":             {whole, []*api.Skipped{{Step: 3, EndStep: 4}}, 0},
		"it is in another piece":     {&api.Attempt{Outcome: api.Outcome_OUTCOME_PIECE_DONE, EndStep: 3}, nil, 0},
	} {
		cleared := func(a *api.Attempt) bool { return !retry.Disproves(c.ended, c.skipped, a) }
		if got := slices.DeleteFunc([]*api.Attempt{failedAt("a", 3), passedOn("b", 3, 4)}, cleared); len(got) != c.want {
			t.Errorf("if %s, %d are blamed, want %d", name, len(got), c.want)
		}
	}
}

func TestRunningOutOfSomethingThatIsThenRaisedConfirmsNoStep(t *testing.T) {
	for _, outcome := range []api.Outcome{api.Outcome_OUTCOME_OUT_OF_TIME, api.Outcome_OUTCOME_OUT_OF_MEMORY, api.Outcome_OUTCOME_OUT_OF_DISK} {
		outgrown, last := failedAt("good", 3), &api.Attempt{Pilot: "bad"}
		outgrown.Outcome = outcome
		if c := sixSteps(2, outgrown, failedAt("bad", 3), last).Piece(0, 6).Past().Confirmed(last.GetId()); c == nil || len(c.GetSteps()) > 0 {
			t.Errorf("after %v it is told %v", outcome, c)
		}
	}
}

func TestPilotsOfOneHostConfirmEachOtherOnlyIfThereIsNoOtherHost(t *testing.T) {
	far, last := failedAt("far", 1), &api.Attempt{Pilot: "b"}
	far.Host = "other"
	if s := sixSteps(2, far, failedAt("a", 0), last).Piece(0, 6).Past().Confirmed(last.GetId()).GetSteps(); len(s) != 1 || s[0].GetFirst() != 1 {
		t.Errorf("beside another host, %v are confirmed", s)
	}
	if s := sixSteps(2, far, failedAt("b", 0), passedOn("a", 0, 6), last).Piece(0, 6).Past().Confirmed(last.GetId()).GetSteps(); len(s) != 2 || s[1].GetEnd() != 6 {
		t.Errorf("once the other host has gone, %v are confirmed", s)
	}
}

func TestALastTryIsSparedOnlyIfItsMachineMayHaveHung(t *testing.T) {
	ranOut := func(pilot string, step uint32) *api.Attempt {
		a := failedAt(pilot, step)
		a.Outcome = api.Outcome_OUTCOME_OUT_OF_TIME
		return a
	}
	spared := passedOn("b", 2, 3)
	spared.Cause = api.Cause_CAUSE_SPARED
	for name, c := range map[string]struct {
		tries    uint32
		attempts []*api.Attempt // the last is reported
		want     bool
	}{
		"it hangs again":        {2, []*api.Attempt{failedAt("a", 2), ranOut("b", 2), ranOut("b", 2)}, true},
		"on a third machine":    {2, []*api.Attempt{failedAt("a", 2), failedAt("c", 2), ranOut("b", 2)}, true},
		"at the next bad step":  {2, []*api.Attempt{failedAt("a", 2), ranOut("b", 2), spared, passedOn("a", 4, 5), ranOut("b", 4)}, true},
		"at the same step":      {2, []*api.Attempt{failedAt("a", 2), ranOut("b", 2), spared, ranOut("b", 2)}, false},
		"it has another try":    {1, []*api.Attempt{failedAt("a", 2), ranOut("b", 2)}, false},
		"it got further":        {2, []*api.Attempt{failedAt("a", 2), ranOut("b", 2), ranOut("b", 3)}, false},
		"it had less elsewhere": {2, []*api.Attempt{ranOut("a", 2), ranOut("b", 2), ranOut("a", 2)}, true},
		"it ran out everywhere": {2, []*api.Attempt{ranOut("b", 2), ranOut("a", 2), spared, ranOut("a", 2)}, false},
		"on the only machine":   {2, []*api.Attempt{failedAt("b", 2), ranOut("b", 2), ranOut("b", 2)}, false},
		"its program fails":     {2, []*api.Attempt{failedAt("a", 2), ranOut("b", 2), failedAt("b", 2)}, false},
	} {
		n := len(c.attempts) - 1
		last, live := c.attempts[n], &api.Attempt{Pilot: c.attempts[n].GetPilot()}
		j := sixSteps(c.tries, append(c.attempts[:n:n], live)...)
		report := &api.Report{Id: live.GetId(), Outcome: last.GetOutcome(), Usage: last.GetUsage()}
		got := spare(j.Piece(0, 6), report)
		if (got != nil) != c.want || got != nil && (retry.CostsTry(got.GetOutcome()) || got.GetUsage().GetFailedEnd() != last.GetUsage().GetNextStep()+1) {
			t.Errorf("%s: it logs %v", name, got)
		}
		j.Task.Info = &Info{Spec: &api.TaskSpec{HardTime: true}}
		if got := spare(j.Piece(0, 6), report); got != nil {
			t.Errorf("%s: with --hard-time it logs %v", name, got)
		}
	}
}

func TestASparedTryConfirmsAStepOnlyIfItsMachineHasFinishedNone(t *testing.T) {
	for pilot, want := range map[string]int{"a": 1, "b": 0} {
		ranOut, spared, last := failedAt("b", 2), passedOn("b", 2, 3), &api.Attempt{Pilot: "a"}
		ranOut.Outcome, spared.Cause = api.Outcome_OUTCOME_OUT_OF_TIME, api.Cause_CAUSE_SPARED
		attempts := []*api.Attempt{failedAt("a", 2), ranOut, spared, last}
		if pilot == "b" {
			attempts[0], attempts[1] = attempts[1], attempts[0]
		}
		if c := sixSteps(2, attempts...).Piece(0, 6).Past().Confirmed(last.GetId()); c == nil || len(c.GetSteps()) != want {
			t.Errorf("if %s did the first steps, it is told %v", pilot, c)
		}
	}
}

func TestAPieceIsSparedForWhatItsJobMetInAnEarlierStep(t *testing.T) {
	live := &api.Attempt{Pilot: "b"}
	j := sixSteps(2, failedAt("a", 2), live)
	live.Id.Piece, j.History.Pieces = 4, []*PieceState{{}, {First: 4, Counts: &History{Tries: 2}}, {First: 6}}
	if spare(j.Piece(4, 6), &api.Report{Id: live.GetId(), Outcome: api.Outcome_OUTCOME_OUT_OF_TIME, Usage: &api.Usage{NextStep: 4}}) == nil {
		t.Error("it fails its job")
	}
}
