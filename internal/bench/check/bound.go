package check

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// blockShare is the part of a cache that blocks can count on. Checkpoints may take the rest.
const blockShare = 0.75

// A claim is an attempt's binding to a region, for one of the ranges that its job reads.
type claim struct {
	scenario.Span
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
		var reads int64
		for _, name := range j.Inputs {
			_, length := j.Span(n.files[name].Size)
			reads += length
		}
		for _, a := range j.last().Attempts {
			if a.Region != region.Name || float64(reads) > room {
				continue
			}
			c := claim{Span: scenario.Span{From: a.BoundS, To: cmp.Or(a.EndedS, n.endS)}, readS: math.Inf(1)}
			// Inputs that are not streamed are whole before the program starts. A sender logs a run only after writing it.
			if e := j.execution(a.ID); e != nil && !j.Streams() {
				c.readS = e.FromS + restartLeases*n.start.LeaseS
			}
			for _, name := range j.Inputs {
				if offset, length := j.Span(n.files[name].Size); length > 0 {
					c.first, c.last = offset/scenario.ChunkBytes, (offset+length-1)/scenario.ChunkBytes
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

// lostWhileBound reports whether a block that was sent at `before` and `again` must have left the region while a job
// that reads it was bound there: bindings followed without a gap from a time when the region had it until `again`.
func lostWhileBound(claims []claim, block int64, before, again float64) bool {
	until, had := math.Inf(-1), false
	for _, c := range claims {
		if block < c.first || block > c.last || c.From > again {
			continue
		}
		if c.From > until {
			had = c.From <= before
		}
		until, had = max(until, c.To), had || c.readS < min(again, c.To)
	}
	return had && until >= again
}
