package schedule

import (
	"slices"

	"example.org/tess/internal/control/schedule/balance"
)

// stager decides which bytes cross each link, and what the caches keep.
type stager struct {
	*grid

	arrivals          []*job  // that have yet to be greeted
	urgent            []*file // to be valued before the sweep reaches them
	unranked          []*file // to be ranked before it does
	active            []*file // those with readers, runs or orders, or whose ranks may be wrong
	sources           []*source
	metered           float64 // when the paths last were
	round             uint64  // of the sweep
	stamp             uint32  // marks the files that one pass has seen
	evicting          bool    // some region may have lost a file that it had from an origin
	fresh, freshSoFar float64 // bytes that jobs wait for and no region has had, by the last round and by this one
	costs             []balance.Cost
	tallies           []tally
}

// newStager returns a stager for a grid.
func newStager(g *grid) *stager { return &stager{grid: g} }

// admitted takes a job that has entered the window.
func (p *stager) admitted(j *job) {
	for _, in := range j.inputs {
		p.activate(in.file)
	}
	p.locate(j)
	p.arrivals = append(p.arrivals, j)
}

// dropped takes a job that has left it.
func (p *stager) dropped(j *job) {
	j.setHome(nil)
	p.plan.Leave(j.group, j.work())
	j.group = nil
	p.undue(j)
	if j.ranIn == nil {
		p.unstream(j)
	}
}

// started takes a job that runs in r.
func (p *stager) started(j *job, r *region) {
	if j.streamed != r {
		p.unstream(j)
	}
	for _, in := range j.inputs {
		in.file.reads = min(in.file.reads+1, 2)
	}
	p.pin(j, r)
}

// ended undoes started.
func (p *stager) ended(j *job, r *region) {
	p.unstream(j)
	p.unpin(j, r)
}

// warmed takes word that what r holds of f has changed from some parts.
func (p *stager) warmed(f *file, r *region, before uint64) {
	p.activate(f)
	st, now := f.find(r), f.parts(r)
	if least := st.least(); least > 0 {
		p.promote(f, r, least)
	} else if len(f.readers) > 0 { // it must be ranked, or another copy in its place
		p.rerank(f)
	}
	if before&^now != 0 {
		p.evicted(f, r, before&^now)
	} else if st != nil && now != before && (st.transfer == nil && st.runs > 0 || st.transfer != nil && st.transfer.from.region == nil) {
		p.enter(f, r, now&^before)
	}
	switch change := f.bytes(^now) - f.bytes(^before); {
	case change == 0:
	case st != nil && st.transfer != nil:
		p.progress(st.transfer, -change)
	default:
		if st != nil && change < 0 {
			st.feed(max(change, -st.fed))
		}
		p.relack(f, r, change)
	}
}

func (p *stager) activate(f *file) {
	if !f.active {
		f.active = true
		p.active = append(p.active, f)
	}
}

func (p *stager) hurry(f *file) {
	if !f.hurried {
		f.hurried = true
		p.urgent = append(p.urgent, f)
	}
}

func (p *stager) rerank(f *file) {
	if !f.unranked && len(f.held) > 0 {
		f.unranked = true
		p.unranked = append(p.unranked, f)
	}
}

// greet deals with the jobs that have entered the window, and calls moved for those that may have to be posted again.
func (p *stager) greet(moved func(*job)) {
	for _, j := range p.arrivals {
		if !j.waiting {
			continue
		}
		p.locate(j)
		if j.home == nil {
			p.considerStreaming(j)
			p.considerDue(j)
		}
		moved(j)
		if j.home != nil && !j.home.tight() && j.home.idle() >= 0 {
			continue
		}
		for _, in := range j.inputs {
			if j.home == nil || j.home.tight() {
				p.rerank(in.file)
			}
			if j.home == nil && j.streamed == nil {
				p.hurry(in.file)
			}
		}
	}
	clear(p.arrivals)
	p.arrivals = p.arrivals[:0]
}

// greeting reports whether greet has jobs to deal with.
func (p *stager) greeting() bool { return len(p.arrivals) > 0 }

// reviewJob brings the plan for a waiting job up to date.
func (p *stager) reviewJob(j *job) {
	p.unstream(j)
	p.locate(j)
	p.considerStreaming(j)
	p.considerDue(j)
}

// activeFiles is how many files a round of the sweep must visit.
func (p *stager) activeFiles() int { return len(p.active) }

// reviewFile values and ranks one of the active files. It may put the last in its place.
func (p *stager) reviewFile(at int) {
	f := p.active[at]
	// Of very many files each round takes a few of every dataset. That is enough, since ordering one proposes its neighbours,
	// and what is urgent is ranked at once.
	if every := min(len(p.active)/10_000+1, 7); (f.id+p.round)%uint64(every) == 0 {
		p.appraise(f)
		p.keep(f, every)
		p.countFresh(f, every)
	} else if len(f.readers) == 0 {
		p.keep(f, 0)
	}
	f.stakes = slices.DeleteFunc(f.stakes, func(st stake) bool { return st.runs == 0 && st.transfer == nil })
	if len(f.readers)+len(f.stakes) == 0 {
		last := len(p.active) - 1
		p.active[at], p.active[last] = p.active[last], nil
		p.active, f.active, f.stakes, f.density = p.active[:last], false, nil, 0
		p.forget(f)
	}
}

// endRound puts what a round of the sweep has counted in place of what the last one had.
func (p *stager) endRound() {
	p.fresh, p.freshSoFar, p.round = p.freshSoFar, 0, p.round+1
	for _, r := range p.regions {
		r.clogged, r.stranded = float64(r.stranded) > p.w.Clogged*float64(r.space), 0
		r.rounds++
		if r.capacity() == 0 {
			r.rounds = 0
		}
		for i := range r.paths {
			r.paths[i].candidates.age()
		}
	}
}

// catchUp ranks and values up to so many files that cannot wait for the sweep, and reports whether there are more.
func (p *stager) catchUp(most int) bool {
	n := min(len(p.unranked), 4*most)
	for _, f := range p.unranked[:n] {
		f.unranked = false
		p.keep(f, 0)
	}
	p.unranked = p.unranked[n:]
	n = min(len(p.urgent), most)
	for _, f := range p.urgent[:n] {
		f.hurried = false
		p.appraise(f)
	}
	for _, r := range p.regions {
		if n > 0 {
			r.restUntil = 0
		}
	}
	p.urgent = p.urgent[n:]
	return len(p.urgent)+len(p.unranked) > 0
}
