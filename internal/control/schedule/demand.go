package schedule

import (
	"math"

	"example.org/tess/internal/control/schedule/state"
)

// A supply is pilots that a factory could start. Jobs that fit them enter the window, and the planner
// may stage for them, but nothing is bound to them.
type supply struct {
	shape  *state.Shape
	pilots int
}

// SetSupply records that a factory could start so many more pilots like m. Zero withdraws its offer.
func (s *Scheduler) SetSupply(factory string, m Machine, pilots int) {
	old, had := s.supplies[factory]
	delete(s.supplies, factory)
	if pilots > 0 {
		sh := s.state.Shape(s.state.Region(m.Region), m)
		sh.Potential += pilots
		sh.Factories++
		sh.Widen(state.LimitsOf(m))
		sh.Region.Potential += pilots * sh.Slot.Cores
		s.state.Version++
		s.supplies[factory] = supply{sh, pilots}
	}
	if had {
		old.shape.Potential -= old.pilots
		old.shape.Factories--
		old.shape.Stale = true
		old.shape.Region.Potential -= old.pilots * old.shape.Slot.Cores
		s.state.Retire(old.shape)
	}
}

// Wanted returns how many of a factory's potential pilots, like m and with life seconds to live, would find
// work now. Idle pilots have taken what fits them already. A job that several factories could run is shared among them.
// If it is known where they may start and whom they would serve there, likely says so in place of m.
func (s *Scheduler) Wanted(factory string, m Machine, life float64, likely ...Machine) int {
	l, ok := s.supplies[factory]
	if !ok {
		return 0
	}
	for s.fill() && len(s.state.Window) < l.pilots*m.Cores {
	}
	s.stager.Greet(s.place)
	whole := state.Size{Resources: m.Resources, MachineDisk: m.Disk, Time: life, Life: s.state.Life(l.shape), Tags: l.shape.Bits | state.NarrowBit}
	whole.Band = s.state.RegionBand(l.shape.Region).Least(s.state.ReadBand(l.shape.Region, m.Site))
	next := []state.Pilot{{Machine: m}}
	if len(likely) > 0 {
		next = make([]state.Pilot, len(likely))
		for i := range likely {
			next[i].Machine = likely[i]
		}
	}
	var pilots float64
	counted := map[*state.User]int{}
	for _, j := range s.state.Window {
		if j.Spots[l.shape.Region.Index].Lane == nil || !j.Need.Fits(whole) || !j.Class.Fits(l.shape) {
			continue
		}
		if !startsFor(l.shape, j) || !s.anyTakes(next, j) {
			continue
		}
		if u := j.Task.Owner; s.state.MostRunning(u) < math.MaxInt {
			counted[u]++
			if u.Running+counted[u] > s.state.MostRunning(u) {
				continue
			}
		}
		factories := 0
		for _, sh := range j.Class.Shapes {
			if j.Spots[sh.Region.Index].Lane != nil && startsFor(sh, j) {
				factories += sh.Factories
			}
		}
		pilots += s.slotsFor(j) / math.Floor(1/j.Need.PartOf(m.Resources)+1e-9) / float64(factories)
		if pilots >= float64(l.pilots) {
			return l.pilots
		}
	}
	for _, v := range s.races.exposed {
		if j := v.Job; l.shape.Site == nil && s.steward.Exposed(v) && s.steward.Covers(l.shape, whole, v) && startsFor(l.shape, j) && servesOwner(next, j) {
			pilots += 1 / math.Floor(1/j.Need.PartOf(m.Resources)+1e-9) / float64(steadyFactories(j))
		}
	}
	return min(int(math.Ceil(pilots-1e-6)), l.pilots)
}

// steadyFactories counts those whose machines fit j, and are never reclaimed.
func steadyFactories(j *state.Job) (n int) {
	for _, sh := range j.Class.Shapes {
		if sh.Site == nil {
			n += sh.Factories
		}
	}
	return n
}

// servesOwner reports whether one of some pilots serves j's owner.
func servesOwner(pilots []state.Pilot, j *state.Job) bool {
	for i := range pilots {
		if m := &pilots[i].Machine; !m.OneUser || m.User == j.Task.Owner.Name {
			return true
		}
	}
	return false
}

// startsFor reports whether j is reason to start a pilot of a shape that it fits. GPUs are not taken from a site for their cores alone.
func startsFor(sh *state.Shape, j *state.Job) bool { return sh.Slot.GPUs == 0 || j.Need.GPUs > 0 }

// anyTakes reports whether one of some pilots serves j's owner, and is not avoided by j.
func (s *Scheduler) anyTakes(pilots []state.Pilot, j *state.Job) bool {
	for i := range pilots {
		if servesOwner(pilots[i:i+1], j) && !s.state.Avoids(j, &pilots[i]) {
			return true
		}
	}
	return false
}

// slotsFor is how many slots are worth starting for j: one, or if it is divisible, one for each ten leases of it.
func (s *Scheduler) slotsFor(j *state.Job) float64 {
	if !j.Divisible() {
		return 1
	}
	return min(math.Ceil(float64(j.Length)/(10*s.state.Config.Lease)), float64(j.End-j.Next), state.MaxCuts)
}
