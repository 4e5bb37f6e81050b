package schedule

import "slices"

// A region may fetch from origins only 1.3 times the distinct bytes that it fetches from them. Its ledger remembers
// what it has had. Once refetching has used a third of that allowance, work that needs more goes to other regions, or last.

type ledger struct {
	pages  [2]page // the newer first
	turned float64
}

type page struct {
	parts map[uint64]uint64 // by file, the 64ths that came from an origin
	sums
}

type sums struct {
	first, again int64
	owed         int64 // the refetching that its evictions were expected to cause
}

// A ledger forgets its older page after pageLeases, which is half a day by default, or when the newer has pageFiles.
const (
	pageLeases = 720
	pageFiles  = 1 << 18
)

func (l *ledger) had(f *file) uint64 { return l.pages[0].parts[f.id] | l.pages[1].parts[f.id] }

// fetched reports whether some region has had any of f from an origin.
func (s *Scheduler) fetched(f *file) bool {
	return slices.ContainsFunc(s.regions, func(r *region) bool { return r.ledger.had(f) != 0 })
}

// total returns the sums of both pages.
func (l *ledger) total() sums {
	a, b := l.pages[0], l.pages[1]
	return sums{a.first + b.first, a.again + b.again, a.owed + b.owed}
}

// evicted returns the parts of f that r lacks, and has had from an origin.
func (f *file) evicted(r *region) uint64 { return r.ledger.had(f) &^ f.parts(r) }

// enter notes that parts of f have come from an origin.
func (s *Scheduler) enter(f *file, r *region, parts uint64) {
	l := &r.ledger
	if now := &l.pages[0]; now.parts == nil || len(now.parts) >= pageFiles || s.now-l.turned > pageLeases*s.cfg.Lease {
		l.pages, l.turned = [2]page{{parts: map[uint64]uint64{}}, *now}, s.now
	}
	now, had := &l.pages[0], l.had(f)
	now.first, now.again = now.first+f.bytes(parts&^had), now.again+f.bytes(parts&had)
	now.parts[f.id] |= parts
}

// RecallStaged takes word that an earlier leader had parts of a file sent to a region from its origin, age seconds ago.
func (s *Scheduler) RecallStaged(region string, in Input, parts uint64, age float64) {
	if age < pageLeases*s.cfg.Lease {
		s.enter(&file{id: in.File, size: in.Size}, s.region(region), parts)
		s.evicting = true
	}
}

// pardon forgets a file that was lost with its cache, since fetching it again is no refetch.
func (l *ledger) pardon(file uint64) {
	for _, page := range l.pages {
		delete(page.parts, file)
	}
}

// evicted notes that r has lost parts of f. If jobs wait for it, and it was the last copy, some region will fetch it again:
// in vain as often as regions have had it.
func (p *planner) evicted(f *file, r *region, parts uint64) {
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

// excess is the bytes that were fetched again, and so many more, over those fetched once.
func (l *ledger) excess(more int64) float64 {
	total := l.total()
	return float64(total.again+more) / float64(total.first+1)
}

// thrifty reports whether the excess that the region has, or has made certain, is still small.
func (l *ledger) thrifty() bool {
	total := l.total()
	return l.excess(max(total.owed-total.again, 0)) <= thriftShare
}

// refetch returns the bytes that r would have from an origin a second time, to complete j.
func (r *region) refetch(j *job) (bytes int64) {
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
func (p *planner) ration(j *job) (changed bool) {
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
		if sp.barred = false; !uncopied || sp.lack == 0 || len(r.caches) == 0 || !p.fits(j, r) {
			continue
		}
		var again int64
		if r.ledger.excess(sp.lack) > refetchShare {
			again = r.refetch(j)
		}
		excess := r.ledger.excess(again)
		sp.barred = again > 0 && excess > refetchShare
		changed = changed || sp.barred
		switch serves := r.cores > 0 && !slices.ContainsFunc(r.flights, func(fl *flight) bool { return fl.stuck }); {
		case !serves:
			sp.barred = sp.barred && j.home != nil
		case !sp.barred:
			open = true
		case least == nil || excess < leastExcess:
			least, leastExcess = r, excess
		}
	}
	if j.deferred = !open && least != nil; j.deferred {
		j.spots[least.index].barred = false
	}
	return changed
}

// thrift scales what j is worth to r, so that r refetches last, and while it is clogged finishes what it has begun.
func (j *job) thrift(r *region) float64 {
	sp, scale := &j.spots[r.index], 1.0
	switch {
	case sp.barred:
		return 0
	case r.clogged && j.home == nil && sp.lack < j.bytes:
		return 1
	case r.clogged && r.ledger.thrifty():
		scale = unbegunWorth
	case r.clogged:
		scale = unbegunWorth * unbegunWorth * unbegunWorth
	}
	if j.deferred {
		scale *= deferredWorth
	}
	return scale
}
