package schedule

import "slices"

// fetched reports whether some region has had any of f from an origin.
func (p *stager) fetched(f *file) bool {
	return slices.ContainsFunc(p.regions, func(r *region) bool { return r.ledger.had(f) != 0 })
}

// evicted notes that r has lost parts of f. If jobs wait for it, and it was the last copy, some region will fetch it again:
// in vain as often as regions have had it.
func (p *stager) evicted(f *file, r *region, parts uint64) {
	p.evicting = p.evicting || r.ledger.had(f) != 0
	if len(f.readers) == 0 || f.copied() {
		return
	}
	var again int64
	for _, other := range p.regions {
		again += f.bytes(other.ledger.had(f) & parts)
	}
	r.ledger.pages[0].owed += again / int64(len(p.regions))
}

// refetch returns the bytes that r would have from an origin a second time, to complete j.
func refetch(j *job, r *region) (bytes int64) {
	for _, in := range j.inputs {
		if f := in.file; f.lacks(r) && !f.copied() {
			bytes += f.bytes(f.evicted(r))
		}
	}
	return bytes
}

// ration bars j from the regions that cannot afford its refetches. If it has no home and none can, it is
// left the one that would be least over, and deferred: by the time that a link has nothing else to carry, more
// jobs may share the refetch, and more first fetches have paid for it. It reports whether that changed anything.
func (p *stager) ration(j *job) (changed bool) {
	if !p.evicting {
		return false
	}
	uncopied := slices.ContainsFunc(j.inputs, func(in input) bool { return !in.file.copied() })
	var least *region
	var leastExcess float64
	open := j.home != nil
	for i, r := range p.regions {
		sp := &j.spots[i]
		changed = changed || sp.barred
		sp.barred = false
		if !uncopied || !p.mayFetch(j, r) {
			continue
		}
		var again int64
		if r.ledger.excess(sp.lack) > p.w.Refetch {
			again = refetch(j, r)
		}
		excess := r.ledger.excess(again)
		sp.barred = again > 0 && excess > p.w.Refetch
		changed = changed || sp.barred
		switch serves := r.cores > 0 && !slices.ContainsFunc(r.paths, func(path path) bool { return path.stuck > 0 }); {
		case !serves:
			sp.barred = sp.barred && j.home != nil
		case !sp.barred:
			open = true
		case least == nil || excess < leastExcess:
			least, leastExcess = r, excess
		}
	}
	j.deferred = !open && least != nil
	if j.deferred {
		j.spots[least.index].barred = false
	}
	return changed
}

// recall takes word that an earlier leader had parts of a file sent to r from its origin, age seconds ago.
func (p *stager) recall(r *region, in Input, parts uint64, age float64) {
	if age < pageLeases*p.cfg.Lease {
		p.enter(&file{id: in.File, size: in.Size}, r, parts)
		p.evicting = true
	}
}

// thrifty reports whether the refetching that r has done, or has made certain, is still small.
func (p *stager) thrifty(r *region) bool {
	total := r.ledger.total()
	return r.ledger.excess(max(total.owed-total.again, 0)) <= p.w.Frugal
}

// thrift scales what j is worth to r, so that r refetches last, and while it is clogged finishes what it has begun.
func (p *stager) thrift(j *job, r *region) float64 {
	scale := 1.0
	switch {
	case r.clogged && j.home == nil && j.spots[r.index].lack < j.bytes:
		return 1
	case r.clogged && p.thrifty(r):
		scale = 0.1
	case r.clogged:
		scale = 1e-3
	}
	if j.deferred {
		scale *= 1e-4
	}
	return scale
}
