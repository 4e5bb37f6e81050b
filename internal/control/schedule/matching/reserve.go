package matching

import (
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// A pilot that is reserved for a wide job is held only as far as that job can use it. It takes other jobs that should end before the room is made,
// and the reservation moves to a pilot that would have room much sooner.

// reserves reports whether a pilot should make room for j, which is first in line on a board. Its lane has been overtaken for so long.
func (m *Matcher) reserves(j *state.Job, t state.Tier, starved float64) bool {
	if m.Planned() && t >= state.SurplusTier {
		return false
	}
	return starved >= m.Weights.Starve*m.Forecast.Typical() || m.Planned() && (j.Express || j.Merge() || m.InPeril(j))
}

// followsItsLike reports whether p runs only jobs of j's task, of which any would leave room for j. Then j gains nothing if the rest of p stands idle.
func followsItsLike(j *state.Job, p *state.Pilot) bool {
	return len(p.Runs) > 0 && !j.Merge() && !slices.ContainsFunc(p.Runs, func(v *state.Run) bool {
		return v.Job.Task != j.Task || j.Need.Cores > v.Job.Need.Cores || j.Need.Memory > v.Job.Need.Memory || j.Need.GPUs > v.Job.Need.GPUs ||
			j.Need.Disk > v.Job.Need.Disk+p.Free.Disk
	})
}

// mostBackfills bounds the jobs that a reserved pilot looks at on each board.
const mostBackfills = 256

// chooseReserved is choose for a pilot that is making room.
func (m *Matcher) chooseReserved(p *state.Pilot, t state.Tier) *state.Job {
	j := p.Reserved
	switch fits := j.Need.Fits(p.Free); {
	case fits && m.Takes(p, j):
		return j
	case fits, !m.Suits(p, j): // nothing would bring p back when the rest passes
		m.Unreserve(j)
		return nil
	}
	b := &p.Shape.Region.Boards[t]
	if b.Root == nil && t != state.UrgentTier || !m.Planned() {
		return nil
	}
	wait := m.RoomIn(p, j)
	m.Lend(p, wait)
	endsFirst := func(k *state.Job) bool { return k.EndsWithin(wait) && m.Takes(p, k) }
	q := &state.Query{Free: p.Free, Spare: p.Free, Shape: p.Shape, User: p.Only, Takes: endsFirst, Choosy: true, Most: mostBackfills}
	q.Free.Band = m.PilotBand(p)
	return b.First(q)
}

// ReviewReservation moves j's to a pilot that would have room in half the time, if one of a few would. Otherwise its pilot looks for other work again.
func (m *Matcher) ReviewReservation(j *state.Job) {
	const shapesTried = 3
	p := j.Reserved
	if !m.MakesRoom(p, j) { // its jobs have proved longer
		m.Unreserve(j)
		return
	}
	best, least := p, m.RoomIn(p, j)/2
	if !m.Planned() || least < min(m.Length/4, m.Config.Lease) {
		return
	}
	seed, shapes := j.Serial+uint64(m.Round), j.Class.Shapes
	for i := range min(len(shapes), shapesTried) {
		sh := shapes[(seed*shapesTried+uint64(i))%uint64(len(shapes))]
		if l := j.Spots[sh.Region.Index].Lane; l == nil || l.Seat.Board.Tier() >= state.SurplusTier {
			continue
		}
		for _, q := range sh.Some(seed * 7919) {
			if wait := m.RoomIn(q, j); wait < least && q.Reserved == nil && m.Suits(q, j) && m.MakesRoom(q, j) && m.Takes(q, j) {
				best, least = q, wait
			}
		}
	}
	if best != p {
		m.Unreserve(j)
		m.Reserve(best, j)
	}
	m.Refresh(best)
}
