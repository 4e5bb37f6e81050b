package queue

import (
	"slices"
	"strings"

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
	here := j.Earlier[i].GetAttempt()
	elsewhere := func(a *api.Attempt) bool { return a.GetSite() != here.GetSite() || a.GetHost() != here.GetHost() }
	if !slices.ContainsFunc(p.Avoided(), elsewhere) { // the scheduler has found no other host
		onOtherHost := elsewhere
		elsewhere = func(a *api.Attempt) bool { return onOtherHost(a) || a.GetPilot() != here.GetPilot() }
	}
	if !slices.ContainsFunc(p.Avoided(), elsewhere) { // nor another pilot
		return nil
	}
	confirmed, moves := &api.Confirmed{}, 0
	for _, a := range p.failures() {
		if PassedOn(a) {
			moves++
		}
		if u := a.GetUsage(); elsewhere(a) && (PassedOn(a) || a.GetOutcome() == api.Outcome_OUTCOME_FAILED) {
			confirmed.Steps = append(confirmed.Steps, &api.StepRange{First: u.GetNextStep(), End: max(u.GetFailedEnd(), u.GetNextStep()+1)})
		}
	}
	confirmed.BySuccess = moves >= movesToConfirm
	return confirmed
}

// blamed returns the earlier attempts that failed where a has succeeded. It proves nothing of steps that it left out or did not have.
func (h *History) blamed(a *api.Attempt, skipped []*api.Skipped) (blamed []*Run) {
	for _, run := range h.runsOf(a.GetId().GetPiece()) {
		earlier := run.GetAttempt()
		step := earlier.GetUsage().GetNextStep()
		untried := a.GetOutcome() == api.Outcome_OUTCOME_PIECE_DONE && step >= a.GetEndStep() ||
			slices.ContainsFunc(skipped, func(s *api.Skipped) bool { return max(s.GetEndStep(), s.GetStep()+1) > step })
		byProgram := earlier.GetOutcome() == api.Outcome_OUTCOME_FAILED || PassedOn(earlier)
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
