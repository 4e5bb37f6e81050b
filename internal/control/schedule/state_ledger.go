package schedule

// A region may fetch from origins only 1.3 times the distinct bytes that it fetches from them. Its ledger remembers
// what it has had. Once refetching has used a third of that allowance, work that needs more goes to other regions, or last.

// A ledger has two pages, so that it can forget.
type ledger struct {
	pages  [2]page // the newer first
	turned float64
}

type page struct {
	parts map[uint64]uint64 // by file, the 64ths that came from an origin
	sums
}

// sums are bytes that came from origins.
type sums struct {
	first, again int64
	owed         int64 // the refetching that its evictions were expected to cause
}

// A ledger forgets its older page after pageLeases, which is half a day by default, or when the newer has pageFiles.
const (
	pageLeases = 720
	pageFiles  = 1 << 18
)

// had returns the parts of f that have come from an origin.
func (l *ledger) had(f *file) uint64 { return l.pages[0].parts[f.id] | l.pages[1].parts[f.id] }

// total returns the sums of both pages.
func (l *ledger) total() sums {
	a, b := l.pages[0], l.pages[1]
	return sums{a.first + b.first, a.again + b.again, a.owed + b.owed}
}

// evicted returns the parts of f that r lacks, and has had from an origin.
func (f *file) evicted(r *region) uint64 { return r.ledger.had(f) &^ f.parts(r) }

// enter notes that parts of f have come from an origin.
func (s *grid) enter(f *file, r *region, parts uint64) {
	l := &r.ledger
	if now := &l.pages[0]; now.parts == nil || len(now.parts) >= pageFiles || s.now-l.turned > pageLeases*s.cfg.Lease {
		l.pages, l.turned = [2]page{{parts: map[uint64]uint64{}}, *now}, s.now
	}
	now, had := &l.pages[0], l.had(f)
	now.first, now.again = now.first+f.bytes(parts&^had), now.again+f.bytes(parts&had)
	now.parts[f.id] |= parts
}

// pardon forgets a file that was lost with its cache, since fetching it again is no refetch.
func (l *ledger) pardon(file uint64) {
	for _, page := range l.pages {
		delete(page.parts, file)
	}
}

// excess is the bytes that were fetched again, and so many more, over those fetched once.
func (l *ledger) excess(more int64) float64 {
	total := l.total()
	return float64(total.again+more) / float64(total.first+1)
}
