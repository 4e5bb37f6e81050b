package queue

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.org/tess/api"
)

// Whatever is bound, trimmed, reported, repeated, held or restored, no step is in two places, none is
// in none, and a merge is bound only over parts that hold each step once.
func TestEachStepCountsOnce(t *testing.T) {
	const steps = 6
	rapid.Check(t, func(t *rapid.T) {
		w := &world{leader: newMember(t), follower: newMember(t)}
		info := newInfo("ada", 1)
		info.Spec.Program.Slices = steps
		w.do(t, submitCommand(&Submit{Info: info, Seal: &Seal{}}))
		var bound []*api.AttemptID
		made := map[string]bool{} // the attempts whose parts were accepted
		for range 150 {
			job := w.leader.job(1, 0)
			if job.State == Committed || job.State == Failed {
				break
			}
			checkTiling(t, job, made)
			step := func(label string) uint32 { return rapid.Uint32Range(0, steps).Draw(t, label) }
			kind, waiting := rapid.IntRange(0, 24).Draw(t, "kind"), job.WaitingPieces(0, math.MaxUint32)
			switch {
			case kind == 0:
				action := rapid.SampledFrom([]Control_Action{Control_ACTION_HOLD, Control_ACTION_RELEASE, Control_ACTION_RELEASE}).Draw(t, "action")
				w.do(t, &Command{Kind: &Command_Control{&Control{Action: action, Task: 1}}})
			case kind == 1:
				w.do(t, &Command{Kind: &Command_Restored{&Restored{}}})
			case kind < 10 || kind > 19 || len(bound) == 0:
				op := bindOp(&api.AttemptID{Task: 1, Piece: step("first"), Attempt: job.NextAttempt}, 1)
				a := op.Bind.Attempt
				a.EndStep, a.Steps = step("end"), steps
				if kind > 4 && len(waiting) > 0 {
					p := rapid.SampledFrom(waiting).Draw(t, "piece")
					a.Id.Piece, a.Id.Attempt, a.EndStep = p.First, p.NextAttempt, min(max(a.EndStep, p.First+1), p.End)
				}
				if kind > 19 && len(job.Earlier) > 0 {
					raced := job.Earlier[len(job.Earlier)-1-rapid.IntRange(0, min(len(job.Earlier)-1, 3)).Draw(t, "raced")].Attempt
					a.Id.Piece, a.Id.Attempt, a.Races = raced.Id.Piece, job.Running(raced.Id).NextAttempt, raced.Id.Attempt
					if kind > 20 {
						a.EndStep, a.Steps = raced.EndStep, raced.Steps
					}
				}
				if w.do(t, batchCommand(0, op)).Verdicts[0] == Accepted {
					if slices.ContainsFunc(bound, func(id *api.AttemptID) bool { return api.AttemptObject(id) == api.AttemptObject(a.Id) }) {
						t.Fatalf("%v was bound twice", a.Id)
					}
					bound = append(bound, a.Id)
				}
			default:
				id := bound[len(bound)-1-rapid.IntRange(0, min(len(bound)-1, 4)).Draw(t, "recent")]
				r := &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_PIECE_DONE, Part: &api.Part{Region: "r0"}}
				op := &Op{Report: r}
				switch kind {
				case 10, 11:
					op = &Op{Trim: &Trim{Id: id, EndStep: step("end"), Steps: steps}}
				case 12:
					r.Outcome, r.LostParts = api.Outcome_OUTCOME_SYSTEM_FAULT, []uint32{step("lost")}
				case 13:
					r.Outcome, r.Stored = api.Outcome_OUTCOME_SUCCEEDED, stored(id, 1)
				}
				accepted := w.do(t, batchCommand(0, op)).Verdicts[0] == Accepted
				made[api.AttemptObject(id)] = made[api.AttemptObject(id)] || accepted && kind > 13
				if p := job.Running(id); w.leader.job(1, 0).State == Committed && !p.Whole() && (!p.Merges() || len(job.Parts()) != len(job.History.Pieces)-1) {
					t.Fatalf("%v committed the job with the parts %v", id, job.Parts())
				}
			}
		}
		if !bytes.Equal(w.leader.dump(), w.follower.dump()) {
			t.Fatal("the members differ")
		}
	})
}

func checkTiling(t *rapid.T, job *Job, made map[string]bool) {
	places := make([]int, job.Steps.Count())
	count := func(first, end uint32) {
		for step := first; step < end; step++ {
			places[step]++
		}
	}
	for _, part := range job.Parts() {
		if id := (&api.AttemptID{Task: 1, Piece: part.Piece, Attempt: part.Attempt}); !made[api.AttemptObject(id)] || job.Running(id).End != part.EndStep {
			t.Fatalf("no accepted report made the part %v", part)
		}
		count(part.Piece, part.EndStep)
	}
	checkRaces(t, job)
	running := map[uint32]bool{}
	for _, run := range job.Earlier {
		if p := job.Running(run.Attempt.Id); run.Live() && !running[p.First] {
			running[p.First] = true
			count(p.First, p.End)
		}
	}
	for _, p := range job.WaitingPieces(0, math.MaxUint32) {
		count(p.First, p.End)
	}
	if slices.Max(places) > 1 || slices.Min(places) < 1 && job.State != Held {
		t.Fatalf("the steps are in so many places: %v\n%v", places, job.History)
	}
}
