package check

import (
	"math"
	"slices"

	"example.org/tess/internal/bench/history"
)

// Attempts of the same steps may overlap only in a race. Every other binding makes all the earlier ones stale.

// checkRaces demands that a racer was bound beside a live attempt of exactly its steps, and that whichever finished ended the other.
func (n *Night) checkRaces(j *job) {
	for _, piece := range j.pieces() {
		for i, a := range piece {
			at := slices.IndexFunc(piece[:i], func(o history.Attempt) bool { return o.ID == a.Races })
			switch {
			case a.Races == "", at < 0 && len(j.last().Attempts) >= keptAttempts:
			case at < 0 || piece[at].Outcome != "" && piece[at].EndedS < a.BoundS:
				n.violate("P2", "a racer had no live rival", "%s of %s was bound beside %s", a.ID, j.Name, a.Races)
			case outlasts(a, piece[at]) || outlasts(piece[at], a):
				n.violate("P2", "a race went on after it was won", "%s and %s of %s", a.Races, a.ID, j.Name)
			case finished(a) && a.EndStep != piece[at].EndStep && piece[at].EndedS >= a.EndedS:
				n.violate("steps", "a racer won with other steps than its rival's", "%s and %s of %s", a.Races, a.ID, j.Name)
			}
		}
	}
}

func finished(a history.Attempt) bool {
	return a.Outcome == history.Succeeded || a.Outcome == history.PieceDone
}

// outlasts reports whether a was live after its rival had finished, or finished too.
func outlasts(a, rival history.Attempt) bool {
	return finished(rival) && (finished(a) || a.Outcome == "" || a.EndedS > rival.EndedS)
}

// line returns the attempts that each took over from the one before: all but fruitless handouts, and the racers that ended no later than their rivals, and unfinished.
func line(attempts []history.Attempt) []history.Attempt {
	return slices.DeleteFunc(slices.Clone(attempts), func(a history.Attempt) bool {
		return fruitless(a) || a.Races != "" && a.Outcome != "" && !finished(a) && slices.ContainsFunc(attempts, func(rival history.Attempt) bool {
			return rival.ID == a.Races && (rival.Outcome == "" || a.BoundS <= rival.EndedS && a.EndedS <= rival.EndedS)
		})
	})
}

// behindFork is how much of the last racer's work the next lacked. It may go on from that instead of its rival's, if that runs on until it ends.
func (j *job) behindFork(racer history.Attempt, e *history.Execution) float64 {
	if !slices.ContainsFunc(j.last().Attempts, func(rival history.Attempt) bool {
		return rival.ID == racer.Races && (rival.Outcome == "" || racer.Outcome != "" && rival.EndedS >= racer.EndedS)
	}) {
		return math.Inf(1)
	}
	for _, a := range slices.Backward(j.last().Attempts) {
		if last := j.execution(a.ID); a.Races != "" && a.Piece == racer.Piece && a.BoundS < racer.BoundS && last != nil {
			return max(0, reachedBy(last, racer.BoundS)-e.ResumedS)
		}
	}
	return math.Inf(1)
}
