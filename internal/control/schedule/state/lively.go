package state

import "slices"

// A feed's part of the window can be full of small tasks that do not start, as when their inputs are on tape, and then none has
// enough to give to another. So while a slot is idle, a job that has had its chance leaves its place to one of a lively task:
// one that has never been read, or has just started a job. Each such event pays for one place, so the exchange ends.

// enliven puts l on top of its feed's lively lots.
func (l *Lot) enliven() {
	f := l.feed
	if l.lively || f.parked {
		return
	} else if len(f.lively) > 2*len(f.poor)+SmallTask {
		f.lively = slices.DeleteFunc(f.lively, func(o *Lot) bool {
			o.lively = len(o.spans) > 0
			return !o.lively
		})
	}
	l.lively, f.lively = true, append(f.lively, l)
}

// Starts takes word that j, which is still in the window, has been given a pilot.
func (j *Job) Starts() {
	if j.lot != nil && len(j.lot.spans) > 0 {
		j.lot.started = true
		j.lot.enliven()
	}
}

// Successor takes the job that should have j's place in a full window, if there is one.
func (s *Grid) Successor(j *Job) (c Claim, ok bool) {
	f, coming := j.Feed, j.Due != nil || j.Home != nil && j.Spots[j.Home.Index].Absent > 0
	if len(f.lively) == 0 || j.lot == nil || j.Reserved != nil || coming {
		return c, false
	}
	if tried := s.Now-j.Entered >= s.Config.Lease; !tried && (j.lot.started || !f.lively[len(f.lively)-1].started) || !s.idlesFor(j) {
		return c, false
	}
	for len(f.lively) > 0 {
		n := len(f.lively) - 1
		l := f.lively[n]
		f.lively, l.lively = slices.Delete(f.lively, n, n+1), false
		if l.open() && len(l.inside) == 0 {
			return Claim{Span: s.take(l, 1), Feed: f, Room: 1}, true
		} else if l.started { // those below it may have no right to j's place
			break
		}
	}
	return c, false
}

// idlesFor reports whether a pilot has an idle slot for jobs of j's user and class.
func (s *Grid) idlesFor(j *Job) bool {
	u := j.Task.Owner
	fits := func(o *offer) bool {
		return len(o.Pilots) > 0 && (o.only == nil || o.only == u) && j.Class.Slot.Within(o.slot) && j.Class.Fits(o.shape)
	}
	return !u.Capped && slices.ContainsFunc(s.Regions, func(r *Region) bool { return slices.ContainsFunc(r.Offers, fits) })
}
