package dispatch

import (
	"fmt"
	"maps"

	"example.org/tess/api"
)

// lapses notices the two ways in which a grid can waste its machines while every server is up: bindings do not reach their pilots,
// or pilots that live lose their jobs.
type lapses struct {
	awaiting map[*pilot]bool    // those that have bindings to learn of
	givenUp  map[uint64]float64 // by incarnation, when a silent pilot last lost an attempt
	lived    []lapse            // the ones of those that have called since, oldest first

	nextSweep float64 // of givenUp
}

type lapse struct {
	region string
	at     float64
}

// Somewhere in a large region a machine is always waking from a pause. A problem is one pilot in so many, within stuckLeases.
const pilotsPerLapse = 1000

func (l *lapses) await(p *pilot, awaiting bool) {
	if awaiting == p.awaiting {
		return
	}
	if p.awaiting = awaiting; awaiting {
		l.awaiting[p] = true
	} else {
		delete(l.awaiting, p)
	}
}

// lives is for a pilot that calls, and had no lease.
func (l *lapses) lives(incarnation uint64, region string, now float64) {
	if _, lost := l.givenUp[incarnation]; lost {
		delete(l.givenUp, incarnation)
		l.lived = append(l.lived, lapse{region, now})
	}
}

func (l *lapses) sweep(g *generation) {
	for len(l.lived) > 0 && g.now > l.lived[0].at+stuckLeases*g.lease() {
		l.lived = l.lived[1:]
	}
	if g.now >= l.nextSweep {
		l.nextSweep = g.now + g.lease()
		maps.DeleteFunc(l.givenUp, func(_ uint64, at float64) bool { return g.now > at+silentLeases*g.lease() })
	}
}

func (l *lapses) problems(g *generation, regions []*api.RegionState) (texts []string) {
	unseen, lived := map[string]int{}, map[string]int{}
	for p := range l.awaiting {
		for _, a := range p.attempts {
			if since := max(a.bound, 0); a.logged && !a.seen && !a.ending && !p.expired && g.now > since+g.lease() && p.heard > since+g.lease()/2 {
				unseen[p.region]++
			}
		}
	}
	for _, one := range l.lived {
		lived[one.region]++
	}
	for _, region := range regions {
		name := region.GetName()
		if n := unseen[name]; n > 0 && (g.Unkept == nil || !g.Unkept()) { // or they wait for the stores, and the check says that
			texts = append(texts, fmt.Sprintf("%d jobs that were bound in region %s over %s ago have not reached their pilots; check the link between its relays and the matchmakers", n, name, human(g.lease())))
		}
		if n := lived[name]; n > 0 && n*pilotsPerLapse >= int(region.GetPilots()) {
			texts = append(texts, fmt.Sprintf("%d pilots in region %s have lately lost their jobs for silence, though they were alive; check their machines' load, and their way to the relays", n, name))
		}
	}
	return texts
}
