package dispatch

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/binding"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/retry"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/data/checkpoint"
)

// oldAttribute is attribute, less its look-ups.
func oldAttribute(piece *queue.Piece, report *api.Report) *api.Report {
	late := report.GetOutcome() == api.Outcome_OUTCOME_OUT_OF_TIME
	if !late && report.GetFault() != api.Fault_FAULT_UNEXPLAINED {
		return report
	}
	if late {
		if spared := piece.Spare(report); spared != nil {
			return spared
		}
		return report
	}
	if report.GetUsage().GetSavedS() > piece.SavedS {
		return report
	}
	faults := 0
	for _, run := range slices.Backward(piece.Earlier) {
		earlier := run.GetAttempt()
		if earlier.GetOutcome() == api.Outcome_OUTCOME_SYSTEM_FAULT && !queue.PassedOn(earlier) {
			faults++
		}
		if earlier.GetUsage().GetSaveSerial() > 0 {
			break
		}
	}
	if faults < freeFaults {
		return report
	}
	failure := proto.CloneOf(report)
	failure.Outcome = api.Outcome_OUTCOME_FAILED
	failure.Reason = fmt.Sprintf("%s (%d earlier attempts got no further)", report.GetReason(), faults)
	return failure
}

func randomEnding(r *rand.Rand, favourite int) *api.Report {
	const fault, stop = api.Outcome_OUTCOME_SYSTEM_FAULT, api.Outcome_OUTCOME_STOPPED
	kinds := []*api.Report{
		{Outcome: fault}, {Outcome: fault, Fault: api.Fault_FAULT_MACHINE}, {Outcome: fault, Fault: api.Fault_FAULT_UNEXPLAINED},
		{Outcome: fault, Reason: "load: " + api.OutOfReachReason + "."}, {Outcome: fault, Reason: stuckReason(api.Trouble_TROUBLE_STORES)},
		{Outcome: fault, Usage: &api.Usage{FailedEnd: 6}},
		{Outcome: fault, Reason: "late; it did not on another machine, so it keeps its last try", Usage: &api.Usage{FailedEnd: 6}},
		{Outcome: stop}, {Outcome: stop, Reason: api.StarvedReason + " f"}, {Outcome: stop, Reason: api.NoSoftwareReason},
		{Outcome: api.Outcome_OUTCOME_FAILED}, {Outcome: api.Outcome_OUTCOME_FAILED, Reason: api.StarvedReason}, {Outcome: api.Outcome_OUTCOME_OUT_OF_TIME},
		{Outcome: api.Outcome_OUTCOME_OUT_OF_MEMORY}, {Outcome: api.Outcome_OUTCOME_OUT_OF_DISK}, {Outcome: api.Outcome_OUTCOME_RECLAIMED},
		{Outcome: api.Outcome_OUTCOME_LOST}, {Outcome: api.Outcome_OUTCOME_INPUT_UNAVAILABLE}, {Outcome: api.Outcome_OUTCOME_PIECE_DONE},
	}
	e := kinds[r.IntN(len(kinds))]
	if r.IntN(2) == 0 {
		e = kinds[favourite%len(kinds)]
	}
	u := &api.Usage{NextStep: r.Uint32N(6), WallS: float64(r.IntN(100)), StalledS: float64(r.IntN(20)), FailedEnd: e.GetUsage().GetFailedEnd()}
	if r.IntN(8) == 0 {
		u.Saves, u.SaveSerial, u.SavedS = 1, r.Uint64N(3), float64(r.IntN(5))
	}
	if r.IntN(20) == 0 {
		u.FailedEnd = u.NextStep + 1
	}
	if r.IntN(10) == 0 {
		u.Unsaved = []string{"cut off", checkpoint.ErrTooLarge.Error()}[r.IntN(2)]
	}
	e.Usage = u
	return e
}

func typed(r *api.Report) *api.Report {
	r = proto.CloneOf(r)
	if r.Cause = api.Cause(r.GetFault()); r.Cause == 0 {
		r.Cause = retry.CauseOf(r)
	}
	return r
}

func TestThePolicyGivesTheVerdictsOfRelease06(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(200_000) {
		r := rand.New(rand.NewPCG(seed, 0))
		favourite, pieces := r.IntN(100), []uint32{0}
		h := &queue.History{Tries: r.Uint32N(3), SavedS: float64(r.IntN(5))}
		if r.IntN(2) == 0 {
			pieces = []uint32{0, 2, 4, 6}
			for _, first := range pieces {
				h.Pieces = append(h.Pieces, &queue.PieceState{First: first, Counts: &queue.History{Tries: r.Uint32N(3), SavedS: float64(r.IntN(5))}})
			}
		}
		first, n := pieces[r.IntN(len(pieces))], uint32(0)
		bind := func(piece uint32) *api.Attempt {
			n += 1 + uint32(r.IntN(12)/11)
			a := &api.Attempt{Id: &api.AttemptID{Piece: piece, Attempt: n}, Site: "s", Host: fmt.Sprint(r.IntN(2)), Pilot: fmt.Sprint(r.IntN(3))}
			if len(pieces) > 1 && r.IntN(4) > 0 {
				a.EndStep = min(piece+2+2*r.Uint32N(2), 6)
			}
			h.Runs = append(h.Runs, &queue.Run{Attempt: a, Incarnation: r.Uint64N(2)})
			return a
		}
		var causes []api.Cause
		for range r.IntN([]int{5, 15, 80}[r.IntN(3)]) {
			a, e := bind([]uint32{first, first, pieces[r.IntN(len(pieces))]}[r.IntN(3)]), randomEnding(r, favourite)
			a.Outcome, a.Reason, a.Usage = e.GetOutcome(), e.GetReason(), e.GetUsage()
			causes = append(causes, typed(e).GetCause())
		}
		live, report := bind(first), randomEnding(r, []int{2, 12}[r.IntN(2)])
		report.Id = live.GetId()
		info := &queue.Info{Spec: &api.TaskSpec{HardTime: r.IntN(8) == 0, Program: &api.Program{Slices: []uint32{1, 6, 6}[r.IntN(3)]}}}
		if len(pieces) > 1 {
			info.Spec.Program.Slices = 6
		}
		view := &queue.View{Info: info, Progress: &queue.Progress{MaySkip: r.Uint32N(3)}}
		piece := func(h *queue.History) *queue.Piece {
			j := queue.NewJob(info, &queue.Plan{}, h)
			j.Task = view
			p := j.Piece(first, 6)
			p.NextAttempt = n + 1
			return p
		}
		old, wordless := piece(h), proto.CloneOf(h)
		for i, c := range causes {
			a := wordless.Runs[i].Attempt
			a.Cause, a.Reason = c, ""
			if a.Usage.SaveTooLarge = retry.SaveTooLarge(a.Usage); a.Usage.Unsaved != "" {
				a.Usage.Unsaved = "other words"
			}
		}
		maxWait := float64(r.IntN(2) * r.IntN(100_000))
		finished := &api.Attempt{Id: live.GetId(), EndStep: r.Uint32N(7), Outcome: []api.Outcome{api.Outcome_OUTCOME_SUCCEEDED, api.Outcome_OUTCOME_PIECE_DONE}[r.IntN(2)]}
		skipped := []*api.Skipped{{Step: r.Uint32N(6)}}[:r.IntN(2)]
		for _, p := range []*retry.Past{old.Past(), piece(wordless).Past()} {
			same := func(what string, was, is any, notable bool) {
				wasProto, _ := was.(proto.Message)
				if isProto, _ := is.(proto.Message); wasProto != nil && !proto.Equal(wasProto, isProto) || wasProto == nil && !reflect.DeepEqual(was, is) {
					t.Fatalf("seed %d: %s was %+v, and is %+v", seed, what, was, is)
				}
				if notable {
					seen[what]++
				}
			}
			was, is := oldAttribute(old, report), proto.CloneOf(p.Judge(typed(report)))
			is.Cause = 0
			same(fmt.Sprint("report of ", report.GetOutcome()), was, is, was != report)
			want := unit(1, old)
			got := schedule.Job{ID: want.ID, Saves: old.Job.Saves}
			p.Steer(&got)
			steering := func(u schedule.Job) string {
				return fmt.Sprint(u.Avoid, u.Outgrew, u.Missed, u.Lost, u.Preempted, u.Starved, u.Interrupted, u.Saves)
			}
			same("steering", steering(want), steering(got), want.Missed > 0 && want.Outgrew > 0)
			same("confirmed", old.Confirmed(live.GetId()), p.Confirmed(live.GetId()), old.Confirmed(live.GetId()).GetBySuccess())
			same("final", binding.FinalOnReach(live.GetId(), old.Earlier), p.FinalOnReach(n), p.FinalOnReach(n))
			yield := binding.YieldAfterS(old.Earlier, &api.Directory{Layout: &api.Layout{Settings: &api.Settings{LeaseS: 60, MaxWaitS: maxWait}}})
			same("yield", yield, p.YieldAfter(60, maxWait), yield == 0)
			same("unsaved", leftUnsaved(old), !p.MayLeaveUnsaved(), leftUnsaved(old))
			same("awaits", old.MovesForStores() > 0, p.AwaitsStores(), p.AwaitsStores())
			for begun, moves := range map[bool]int{true: old.MovesForStores(), false: old.MovesForStores() - unrunMoves} {
				may, anywhere := p.MayLeaveForStores(begun)
				same("moves", [2]bool{moves < mostMoves, moves < blindMoves}, [2]bool{may, anywhere}, !may)
			}
			blamed := h.Blamed(finished, skipped)
			for i, a := range p.Own {
				same("blamed", slices.Contains(blamed, old.Earlier[i]), retry.Disproves(finished, skipped, a), len(blamed) > 0)
			}
			if runs := old.Earlier[:len(old.Earlier)-1]; len(runs) > 0 && !queue.Finished(runs[len(runs)-1].GetAttempt().GetOutcome()) {
				c, i, progressed := retry.Counts{Tries: r.Uint32N(3), Losses: 495 + r.Uint32N(5), LostPilots: 45 + r.Uint32N(5)}, len(runs)-1, r.IntN(2) == 0
				k := &queue.History{Tries: c.Tries, Losses: c.Losses, LostPilots: c.LostPilots}
				fails := c.Charge(runs[i].GetAttempt(), progressed, i == 0 || runs[i-1].GetIncarnation() != runs[i].GetIncarnation())
				same("failure", k.Count(runs, progressed), fails, fails != "")
				same("counts", retry.Counts{Tries: k.Tries, Losses: k.Losses, LostPilots: k.LostPilots, MemoryRaises: k.MemoryRaises, TimeRaises: k.TimeRaises, DiskRaises: k.DiskRaises}, c, c.TimeRaises > 0)
			}
		}
	}
	t.Log(seen)
}
