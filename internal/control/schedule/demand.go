package schedule

import "math"

// A loan is pilots that a factory could start. Jobs that fit them enter the window, and the planner
// may stage for them, but nothing is bound to them.
type loan struct {
	shape  *shape
	pilots int
}

// SetLoan records that a factory could start so many more pilots like m. Zero withdraws its offer.
func (s *Scheduler) SetLoan(factory string, m Machine, pilots int) {
	old, had := s.loans[factory]
	delete(s.loans, factory)
	if pilots > 0 {
		sh := s.shape(s.region(m.Region), m)
		sh.lendable += pilots
		sh.loans++
		sh.widen(m.limits())
		sh.region.lendable += pilots * sh.cores
		s.version++
		s.loans[factory] = loan{sh, pilots}
	}
	if had {
		old.shape.lendable -= old.pilots
		old.shape.loans--
		old.shape.stale = true
		old.shape.region.lendable -= old.pilots * old.shape.cores
		s.retire(old.shape)
	}
}

// Wanted returns how many of a factory's lendable pilots, like m and with life seconds to live, would find
// work now. Idle pilots have taken what fits them already. A job that several factories could run is shared among them.
func (s *Scheduler) Wanted(factory string, m Machine, life float64) int {
	l, ok := s.loans[factory]
	if !ok {
		return 0
	}
	for s.fill() && len(s.window) < l.pilots*m.Cores {
	}
	whole := size{m.Cores, m.Memory, m.Disk, life, l.shape.bits | narrowBit}
	var pilots float64
	counted := map[*user]int{}
	for _, j := range s.window {
		if j.spots[l.shape.region.index].lane == nil || !j.need.fits(whole) || !j.class.fits(l.shape) {
			continue
		}
		if u := j.task.user; s.cfg.MaxRunning > 0 {
			if counted[u]++; u.running+counted[u] > s.cfg.MaxRunning {
				continue
			}
		}
		lenders := 0
		for _, sh := range j.class.shapes {
			if j.spots[sh.region.index].lane != nil {
				lenders += sh.loans
			}
		}
		part := max(float64(j.need.cores)/float64(m.Cores), float64(j.need.memory)/float64(m.Memory+1), float64(j.need.disk)/float64(m.Disk+1))
		if pilots += 1 / math.Floor(1/part+1e-9) / float64(lenders); pilots >= float64(l.pilots) {
			return l.pilots
		}
	}
	return int(math.Ceil(pilots - 1e-6))
}
