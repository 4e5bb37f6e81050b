package check

import (
	"crypto/sha256"
	"encoding/hex"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

const (
	// evictionAllowance is P4's own: 1.3 times distinct bytes where the cache is too small.
	evictionAllowance = 0.3
	// brokenAllowance covers transfers that broke with no fault injected, as when a
	// cache gives up a fetch whose bytes the origin had already written.
	brokenAllowance = 0.02
	// A region whose warm and fetched bytes fill this share of its caches may have
	// evicted, since files are not spread evenly over them.
	crowded = 0.8
	// diskSlack is what a cache may hold beyond its size: its identity and directory.
	diskSlack = 1 << 20
)

// checkContent recomputes, from the seeds alone, every answer and every file read.
func (n *Night) checkContent() {
	contents, sums := map[string]func() []byte{}, map[string]func() string{}
	for name, f := range n.files {
		contents[name] = sync.OnceValue(func() []byte { return f.Content(0, f.Size) })
		sums[name] = sync.OnceValue(func() string {
			sum := sha256.Sum256(contents[name]())
			return hex.EncodeToString(sum[:])
		})
	}
	answers := make([]string, len(n.jobs))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	for i, j := range n.jobs {
		if j.winner() == nil {
			continue
		}
		workers.Go(func() error {
			data, _ := buffers.Get().(*[]byte)
			defer buffers.Put(data)
			*data = (*data)[:0]
			for _, name := range j.Inputs {
				offset, length := j.Span(n.files[name].Size)
				*data = append(*data, contents[name]()[offset:offset+length]...)
			}
			answers[i] = hex.EncodeToString(scenario.Answer(j.Name, *data))
			return nil
		})
	}
	for _, r := range n.reads {
		workers.Go(func() error { sums[r.File](); return nil })
	}
	_ = workers.Wait()
	for i, j := range n.jobs {
		if j.winner() != nil {
			n.checkResult(j, answers[i])
		}
	}
	for _, r := range n.reads {
		if r.Error == "" && r.SHA256 != sums[r.File]() {
			n.violate("P3", "a cache served wrong bytes", "%s in %s", r.File, r.Region)
		}
	}
}

func (n *Night) checkDisks() {
	for _, r := range n.Regions {
		for _, c := range r.CacheNodes {
			for _, d := range n.disks {
				if d.Cache == c.Name && d.Bytes > c.Bytes+diskSlack {
					n.violate("size", "a cache outgrew its size", "%s held %d bytes of %d", c.Name, d.Bytes, c.Bytes)
				}
			}
		}
	}
}

// RegionData is one region's traffic from the origins and other regions' caches, as they logged it.
type RegionData struct {
	OriginBytes    int64   `json:"origin_bytes"`
	DistinctBytes  int64   `json:"distinct_bytes"`
	UnexcusedBytes int64   `json:"unexcused_bytes"` // refetched with no fault to explain it
	BorrowedBytes  int64   `json:"borrowed_bytes"`  // from other regions' caches; not among the above
	InboundBytes   int64   `json:"inbound_bytes"`   // counted on the link
	LinkBusy       float64 `json:"link_busy"`       // inbound, from its first pilot's arrival to the end
}

type blockID struct {
	file  *scenario.File
	index int64
}

// A fetch is all or part of a block, leaving an origin.
type fetch struct {
	t     float64
	bytes int64
}

// checkFetches holds each region to P4, block by block.
func (n *Night) checkFetches(r *Report) {
	blocks := map[string]map[blockID][]fetch{}
	for _, region := range n.Regions {
		blocks[region.Name] = map[blockID][]fetch{}
	}
	borrowed := map[string]int64{}
	for _, s := range n.sent {
		f, region := n.files[s.v.File], blocks[s.v.Region]
		if f == nil || region == nil {
			n.violate("P4", "an origin or a cache served a stranger", "%+v", *s.v)
			continue
		}
		if s.v.Lender != "" {
			borrowed[s.v.Region] += s.v.Length
			continue
		}
		for at, end := s.v.Offset, s.v.Offset+s.v.Length; at < end; {
			id := blockID{f, at / scenario.ChunkBytes}
			next := min(end, (id.index+1)*scenario.ChunkBytes)
			region[id], at = append(region[id], fetch{s.t, next - at}), next
		}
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

func (n *Night) regionData(region scenario.Region, blocks map[blockID][]fetch, borrowed int64) (d RegionData) {
	d.BorrowedBytes = borrowed
	excuses := n.excuses(region)
	for id, fetches := range blocks {
		fresh, left := min(scenario.ChunkBytes, id.file.Size-id.index*scenario.ChunkBytes), slices.Clone(excuses)
		for i, f := range fetches {
			first := min(fresh, f.bytes)
			fresh, d.OriginBytes, d.DistinctBytes = fresh-first, d.OriginBytes+f.bytes, d.DistinctBytes+first
			if first == f.bytes {
				continue
			}
			if k := slices.IndexFunc(left, func(e excuse) bool { return e.covers(id.file, fetches[max(0, i-1)].t, f.t) }); k >= 0 {
				left[k].fetches--
			} else {
				d.UnexcusedBytes += f.bytes - first
			}
		}
	}
	held := d.DistinctBytes + d.BorrowedBytes
	for _, w := range n.Warm {
		if w.Region == region.Name {
			held += n.files[w.File].Size
		}
	}
	allowance := brokenAllowance
	if float64(held) > crowded*float64(region.CacheBytes()) {
		allowance = evictionAllowance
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
	fetches int    // of any one block: one for the fault and one for its end
	origin  string // if set, only that origin's files
	// inFlight says that it could only break transfers, and cost no copy that the region had.
	inFlight bool
}

// covers reports whether it explains a block being sent at time again, having been sent before.
func (e excuse) covers(f *scenario.File, before, again float64) bool {
	return e.fetches > 0 && (e.origin == "" || e.origin == f.Origin) && before <= e.To && again >= e.From && (!e.inFlight || before >= e.From)
}

// excuses lists the faults of the origins, and of the region's link and caches.
func (n *Night) excuses(region scenario.Region) (excuses []excuse) {
	settle := 2.5 * n.start.LeaseS // for a fault, or its end, to be noticed; and for what was sent to arrive
	for i, f := range n.faults {
		e := excuse{Span: scenario.Span{From: f.t, To: f.t + f.v.DurationS}, fetches: 2}
		if f.v.Kind == scenario.KindOrigin {
			e.origin = f.v.Target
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
		if e.inFlight = e.origin != "" || f.v.Kind == scenario.KindRegion && f.v.Action == scenario.Partition; e.inFlight {
			e.From -= settle
		}
		e.To += settle
		excuses = append(excuses, e)
	}
	return excuses
}
