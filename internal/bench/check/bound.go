package check

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// blockShare is the part of a cache that blocks can count on. Checkpoints may take the rest.
const blockShare = 0.75

// A claim is an attempt's binding to a region, for one of the ranges that its job reads.
type claim struct {
	scenario.Span
	attempt     string
	streams     bool
	first, last int64   // blocks
	readS       float64 // when it is known to have had them
}

// claims lists a region's bindings by file, oldest first. It leaves out jobs that one of the region's caches could not
// hold, since that cache may own all their files.
func (n *Night) claims(region scenario.Region) map[*scenario.File][]claim {
	room, claims := math.Inf(1), map[*scenario.File][]claim{}
	for _, c := range region.CacheNodes {
		room = min(room, blockShare*float64(c.Bytes))
	}
	for _, j := range n.jobs {
		for _, a := range j.last().Attempts {
			var reads int64
			for _, name := range j.inputs(a) {
				_, length := n.archive.Extent(j.Job, n.files[name])
				reads += length
			}
			if a.Region != region.Name || float64(reads) > room {
				continue
			}
			c := claim{Span: scenario.Span{From: a.BoundS, To: cmp.Or(a.EndedS, n.endS)}, attempt: a.ID, streams: j.Streams(), readS: math.Inf(1)}
			for _, name := range j.inputs(a) {
				// Inputs that are not streamed are whole before the program starts. A sender logs a run only after writing it.
				if !j.Streams() {
					c.readS = j.startedOn(a, name) + restartLeases*n.start.LeaseS
				}
				for _, r := range n.archive.Reads(j.Job, n.files[name]) {
					c.first, c.last = r.Offset/blockBytes, (r.Offset+r.Length-1)/blockBytes
					claims[n.files[name]] = append(claims[n.files[name]], c)
				}
			}
		}
	}
	for _, list := range claims {
		slices.SortFunc(list, func(a, b claim) int { return cmp.Compare(a.From, b.From) })
	}
	return claims
}

// startedOn is when an attempt first started a program that was given the file, if it ever did.
func (j *job) startedOn(a history.Attempt, file string) float64 {
	if e := j.execution(a.ID); e != nil && !j.Divisible() {
		return e.FromS
	}
	for _, run := range j.runs {
		if run.Attempt == a.ID && *run.Step < len(j.steps) && j.Inputs[j.steps[*run.Step].Input] == file {
			return run.FromS
		}
	}
	return math.Inf(1)
}

// lostWhileBound finds whether a block that was sent at `before` and `again` must have left the region while a job that
// reads it was bound there: bindings followed without a gap from a time when the region had it until `again`. If so it returns them.
func lostWhileBound(claims []claim, block int64, before, again float64) (bindings []Binding) {
	until, had := math.Inf(-1), false
	for _, c := range claims {
		if block < c.first || block > c.last || c.From > again {
			continue
		}
		if c.From > until {
			had, bindings = c.From <= before, nil
		}
		until, had = max(until, c.To), had || c.readS < min(again, c.To)
		bindings = append(bindings, Binding{Attempt: c.attempt, BoundS: c.From, EndedS: c.To, Streams: c.streams})
	}
	if !had || until < again {
		return nil
	}
	return bindings
}

// An Eviction is a run of a file's blocks that came again, though jobs that read them had been bound ever since the region had them.
type Eviction struct {
	File     string    `json:"file"`
	Offset   int64     `json:"offset"`
	Bytes    int64     `json:"bytes"`
	BeforeS  *float64  `json:"before_s"` // when its first block last came; null if that was warm
	AgainS   float64   `json:"again_s"`
	Lender   string    `json:"lender,omitempty"` // who sent it again, unless an origin did
	Bindings []Binding `json:"bindings"`
}

// A Binding is the time for which an attempt was bound.
type Binding struct {
	Attempt string  `json:"attempt"`
	BoundS  float64 `json:"bound_s"`
	EndedS  float64 `json:"ended_s"`
	Streams bool    `json:"streams,omitempty"`
}

func newEviction(id blockID, bytes int64, before float64, again fetch, bindings []Binding) Eviction {
	e := Eviction{File: id.file.Name, Offset: id.index * blockBytes, Bytes: bytes, AgainS: again.t, Lender: again.lender, Bindings: bindings}
	if !math.IsInf(before, -1) {
		e.BeforeS = &before
	}
	return e
}

// intoRuns joins neighbouring blocks that came again within `within` seconds, and puts the runs in time order.
func intoRuns(blocks []Eviction, within float64) (runs []Eviction) {
	slices.SortFunc(blocks, func(a, b Eviction) int {
		return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.AgainS, b.AgainS))
	})
	for _, b := range blocks {
		if i := slices.IndexFunc(runs, func(r Eviction) bool {
			return r.File == b.File && r.Offset+r.Bytes == b.Offset && r.Lender == b.Lender && math.Abs(r.AgainS-b.AgainS) <= within
		}); i >= 0 {
			runs[i].Bytes += b.Bytes
		} else {
			runs = append(runs, b)
		}
	}
	slices.SortStableFunc(runs, func(a, b Eviction) int { return cmp.Compare(a.AgainS, b.AgainS) })
	return runs
}
