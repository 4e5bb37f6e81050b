package relay

import (
	"slices"

	"example.org/tess/api"
)

// A request waits in one of four lanes.
const (
	reporting = iota // it has reports, which go first
	asking           // its pilot could take work
	starting         // it tells the leader that a binding has arrived
	renewing         // nothing waits for it
	lanes
)

// startS is for how many seconds an attempt is taken to be news.
const startS = 5

func laneOf(req *api.SyncRequest) int {
	freed := func(h *api.Held) bool { return h.GetPhase() == api.Held_PHASE_UPLOADING }
	switch {
	case len(req.Reports) > 0:
		return reporting
	case len(req.Held) < int(req.Machine.Total.Cores), req.Leaving, len(req.Peeked) > 0, slices.ContainsFunc(req.Held, freed):
		return asking
	case slices.ContainsFunc(req.Held, func(h *api.Held) bool { return h.GetUsage().GetWallS() < startS }):
		return starting
	}
	return renewing
}

// A queue holds the requests that have yet to be pushed. A pilot's newer request takes the place of its older one. So however
// slow the link is, the queue is no longer than the pilots are many, each gets its turn, and what it then says is fresh.
type queue struct {
	newest map[uint64]*poll // by incarnation
	lanes  [lanes][]uint64  // an entry counts only if its pilot's request is in that lane
}

func (p *poll) incarnation() uint64 { return p.ask.GetRequest().GetIncarnation() }

func (q *queue) has(p *poll) bool { return q.newest[p.incarnation()] == p }

// add puts p in a lane, unless its pilot has a place as good.
func (q *queue) add(p *poll, lane int) {
	if q.newest == nil {
		q.newest = map[uint64]*poll{}
	}
	if old := q.newest[p.incarnation()]; old != nil && old.lane <= lane {
		lane = old.lane
	} else {
		q.lanes[lane] = append(q.lanes[lane], p.incarnation())
	}
	p.lane, q.newest[p.incarnation()] = lane, p
}

// next takes the first request out of a lane, or returns nil.
func (q *queue) next(lane int) *poll {
	for len(q.lanes[lane]) > 0 {
		p := q.newest[q.lanes[lane][0]]
		if q.lanes[lane] = q.lanes[lane][1:]; p != nil && p.lane == lane {
			delete(q.newest, p.incarnation())
			return p
		}
	}
	return nil
}
