// Package ahead has idle links copy what is likely to be read before any job asks for it.
//
// Past use, new datasets and users' requests give each file the work that is expected of it (history.go). A survey joins
// neighbouring files into lots, and notes where they are (survey.go). A copy of a lot is worth most where it adds most to
// the cores that could read it already (value.go). A link that no job needs takes the best lot, if that is worth well over
// what it would push out, and gives way as soon as a job does need it (links.go).
//
// journal/placing-by-day.md has what each part gains.
package ahead

import (
	"slices"

	"math"

	"example.org/tess/internal/control/schedule/staging"
)

// Planner decides what idle links carry.
type Planner struct {
	grid    *staging.Stager
	history history
	survey  survey
	lots    []*lot   // by the last survey, in the order of their files
	regions []region // by index
	next    float64  // when the links are next looked at
}

// region is what the Planner has of one.
type region struct {
	cores  float64 // that it has had lately
	bar    float64 // the worth, for each byte, below which its caches have no room for a copy
	errand errand
}

// New returns a Planner that expects nothing.
func New(grid *staging.Stager) *Planner {
	return &Planner{grid: grid, history: history{pages: map[uint64]*page{}, asked: math.Inf(-1)}}
}

// period is the least time between two calls of Plan that do anything.
const period = 0.015

// Plan does a slice of the survey, and gives and withdraws orders. Call it after jobs have had their turn at the links.
func (p *Planner) Plan() {
	g := p.grid
	if !g.Planned() || len(p.history.pages)+len(p.lots) == 0 {
		return
	}
	for len(p.regions) < len(g.Regions) {
		p.regions = append(p.regions, region{cores: 1})
		p.cover()
	}
	if g.Now < p.next && !slices.ContainsFunc(p.regions, func(r region) bool { return len(r.errand.orders) > 0 }) {
		return
	}
	busy := p.busySources()
	p.giveWay(busy)
	if g.Now < p.next {
		return
	}
	p.next = g.Now + period
	p.advanceSurvey()
	p.fillLinks(busy)
}

// Busy reports whether Plan should be called soon, even if nothing happens.
func (p *Planner) Busy() bool {
	return p.grid.Planned() && len(p.history.pages) > 0 && p.grid.Now >= p.survey.due
}
