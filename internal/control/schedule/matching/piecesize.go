package matching

import (
	"math"

	"example.org/tess/internal/control/schedule/state"
)

// A divisible job stays whole while there is time for it. It is cut where it would end after the other work of the regions
// that can run it, where it would hold up a task that is in turn, where slots would stand idle, and where a region holds only some of its inputs.

// Cut returns the steps of j that p should run.
func (m *Matcher) Cut(j *state.Job, p *state.Pilot) (first, end uint32) {
	r := p.Shape.Region
	first, end = j.ID.Piece, j.End
	if !j.Divisible() || j.Through > 0 {
		return first, end
	}
	if j.Spots[r.Index].Absent > 0 && j.Streamed != r {
		first, end = j.HeldRun(r)
	} else {
		_, first = j.Novelty()
	}
	var pool state.Pool
	for i, other := range m.Regions {
		if other == r || !m.Bulky(j) && j.Spots[i].Absent == 0 && j.Spots[i].Lane != nil {
			pool.Add(m.Grid, other)
		}
	}
	limit := m.Weights.Piece * pool.Finish()
	if pool.Idle >= 0 {
		limit = min(m.Weights.Trim*pool.Finish(), pool.Waiting/pool.Free)
	}
	if m.InTurn(j.Task) {
		limit = min(limit, max(m.TurnPiece(j.Task), j.Task.RunsFor()))
	}
	limit = max(limit, m.Shortest(j))
	// Equal pieces, so that the last is no sliver.
	length := float64(j.Length) * j.Part(max(first, j.Next), end)
	if pieces := math.Ceil(length/limit - 0.2); pieces > 1 {
		end = min(end, j.CutAfter(first, length/pieces/float64(j.Length)))
	}
	return first, end
}
