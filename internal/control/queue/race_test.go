package queue

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.org/tess/api"
	"example.org/tess/internal/control/retry"
)

func raceOp(raced *api.AttemptID, number uint32) *Op {
	op := bindOp(&api.AttemptID{Task: raced.GetTask(), Job: raced.GetJob(), Attempt: number}, 2)
	op.Bind.Attempt.Races = raced.GetAttempt()
	return op
}

// checkRaces demands that only racers are live beside an older attempt, with exactly its steps, and that only those who were not outlived cost tries.
func checkRaces(t *rapid.T, job *Job) {
	oldest, tries := map[uint32]*api.Attempt{}, uint32(0)
	for _, run := range job.Earlier {
		a := run.GetAttempt()
		if retry.CostsTry(a.GetOutcome()) && !a.GetOutlived() {
			tries++
		}
		switch first := oldest[a.GetId().GetPiece()]; {
		case !run.Live():
		case first == nil:
			oldest[a.GetId().GetPiece()] = a
		case !run.Racer() || first.GetEndStep() != a.GetEndStep():
			t.Fatalf("%v is live beside %v", a, first)
		}
	}
	if job.History.GetTries() > tries {
		t.Fatalf("%d tries are used by %v", job.History.GetTries(), job.Earlier)
	}
}

// racing returns a member whose one job has had attempt 1 for 100 s, and attempt 2 beside it for 10.
func racing(t *testing.T) (m *member, first, second *api.AttemptID) {
	m = newMember(t)
	info := newInfo("ada", 1)
	info.Spec.Program.Slices = 2
	m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}}))
	first, second = &api.AttemptID{Task: 1, Attempt: 1}, &api.AttemptID{Task: 1, Attempt: 2}
	m.do(batchCommand(0, bindOp(first, 1)))
	m.now = m.now.Add(90 * time.Second)
	if v := m.do(batchCommand(0, raceOp(first, 2))).Verdicts[0]; v != Accepted {
		t.Fatalf("the racer is %v", v)
	}
	m.now = m.now.Add(10 * time.Second)
	return m, first, second
}

func TestTheFirstToFinishWinsARace(t *testing.T) {
	for _, racerWins := range []bool{false, true} {
		m, winner, loser := racing(t)
		useful, lost := 100.0, 10.0
		if racerWins { // from a save of 60 s
			winner, loser, useful, lost = loser, winner, 70, 40
		}
		success := func(id *api.AttemptID) *Op {
			return &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 1), Usage: &api.Usage{SavedS: 60}}}
		}
		if got := m.do(batchCommand(0, success(winner), success(loser))).Verdicts; !slices.Equal(got, []Verdict{Accepted, Stale}) {
			t.Fatalf("the two commits are %v", got)
		}
		job := m.job(1, 0)
		beaten := job.Earlier[loser.GetAttempt()-1].GetAttempt()
		if job.Output().GetObject() != api.AttemptObject(winner) || beaten.GetCause() != api.Cause_CAUSE_OUTRUN || !beaten.GetOutlived() {
			t.Fatalf("the attempts are %v", job.Earlier)
		}
		if got := m.tombstones(); !slices.Equal(got, []string{api.AttemptObject(loser)}) {
			t.Fatalf("the tombstones are %v", got)
		}
		if a := m.q.user("ada").account; a.GetUsefulS() != useful || a.GetLostS() != lost {
			t.Fatalf("the account is %v, and not %v s useful and %v s lost", a, useful, lost)
		}
	}
}

func TestOnlyTheLastOfARaceCostsATry(t *testing.T) {
	for _, outcome := range []api.Outcome{api.Outcome_OUTCOME_FAILED, api.Outcome_OUTCOME_OUT_OF_MEMORY, api.Outcome_OUTCOME_INPUT_UNAVAILABLE} {
		for _, racerFirst := range []bool{false, true} {
			m, early, late := racing(t)
			if racerFirst {
				early, late = late, early
			}
			m.do(batchCommand(0, &Op{Report: &api.Report{Id: early, Outcome: outcome}}))
			if job := m.job(1, 0); job.State != Running || job.History.GetTries() != 0 {
				t.Fatalf("after %v the job is %s with %v", outcome, job.State, job.History)
			}
			m.do(batchCommand(0, &Op{Report: &api.Report{Id: late, Outcome: api.Outcome_OUTCOME_OUT_OF_TIME}}))
			if job := m.job(1, 0); !job.Waiting || job.History.GetTries() != 1 || job.History.GetTimeRaises() != 1 || job.NextAttempt != 3 {
				t.Fatalf("after both the job is %s with %v", job.State, job.History)
			}
		}
	}
}

func TestInARaceOnlyTheOldestIsTrimmedAndItGoesOnAlone(t *testing.T) {
	m, first, second := racing(t)
	trim := func(id *api.AttemptID) *Op { return &Op{Trim: &Trim{Id: id, EndStep: 1, Steps: 2}} }
	if got := m.do(batchCommand(0, trim(second), trim(first))).Verdicts; !slices.Equal(got, []Verdict{Stale, Accepted}) {
		t.Fatalf("the trims are %v", got)
	}
	if runs := m.job(1, 0).Earlier; !runs[0].Live() || runs[1].Live() {
		t.Fatalf("the attempts are %v", runs)
	}
}
