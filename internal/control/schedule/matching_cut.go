package schedule

import "math"

// A divisible job stays whole while there is time for it. It is cut where it would end after the other work of the regions
// that can run it, where slots would stand idle, and where a region holds only some of its inputs.

// cut returns the steps of j that p should run.
func (m *matcher) cut(j *job, p *pilot) (first, end uint32) {
	r := p.shape.region
	first, end = j.id.Piece, j.end
	if !j.divisible() || !p.machine.Pieces || j.through > 0 {
		return first, end
	}
	if j.spots[r.index].absent > 0 && j.streamed != r {
		first, end = j.heldRun(r)
	}
	var pool pool
	for i, other := range m.regions {
		if other == r || j.spots[i].absent == 0 && j.spots[i].lane != nil {
			pool.add(m.grid, other)
		}
	}
	limit := m.w.Piece * pool.finish()
	if pool.idle >= 0 {
		limit = min(m.w.Trim*pool.finish(), pool.waiting/pool.free)
	}
	if (j.task.short || j.express) && m.w.Spread > 0 && m.light(j.task.user) {
		limit = min(limit, max(m.w.Spread*m.length, 4*m.w.Shortest*m.start))
	}
	limit = max(limit, m.shortest(j))
	// Equal pieces, so that the last is no sliver.
	length := float64(j.length) * j.part(max(first, j.next), end)
	if pieces := math.Ceil(length/limit - 0.2); pieces > 1 {
		end = min(end, j.cutAfter(first, length/pieces/float64(j.length)))
	}
	return first, end
}
