package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// While a cut lasts, each side may go on from its own saves. Once it is over, the job must go on from the furthest.
// This is judged by what the programs did, whatever the grid has recorded of which attempt counts.

// reunionLeases is how long the grid has after a cut to hear of the other side's attempts, and to act.
const reunionLeases = 5

// judgeReunion holds the attempts of one piece to that.
func (n *Night) judgeReunion(j *job, attempts []history.Attempt, r *Reclaims) {
	cuts := n.cutsOf(attempts)
	if !j.Saves() || len(cuts) == 0 {
		return
	}
	counted := false
	for _, a := range attempts {
		e := j.execution(a.ID)
		if e == nil || finished(a) || a.Races != "" || e.Crashed || len(scenario.Span{From: a.BoundS, To: e.ToS}.Clip(cuts)) == 0 {
			continue
		}
		r.RedoneAcrossCutsS += (1 - j.counted(a, e)) * (e.ReachedS - e.ResumedS)
		at := e.ToS
		for _, cut := range cuts {
			if cut.From <= at && at < cut.To {
				at = cut.To
			}
		}
		next, reached := j.carriesOn(attempts, a, at)
		if next == nil {
			continue
		}
		lost, heir := min(e.ReachedS, j.workUntil(j.attempt(next)))-reached, j.attempt(next)
		heir.BoundS = at
		switch over := lost - n.allowedLoss(j, e, e.ToS, heir, max(at, next.FromS)); {
		case over <= 0 || counted:
		case !j.Divisible() && over <= (api.MostSlower-1)*(reached-next.ResumedS):
			r.UnclearAfterCut++
		default:
			counted, r.BehindAfterCut = true, r.BehindAfterCut+1
			r.Examples = append(r.Examples, fmt.Sprintf("%s had reached %.2f s in %s by %.2f s; at %.2f s, after the cut, %s in %s lacked %.2f s of that",
				a.ID, e.ReachedS, a.Region, e.ToS, max(at, next.FromS), heir.ID, heir.Region, lost))
		}
	}
}

// judgeOtherPieces finds the steps that an attempt finished behind a cut, and that a piece with another first step began once the cut was over.
// judgeReunion cannot see those, since it compares only the attempts of one piece.
func (n *Night) judgeOtherPieces(j *job, r *Reclaims) {
	for _, a := range j.last().Attempts {
		e, cuts := j.execution(a.ID), n.cutsOf([]history.Attempt{a})
		if e == nil || finished(a) || a.Races != "" || e.Crashed {
			continue
		}
		var redoneS float64
		var first *history.Execution
		for _, run := range j.runs {
			cut := slices.IndexFunc(cuts, func(c scenario.Span) bool { return c.From <= run.ToS && run.ToS < c.To })
			if run.Attempt != a.ID || run.Saves == 0 || cut < 0 || *run.Step >= len(j.steps) {
				continue
			}
			// Any run after the first other one is made for a reason of its own.
			i := slices.IndexFunc(j.runs, func(o *history.Execution) bool { return *o.Step == *run.Step && o.Attempt != a.ID })
			if i >= 0 && j.runs[i].FromS > max(cuts[cut].To, e.ToS) && j.attempt(j.runs[i]).Piece != a.Piece {
				redoneS, first = redoneS+j.steps[*run.Step].ComputeS, cmp.Or(first, j.runs[i])
			}
		}
		if first != nil && redoneS > n.allowedLoss(j, e, e.ToS, j.attempt(first), first.FromS) {
			r.RedoneByPieces, r.RedoneByPiecesS = r.RedoneByPieces+1, r.RedoneByPiecesS+redoneS*float64(j.Cores)
			r.Examples = append(r.Examples, fmt.Sprintf("%s had finished steps in %s by %.2f s; after the cut, %s and other pieces did %.2f s of them again",
				a.ID, a.Region, e.ToS, first.Attempt, redoneS))
			return
		}
	}
}

// cutsOf is when the region of any of some attempts was cut off, or had only just come back.
func (n *Night) cutsOf(attempts []history.Attempt) (cuts []scenario.Span) {
	for _, f := range n.faults {
		if f.v.Action == scenario.Partition && f.v.Kind == scenario.KindRegion && slices.ContainsFunc(attempts, func(a history.Attempt) bool { return a.Region == f.v.Target }) {
			cuts = append(cuts, scenario.Span{From: f.t, To: f.t + f.v.DurationS + reunionLeases*n.start.LeaseS})
		}
	}
	return scenario.Union(cuts)
}

// carriesOn returns the furthest of the other executions that ran at a time, or else the next to start, and how far that had got.
func (j *job) carriesOn(attempts []history.Attempt, ended history.Attempt, at float64) (best *history.Execution, reached float64) {
	for _, a := range attempts {
		e := j.execution(a.ID)
		switch {
		case e != nil && finished(a) && e.ToS <= at:
			return nil, 0
		case e == nil || a.ID == ended.ID || e.ToS <= at || !a.Handout && a.Outcome != "" && a.EndedS <= at:
		case best == nil || max(e.FromS, at) < max(best.FromS, at) || e.FromS <= at && reachedBy(e, at) > reached:
			best, reached = e, max(reachedBy(e, at), e.ResumedS)
		}
	}
	return best, reached
}

// workUntil is the progress at which an attempt's steps end.
func (j *job) workUntil(a history.Attempt) (work float64) {
	if a.EndStep == 0 {
		return math.Inf(1)
	}
	for _, step := range j.steps[:min(a.EndStep, len(j.steps))] {
		work += step.ComputeS
	}
	return work
}
