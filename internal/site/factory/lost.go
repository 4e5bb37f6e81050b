package factory

import (
	"fmt"
	"time"

	"example.org/tess/internal/site/factory/backend"
	"example.org/tess/internal/syntax/units"
)

// A pilot that has joined, and that runs without a lease, is hung, suspended or cut off. It may come back, and may hold results.

// lostFor is longer than any pilot that works stays without the grid.
const lostFor = 9 * time.Hour

// giveUpLost dooms those that would have ended by themselves. It is only for cycles in which the matchmaker answered.
func (p policy) giveUpLost(now time.Time) {
	for _, e := range p.Pilots {
		switch {
		case !e.Joined || e.connected || len(e.listed) == 0 || e.listed[0].State != backend.Running:
			e.lost = time.Time{}
		case e.lost.IsZero():
			e.lost = now
		case now.Sub(e.lost) > lostFor:
			e.Doomed = true
		}
	}
}

// fullOfLost reports a site at which such pilots have taken all the room for a while.
func (p policy) fullOfLost() string {
	lost := func(e *entry) bool { return !e.lost.IsZero() && p.observed.Sub(e.lost) > p.cfg.JoinWithin.Std() }
	if p.room(lost) > 0 {
		return ""
	}
	var cause string
	for _, name := range p.names() {
		if e := p.Pilots[name]; lost(e) && e.cause() != "" {
			cause = "; " + name + e.cause()
			break
		}
	}
	return fmt.Sprintf("all its pilots have been out of touch for over %s: if they hang, remove them, or the factory will after %s%s",
		p.cfg.JoinWithin.Human(), units.Duration(lostFor).Human(), cause)
}

// cause ends a sentence about a pilot that has started and does no work, if the back end says why.
func (e *entry) cause() string {
	if len(e.listed) == 0 || e.listed[0].Waits == "" {
		return ""
	}
	return ": " + e.listed[0].Waits
}
