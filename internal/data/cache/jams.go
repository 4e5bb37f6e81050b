package cache

import "slices"

// A jam is a file that its source's archive holds up, as when one server of a striped archive hangs.
//
// Its stuck runs take nothing from the link, so they count against no window. Its other runs are barred until none is stuck,
// or until a reader stands at one, whose place may be sound. So however long a file hangs, it has at most one window of runs out and
// one run for each reader, and other files have the whole link. It is guarded by link.mu.
type jam struct {
	stuck  int
	barred []*ticket
}

type fileFrom struct {
	file   uint64
	source string
}

func (t *ticket) jamKey() fileFrom { return fileFrom{t.file, t.source} }

// stick says that t's server is waiting for its archive. It stays stuck until it leaves.
func (l *link) stick(t *ticket) {
	l.change(t, func() {
		if t.state == flying || t.state == parked {
			t.state = stuck
		}
	})
}

// demand says that a reader can get no further without t.
func (l *link) demand(t *ticket) {
	l.change(t, func() {
		if t.demanded = true; t.state == barred {
			t.state = waiting
		}
	})
}

// bar takes a ticket whose turn has come, if its file is jammed and it only fetches ahead.
func (l *link) bar(t *ticket) bool {
	j := l.jams[t.jamKey()]
	if j == nil || t.demanded {
		return false
	}
	if t.state, j.barred = barred, append(j.barred, t); t.onBarred != nil {
		t.onBarred()
	}
	return true
}

// followJam keeps the jam of a ticket whose state may have changed. When it ends, the barred ones come first.
func (l *link) followJam(t *ticket, was ticketState) {
	if t.state == was || t.state != stuck && was != stuck && was != barred {
		return
	}
	j := l.jams[t.jamKey()]
	if j == nil {
		j = new(jam)
		l.jams[t.jamKey()] = j
	}
	switch {
	case t.state == stuck:
		j.stuck++
	case was == stuck:
		j.stuck--
	default:
		j.barred = slices.DeleteFunc(j.barred, func(other *ticket) bool { return other == t })
	}
	if j.stuck > 0 {
		return
	}
	delete(l.jams, t.jamKey())
	for _, next := range slices.Backward(j.barred) {
		lane := l.laneOf(next)
		next.state, lane.waiting = waiting, slices.Insert(lane.waiting, 0, next)
		lane.count(next, 1)
	}
}
