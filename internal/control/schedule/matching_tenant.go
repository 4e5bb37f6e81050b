package schedule

import "slices"

// A pilot keeps a job's sandbox, with its software and image, for the same user's next job. A new one
// costs several times what a short job does, so a slot stays with its user while that is about fair.

// tenant returns a job for p in place of first, from a user who has lately left p and whose turn has about come.
func (m *matcher) tenant(p *pilot, t tier, q query, first *job) *job {
	if !m.planned() || t != anchoredTier && t != mobileTier || q.user != nil || slices.Contains(p.vacated, first.task.user) || m.light(first.task.user) {
		return first
	}
	for _, q.user = range slices.Backward(p.vacated) {
		if q.user.share <= first.task.user.share*1.05+m.forecast.Typical()/q.user.weight {
			if j := p.shape.region.boards[t].first(&q); j != nil {
				return j
			}
		}
	}
	return first
}
