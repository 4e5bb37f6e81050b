package matching

import (
	"example.org/tess/internal/control/schedule/state"
)

// mix returns a job for p in place of first, if one suits its pipes better. Jobs that read or write much then run
// beside those that compute much, all night, so that neither pipes nor cores stand idle.
func (m *Matcher) mix(p *state.Pilot, t state.Tier, q state.Query, first *state.Job) *state.Job {
	if !m.Planned() || t == state.UrgentTier || t > state.MobileTier || m.Pressure(first) > m.Weights.Critical {
		return first
	}
	spare, fill := m.Mix(p)
	held := q.Free.Band
	for i, band := range []state.Band{fill, spare} {
		if first.Need.Band.Within(band) || i > 0 && band == fill {
			break
		}
		q.Free.Band = held.Least(band)
		for later := t; later <= max(t, state.MobileTier); later++ {
			if j := p.Shape.Region.Boards[later].First(&q); j != nil && !j.Outranked() {
				return j
			}
		}
	}
	return first
}
