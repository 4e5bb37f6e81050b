package schedule

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// SetSupply records that a factory could start so many more pilots like m. Zero withdraws its offer.
func (s *Scheduler) SetSupply(factory string, m Machine, pilots int) {
	old := s.supplies[factory]
	if delete(s.supplies, factory); pilots > 0 {
		s.supplies[factory] = s.state.Offer(m, pilots)
	}
	if old != nil {
		s.state.Withdraw(old)
	}
}

// fillsPerOffer bounds the time for which a factory's question keeps the leader reading.
const fillsPerOffer = 32

// Wanted returns how many of a factory's potential pilots, like m and with life seconds to live, would find
// work now. Idle pilots have taken what fits them already. A job that several factories could run is shared among them.
// If it is known where they may start and whom they would serve there, likely says so in place of m.
func (s *Scheduler) Wanted(factory string, m Machine, life float64, likely ...Machine) int {
	l, ok := s.supplies[factory]
	if !ok {
		return 0
	}
	for n := 0; n < fillsPerOffer && s.fill() && len(s.state.Window) < l.Pilots*m.Cores; n++ {
	}
	s.stager.Greet(s.place)
	whole := state.Size{Resources: m.Resources, MachineDisk: m.Disk, Time: life, Life: s.state.Life(l.Shape), Tags: l.Shape.Bits | state.NarrowBit}
	whole.Band = s.state.RegionBand(l.Shape.Region).Least(s.state.ReadBand(l.Shape.Region, m.Site))
	if len(likely) == 0 {
		likely = []Machine{m}
	}
	next := make([]*state.Pilot, len(likely))
	for i, m := range likely {
		if next[i] = (&state.Pilot{Machine: m}); m.OneUser {
			next[i].Only = cmp.Or(s.state.Users[m.User], &state.User{})
		}
	}
	var pilots float64
	counted := map[*state.User]int{}
	for _, j := range s.state.Window {
		if j.Spots[l.Shape.Region.Index].Lane == nil || !j.Need.Fits(whole) || !j.Class.Fits(l.Shape) {
			continue
		}
		if !startsFor(l.Shape, j) || !slices.ContainsFunc(next, func(p *state.Pilot) bool { return p.Serves(j) && !s.state.Avoids(j, p) }) {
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
			if sh == l.Shape || j.Spots[sh.Region.Index].Lane != nil && startsFor(sh, j) && s.state.Could(sh, j) {
				factories += sh.Factories()
			}
		}
		pilots += s.slotsFor(j) / math.Floor(1/j.Need.PartOf(m.Resources)+1e-9) / float64(factories)
		if pilots >= float64(l.Pilots) {
			return l.Pilots
		}
	}
	for _, v := range s.races.exposed {
		if j := v.Job; l.Shape.Site == nil && s.steward.Exposed(v) && s.steward.Covers(l.Shape, whole, v) && startsFor(l.Shape, j) && served(next, j) {
			pilots += 1 / math.Floor(1/j.Need.PartOf(m.Resources)+1e-9) / float64(steadyFactories(j))
		}
	}
	return min(int(math.Ceil(pilots-1e-6)), l.Pilots)
}

// steadyFactories counts those whose machines fit j, and are never reclaimed.
func steadyFactories(j *state.Job) (n int) {
	for _, sh := range j.Class.Shapes {
		if sh.Site == nil {
			n += sh.Factories()
		}
	}
	return n
}

func served(pilots []*state.Pilot, j *state.Job) bool {
	return slices.ContainsFunc(pilots, func(p *state.Pilot) bool { return p.Serves(j) })
}

// startsFor reports whether j is reason to start a pilot of a shape that it fits. GPUs are not taken from a site for their cores alone.
func startsFor(sh *state.Shape, j *state.Job) bool { return sh.Slot.GPUs == 0 || j.Need.GPUs > 0 }

// slotsFor is how many slots are worth starting for j: one, or if it is divisible, one for each ten leases of it.
func (s *Scheduler) slotsFor(j *state.Job) float64 {
	if !j.Divisible() {
		return 1
	}
	return min(math.Ceil(float64(j.Length)/(10*s.state.Config.Lease)), float64(j.End-j.Next), state.MaxCuts)
}
