package state

import (
	"cmp"
	"container/heap"
	"slices"
)

// The window is divided among users, a user's part among their feeds, and a feed's among its tasks. At each level, free room goes to the
// part that has least. When there is none, that part takes from the one that has most, for as long as that has over twice as much.
// So jobs that do not start keep nobody's out, and the window has one limit for all. A giver is never left with less than the taker had,
// so the taking ends.

// LightJob is the weight of a job with few inputs. Any other weighs as many as it has.
const LightJob = 12

// Weight is what j takes of the window.
func (j *Job) Weight() int { return max(LightJob, len(j.Inputs)) }

// MayGoBack reports whether j could be read from the queue again. Any other job is there for an attempt, and takes nothing of the window.
func (j *Job) MayGoBack() bool { return !j.Live && !j.OfCutJob() }

// Span is j's number.
func (j *Job) Span() Span { return Span{j.Task, j.ID.Job, j.ID.Job + 1} }

// division is the state of that.
type division struct {
	whole  part
	lots   map[lotKey]*Lot
	uneven []*part // of which one child may take from another, served in turn
	scans  []*Lot  // see Scan
	parking
}

// A part is what the grid, a user, a feed or a lot has of the window.
type part struct {
	parent     *part
	lot        *Lot // if it is one
	load, jobs int
	boost      int     // how many times an equal part it may have
	margin     int     // the load that each child may keep, however little another has
	small      bool    // it is read before its siblings
	shut       bool    // it is not to be read
	queued     bool    // in division.uneven
	width      int     // the cores of the jobs that it would read next
	serial     uint64  // for a user or a feed, of its last read
	poor       poorest // the children that have jobs to be read
	rich       richest // and those that have some in the window
	at         [2]int  // in its parent's, from 1
}

func (s *Grid) newPart(parent *part) part {
	s.Serial++
	return part{parent: parent, boost: 1, serial: s.Serial}
}

func (p *part) open() bool {
	return !p.shut && (len(p.poor) > 0 || p.lot != nil && len(p.lot.spans) > 0)
}

func (p *part) held() int { return p.load / p.boost }

// spare is held, unless p has only one job, which it keeps.
func (p *part) spare() int {
	if p.jobs < 2 {
		return 0
	}
	return p.held()
}

// gap is the load that p's poorest child may take from its richest.
func (p *part) gap() int {
	if !p.open() || len(p.rich) == 0 || p.rich[0] == p.poor[0] || p.rich[0].load <= p.margin {
		return 0
	}
	return (p.rich[0].spare()/2 - p.poor[0].held()) * p.poor[0].boost
}

// reorder takes word that p has changed, and with it all above it.
func (s *Grid) reorder(p *part) {
	for ; p != nil; p = p.parent {
		if len(p.poor) > 0 {
			p.width = p.poor[0].width
		}
		if p.lot == nil && !p.queued && p.gap() > 0 {
			p.queued, s.uneven = true, append(s.uneven, p)
		}
		if p.parent != nil {
			keep(&p.parent.poor, p, p.at[0], p.open())
			keep(&p.parent.rich, p, p.at[1], p.jobs > 0)
		}
	}
}

// keep has p in a heap or not. It is there now if at is not 0.
func keep(h heap.Interface, p *part, at int, wanted bool) {
	switch {
	case wanted && at == 0:
		heap.Push(h, p)
	case wanted:
		heap.Fix(h, at-1)
	case at > 0:
		heap.Remove(h, at-1)
	}
}

// Load is the weight of the jobs in the window.
func (s *Grid) Load() int { return s.whole.load }

// HasUnread reports whether jobs outside the window may fit a pilot.
func (s *Grid) HasUnread() bool { return s.whole.open() || len(s.scans) > 0 }

// A Claim is jobs that have been taken from a feed's spans, to be read. They may add so much Room to the window, and one job more.
type Claim struct {
	Span
	Feed  *feed
	Room  int
	taker *part // whose siblings make that room, unless it was free
	had   int
}

// NextClaim takes up to so many jobs for a window that has so much free, if any are to be read. The caller says when scans have their turn.
func (s *Grid) NextClaim(free, most int, scansFirst bool) (c Claim, ok bool) {
	for len(s.uneven) > 0 && s.uneven[0].gap() <= 0 {
		s.uneven[0].queued, s.uneven = false, s.uneven[1:]
	}
	if free > 0 {
		c.Room = max(free, most*LightJob)
	}
	var from *part
	switch wanted := free > 0 && s.whole.open() || free <= 0 && len(s.uneven) > 0; {
	case len(s.scans) > 0 && (scansFirst || !wanted):
		from, s.scans = &s.scans[0].part, s.scans[1:]
		from.shut = false
		if len(from.lot.spans) == 0 || from.parent.shut {
			s.settleLot(from.lot)
			return s.NextClaim(free, most, scansFirst)
		}
	case !wanted:
		return c, false
	case free > 0:
		from = &s.whole
	default:
		p := s.uneven[0]
		s.uneven = append(s.uneven[1:], p)
		from, c.taker, c.had, c.Room = p, p.poor[0], p.poor[0].held(), p.gap()
		most = min(most, c.Room/LightJob+1)
	}
	l := from.next()
	s.Serial++
	l.feed.serial, l.feed.parent.serial = s.Serial, s.Serial
	c.Span, c.Feed = s.take(l, uint32(most)), l.feed
	return c, true
}

// next returns the lot under p that is read first.
func (p *part) next() *Lot {
	for p.lot == nil {
		p = p.poor[0]
	}
	return p.lot
}

// Payment returns a job that should leave the window for what the claim has brought in, or nil.
func (c Claim) Payment() *Job {
	if c.taker == nil {
		return nil
	}
	giver := c.taker.parent.rich[0]
	p := giver
	for p.lot == nil {
		p = p.rich[0]
	}
	j := p.lot.cheapest()
	if giver == c.taker || giver.jobs < 2 || (giver.load-j.Weight())/giver.boost < c.had {
		return nil
	}
	return j
}

// Upcoming returns what would be read for each of so many users, those that are first in line. It changes nothing.
func (s *Grid) Upcoming(users int, n uint32) (spans []Span) {
	h := s.whole.poor
	for places := []int{0}; len(spans) < min(users, len(h)); {
		best := 0
		for i, at := range places {
			if h.Less(at, places[best]) {
				best = i
			}
		}
		at := places[best]
		sp := h[at].next().spans[0]
		sp.To = sp.From + min(n, sp.To-sp.From)
		spans = append(spans, sp)
		children := []int{2*at + 1, 2*at + 2}
		places = slices.Replace(places, best, best+1, children[:min(max(len(h)-children[0], 0), 2)]...)
	}
	return spans
}

// poorest is a heap. Small tasks come first, oldest first, so that each enters whole. Of parts that have as much, wide jobs come first,
// since an idle grid takes what is read as it comes, and would later have to drain machines for them. Others take turns.
type poorest []*part

func (h poorest) Len() int { return len(h) }

func (h poorest) Less(a, b int) bool {
	p, q := h[a], h[b]
	if p.small != q.small {
		return p.small
	} else if !p.small && p.held() != q.held() {
		return p.held() < q.held()
	}
	return p.width > q.width || p.width == q.width && p.serial < q.serial
}

func (h poorest) Swap(a, b int) { swap(h, 0, a, b) }
func (h *poorest) Push(x any)   { *h = push(*h, 0, x) }
func (h *poorest) Pop() any     { *h = pop(*h, 0); return nil }

// richest is a heap. Of two that have as much, the newer gives.
type richest []*part

func (h richest) Len() int { return len(h) }

func (h richest) Less(a, b int) bool {
	return cmp.Or(cmp.Compare(h[a].spare(), h[b].spare()), cmp.Compare(h[a].serial, h[b].serial)) > 0
}

func (h richest) Swap(a, b int) { swap(h, 1, a, b) }
func (h *richest) Push(x any)   { *h = push(*h, 1, x) }
func (h *richest) Pop() any     { *h = pop(*h, 1); return nil }

func swap(h []*part, side, a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].at[side], h[b].at[side] = a+1, b+1
}

func push(h []*part, side int, x any) []*part {
	p := x.(*part)
	p.at[side] = len(h) + 1
	return append(h, p)
}

func pop(h []*part, side int) []*part {
	h[len(h)-1].at[side] = 0
	return slices.Delete(h, len(h)-1, len(h))
}
