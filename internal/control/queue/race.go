package queue

import (
	"fmt"

	"example.org/tess/api"
)

// A piece, or a job that is whole, may have several live attempts if each later one was bound as racing one that was live.
// They run the same steps under their own numbers, and so share no name. The first to finish stops the others in the
// same command. One that ends in any other way while another goes on is outlived: it changes nothing but the books.

// MaxRivals is how many attempts of the same steps may be live.
const MaxRivals = 4

// rivals returns the indexes of a piece's live attempts, oldest first.
func (h *History) rivals(piece uint32) (live []int) {
	for i, run := range h.GetRuns() {
		if run.Live() && run.GetAttempt().GetId().GetPiece() == piece {
			live = append(live, i)
		}
	}
	return live
}

// admitsRacer reports whether the attempt that a races is live, and has exactly a's steps.
func (h *History) admitsRacer(a *api.Attempt) bool {
	live := h.rivals(a.GetId().GetPiece())
	for _, i := range live {
		if raced := h.Runs[i].GetAttempt(); raced.GetId().GetAttempt() == a.GetRaces() {
			return len(live) < MaxRivals && raced.GetEndStep() == a.GetEndStep() && raced.GetSteps() == a.GetSteps()
		}
	}
	return false
}

// outrun stops the live attempts that have the same steps as winner, which has finished or is to go on alone.
// What a racer took over from a save was useful work of the attempt that it raced.
func outrun(s *step, t *task, h *History, winner *api.Attempt) {
	for _, i := range h.rivals(winner.GetId().GetPiece()) {
		if h.Runs[i].GetAttempt().GetId().Key() != winner.GetId().Key() {
			lose(s, t, h, i, winner)
		}
	}
}

func lose(s *step, t *task, h *History, i int, winner *api.Attempt) {
	loser, how := h.Runs[i].GetAttempt(), "finished first"
	if !Finished(winner.GetOutcome()) {
		how = "went on alone"
	}
	used := &api.Usage{WallS: float64(max(s.now-loser.GetStartedMs(), 0)) / 1000}
	if loser.GetId().GetAttempt() == winner.GetRaces() {
		used.SavedS = winner.GetUsage().GetSavedS()
	}
	reason := fmt.Sprintf("the attempt on %s at %s %s", winner.GetHost(), winner.GetSite(), how)
	s.end(t, h, i, &api.Report{Outcome: api.Outcome_OUTCOME_STOPPED, Cause: api.Cause_CAUSE_OUTRUN, Reason: reason, Usage: used}).Outlived = true
}

// Racer reports whether the attempt was bound beside another. Its saves then go to the Fork, unless it leaves ahead of that one, which has gone.
func (r *Run) Racer() bool { return r.GetAttempt().GetRaces() != 0 }
