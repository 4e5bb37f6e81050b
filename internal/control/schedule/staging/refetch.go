package staging

import (
	"slices"

	"example.org/tess/internal/control/schedule/spec"
	"example.org/tess/internal/control/schedule/state"
)

// fetched reports whether some region has had any of f from an origin.
func (p *Stager) fetched(f *state.File) bool {
	return slices.ContainsFunc(p.Regions, func(r *state.Region) bool { return r.Ledger.Had(f) != 0 })
}

// evicted notes that r has lost parts of f. If jobs wait for it, and it was the last copy, some region will fetch it again:
// in vain as often as regions have had it.
func (p *Stager) evicted(f *state.File, r *state.Region, parts uint64) {
	p.evicting = p.evicting || r.Ledger.Had(f) != 0
	if len(f.Readers) == 0 || f.Copied(f.Readers[0].Job.Columns.Want()) {
		return
	}
	var again int64
	for _, other := range p.Regions {
		again += f.Bytes(other.Ledger.Had(f) & parts)
	}
	r.Ledger.Pages[0].Owed += again / int64(len(p.Regions))
}

// refetch returns the bytes that r would have from an origin a second time, to complete j.
func refetch(j *state.Job, r *state.Region) (bytes int64) {
	for _, in := range j.Inputs {
		if f := in.File; f.Lacks(r, j.Columns) && !f.Copied(j.Columns.Want()) {
			bytes += min(f.Bytes(f.Evicted(r)), f.In(r).Lack(f, j.Columns))
		}
	}
	return bytes
}

// ration bars j from the regions that cannot afford its refetches. If it has no home and none can, it is
// left the one that would be least over, and deferred: by the time that a link has nothing else to carry, more
// jobs may share the refetch, and more first fetches have paid for it. It reports whether that changed anything.
func (p *Stager) ration(j *state.Job) (changed bool) {
	if !p.evicting {
		return false
	}
	uncopied := slices.ContainsFunc(j.Inputs, func(in state.Input) bool { return !in.File.Copied(j.Columns.Want()) })
	var least *state.Region
	var leastExcess float64
	open := j.Home != nil
	for i, r := range p.Regions {
		sp := &j.Spots[i]
		changed = changed || sp.Barred
		sp.Barred = false
		if !uncopied || !p.mayFetch(j, r) {
			continue
		}
		var again int64
		if r.Ledger.Excess(sp.Lack) > p.Weights.Refetch {
			again = refetch(j, r)
		}
		excess := r.Ledger.Excess(again)
		sp.Barred = again > 0 && excess > p.Weights.Refetch
		changed = changed || sp.Barred
		switch serves := r.Cores > 0 && !slices.ContainsFunc(r.Paths, func(path state.Path) bool { return path.Stuck > 0 }); {
		case !serves:
			sp.Barred = sp.Barred && j.Home != nil
		case !sp.Barred:
			open = true
		case least == nil || excess < leastExcess:
			least, leastExcess = r, excess
		}
	}
	j.Deferred = !open && least != nil
	if j.Deferred {
		j.Spots[least.Index].Barred = false
	}
	return changed
}

// Recall takes word that an earlier leader had some of a file sent to r from its origin, age seconds ago.
// Columns add to the orders that were recalled before. With the newest first, they count as a refetch only if the whole file had come earlier.
func (p *Stager) Recall(r *state.Region, in spec.Input, came spec.Held, age float64) {
	if age < state.PageLeases*p.Config.Lease {
		f := &state.File{ID: in.File, Size: in.Size}
		if had := r.Ledger.Had(f); came.Bytes > 0 {
			came.Parts = p.Reported(spec.Held{Bytes: f.Bytes(had) + came.Bytes}, state.Blocks{}).Extent(f) &^ had
		}
		p.Enter(f, r, came.Parts)
		p.evicting = true
	}
}

// thrifty reports whether the refetching that r has done, or has made certain, is still small.
func (p *Stager) thrifty(r *state.Region) bool {
	total := r.Ledger.Total()
	return r.Ledger.Excess(max(total.Owed-total.Again, 0)) <= p.Weights.Frugal
}

// thrift scales what j is worth to r, so that r refetches last, and while it is clogged finishes what it has begun.
func (p *Stager) thrift(j *state.Job, r *state.Region) float64 {
	scale := 1.0
	switch {
	case r.Clogged && j.Home == nil && j.Spots[r.Index].Lack < j.Bytes:
		return 1
	case r.Clogged && p.thrifty(r):
		scale = 0.1
	case r.Clogged:
		scale = 1e-3
	}
	if j.Deferred {
		scale *= 1e-4
	}
	return scale
}
