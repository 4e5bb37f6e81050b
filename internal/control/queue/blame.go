package queue

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// What a job's history says of the machines that it failed on. None of this is part of applying a command.

// movesToConfirm is how often a job moves to have failures confirmed before a machine on which a step succeeds is believed.
const movesToConfirm = 8

// PassedOn reports whether an attempt ended only to have another machine confirm that some steps fail.
func PassedOn(a *api.Attempt) bool { return a.GetUsage().GetFailedEnd() > 0 }

// Outgrew reports whether an attempt ran out of memory, time or disk. The next gets more, so that says little of its machine or its step.
func Outgrew(a *api.Attempt) bool {
	return CostsTry(a.GetOutcome()) && a.GetOutcome() != api.Outcome_OUTCOME_FAILED
}

func programFailed(a *api.Attempt) bool {
	return a.GetOutcome() == api.Outcome_OUTCOME_FAILED || PassedOn(a)
}

// failures returns the attempts that failed while they had the piece's first step, as pieces that it was cut from did, oldest first.
func (p *Piece) failures() (failed []*api.Attempt) {
	for _, run := range p.Job.Earlier {
		a := run.GetAttempt()
		first, end := a.GetId().GetPiece(), a.GetEndStep()
		had := first == p.First || first < p.First && (p.First < end || end == 0 && !p.Merges())
		if had && (CostsTry(a.GetOutcome()) || a.GetOutcome() == api.Outcome_OUTCOME_SYSTEM_FAULT) {
			failed = append(failed, a)
		}
	}
	return failed
}

// Avoided returns the attempts whose machines the piece should keep away from. After one that passed it on, any other will do.
func (p *Piece) Avoided() []*api.Attempt {
	failed := p.failures()
	for i, a := range slices.Backward(failed) {
		if PassedOn(a) {
			return failed[i:]
		}
	}
	return failed
}

// Confirmed says which failures count for an attempt of the piece, or is nil if all do. In a task that may leave out steps,
// a bad step uses up the tries, and the other steps must not be judged by the one machine that has the last.
func (p *Piece) Confirmed(id *api.AttemptID) *api.Confirmed {
	j := p.Job
	i := j.History.index(id)
	if i < 0 || p.Tries < Tries-1 || j.Task.Progress.GetMaySkip() == 0 || j.Steps.Count() == 1 {
		return nil
	}
	elsewhere := p.apartFrom(j.Earlier[i].GetAttempt())
	if !slices.ContainsFunc(p.Avoided(), elsewhere) { // the scheduler has found no other machine
		return nil
	}
	confirmed, moves := &api.Confirmed{}, 0
	for _, a := range p.failures() {
		if PassedOn(a) {
			moves++
		}
		if u := a.GetUsage(); elsewhere(a) && p.confirms(a) {
			confirmed.Steps = append(confirmed.Steps, &api.StepRange{First: u.GetNextStep(), End: max(u.GetFailedEnd(), u.GetNextStep()+1)})
		}
	}
	confirmed.BySuccess = moves >= movesToConfirm
	return confirmed
}

// apartFrom returns a test for attempts on another machine than here: another host, or if the scheduler has found none, another pilot.
func (p *Piece) apartFrom(here *api.Attempt) func(*api.Attempt) bool {
	otherHost := func(a *api.Attempt) bool { return a.GetSite() != here.GetSite() || a.GetHost() != here.GetHost() }
	if slices.ContainsFunc(p.Avoided(), otherHost) {
		return otherHost
	}
	return func(a *api.Attempt) bool { return otherHost(a) || a.GetPilot() != here.GetPilot() }
}

// sparedWords ends the reason of an attempt that Spare has passed on.
const sparedWords = "; it did not on another machine, so it keeps its last try"

func spared(a *api.Attempt) bool { return PassedOn(a) && strings.HasSuffix(a.GetReason(), sparedWords) }

// confirms reports whether a counts as a failure of the step that it ended in. One that was spared does if its machine may hang
// every run, or a bad step could never be left out. If that machine has finished a step, the next may only need more time.
func (p *Piece) confirms(a *api.Attempt) bool {
	if !spared(a) {
		return programFailed(a)
	}
	elsewhere, reached := p.apartFrom(a), uint32(0)
	for _, run := range p.Job.Earlier {
		other := run.GetAttempt()
		if first := other.GetId().GetPiece(); first <= p.First {
			at := other.GetUsage().GetNextStep()
			if !elsewhere(other) && at > max(reached, first) {
				return false
			}
			reached = max(reached, at)
		}
	}
	return true
}

// Spare returns what to log in place of a report that would fail the job for what may be its machine's fault, or else nil.
// That is a last try which ran out of time, with no new step finished, of a job that has failed on another machine in good time.
// It is passed on, once for each step.
func (p *Piece) Spare(r *api.Report) *api.Report {
	j, step := p.Job, r.GetUsage().GetNextStep()
	i := j.History.index(r.GetId())
	if i < 0 || p.Tries < Tries-1 || r.GetOutcome() != api.Outcome_OUTCOME_OUT_OF_TIME || j.Task.Info.GetSpec().GetHardTime() {
		return nil
	}
	elsewhere, began := p.apartFrom(j.Earlier[i].GetAttempt()), p.First
	for _, run := range p.Earlier {
		at := run.GetAttempt().GetUsage().GetNextStep()
		if spared(run.GetAttempt()) && at == step {
			return nil
		}
		began = max(began, at)
	}
	if step > began || !slices.ContainsFunc(j.Earlier, func(run *Run) bool {
		a := run.GetAttempt()
		return programFailed(a) && !spared(a) && elsewhere(a)
	}) {
		return nil
	}
	passed := proto.CloneOf(r)
	passed.Outcome, passed.Usage = api.Outcome_OUTCOME_SYSTEM_FAULT, cmp.Or(passed.GetUsage(), &api.Usage{})
	passed.Reason, passed.Usage.FailedEnd = fmt.Sprintf("%.200s%s", r.GetReason(), sparedWords), step+1
	return passed
}

// blamed returns the earlier attempts that failed where a has succeeded. It proves nothing of steps that it left out or did not have.
func (h *History) blamed(a *api.Attempt, skipped []*api.Skipped) (blamed []*Run) {
	for _, run := range h.runsOf(a.GetId().GetPiece()) {
		earlier := run.GetAttempt()
		step := earlier.GetUsage().GetNextStep()
		untried := a.GetOutcome() == api.Outcome_OUTCOME_PIECE_DONE && step >= a.GetEndStep() ||
			slices.ContainsFunc(skipped, func(s *api.Skipped) bool { return max(s.GetEndStep(), s.GetStep()+1) > step })
		byProgram := programFailed(earlier)
		if byProgram && !untried || !byProgram && earlier.GetOutcome() == api.Outcome_OUTCOME_SYSTEM_FAULT {
			blamed = append(blamed, run)
		}
	}
	return blamed
}

// NoStores ends the reason of an attempt that was given up because its output could not be stored from where it was.
const NoStores = "cannot reach any store"

// MovesForStores is how often that has happened to the piece.
func (p *Piece) MovesForStores() (moves int) {
	for _, run := range p.Earlier {
		if a := run.GetAttempt(); a.GetOutcome() == api.Outcome_OUTCOME_SYSTEM_FAULT && strings.HasSuffix(a.GetReason(), NoStores) {
			moves++
		}
	}
	return moves
}
