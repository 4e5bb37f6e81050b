package check

import (
	"math"
	"slices"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

const (
	// oneSave is what P6 lets an interruption cost, in save intervals: one, and the time to store a save.
	oneSave = 1.25
	// restartLeases is how long a killed cache may take to serve again after its join.
	restartLeases = 0.25
)

// saveWindow is what P6 lets one interruption of the job cost, by the clock of an execution.
// A finished step is a save, so for a divisible job its longest stands for the interval.
func (n *Night) saveWindow(j *job, e *history.Execution) float64 {
	if j.Divisible() {
		return j.LengthS(n.archive)/e.Computes(1) + (oneSave-1)*n.CheckpointIntervalS
	}
	return oneSave * n.CheckpointIntervalS
}

// allowedLoss is the work that P6 lets a job lose between an execution and the next, which the attempt `next` starts at resumedS.
// The execution counts as far as endS. If it ended before it could store a save, or faults may have taken all that it stored, the job's
// progress is only in the save that it began from, and a fault that takes that one excuses what it would have excused then.
func (n *Night) allowedLoss(j *job, e *history.Execution, endS float64, next history.Attempt, resumedS float64) float64 {
	allowed, sure := n.sinceSureSave(j, e, endS, next, resumedS)
	window, warned := n.saveWindow(j, e), slices.Contains([]string{"reclaimed", "stopped"}, j.attempt(e).Outcome)
	if sure && (scenario.Length(scenario.Span{From: e.FromS, To: endS}.Clip(e.Busy)) >= window || warned && e.Saves > 0) {
		return allowed
	}
	for _, a := range slices.Backward(j.last().Attempts) {
		if source := j.execution(a.ID); source != nil && a.Piece == next.Piece && source.FromS < e.FromS && source.ResumedS < e.ResumedS && e.ResumedS <= source.ReachedS {
			if earlier := n.allowedLoss(j, source, source.ToS, next, resumedS); earlier > source.Computes(n.saveWindow(j, source)) {
				return max(allowed, reachedBy(e, endS)-source.ReachedS+earlier)
			}
			break
		}
	}
	return allowed
}

// sinceSureSave is one save, plus what an execution did after the last moment at which a save in its region was sure to be stored and found again.
// If there was no such moment while it ran, that is all it did.
func (n *Night) sinceSureSave(j *job, e *history.Execution, endS float64, next history.Attempt, resumedS float64) (allowed float64, sure bool) {
	a, window := j.attempt(e), n.saveWindow(j, e)
	i := slices.IndexFunc(n.Regions, func(r scenario.Region) bool { return r.Name == a.Region })
	if i < 0 {
		return e.Computes(window), true
	}
	// A pause moves the end of an execution but not of its work.
	if busy := (scenario.Span{From: e.FromS, To: endS}).Clip(e.Busy); len(busy) > 0 {
		endS = busy[len(busy)-1].To
	}
	for at := min(endS, e.ToS); at >= e.FromS; at -= window / 10 {
		saving, loading := scenario.Span{From: at - window, To: at}, scenario.Span{From: next.BoundS, To: resumedS}
		var sound, lost int
		for _, c := range n.Regions[i].CacheNodes {
			away := scenario.Length(saving.Clip(n.away(c.Name, a.Pilot)))
			switch {
			case away > 0.999*window: // saves go round it
			case n.damaged(c.Name, scenario.Span{From: saving.From, To: resumedS}) || n.missed(c.Name, next.Pilot, loading):
				lost++
			case away == 0:
				sound++
			}
		}
		if sound > 0 && lost < 2 { // a save has two copies
			return e.Computes(window + scenario.Length(scenario.Span{From: at, To: endS}.Clip(e.Busy))), true
		}
	}
	return e.Computes(window) + max(0, reachedBy(e, endS)-e.ResumedS), false
}

// reachedBy is an execution's progress at a time. What a stale attempt does later is neither lost to the reclaim nor an excuse.
func reachedBy(e *history.Execution, t float64) float64 {
	return e.ReachedS - e.Computes(scenario.Length(scenario.Span{From: t, To: math.Inf(1)}.Clip(e.Busy)))
}

// missed reports whether a pilot that was loading a save could give up on a cache. It waits for one at least three
// twentieths of a lease, and 3 s, so the cache must have been away for most of that time. It must also still have been
// away at the end, or have been so for half of the load or for a lease.
func (n *Night) missed(cache, pilot string, loading scenario.Span) bool {
	away := loading.Clip(n.away(cache, pilot))
	length := scenario.Length(away)
	return length > 0.8*max(3, 0.15*n.start.LeaseS) && (away[len(away)-1].To >= loading.To || length > min((loading.To-loading.From)/2, n.start.LeaseS))
}

// away is when a pilot could not reach a cache.
func (n *Night) away(cache, pilot string) (spans []scenario.Span) {
	for i, f := range n.faults {
		hit := slices.Contains(f.v.Nodes, cache)
		switch {
		case f.v.Action == scenario.Partition && hit != slices.Contains(f.v.Nodes, pilot), f.v.Action == scenario.Pause && hit:
			spans = append(spans, scenario.Span{From: f.t, To: f.t + f.v.DurationS})
		case f.v.Stops() && hit:
			down := scenario.Span{From: f.t, To: math.Inf(1)}
			if k := slices.IndexFunc(n.faults[i:], func(o timed[history.Fault]) bool {
				return o.v.Action == scenario.Join && slices.Contains(o.v.Nodes, cache)
			}); k >= 0 {
				down.To = n.faults[i+k].t + restartLeases*n.start.LeaseS
			}
			spans = append(spans, down)
		}
	}
	return scenario.Union(spans)
}

// damaged reports whether a cache's disk was wiped, rolled back or corrupted within a span.
func (n *Night) damaged(cache string, within scenario.Span) bool {
	return slices.ContainsFunc(n.faults, func(f timed[history.Fault]) bool {
		onDisk := f.v.Action == scenario.Wipe || f.v.Action == scenario.Rollback || f.v.Action == scenario.Corrupt
		return onDisk && f.t >= within.From && f.t <= within.To && slices.Contains(f.v.Nodes, cache)
	})
}
