package matching

import (
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// A pilot keeps a job's sandbox, with its software and image, for the same user's next job. A new one
// costs several times what a short job does, so a slot stays with its user while that is about fair.

// tenant returns a job for p in place of first, from a user who has lately left p and whose turn has about come.
func (m *Matcher) tenant(p *state.Pilot, t state.Tier, q state.Query, first *state.Job) *state.Job {
	if !m.Planned() || t != state.AnchoredTier && t != state.MobileTier || q.User != nil || slices.Contains(p.Vacated, first.Task.Owner) {
		return first
	}
	for _, q.User = range slices.Backward(p.Vacated) {
		if q.User.Share <= first.Task.Owner.Share*1.05+m.Forecast.Typical()/q.User.Weight {
			if j := p.Shape.Region.Boards[t].First(&q); j != nil {
				return j
			}
		}
	}
	return first
}
