package check

import (
	"slices"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// longCutLeases is past the time for which the grid simply waits for a region.
const longCutLeases = 5

// A Cut is a long time for which a region had no link.
type Cut struct {
	Region  string  `json:"region"`
	LengthS float64 `json:"length_s"`
	// Busy is the part of its slots' time in which programs computed, and Useful the part whose work went into a commit. Only the
	// pilots that were there when it began count, and only until they first go, since no other can enter the grid.
	Busy   float64 `json:"busy"`
	Useful float64 `json:"useful"`
}

// fruitless reports whether a is a handout that took over from no attempt, and left nothing to any.
func fruitless(a history.Attempt) bool {
	return a.Handout && a.Outlived && a.Outcome != "" && !finished(a)
}

// owedSaves does not take the grid's word that an interrupted handout left nothing, if it ran alone and the next attempt began after it.
func owedSaves(attempts []history.Attempt) []history.Attempt {
	attempts = slices.Clone(attempts)
	for i, a := range attempts[:max(len(attempts)-1, 0)] {
		if a.Handout && (a.Outcome == "reclaimed" || a.Outcome == "lost") && a.EndedS <= attempts[i+1].BoundS &&
			!slices.ContainsFunc(attempts[:i], func(earlier history.Attempt) bool { return apart(earlier, a) }) {
			attempts[i].Outlived = false
		}
	}
	return attempts
}

// apart reports whether a is a handout that could not go on from an earlier attempt: they overlap, or a leader bound that one elsewhere.
func apart(earlier, a history.Attempt) bool {
	return a.Handout && (earlier.EndedS > a.BoundS || !earlier.Handout && earlier.Region != a.Region)
}

// checkHandouts demands that the leader let a handout go on only as its job's one live attempt.
func (n *Night) checkHandouts(j *job) {
	attempts := j.last().Attempts
	for i, a := range attempts {
		if !a.Handout || fruitless(a) {
			continue
		}
		if at := slices.IndexFunc(attempts[:i], func(o history.Attempt) bool { return o.Outcome == "" || finished(a) && o.EndedS > a.EndedS }); at >= 0 {
			n.violate("P2", "an attempt outlasted the handout that replaced it", "%s and %s of %s", attempts[at].ID, a.ID, j.Name)
		}
	}
}

func (n *Night) measureCuts(r *Report) {
	seen := map[scenario.Event]bool{} // each of a region's machines records its cut
	for _, f := range n.faults {
		if f.v.Action == scenario.Partition && f.v.Kind == scenario.KindRegion && f.v.DurationS > longCutLeases*n.LeaseS() && f.t < n.endS && !seen[f.v.Event] {
			seen[f.v.Event] = true
			r.Cuts = append(r.Cuts, n.measureCut(f.v.Target, scenario.Span{From: f.t, To: min(f.t+f.v.DurationS, n.endS)}))
		}
	}
}

func (n *Night) measureCut(region string, span scenario.Span) Cut {
	cut, slotS, there, regions := Cut{Region: region, LengthS: span.To - span.From}, 0.0, map[string][]scenario.Span{}, n.SiteRegions()
	for _, p := range n.Pilots {
		if stays := span.Clip(n.presence[p.Name]); regions[p.Site] == region && len(stays) > 0 && stays[0].From == span.From {
			there[p.Name] = stays[:1]
			slotS += float64(p.Slots) * scenario.Length(stays[:1])
		}
	}
	for _, j := range n.jobs {
		for _, a := range j.last().Attempts {
			e := j.execution(a.ID)
			if e == nil || there[a.Pilot] == nil {
				continue
			}
			share := float64(j.Cores) * scenario.Length(there[a.Pilot][0].Clip(e.Busy)) / slotS
			cut.Busy, cut.Useful = cut.Busy+share, cut.Useful+share*j.counted(a, e)
		}
	}
	return cut
}

// counted is the part of an attempt's work that was finished, or that a later one went on from.
func (j *job) counted(a history.Attempt, e *history.Execution) (part float64) {
	if finished(a) {
		return 1
	}
	for _, later := range j.executions {
		if later.FromS > e.FromS && later.ResumedS <= e.ReachedS && e.ReachedS > e.ResumedS {
			part = max(part, (later.ResumedS-e.ResumedS)/(e.ReachedS-e.ResumedS))
		}
	}
	return part
}
