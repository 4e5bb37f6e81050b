package schedule

import (
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// These questions are for the record of where the hours went. They change nothing, and each takes a bounded time.

// A Holdup is what keeps a waiting job from starting in one region.
type Holdup uint8

// All but the first mean that a pilot there has room for it.
const (
	NoSlot      Holdup = iota
	NoData             // its inputs have yet to arrive
	NoCacheRoom        // and the caches cannot take them
	NoReading          // the jobs there already wait for their caches or their site's link
	NoWayOut           // its output would have to wait behind others
	NotChosen          // nothing but the plan
)

// Holdups describes one of a task's waiting jobs.
type Holdups struct {
	Cores  int
	Unfit  bool     // no pilot could run it, even when empty
	Capped bool     // its user runs as many jobs as a user may
	In     []Holdup // by region, in the order of Inflows; empty if it is too far back in the queue to be planned for
	Awaits int      // the region that its inputs are on their way to, or -1
}

// offersTried bounds the kinds of free slot that are compared with a job in each region.
const offersTried = 32

// Queued returns about how many of a task's jobs wait.
func (s *Scheduler) Queued(task uint64) int {
	if t := s.tasks[task]; t != nil {
		return len(t.Waiting) + t.Outside + t.Parked + t.Aside
	}
	return 0
}

// Holdups fills h for one of an open task's waiting jobs, which pick chooses.
func (s *Scheduler) Holdups(task uint64, pick int, h *Holdups) {
	t, g := s.tasks[task], s.state
	*h = Holdups{Cores: max(t.Needs.Cores, 1), Capped: t.Owner.Capped, In: h.In[:0], Awaits: -1}
	if len(t.Waiting) == 0 {
		h.Unfit = t.Parked > 0 || t.LacksMachines()
		return
	}
	j := t.Waiting[pick%len(t.Waiting)]
	h.Cores, h.Unfit = max(j.Need.Cores, 1), !slices.ContainsFunc(j.Class.Shapes, func(sh *state.Shape) bool {
		return sh.Pilots > 0 && g.Could(sh, j) && j.Need.Life <= g.Life(sh)
	})
	if j.Home != nil && j.Spots[j.Home.Index].Absent > 0 {
		h.Awaits = j.Home.Index
	}
	for _, r := range g.Regions {
		h.In = append(h.In, s.holdup(j, r, pick))
	}
}

func (s *Scheduler) holdup(j *state.Job, r *state.Region, pick int) Holdup {
	g, spot := s.state, &j.Spots[r.Index]
	for i := range min(len(r.Offers), offersTried) {
		pilots := r.Offers[(pick+i)%len(r.Offers)].Pilots
		if len(pilots) == 0 {
			continue
		}
		p := pilots[pick%len(pilots)]
		switch {
		case p.Free.Cores == 0 || !j.Need.Within(p.Free.Resources) || !j.Class.TaggedBy(p.Shape) || !g.Suits(p, j):
			continue
		case spot.Choked || !j.Need.Band.Within(g.WritingBand(p)): // and so its inputs are not sent for
			return NoWayOut
		case !j.Need.Band.Within(g.ReadBand(r, p.Machine.Site)):
			return NoReading
		case spot.Absent > 0 && j.Streamed != r && (spot.Overflows || spot.Barred || j.Deferred):
			return NoCacheRoom
		case spot.Absent > 0 && j.Streamed != r:
			return NoData
		}
		return NotChosen
	}
	return NoSlot
}

// MostHeld returns the most that any one cache holds of a file which a job has named.
func (s *Scheduler) MostHeld(file uint64) (bytes int64) {
	if f := s.state.Files[file]; f != nil {
		for i := range f.Held {
			bytes = max(bytes, f.Held[i].Bytes(f))
		}
	}
	return bytes
}

// An Inflow is how data is entering a region.
type Inflow struct {
	Region  string
	Top     float64 // what its link could carry in a second; 0 is unknown
	Busy    bool    // bytes are on order, or readers wait for some
	Origin  string  // from which most of those on order are to come
	Stuck   string  // an origin from which an order gets nowhere
	Caches  int
	Crowded bool // jobs need most of a cache
}

// ordersSeen bounds those of a link that are looked at.
const ordersSeen = 64

// Inflows describes each region.
func (s *Scheduler) Inflows() []Inflow {
	flows := make([]Inflow, len(s.state.Regions))
	for i, r := range s.state.Regions {
		f := &flows[i]
		*f = Inflow{Region: r.Name, Busy: len(r.Transfers) > 0 || r.Backlog() > 0, Caches: len(r.Caches), Crowded: r.Clogged || r.Tight()}
		if r.Limit > 0 || r.Awaited > 0 {
			f.Top = r.Top()
		}
		left := map[string]int64{}
		for _, t := range r.Transfers[:min(len(r.Transfers), ordersSeen)] {
			if t.From != nil && t.From.Region == nil {
				if left[t.From.Name] += t.Left; left[t.From.Name] > left[f.Origin] {
					f.Origin = t.From.Name
				}
			}
		}
		for _, t := range r.Stalled[:min(len(r.Stalled), ordersSeen)] {
			if t.From != nil && t.From.Region == nil {
				f.Stuck = t.From.Name
			}
		}
	}
	return flows
}
