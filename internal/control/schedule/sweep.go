package schedule

import "math"

// Events update only what they touch. The sweep brings the rest up to date. It goes round the window, the active files and the runs
// together, a slice at a time, so that no call takes long however many they are. The lists are walked backwards, which tolerates removal by swapping.
type sweep struct {
	left, total [3]int  // in this round, of each list
	credit      float64 // visits that are due
	runs        []*run  // that have been visited, and that the next Match may preempt or trim
	at          float64

	// The plan was last improved at this time, for this much work and so many cores.
	balanced, work, capacity float64
	unsettled                int // further improvements that are due at once
}

const (
	// A round takes at least leastPeriod seconds. It makes easyRate visits a second, or more if it would otherwise come round less
	// than roundsPerJob times in a typical job's time, or half as often if there are very many, but never over topRate.
	leastPeriod  = 0.5
	easyRate     = 1000
	topRate      = 20_000
	roundsPerJob = 10
	// sliceSize bounds the visits of one call.
	sliceSize = 256
)

func (s *Scheduler) sweepSize() float64 {
	return float64(len(s.state.window) + s.stager.activeFiles() + len(s.state.running))
}

func (s *Scheduler) sweepPeriod() float64 {
	size := s.sweepSize()
	usual := s.state.length / roundsPerJob
	if size > 500_000 {
		usual *= 2
	}
	return max(leastPeriod, min(size/easyRate, usual), size/topRate)
}

// rebalanceIfChanged improves the plan a few times in each round, and at once when the work or the slots have changed much.
func (s *Scheduler) rebalanceIfChanged() {
	w, g := &s.sweep, s.state
	if g.now > w.balanced && g.now < w.balanced+leastPeriod/10 {
		return
	}
	var capacity float64
	for _, r := range g.regions {
		capacity += r.capacity()
	}
	if math.Abs(g.work-w.work) > w.work/4+1e-3 || math.Abs(capacity-w.capacity) > w.capacity/8 {
		w.unsettled = 8
	} else if w.unsettled == 0 && g.now < w.balanced+min(s.sweepPeriod(), g.length/roundsPerJob)/4 {
		return
	}
	w.balanced, w.work, w.capacity, w.unsettled = g.now, max(g.work, 0), capacity, max(w.unsettled-1, 0)
	g.rebalance()
}

// advanceSweep makes the next visits, and reports whether many more are due.
func (s *Scheduler) advanceSweep() (behind bool) {
	w, g, size := &s.sweep, s.state, s.sweepSize()
	if g.now > w.at && g.now < w.at+leastPeriod/30 && w.credit < sliceSize {
		return false
	}
	w.credit, w.at = min(w.credit+(g.now-w.at)*size/s.sweepPeriod(), 2*size+2), g.now
	for n := 0; w.credit >= 1 && n < sliceSize; n, w.credit = n+1, w.credit-1 {
		lengths := [3]int{len(g.window), s.stager.activeFiles(), len(g.running)}
		next := 0 // the list that is furthest behind
		for i := range w.left {
			w.left[i] = min(w.left[i], lengths[i])
			if w.left[i]*(w.total[next]+1) > w.left[next]*(w.total[i]+1) {
				next = i
			}
		}
		if w.left[next] == 0 {
			s.stager.endRound()
			w.left, w.total = lengths, lengths
			continue
		}
		w.left[next]--
		switch at := w.left[next]; next {
		case 0:
			s.reviewJob(g.window[at])
		case 1:
			s.stager.reviewFile(at)
		default:
			g.review(g.running[at])
			w.runs = append(w.runs, g.running[at])
		}
	}
	return w.credit >= sliceSize || w.unsettled > 0 && w.balanced == g.now
}

func (s *Scheduler) reviewJob(j *job) {
	whole := s.state.forecast.Length(&j.task.runTimes, j.features)
	if math.Abs(whole/float64(j.whole)-1) > 0.02 {
		home := j.home
		j.setHome(nil)
		j.weigh(-1)
		j.group.Work -= j.work()
		s.countWaiting(j, -1)
		s.state.estimate(j)
		s.countWaiting(j, 1)
		j.group.Work += j.work()
		j.weigh(1)
		j.setHome(home)
	}
	s.stager.reviewJob(j)
	s.place(j)
}

// place brings what j needs up to date, and posts it.
func (s *Scheduler) place(j *job) {
	s.matcher.review(j)
	s.matcher.place(j)
}
