package schedule

import "math"

// A supply is pilots that a factory could start. Jobs that fit them enter the window, and the planner
// may stage for them, but nothing is bound to them.
type supply struct {
	shape  *shape
	pilots int
}

// SetSupply records that a factory could start so many more pilots like m. Zero withdraws its offer.
func (s *Scheduler) SetSupply(factory string, m Machine, pilots int) {
	old, had := s.supplies[factory]
	delete(s.supplies, factory)
	if pilots > 0 {
		m.Pieces = true // a factory starts pilots as new as itself
		sh := s.state.shape(s.state.region(m.Region), m)
		sh.potential += pilots
		sh.factories++
		sh.widen(limitsOf(m))
		sh.region.potential += pilots * sh.cores
		s.state.version++
		s.supplies[factory] = supply{sh, pilots}
	}
	if had {
		old.shape.potential -= old.pilots
		old.shape.factories--
		old.shape.stale = true
		old.shape.region.potential -= old.pilots * old.shape.cores
		s.state.retire(old.shape)
	}
}

// Wanted returns how many of a factory's potential pilots, like m and with life seconds to live, would find
// work now. Idle pilots have taken what fits them already. A job that several factories could run is shared among them.
func (s *Scheduler) Wanted(factory string, m Machine, life float64) int {
	l, ok := s.supplies[factory]
	if !ok {
		return 0
	}
	for s.fill() && len(s.state.window) < l.pilots*m.Cores {
	}
	s.stager.greet(s.place)
	whole := size{cores: m.Cores, memory: m.Memory, disk: m.Disk, time: life, life: s.state.life(l.shape), tags: l.shape.bits | narrowBit}
	var pilots float64
	counted := map[*user]int{}
	for _, j := range s.state.window {
		if j.spots[l.shape.region.index].lane == nil || !j.need.fits(whole) || !j.class.fits(l.shape) {
			continue
		}
		if u := j.task.user; s.state.cfg.MaxRunning > 0 {
			counted[u]++
			if u.running+counted[u] > s.state.cfg.MaxRunning {
				continue
			}
		}
		factories := 0
		for _, sh := range j.class.shapes {
			if j.spots[sh.region.index].lane != nil {
				factories += sh.factories
			}
		}
		part := max(float64(j.need.cores)/float64(m.Cores), float64(j.need.memory)/float64(m.Memory+1), float64(j.need.disk)/float64(m.Disk+1))
		pilots += s.slotsFor(j) / math.Floor(1/part+1e-9) / float64(factories)
		if pilots >= float64(l.pilots) {
			return l.pilots
		}
	}
	return int(math.Ceil(pilots - 1e-6))
}

// slotsFor is how many slots are worth starting for j: one, or if it is divisible, one for each ten leases of it.
func (s *Scheduler) slotsFor(j *job) float64 {
	if !j.divisible() {
		return 1
	}
	return min(math.Ceil(float64(j.length)/(10*s.state.cfg.Lease)), float64(j.end-j.next), maxCuts)
}
