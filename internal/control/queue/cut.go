package queue

import (
	"cmp"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// A job that has been cut keeps a list of pieces which always tiles its steps: pieces are split, and never joined or
// dropped. Each has live attempts, all of exactly its steps, or else at most one part, and the merge is bound only while all have theirs.
// So each step counts exactly once in whatever the merge commits.

// pieceAt returns the index of the piece that holds a step. The merge holds all past the last.
func (h *History) pieceAt(step uint32) int {
	return sort.Search(len(h.GetPieces()), func(i int) bool { return h.Pieces[i].GetFirst() > step }) - 1
}

func (h *History) merge() int { return len(h.GetPieces()) - 1 }

func (h *History) steps() uint32 { return h.Pieces[h.merge()].GetFirst() }

func (h *History) endOf(i int) uint32 { return h.Pieces[min(i+1, h.merge())].GetFirst() }

// waits reports whether the i-th piece may be bound.
func (h *History) waits(i int) bool {
	if i == h.merge() && slices.ContainsFunc(h.Pieces[:i], func(p *PieceState) bool { return p.GetPart() == nil }) {
		return false
	}
	return !h.Pieces[i].GetLive() && h.Pieces[i].GetPart() == nil
}

// counts returns the record of tries, losses and raises for the piece that holds a step.
func (h *History) counts(step uint32) *History {
	if len(h.GetPieces()) == 0 {
		return h
	}
	return h.Pieces[h.pieceAt(step)].GetCounts()
}

// inheritance is what a piece takes from the one that it is cut from.
func (h *History) inheritance() *History {
	return &History{
		LastAttempt: h.GetLastAttempt(), Tries: h.GetTries(),
		MemoryRaises: h.GetMemoryRaises(), TimeRaises: h.GetTimeRaises(), DiskRaises: h.GetDiskRaises(),
	}
}

// absorb raises a job's counts to those of one of its pieces. The merge gets the largest request that any needed.
func (h *History) absorb(counts *History) {
	h.Tries = max(h.GetTries(), counts.GetTries())
	for _, to := range []*History{h, h.Pieces[h.merge()].GetCounts()} {
		to.MemoryRaises = max(to.GetMemoryRaises(), counts.GetMemoryRaises())
		to.TimeRaises = max(to.GetTimeRaises(), counts.GetTimeRaises())
		to.DiskRaises = max(to.GetDiskRaises(), counts.GetDiskRaises())
	}
}

// divide makes a whole job one piece and its merge, unless it has been cut before.
func (s *step) divide(h *History, steps uint32, live bool) {
	if len(h.GetPieces()) > 0 {
		return
	}
	counts := h.inheritance()
	counts.Losses, counts.LostPilots, counts.SavedS = h.GetLosses(), h.GetLostPilots(), h.GetSavedS()
	h.Pieces = []*PieceState{{Live: live, Counts: counts}, {First: steps, Counts: &History{}}}
	h.absorb(counts)
}

// split makes a piece start at a step, and returns its index.
func (h *History) split(at uint32) int {
	i := h.pieceAt(at)
	if h.Pieces[i].GetFirst() == at {
		return i
	}
	h.Pieces = slices.Insert(h.Pieces, i+1, &PieceState{First: at, Counts: h.Pieces[i].GetCounts().inheritance()})
	return i + 1
}

// covers reports whether the steps that an attempt would run all wait, in one piece, or are those of the attempt that it races.
func (h *History) covers(a *api.Attempt, at phase) bool {
	if a.GetRaces() != 0 {
		return h.admitsRacer(a)
	}
	first, end := a.GetId().GetPiece(), a.GetEndStep()
	if len(h.GetPieces()) == 0 {
		return at == waiting && (first == 0 && end == 0 || first < end && end <= a.GetSteps() && end-first < a.GetSteps())
	}
	i := h.pieceAt(first)
	return a.GetSteps() == h.steps() && h.waits(i) && end <= h.endOf(i) && (first < end || first == end && i == h.merge())
}

// take cuts an attempt's steps out of the piece that covers them.
func (s *step) take(h *History, a *api.Attempt) {
	s.divide(h, a.GetSteps(), false)
	h.split(a.GetEndStep())
	h.Pieces[h.split(a.GetId().GetPiece())].Live = true
	h.Home = cmp.Or(h.GetHome(), a.GetRegion())
}

func (s *step) trim(c *Trim) Verdict {
	id, end := c.GetId(), c.GetEndStep()
	t, h, i := s.liveRun(id)
	if i < 0 {
		return Stale
	}
	// The Run is replaced, since the feed has shared the old one.
	run := proto.CloneOf(h.Runs[i])
	a := run.GetAttempt()
	was := cmp.Or(a.GetEndStep(), c.GetSteps())
	if end <= id.GetPiece() || end >= was || h.rivals(id.GetPiece())[0] != i || run.Handout() { // in a race only the oldest may
		return Stale
	}
	outrun(s, t, h, a)
	s.divide(h, c.GetSteps(), true)
	h.Pieces[h.split(end)].Counts.LastAttempt-- // those steps have not had this attempt
	h.Runs[i], h.Home, a.EndStep, a.Steps = run, cmp.Or(h.GetHome(), a.GetRegion()), end, h.steps()
	s.store(t, id.GetJob(), h, running)
	s.feed.add(Change{Kind: AttemptBound, Task: t.Task, Job: id.GetJob(), Run: run})
	s.feed.add(Change{Kind: PieceWaiting, Task: t.Task, Job: id.GetJob(), First: end, End: was})
	return Accepted
}

// flaw says why a report cannot be taken at its word, if it cannot. a is the attempt as it was bound or last trimmed.
func flaw(r *api.Report, a *api.Attempt) string {
	_, known := api.Outcome_name[int32(r.GetOutcome())]
	someSteps := a.GetId().GetPiece() < a.GetEndStep()
	switch o := r.GetOutcome(); {
	case !known || o == api.Outcome_OUTCOME_UNSPECIFIED || o == api.Outcome_OUTCOME_SUCCEEDED && r.GetStored() == nil,
		o == api.Outcome_OUTCOME_PIECE_DONE && (r.GetPart() == nil || r.GetPart().GetRegion() == "" && r.GetStored() == nil):
		return "the pilot reported neither a failure nor a stored output"
	case o == api.Outcome_OUTCOME_SUCCEEDED && (someSteps || r.GetUsage().GetEndStep() != 0),
		o == api.Outcome_OUTCOME_PIECE_DONE && (!someSteps || cmp.Or(r.GetUsage().GetEndStep(), a.GetEndStep()) != a.GetEndStep()):
		return "the pilot ran other steps than the log has for it"
	}
	return ""
}

// keepPart records a finished piece's output. It is not the job's, so it is neither listed nor charged for.
func (h *History) keepPart(r *api.Report) {
	i, given := h.pieceAt(r.GetId().GetPiece()), r.GetPart()
	h.Pieces[i].Part = &api.Part{
		Attempt: r.GetId().GetAttempt(), Region: given.GetRegion(), Serial: given.GetSerial(), Hash: given.GetHash(), Size: given.GetSize(), RanS: given.GetRanS(),
	}
}

// dropPart forgets a piece's part, if it has one.
func (s *step) dropPart(t *task, job uint32, p *PieceState) {
	if part := p.GetPart(); part != nil && part.GetRegion() == "" {
		s.tombstone(api.AttemptObject(&api.AttemptID{Task: t.ID, Job: job, Piece: p.GetFirst(), Attempt: part.GetAttempt()}))
	}
	p.Part = nil
}

// redo makes the pieces whose parts a merge could not find wait again. Their new parts go to a new home.
func (s *step) redo(t *task, job uint32, h *History, lost []uint32) {
	for _, first := range lost {
		i := h.pieceAt(first)
		if p := h.Pieces[i]; p.GetFirst() == first && p.GetPart() != nil {
			s.dropPart(t, job, p)
			p.Counts.SavedS, h.Home = 0, ""
			s.offerPiece(t, job, h, i)
		}
	}
}

func (s *step) offerPiece(t *task, job uint32, h *History, i int) {
	if h.waits(i) {
		s.feed.add(Change{Kind: PieceWaiting, Task: t.Task, Job: job, First: h.Pieces[i].GetFirst(), End: h.endOf(i)})
	}
}

// goOn settles a job whose attempt has ended without ending the job.
func (s *step) goOn(t *task, h *History, id *api.AttemptID) {
	if len(h.GetPieces()) == 0 {
		s.settle(t, id.GetJob(), h, waiting)
		return
	}
	to := waiting
	if slices.ContainsFunc(h.Pieces, (*PieceState).GetLive) {
		to = running
	}
	s.store(t, id.GetJob(), h, to)
	if i := h.pieceAt(id.GetPiece()); h.waits(i) {
		s.offerPiece(t, id.GetJob(), h, i)
	} else {
		s.offerPiece(t, id.GetJob(), h, h.merge())
	}
}

// forgetPieces is for a job that has ended. Its attempts still say which steps each ran.
func (s *step) forgetPieces(t *task, job uint32, h *History) {
	for _, p := range h.GetPieces() {
		s.dropPart(t, job, p)
	}
	h.Pieces, h.Home = nil, ""
}

// partsRan is the run time of the finished pieces.
func (h *History) partsRan() (seconds float64) {
	for _, p := range h.GetPieces() {
		seconds += p.GetPart().GetRanS()
	}
	return seconds
}
