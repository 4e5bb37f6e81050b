package staging

import (
	"slices"

	"example.org/tess/internal/control/schedule/balance"
	"example.org/tess/internal/control/schedule/state"
)

// Stager decides which bytes cross each link, and what the caches keep.
type Stager struct {
	*state.Grid

	arrivals          []*state.Job  // that have yet to be greeted
	urgent            []*state.File // to be valued before the sweep reaches them
	unranked          []*state.File // to be ranked before it does
	active            []*state.File // those with readers, runs or orders, or whose ranks may be wrong
	sources           []*state.Source
	resting           map[uint64]float64 // files that were put off, and until when they are not ordered
	metered           float64            // when the paths last were
	round             uint64             // of the sweep
	stamp             uint32             // marks the files that one pass has seen
	evicting          bool               // some region may have lost a file that it had from an origin
	fresh, freshSoFar float64            // bytes that jobs wait for and no region has had, by the last round and by this one
	costs             []balance.Cost
	tallies           []tally
	lacking           []*state.Region
	owners            map[copyOf]*state.Cache // that keeper has looked up since the last orders
}

// New returns a stager for a grid.
func New(g *state.Grid) *Stager {
	return &Stager{Grid: g, owners: map[copyOf]*state.Cache{}, resting: map[uint64]float64{}}
}

// Admitted takes a job that has entered the window.
func (p *Stager) Admitted(j *state.Job) {
	for _, in := range j.Inputs {
		p.activate(in.File)
	}
	p.locate(j)
	p.arrivals = append(p.arrivals, j)
}

// Dropped takes a job that has left it.
func (p *Stager) Dropped(j *state.Job) {
	j.SetHome(nil)
	p.Plan.Leave(j.Group, j.Work())
	j.Group = nil
	p.undue(j)
	p.endPinning(j)
	if j.RanIn == nil {
		p.unstream(j)
	}
}

// Started takes a job that runs in r.
func (p *Stager) Started(j *state.Job, r *state.Region) {
	if j.Streamed != r {
		p.unstream(j)
	} else {
		book(j, -1)
		j.Booked = state.Starting
		book(j, 1)
	}
	for _, in := range j.Inputs {
		in.File.Reads = min(in.File.Reads+1, 2)
		in.File.Scan.Read(j.Task)
	}
	if p.takesGathered(j, r) {
		r.PinLent += j.Wants
	}
	p.Pin(j, r)
}

// Ended undoes started.
func (p *Stager) Ended(j *state.Job, r *state.Region) {
	p.unstream(j)
	p.Unpin(j, r)
}

// Warmed takes word that what r holds of f has changed, or from a snapshot, that it held more all along.
func (p *Stager) Warmed(f *state.File, r *state.Region, before state.Blocks, snapshot bool) {
	p.activate(f)
	st, now := f.Find(r), f.In(r)
	if least := st.Least(); least > 0 {
		p.promote(f, r, least)
	} else if len(f.Readers) > 0 { // it must be ranked, or another copy in its place
		p.rerank(f)
	}
	if was, is := before.Extent(f), now.Extent(f); before.Parts&^now.Parts != 0 || now.Bytes(f) < before.Bytes(f) {
		p.evicted(f, r, was&^is)
	} else if st != nil && is != was && !snapshot && (st.Transfer == nil && st.Runs > 0 || st.Transfer != nil && st.Transfer.From.Region == nil) {
		p.Enter(f, r, is&^was)
	}
	if t := f.Transfer(r); t != nil {
		p.progress(t, before, now)
		return
	}
	if landed := before.Lack(f, nil) - now.Lack(f, nil); st != nil && landed > 0 {
		st.Feed(-min(landed, st.Fed))
	}
	p.relack(f, r, before)
}

func (p *Stager) activate(f *state.File) {
	if !f.Active {
		f.Active = true
		p.active = append(p.active, f)
	}
}

func (p *Stager) hurry(f *state.File) {
	if !f.Hurried {
		f.Hurried = true
		p.urgent = append(p.urgent, f)
	}
}

func (p *Stager) rerank(f *state.File) {
	if !f.Unranked && len(f.Held) > 0 {
		f.Unranked = true
		p.unranked = append(p.unranked, f)
	}
}

// Greet deals with the jobs that have entered the window, and calls moved for those that may have to be posted again.
func (p *Stager) Greet(moved func(*state.Job)) {
	for _, j := range p.arrivals {
		if !j.Waiting {
			continue
		}
		p.TakeTurn(j)
		p.locate(j)
		if j.Home == nil {
			p.considerStreaming(j)
			p.considerDue(j)
		}
		moved(j)
		if j.Home != nil && !j.Home.Tight() && j.Home.Idle() >= 0 {
			continue
		}
		for _, in := range j.Inputs {
			if j.Home == nil || j.Home.Tight() {
				p.rerank(in.File)
			}
			if j.Home == nil && j.Streamed == nil {
				p.hurry(in.File)
			}
		}
	}
	clear(p.arrivals)
	p.arrivals = p.arrivals[:0]
}

// Greeting reports whether greet has jobs to deal with.
func (p *Stager) Greeting() bool { return len(p.arrivals) > 0 }

// ReviewJob brings the plan for a waiting job up to date.
func (p *Stager) ReviewJob(j *state.Job) {
	p.unstream(j)
	yielded := p.yield(j)
	p.locate(j)
	p.considerStreaming(j)
	p.considerDue(j)
	p.claimRoom(j)
	j.Stranded = p.stranded(j)
	for i := 0; yielded && i < len(j.Inputs); i++ {
		p.keep(j.Inputs[i].File, 0)
	}
}

// ActiveFiles is how many files a round of the sweep must visit.
func (p *Stager) ActiveFiles() int { return len(p.active) }

// ReviewFile values and ranks one of the active files. It may put the last in its place.
func (p *Stager) ReviewFile(at int) {
	f := p.active[at]
	// Of very many files each round takes a few of every dataset. That is enough, since ordering one proposes its neighbours,
	// and what is urgent is ranked at once.
	if every := min(len(p.active)/10_000+1, 7); (f.ID+p.round)%uint64(every) == 0 {
		p.appraise(f)
		p.keep(f, every)
		p.countFresh(f, every)
	} else if len(f.Readers) == 0 {
		p.keep(f, 0)
	}
	f.Stakes = slices.DeleteFunc(f.Stakes, func(st state.Stake) bool { return st.Runs == 0 && st.Transfer == nil })
	if len(f.Readers)+len(f.Stakes) == 0 {
		last := len(p.active) - 1
		p.active[at], p.active[last] = p.active[last], nil
		p.active, f.Active, f.Stakes, f.Density = p.active[:last], false, nil, 0
		p.Forget(f)
	}
}

// EndRound puts what a round of the sweep has counted in place of what the last one had.
func (p *Stager) EndRound() {
	p.fresh, p.freshSoFar, p.round = p.freshSoFar, 0, p.round+1
	for _, r := range p.Regions {
		r.Clogged, r.Stranded = float64(r.Stranded) > p.Weights.Clogged*float64(r.Space), 0
		r.Rounds++
		if r.Capacity() == 0 {
			r.Rounds = 0
		}
		for i := range r.Paths {
			r.Paths[i].Candidates.Age()
		}
	}
}

// CatchUp ranks and values up to so many files that cannot wait for the sweep, and reports whether there are more.
func (p *Stager) CatchUp(most int) bool {
	n := min(len(p.unranked), 4*most)
	for _, f := range p.unranked[:n] {
		f.Unranked = false
		p.keep(f, 0)
	}
	p.unranked = p.unranked[n:]
	n = min(len(p.urgent), most)
	for _, f := range p.urgent[:n] {
		f.Hurried = false
		p.appraise(f)
	}
	for _, r := range p.Regions {
		if n > 0 {
			r.RestUntil = 0
		}
	}
	p.urgent = p.urgent[n:]
	return len(p.urgent)+len(p.unranked) > 0
}
