package dispatch

import (
	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A running attempt loses steps only on its pilot's word that it will not start them. The leader asks, the pilot answers in
// its usage, and only then is the cut logged. The answer is in every later request, so a new leader logs it too.

func (r *reconciler) askForTrims() {
	for _, t := range r.sched.Trims() {
		if a := r.attempts[t.ID]; a != nil {
			a.trimTo = t.End
			r.touch(a.pilot)
		}
	}
}

// hearTrim takes what a pilot says of the steps that it still means to run.
func (r *reconciler) hearTrim(a *attempt, h *api.Held) {
	answered := a.trimTo != 0 && h.GetTrimmedTo() == a.trimTo
	if answered {
		a.trimTo = 0
	}
	if r.logTrim(a, h.GetUsage()) || answered {
		r.sched.Trimmed(a.id, min(a.end, r.steps(a)))
	}
}

// logTrim reports whether u gives up steps that a still had.
func (r *reconciler) logTrim(a *attempt, u *api.Usage) bool {
	end, was := u.GetEndStep(), a.end
	if end <= a.id.Piece || end >= was {
		return false
	}
	a.end = end
	r.log(&queue.Op{Trim: &queue.Trim{Id: wireID(a.id), EndStep: end, Steps: r.steps(a)}}, func(accepted bool) {
		if !accepted {
			a.end = max(a.end, was)
		}
	})
	return true
}

// steps returns how many a's job has.
func (r *reconciler) steps(a *attempt) uint32 {
	if a.steps == 0 {
		if j := r.job(a.id.JobID); j != nil {
			a.steps = uint32(j.Steps.Count())
		}
	}
	return a.steps
}
