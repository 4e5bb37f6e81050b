package matching

import (
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// leastSpared is the part of a job's inputs that a pilot must have, for the job to go there out of its turn.
const leastSpared = 0.25

// mostWeighed bounds the jobs that one slot compares.
const mostWeighed = 32

// reread returns the job that p should start in the place of j: the one that spares the caches most bytes, since p has them.
// That is of j's own task, so it takes nobody's turn, unless the caches or the site's link are full and j would wait for them anyway.
func (m *Matcher) reread(p *state.Pilot, t state.Tier, j *state.Job) *state.Job {
	if !m.Planned() || p.Reserved != nil || t == state.UrgentTier || j.Streamed != nil {
		return j
	}
	anyTask := m.ReadingIsFull(p) && m.Pressure(j) <= m.Weights.Critical
	best, most, free := j, m.Spared(p, j)*float64(j.Wants), p.Free
	free.Band = m.WritingBand(p)
	weighed := make([]*state.Job, 0, mostWeighed)
	for k := range p.Rereaders() {
		if k.Task != j.Task && !anyTask || float64(k.Wants) <= most { // before its spots are fetched from memory
			continue
		}
		lane := k.Spots[p.Shape.Region.Index].Lane
		if lane == nil || lane.Seat.Board.Tier() > max(t, state.MobileTier) ||
			k.Reserved != nil || k.Outranked() || !k.Need.Fits(free) || slices.Contains(weighed, k) {
			continue
		} else if len(weighed) == mostWeighed {
			break
		}
		weighed = append(weighed, k)
		if spared := m.Spared(p, k); spared >= leastSpared && spared*float64(k.Wants) > most && m.Takes(p, k) {
			best, most = k, spared*float64(k.Wants)
		}
	}
	return best
}
