package ahead

import (
	"maps"
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

const (
	surveysPerHalfLife = 100
	// pagesPerSlice bounds the time of one call.
	pagesPerSlice = 64
	// aimedLots is about how many lots there are once each has more than leastFiles.
	aimedLots = 2048
	// leastFiles is several jobs' inputs, since a job gains little from having some.
	leastFiles = 24
)

// A lot is a row of files that are about equally likely to be read, and are copied together.
type lot struct {
	first, end  uint64
	bytes, work float64
	likely      float64   // bytes, each by the chance that it is read
	held        []float64 // the part that each region has, or has been sent for
}

// A survey goes through the history, a slice at a time.
type survey struct {
	due   float64
	again bool     // it should begin again as soon as it ends
	pages []uint64 // that it has yet to visit
	most  uint64   // files in a lot
	lots  []*lot
	open  *lot

	last, sum tally // by the last survey, and by this one so far
}

func (p *Planner) advanceSurvey() {
	g, s := p.grid, &p.survey
	if g.Now < s.due {
		return
	}
	if s.pages == nil {
		s.pages, s.again = slices.Sorted(maps.Keys(p.history.pages)), false
		s.most = uint64(max(leastFiles, len(s.pages)*pageFiles/aimedLots))
		trust := p.space()/100 + 1 // new data is taken to be read until this much has not been
		s.sum = tally{added: trust, taken: trust}
		if !p.settled() {
			s.last = tally{}
		}
	}
	n := min(len(s.pages), pagesPerSlice)
	for _, number := range s.pages[:n] {
		p.visit(number)
	}
	if s.pages = s.pages[n:]; len(s.pages) > 0 {
		return
	}
	p.closeLot()
	next := survey{due: p.after(1.0 / surveysPerHalfLife), last: s.sum}
	if s.again {
		next.due = 0
	}
	p.lots, *s = s.lots, next
	p.cover()
	p.countErrands()
	p.reprice()
}

func (p *Planner) visit(number uint64) {
	s, pg := &p.survey, p.history.pages[number]
	p.fade(pg)
	if *pg == (page{at: pg.at}) {
		delete(p.history.pages, number)
	}
	for i := range pg.files {
		id, r := number*pageFiles+uint64(i), &pg.files[i]
		s.sum.count(r)
		if heat, chance := r.forecast(s.last); heat > 0 && !p.scanned(id, r) {
			p.addToLot(id, r.size, heat, chance)
		} else if f := p.grid.Files[id]; f != nil {
			p.grid.Expect(f, false, nil)
		}
	}
}

// scanned reports whether all that speaks for a file is one task, for which it had to be fetched. Most of an archive is read that way and not again,
// so it is neither completed nor copied, and goes before what the caches had already.
func (p *Planner) scanned(id uint64, r *record) bool {
	if r.reads > 1 || r.added+r.asked > 0 {
		return false
	}
	f := p.grid.Files[id]
	return f == nil || f.Scan.On || !f.Copied(nil)
}

func (p *Planner) addToLot(id uint64, size int64, heat, chance float64) {
	s := &p.survey
	if l := s.open; l != nil && (id-l.first >= s.most || 4*(id-l.first) >= s.most && (heat > 3*l.work/l.bytes || 3*heat < l.work/l.bytes)) {
		p.closeLot()
	}
	if s.open == nil {
		s.open = &lot{first: id}
	}
	l := s.open
	l.end, l.bytes, l.work = id+1, l.bytes+float64(size), l.work+heat*float64(size)
	l.likely += chance * float64(size)
	l.cover(len(p.regions))
	if known := p.grid.Files[id]; known != nil {
		f := state.File{Size: size, Held: known.Held}
		f.EachRegion(func(r *state.Region, held state.Blocks) { l.held[r.Index] += float64(size - held.Lack(&f, nil)) })
	}
}

// cover makes room in the lots for regions that have joined since they were surveyed.
func (p *Planner) cover() {
	for _, l := range p.lots {
		l.cover(len(p.regions))
	}
}

// cover makes room for so many regions.
func (l *lot) cover(regions int) { l.held = append(l.held, make([]float64, regions-len(l.held))...) }

// closeLot ends the open lot, and tells the caches which of its copies to give up first.
func (p *Planner) closeLot() {
	s, l := &p.survey, p.survey.open
	if l == nil {
		return
	}
	for i := range l.held {
		l.held[i] /= l.bytes
	}
	s.lots, s.open = append(s.lots, l), nil
	surplus := p.surplus(l)
	for id := l.first; id < l.end; id++ {
		if f := p.grid.Files[id]; f != nil && p.history.size(id) > 0 {
			p.grid.Expect(f, true, surplus)
		}
	}
}

// size is that of a file, or 0 if it is not in the history.
func (h *history) size(id uint64) int64 {
	if pg := h.pages[id/pageFiles]; pg != nil {
		return pg.files[id%pageFiles].size
	}
	return 0
}
