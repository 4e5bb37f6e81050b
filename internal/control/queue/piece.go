package queue

import (
	"cmp"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/retry"
)

// A Piece is a run of a job's steps, as it was in a snapshot: the whole job, what was cut from it, or the merge of those.
type Piece struct {
	Job         *Job
	First, End  uint32 // its steps; both are the job's number of steps in a merge
	Waiting     bool   // may be bound, as may any run of its steps
	NextAttempt uint32 // the least number that a bind may use
	Tries       uint32
	SavedS      float64
	Needs       *api.Needs // as raised, without Room
	Room        int64      // disk for its inputs, or for the parts that it merges
	From, To    int        // its inputs, among the job's
	Earlier     []*Run     // its attempts, oldest first
}

// Whole reports whether it is all of a job that has not been cut.
func (p *Piece) Whole() bool { return p.First == 0 && p.End == p.Job.stepCount() }

// Merges reports whether it joins the other pieces' parts.
func (p *Piece) Merges() bool { return p.First == p.End && !p.Whole() }

// Remade reports whether it is run again because a merge could not get its part, since nothing else makes steps follow a merge.
func (p *Piece) Remade() bool {
	h := p.Job.History
	return len(h.GetPieces()) > 0 && !p.Merges() && h.Pieces[h.merge()].GetCounts().GetLastAttempt() > 0
}

func (j *Job) stepCount() uint32 { return uint32(j.Steps.Count()) }

// Piece returns the steps from first up to end, or to the end of the piece that holds first if that comes sooner.
func (j *Job) Piece(first, end uint32) *Piece {
	h := j.History
	p := &Piece{Job: j, First: first, End: min(end, j.stepCount()), Waiting: j.Waiting, Needs: j.Needs, Earlier: h.runsOf(first)}
	counts, start := h, uint32(0)
	if len(h.GetPieces()) > 0 {
		i := h.pieceAt(first)
		counts, start = h.Pieces[i].GetCounts(), h.Pieces[i].GetFirst()
		p.End, p.Waiting, p.Needs = min(end, h.endOf(i)), (j.Waiting || j.State == Running) && h.waits(i), counts.raised(j.asked)
	}
	if first == start {
		p.SavedS = counts.GetSavedS()
	}
	p.NextAttempt, p.Tries = max(counts.GetLastAttempt(), j.attemptFloor)+1, counts.GetTries()
	p.From, p.To = j.Steps.Inputs(int(p.First), int(p.End))
	switch {
	case p.Whole():
		p.From, p.To, p.Room = 0, len(j.Files), j.Room
	case p.Merges():
		var parts int64
		for _, part := range j.Parts() {
			parts += part.GetSize()
		}
		// The disk that the job asked for covers its steps' outputs and their merge, as when it is whole, unless the parts
		// alone pass it. Raises have no say in this, so that each adds to what the merge had.
		// One that has run out of disk gets the room too for its last try, when a larger pilot is better than failing.
		ranOut := slices.ContainsFunc(p.Earlier, func(r *Run) bool { return r.GetAttempt().GetOutcome() == api.Outcome_OUTCOME_OUT_OF_DISK })
		if parts > j.asked.GetResources().GetDiskBytes() || ranOut && p.Tries >= retry.Tries-1 {
			p.Room = 2 * parts // the result may be as large as its parts
		}
	case j.Room > 0:
		p.Room = j.room(p.From, p.To)
	}
	return p
}

// Running returns the piece that an attempt of the job runs, or ran.
func (j *Job) Running(id *api.AttemptID) *Piece {
	end := j.stepCount()
	if i := j.History.index(id); i >= 0 {
		end = cmp.Or(j.Earlier[i].GetAttempt().GetEndStep(), end)
	}
	return j.Piece(id.GetPiece(), end)
}

// Race says where an attempt of the job starts from if it races another, and is nil if it does not.
func (j *Job) Race(id *api.AttemptID) *api.Race {
	if i := j.History.index(id); i >= 0 && j.Earlier[i].Racer() {
		return &api.Race{FromStep: j.Earlier[i].GetAttempt().GetRacesFrom()}
	}
	return nil
}

// WaitingPieces returns what waits of the steps from first up to end, in which the merge counts as the step after the last.
func (j *Job) WaitingPieces(first, end uint32) (pieces []*Piece) {
	h := j.History
	if len(h.GetPieces()) == 0 && j.Waiting {
		return []*Piece{j.Piece(first, end)}
	}
	for i := max(h.pieceAt(first), 0); i < len(h.GetPieces()) && (j.Waiting || j.State == Running); i++ {
		from := max(first, h.Pieces[i].GetFirst())
		if (from < end || from == first && i == h.merge()) && h.waits(i) {
			pieces = append(pieces, j.Piece(from, end))
		}
	}
	return pieces
}

// Parts returns the outputs of the finished pieces, in step order.
func (j *Job) Parts() []*api.Part { return j.History.parts() }

func (h *History) parts() (parts []*api.Part) {
	for i, p := range h.GetPieces() {
		if kept := p.GetPart(); kept != nil {
			parts = append(parts, &api.Part{
				Piece: p.GetFirst(), EndStep: h.endOf(i), Attempt: kept.GetAttempt(),
				Region: kept.GetRegion(), Serial: kept.GetSerial(), Hash: kept.GetHash(), Size: kept.GetSize(), RanS: kept.GetRanS(),
			})
		}
	}
	return parts
}

// Spent is the run time of the finished pieces.
func (j *Job) Spent() float64 { return j.History.partsRan() }

// Progress returns the first step that is not known to be saved, and the first at which the piece
// may be cut without losing what a save holds, which is its end if there is none.
func (p *Piece) Progress() (next, cutFrom uint32) {
	next, known := p.First, len(p.Job.History.GetPieces()) <= api.MaxPieces
	for _, run := range slices.Backward(p.Earlier) {
		u := run.GetAttempt().GetUsage()
		if run.GetAttempt().GetOutcome() == api.Outcome_OUTCOME_PIECE_DONE { // and its part was lost
			break
		}
		if run.Racer() && u.GetSaves() == 0 || run.LeftNothing() {
			continue
		}
		next = max(next, min(u.GetNextStep(), p.End))
		if next > p.First {
			known = known && !run.Untold()
			break
		}
		known = known && !run.Untold() && u.GetSaves() == 0
	}
	if !known {
		return next, p.End
	}
	return next, min(next+1, p.End)
}
