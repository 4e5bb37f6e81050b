package schedule

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// A task may ask that some of the slots which its jobs leave be held for its user's next such task. A held slot is occupied and
// charged as if a job ran there, and that task's jobs get it before any board is searched. It goes back when it has been idle for
// the time asked, when a later task asks for less, and at the latest longestHold after the user last won it in their turn.
// For their first keptTime a full pool's jobs are neither offered to other slots nor cut for them, since those would start cold.
// A merge of such a task borrows held slots too, and wins none.
// So a hold takes no more from others than a job of that length would. Only the leader's memory has it.

const (
	longestHold = state.LongestHold
	keptTime    = 10
)

type hold struct {
	pilot      *state.Pilot
	job        *state.Job // that left it
	won, since float64
}

// holder is what one user holds, on the terms of their latest task that named any.
type holder struct {
	user  *state.User
	terms Task
	idle  []hold
	busy  map[*state.Run]float64 // when each slot was won
	tasks []*heldTask            // that are open
}

type heldTask struct {
	*state.Task
	whole float64 // the seconds of its jobs, when they first found a held slot
	share float64 // of a piece
	// The steps from which its runs could be cut, were they not kept.
	cutFrom map[*state.Job]uint32
}

type holds struct {
	holders []*holder
	byUser  map[*state.User]*holder
	due     float64 // when the next ends
}

// openHolds takes the terms of a task that has been opened.
func (s *Scheduler) openHolds(t *state.Task) {
	h := s.holds.byUser[t.Owner]
	if t.HoldSlots == 0 && (h == nil || !t.Borrows) {
		return
	}
	if h == nil {
		h = &holder{user: t.Owner, busy: map[*state.Run]float64{}}
		s.holds.byUser[t.Owner], s.holds.holders = h, append(s.holds.holders, h)
		t.Owner.Pilots++ // so that the user is not forgotten
	}
	if h.tasks = append(h.tasks, &heldTask{Task: t, cutFrom: map[*state.Job]uint32{}}); t.HoldSlots > 0 && t.ID >= h.terms.ID {
		h.terms, s.holds.due = t.Task, s.state.Now
	}
}

// holdAfter holds the slot that v has just left, if its user may.
func (s *Scheduler) holdAfter(v *state.Run) {
	h, p := s.holds.byUser[v.Job.Task.Owner], v.Pilot
	if h == nil {
		return
	} else if _, borrowed := h.busy[v]; !borrowed && v.Job.Task.HoldSlots == 0 {
		return
	}
	left := hold{p, v.Job, cmp.Or(h.busy[v], v.Started), s.state.Now}
	delete(h.busy, v)
	if !p.Gone && p.Reserved == nil && len(p.Leaving) == 0 && len(h.idle)+len(h.busy) < s.mostHeld(h) && h.end(left) > s.state.Now {
		h.idle, s.holds.due = append(h.idle, left), min(s.holds.due, h.end(left))
		s.occupyHeld(left, 1)
	}
}

func (s *Scheduler) mostHeld(h *holder) int {
	return min(h.terms.HoldSlots, s.state.MostRunning(h.user))
}

func (h *holder) end(one hold) float64 {
	return min(one.since+h.terms.HoldS, one.won+longestHold)
}

func (s *Scheduler) occupyHeld(one hold, times int) {
	one.pilot.Occupy(one.job, times)
	s.state.Charge(one.job.Task.Owner, 0, times*one.job.Need.Cores)
	s.state.Refresh(one.pilot)
}

// giveBack ends some of a user's holds.
func (s *Scheduler) giveBack(h *holder, ends func(hold) bool) {
	h.idle = slices.DeleteFunc(h.idle, func(one hold) bool {
		over := ends(one)
		if over {
			s.occupyHeld(one, -1)
		}
		return over
	})
}

// dropHolds comes before a pilot is removed.
func (s *Scheduler) dropHolds(p *state.Pilot) {
	for _, h := range s.holds.holders {
		s.giveBack(h, func(one hold) bool { return one.pilot == p })
	}
}

// serveHolds ends the holds that are over, and gives the others their users' jobs.
func (s *Scheduler) serveHolds() {
	review := s.state.Now >= s.holds.due
	if review {
		s.holds.due = math.Inf(1)
	}
	s.holds.holders = slices.DeleteFunc(s.holds.holders, func(h *holder) bool {
		if room := s.mostHeld(h) - len(h.busy); review {
			s.giveBack(h, func(one hold) bool {
				if h.end(one) <= s.state.Now || room <= 0 {
					return true
				}
				room, s.holds.due = room-1, min(s.holds.due, h.end(one))
				return false
			})
		}
		h.tasks = slices.DeleteFunc(h.tasks, func(t *heldTask) bool { return s.tasks[t.ID] != t.Task })
		for _, t := range h.tasks {
			s.serveHeld(h, t)
			s.reviewKept(t)
		}
		if len(h.tasks)+len(h.idle)+len(h.busy) > 0 {
			return false
		}
		h.user.Pilots--
		delete(s.holds.byUser, h.user)
		return true
	})
}

// reviewKept lets all slots have t's work once its time has come.
func (s *Scheduler) reviewKept(t *heldTask) {
	if t.KeptUntil > s.state.Now {
		s.holds.due = min(s.holds.due, t.KeptUntil)
		return
	}
	for j, from := range t.cutFrom {
		j.CutFrom = from
	}
	if clear(t.cutFrom); t.KeptUntil > 0 {
		t.KeptUntil = 0
		for _, r := range s.state.Regions {
			r.Stir()
		}
	}
}

// serveHeld starts t's jobs in h's idle slots. They are cut to end together, and alike each time, so that a slot meets the same events again.
func (s *Scheduler) serveHeld(h *holder, t *heldTask) {
	const finest, mostSearched = 4, 1024
	if len(h.idle) == 0 || len(t.Waiting) == 0 {
		return
	}
	var waiting float64
	for _, j := range t.Waiting[:min(len(t.Waiting), mostSearched)] {
		waiting += float64(j.Length)
	}
	kept := t.KeptUntil
	if t.whole == 0 && len(h.idle)+len(h.busy) >= s.mostHeld(h) {
		kept = s.state.Now + keptTime
	}
	t.KeptUntil, t.whole = 0, max(t.whole, waiting)
	defer func() { t.KeptUntil = kept }()
	slices.SortStableFunc(h.idle, func(a, b hold) int { return cmp.Compare(a.pilot.ID, b.pilot.ID) })
	h.idle = slices.DeleteFunc(h.idle, func(one hold) bool {
		j := s.firstFor(one, t.Waiting[:min(len(t.Waiting), mostSearched)])
		if j == nil {
			return false
		}
		s.occupyHeld(one, -1)
		if j.ID.Piece == 0 || t.share == 0 {
			t.share = max(waiting, t.whole/finest) / float64(s.mostHeld(h))
		}
		if pieces := math.Ceil(float64(j.Length)/t.share - 0.2); j.Divisible() && j.Through == 0 && pieces > 1 {
			if end := j.CutAfter(j.ID.Piece, 1/pieces); end < j.End {
				j = s.split(j, j.ID.Piece, end, one.pilot.Shape.Region)
			}
		}
		t.cutFrom[j], j.CutFrom = j.CutFrom, j.End // or the matcher would cut it for the slots of others
		s.bind(j, one.pilot)
		h.busy[s.runs[j.ID]] = one.won
		return true
	})
}

// firstFor returns the earliest of some jobs that may start in a held slot, if any may.
func (s *Scheduler) firstFor(one hold, jobs []*state.Job) (first *state.Job) {
	p := one.pilot
	free := p.Free
	free.Resources, free.Time, free.Life = free.Plus(1, one.job.Need.Slot()), s.state.TimeLeft(p), s.state.Life(p.Shape)
	free.Band = s.state.PilotBand(p)
	for _, j := range jobs {
		earlier := first == nil || cmp.Or(cmp.Compare(j.ID.Job, first.ID.Job), cmp.Compare(j.ID.Piece, first.ID.Piece)) < 0
		if earlier && j.Spots != nil && j.Spots[p.Shape.Region.Index].Lane != nil && j.Class.Fits(p.Shape) && j.Need.Fits(free) && s.matcher.Takes(p, j) {
			first = j
		}
	}
	return first
}
