package schedule

import (
	"math"

	"example.org/tess/internal/control/schedule/state"
)

// Events update only what they touch. The sweep brings the rest up to date. It goes round the window, the active files and the runs
// together, a slice at a time, so that no call takes long however many they are. The lists are walked backwards, which tolerates removal by swapping.
type sweep struct {
	left, total [3]int       // in this round, of each list
	credit      float64      // visits that are due
	runs        []*state.Run // that have been visited, and that the next Match may preempt or trim
	at          float64

	// The plan was last improved at this time, for this much work and so many cores.
	balanced, work, capacity float64
	unsettled                int // further improvements that are due at once
}

const (
	// A round takes at least leastPeriod seconds. It makes easyRate visits a second, and a quarter of that past easyVisits. It makes more,
	// up to topRate, if it would otherwise come round less than roundsPerJob times in a typical job's time. A third as often is enough
	// while the queue will last for roundsLeft, and half of either if there are very many.
	easyVisits   = 3000
	roundsLeft   = 32
	leastPeriod  = 0.5
	easyRate     = 1000
	topRate      = 20_000
	roundsPerJob = 10
	// sliceSize bounds the visits of one call.
	sliceSize = 256
)

func (s *Scheduler) sweepSize() float64 {
	return float64(len(s.state.Window) + s.stager.ActiveFiles() + len(s.state.Running))
}

func (s *Scheduler) sweepPeriod() float64 {
	size := s.sweepSize()
	usual := s.state.Length / roundsPerJob
	usual = max(usual, min(3*usual, s.state.Remaining()/roundsLeft))
	if size > 500_000 {
		usual *= 2
	}
	easy := max(size/easyRate, 4*(size-easyVisits)/easyRate)
	return max(leastPeriod, min(easy, usual), size/topRate)
}

// rebalanceIfChanged improves the plan a few times in each round, and at once when the work or the slots have changed much.
func (s *Scheduler) rebalanceIfChanged() {
	w, g := &s.sweep, s.state
	if g.Now > w.balanced && g.Now < w.balanced+leastPeriod/10 {
		return
	}
	var capacity float64
	for _, r := range g.Regions {
		capacity += r.Capacity()
	}
	if math.Abs(g.Work-w.work) > w.work/4+1e-3 || math.Abs(capacity-w.capacity) > w.capacity/8 {
		w.unsettled = 8
	} else if w.unsettled == 0 && g.Now < w.balanced+min(s.sweepPeriod(), g.Length/roundsPerJob)/4 {
		return
	}
	w.balanced, w.work, w.capacity, w.unsettled = g.Now, max(g.Work, 0), capacity, max(w.unsettled-1, 0)
	g.Rebalance()
}

// advanceSweep makes the next visits, and reports whether many more are due.
func (s *Scheduler) advanceSweep() (behind bool) {
	w, g, size := &s.sweep, s.state, s.sweepSize()
	if g.Now > w.at && g.Now < w.at+leastPeriod/30 && w.credit < sliceSize {
		return false
	}
	w.credit, w.at = min(w.credit+(g.Now-w.at)*size/s.sweepPeriod(), 2*size+2), g.Now
	for n := 0; w.credit >= 1 && n < sliceSize; n, w.credit = n+1, w.credit-1 {
		lengths := [3]int{len(g.Window), s.stager.ActiveFiles(), len(g.Running)}
		next := 0 // the list that is furthest behind
		for i := range w.left {
			w.left[i] = min(w.left[i], lengths[i])
			if w.left[i]*(w.total[next]+1) > w.left[next]*(w.total[i]+1) {
				next = i
			}
		}
		if w.left[next] == 0 {
			s.stager.EndRound()
			g.Round++
			w.left, w.total = lengths, lengths
			continue
		}
		w.left[next]--
		switch at := w.left[next]; next {
		case 0:
			s.reviewJob(g.Window[at])
		case 1:
			s.stager.ReviewFile(at)
		default:
			g.Review(g.Running[at])
			g.ReviewFlows(g.Running[at])
			w.runs = append(w.runs, g.Running[at])
		}
	}
	return w.credit >= sliceSize || w.unsettled > 0 && w.balanced == g.Now
}

func (s *Scheduler) reviewJob(j *state.Job) {
	if s.givesUpPlace(j) {
		return
	}
	if s.state.Fear(j); math.Abs(s.state.Expected(j)/float64(j.Length)-1) > 0.02 || s.state.OutOfDate(j) {
		home := j.Home
		j.SetHome(nil)
		j.Weigh(-1)
		j.Group.Work -= j.Work()
		s.countWaiting(j, -1)
		s.state.UpdateImage(j)
		s.state.Estimate(j)
		s.countWaiting(j, 1)
		j.Group.Work += j.Work()
		j.Weigh(1)
		j.SetHome(home)
	}
	if j.InTask == 0 {
		s.state.Rewindow(j.Task)
	}
	if j.Reserved != nil {
		s.matcher.ReviewReservation(j)
	}
	s.state.TakeTurn(j)
	s.state.Refeed(j)
	s.state.Forgive(j)
	s.stager.ReviewJob(j)
	s.place(j)
	s.stocks.consider(j)
	s.stocks.reviewReleased(j)
}

// place brings what j needs up to date, and posts it.
func (s *Scheduler) place(j *state.Job) {
	s.matcher.Review(j)
	if s.state.JudgeWaysOut(j) || !j.Group.Of(j.Kind()) { // other regions may suit it now
		s.stager.ReviewJob(j)
	}
	s.matcher.Place(j)
}
