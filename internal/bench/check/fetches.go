package check

import (
	"math"
	"slices"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

const (
	// blockBytes is the unit that P4 speaks of.
	blockBytes = 16 << 10
	// evictionAllowance is P4's own: 1.3 times distinct bytes where the cache is too small.
	evictionAllowance = 0.3
	// brokenAllowance covers transfers that broke with no fault injected, as when a
	// cache gives up a fetch whose bytes the origin had already written.
	brokenAllowance = 0.02
	// A region whose warm and fetched bytes fill this share of its caches may have
	// evicted, since files are not spread evenly over them.
	crowded = 0.8
)

// RegionData is one region's traffic from the origins and other regions' caches, as they logged it.
type RegionData struct {
	OriginBytes    int64   `json:"origin_bytes"`
	DistinctBytes  int64   `json:"distinct_bytes"`
	UnexcusedBytes int64   `json:"unexcused_bytes"`     // refetched with no fault to explain it
	BorrowedBytes  int64   `json:"borrowed_bytes"`      // from other regions' caches; not among the above
	EvictedBound   int64   `json:"evicted_bound_bytes"` // came again from anywhere, unexcused, having left while a job that reads them was bound
	InboundBytes   int64   `json:"inbound_bytes"`       // counted on the link
	LinkBusy       float64 `json:"link_busy"`           // inbound, from its first pilot's arrival to the end
	// Evictions trace EvictedBound, whether or not it is within the allowance.
	Evictions []Eviction `json:"evictions,omitempty"`
}

type blockID struct {
	file  *scenario.File
	index int64
}

// A fetch is all or part of a block, leaving for a region.
type fetch struct {
	t      float64
	bytes  int64
	lender string
}

// fromOrigin reports whether it was neither borrowed nor warm at the start.
func (f fetch) fromOrigin() bool { return f.lender == "" && !math.IsInf(f.t, -1) }

// checkFetches holds each region to P4, block by block.
func (n *Night) checkFetches(r *Report) {
	blocks, borrowed := map[string]map[blockID][]fetch{}, map[string]int64{}
	for _, region := range n.Regions {
		blocks[region.Name] = map[blockID][]fetch{}
	}
	add := func(region string, f *scenario.File, at, end int64, t float64, lender string) {
		for at < end {
			id := blockID{f, at / blockBytes}
			next := min(end, (id.index+1)*blockBytes)
			blocks[region][id], at = append(blocks[region][id], fetch{t, next - at, lender}), next
		}
	}
	for _, w := range n.Warm {
		if f := n.files[w.File]; blocks[w.Region][blockID{f, 0}] == nil {
			add(w.Region, f, 0, n.archive.StoredSize(f), math.Inf(-1), "")
		}
	}
	for _, s := range n.sent {
		f := n.files[s.v.File]
		if f == nil || blocks[s.v.Region] == nil {
			n.violate("P4", "an origin or a cache served a stranger", "%+v", *s.v)
			continue
		}
		if s.v.Lender != "" {
			borrowed[s.v.Region] += s.v.Length
		}
		add(s.v.Region, f, s.v.Offset, s.v.Offset+s.v.Length, s.t, s.v.Lender)
	}
	r.Regions = map[string]RegionData{}
	for _, region := range n.Regions {
		d := n.regionData(region, blocks[region.Name], borrowed[region.Name])
		r.Regions[region.Name] = d
		r.InboundBytes += d.InboundBytes
		r.OriginBytes += d.OriginBytes
		if d.DistinctBytes > 0 {
			r.WorstRefetchRatio = max(r.WorstRefetchRatio, float64(d.OriginBytes)/float64(d.DistinctBytes))
		}
	}
}

// sums are the bytes of some fetches: all, the distinct ones, the repeats that nothing excuses, and those of them that a bound job should have kept.
type sums struct {
	all, distinct, unexcused, bound int64
	evictions                       []Eviction // the last, block by block
}

// tally adds up the fetches that count.
func (n *Night) tally(blocks map[blockID][]fetch, excuses []excuse, claims map[*scenario.File][]claim, counts func(fetch) bool) (s sums) {
	for id, fetches := range blocks {
		fresh, left, before := min(blockBytes, n.archive.StoredSize(id.file)-id.index*blockBytes), slices.Clone(excuses), 0.0
		for _, f := range fetches {
			if !counts(f) {
				continue
			}
			first := min(fresh, f.bytes)
			fresh, s.all, s.distinct = fresh-first, s.all+f.bytes, s.distinct+first
			if first < f.bytes {
				if k := slices.IndexFunc(left, func(e excuse) bool { return e.covers(id.file, before, f.t) }); k >= 0 {
					left[k].fetches--
				} else {
					s.unexcused += f.bytes - first
					if bindings := lostWhileBound(claims[id.file], id.index, before, f.t); bindings != nil {
						s.bound, s.evictions = s.bound+f.bytes-first, append(s.evictions, newEviction(id, f.bytes-first, before, f, bindings))
					}
				}
			}
			before = f.t
		}
	}
	return s
}

func (n *Night) regionData(region scenario.Region, blocks map[blockID][]fetch, borrowed int64) (d RegionData) {
	excuses := n.excuses(region)
	origins := n.tally(blocks, excuses, nil, fetch.fromOrigin)
	anywhere := n.tally(blocks, slices.Concat(excuses, n.brokenLoans(region)), n.claims(region), func(fetch) bool { return true })
	d = RegionData{OriginBytes: origins.all, DistinctBytes: origins.distinct, UnexcusedBytes: origins.unexcused, BorrowedBytes: borrowed, EvictedBound: anywhere.bound}
	d.Evictions = intoRuns(anywhere.evictions, n.start.LeaseS)
	held, repeated := anywhere.distinct, anywhere.unexcused
	if float64(d.EvictedBound) > brokenAllowance*float64(held) {
		n.violate("P4", "blocks of bound jobs were evicted", "%s held %d bytes, and %d came again that it had lost while a job that reads them was bound there",
			region.Name, held, d.EvictedBound)
	}
	allowance := brokenAllowance
	if float64(held) > crowded*float64(region.CacheBytes()) {
		allowance = evictionAllowance
	} else if float64(repeated) > brokenAllowance*float64(held) {
		n.violate("P4", "a region with room did not keep its blocks", "%s held %d bytes, warm and borrowed ones included, and no fault explains why %d came again",
			region.Name, held, repeated)
	}
	if float64(d.UnexcusedBytes) > allowance*float64(d.DistinctBytes) {
		n.violate("P4", "blocks were fetched again", "%s fetched %d bytes for %d distinct, and no fault explains %d of them (%.0f%% of distinct are allowed)",
			region.Name, d.OriginBytes, d.DistinctBytes, d.UnexcusedBytes, 100*allowance)
	}

	d.InboundBytes = d.OriginBytes + d.BorrowedBytes // all that is known when the links are shaped from outside
	if totals := n.linkTotals(); totals != nil {
		link := totals[region.Name]
		d.InboundBytes = link.In
		// The link also carries proofs, TLS and the unlogged start of runs that were cut short.
		if float64(link.FromOrigin) > 1.1*float64(d.OriginBytes)+region.LinkBytesPerS*(0.02*n.endS+float64(2+len(excuses))) {
			n.violate("P4", "the origins' log understates", "%s's link carried %d bytes from origins, which logged %d", region.Name, link.FromOrigin, d.OriginBytes)
		}
	}
	opened := n.endS
	for _, name := range n.Members(scenario.KindRegion, region.Name) {
		if spans := n.presence[name]; len(spans) > 0 {
			opened = min(opened, spans[0].From)
		}
	}
	if opened < n.endS {
		d.LinkBusy = float64(d.InboundBytes) / region.LinkBytesPerS / (n.endS - opened)
	}
	return d
}

// An excuse is a fault after which P4 lets a region fetch a block again.
type excuse struct {
	scenario.Span
	fetches int      // of any one block: one for the fault and one for its end
	origin  string   // if set, only that origin's files
	mirrors []string // and those of the origins that it mirrors
	// inFlight says that it could only break transfers, and cost no copy that the region had.
	inFlight bool
}

// covers reports whether it explains a block being sent at time again, having been sent before.
func (e excuse) covers(f *scenario.File, before, again float64) bool {
	return e.fetches > 0 && (e.origin == "" || e.origin == f.Origin || slices.Contains(e.mirrors, f.Origin)) && before <= e.To && again >= e.From && (!e.inFlight || before >= e.From)
}

// excuses lists the faults of the origins, and of the region's link and caches.
func (n *Night) excuses(region scenario.Region) (excuses []excuse) {
	for i, f := range n.faults {
		e := excuse{Span: scenario.Span{From: f.t, To: f.t + f.v.DurationS}, fetches: 2}
		if f.v.Kind == scenario.KindOrigin {
			e.origin = f.v.Target
			if i := slices.IndexFunc(n.Origins, func(o scenario.Origin) bool { return o.Name == e.origin }); i >= 0 {
				e.mirrors = n.Origins[i].Mirrors
			}
		} else if !slices.ContainsFunc(region.CacheNodes, func(c scenario.CacheNode) bool { return slices.Contains(f.v.Nodes, c.Name) }) {
			continue
		}
		if f.v.Action == scenario.Join || f.v.Action == scenario.Throttle {
			continue
		}
		if f.v.Stops() {
			e.To = n.endS
			if k := slices.IndexFunc(n.faults[i:], func(o timed[history.Fault]) bool {
				return o.v.Action == scenario.Join && slices.ContainsFunc(o.v.Nodes, func(name string) bool { return slices.Contains(f.v.Nodes, name) })
			}); k >= 0 {
				e.To = n.faults[i+k].t
			}
		}
		e.inFlight = e.origin != "" || f.v.Kind == scenario.KindRegion && f.v.Action == scenario.Partition
		if e.inFlight {
			e.From -= n.settle()
		}
		e.To += n.settle()
		excuses = append(excuses, e)
	}
	return excuses
}

// brokenLoans lists the faults of other regions' caches, which can break what they were lending to this one.
func (n *Night) brokenLoans(borrower scenario.Region) (excuses []excuse) {
	for _, region := range n.Regions {
		for _, e := range n.excuses(region) {
			if e.origin == "" && region.Name != borrower.Name {
				excuses = append(excuses, excuse{Span: scenario.Span{From: e.From - n.settle(), To: e.To}, fetches: 1, inFlight: true})
			}
		}
	}
	return excuses
}

// settle is the time for a fault, or its end, to be noticed; and for what was sent to arrive.
func (n *Night) settle() float64 { return 2.5 * n.start.LeaseS }
