package state

// A region may fetch from origins only 1.3 times the distinct bytes that it fetches from them. Its ledger remembers
// what it has had. Once refetching has used a third of that allowance, work that needs more goes to other regions, or last.

// A ledger has two pages, so that it can forget.
type ledger struct {
	Pages  [2]page // the newer first
	turned float64
}

type page struct {
	parts map[uint64]uint64 // by file, the 64ths that came from an origin
	sums
}

// sums are bytes that came from origins.
type sums struct {
	First, Again int64
	Owed         int64 // the refetching that its evictions were expected to cause
}

// A ledger forgets its older page after pageLeases, which is half a day by default, or when the newer has pageFiles.
const (
	PageLeases = 720
	pageFiles  = 1 << 18
)

// Had returns the parts of f that have come from an origin.
func (l *ledger) Had(f *File) uint64 { return l.Pages[0].parts[f.ID] | l.Pages[1].parts[f.ID] }

// Total returns the sums of both pages.
func (l *ledger) Total() sums {
	a, b := l.Pages[0], l.Pages[1]
	return sums{a.First + b.First, a.Again + b.Again, a.Owed + b.Owed}
}

// Evicted returns the parts of f that r lacks, and has had from an origin.
func (f *File) Evicted(r *Region) uint64 { return r.Ledger.Had(f) &^ f.In(r).Extent(f) }

// Enter notes that parts of f have come from an origin.
func (s *Grid) Enter(f *File, r *Region, parts uint64) {
	l := &r.Ledger
	if now := &l.Pages[0]; now.parts == nil || len(now.parts) >= pageFiles || s.Now-l.turned > PageLeases*s.Config.Lease {
		l.Pages, l.turned = [2]page{{parts: map[uint64]uint64{}}, *now}, s.Now
	}
	now, had := &l.Pages[0], l.Had(f)
	now.First, now.Again = now.First+f.Bytes(parts&^had), now.Again+f.Bytes(parts&had)
	now.parts[f.ID] |= parts
}

// Pardon forgets a file that was lost with its cache, since fetching it again is no refetch.
func (l *ledger) Pardon(file uint64) {
	for _, page := range l.Pages {
		delete(page.parts, file)
	}
}

// Excess is the bytes that were fetched again, and so many more, over those fetched once.
func (l *ledger) Excess(more int64) float64 {
	total := l.Total()
	return float64(total.Again+more) / float64(total.First+1)
}
