package schedule

// pending is what a round of the sweep has learnt of the fetching that is still to come.
type pending struct {
	fresh  float64 // bytes that jobs wait for, and that no region has or has had
	oldest float64 // the longest that a job with no home has waited
	links  float64 // regions with slots to stage for
}

// countFresh adds f to what is pending if it has yet to be fetched for the first time.
func (p *planner) countFresh(f *file) {
	if f.staged || len(f.held) > 0 || p.evicting && p.fetched(f) {
		return
	}
	var share float64
	for i := 0; i < len(f.readers) && share < 1; i += f.sample() {
		share = max(share, p.ratio(f.readers[i].job))
	}
	p.sweep.pending.fresh += share * float64(f.size)
}

// distinct is the bytes that r will have had from origins, each counted once, by the time that the window is done.
func (p *planner) distinct(r *region) float64 {
	return float64(r.ledger.total().first) + p.pending.fresh/max(p.pending.links, 1) + 1
}

// alone is how likely a region is to have to fetch again what it evicts, if a job then asks for it.
// With more regions, another usually has a copy or has yet to fetch one.
func (p *planner) alone() float64 { return 1 / max(p.pending.links*p.pending.links, 1) }
