package matching

import "example.org/tess/internal/control/schedule/state"

// spread returns the job that p should start in the place of j: one of the same task from a part that has not begun, if
// there is one that is ready here. So a task's early steps are spread, and no task gains a slot by that.
func (m *Matcher) spread(p *state.Pilot, t state.Tier, j *state.Job) *state.Job {
	if p.Reserved != nil || j.Merge() || j.Interrupted() || !j.Task.MaySearch() {
		return j
	}
	free := p.Free
	free.Band = m.PilotBand(p)
	most, _ := j.Novelty()
	for _, other := range j.Task.Waiting {
		if other.Reserved != nil || !other.Need.Fits(free) {
			continue
		}
		lane := other.Spots[p.Shape.Region.Index].Lane
		if novelty, _ := other.Novelty(); novelty > most && lane != nil && lane.Seat.Board.Tier() <= max(t, state.SurplusTier) && m.Takes(p, other) {
			j, most = other, novelty
		}
	}
	return j
}
