package generate

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// Bounds computes what no scheduler can beat, even one that knows the future.
// The time is the largest of three arguments: a job cannot end before its
// submission plus its length, or longest step; work submitted from any moment on needs slots from
// that moment on; and bytes that no region holds must leave their origin and
// cross some link.
func Bounds(s *scenario.Scenario) scenario.Bounds {
	var b scenario.Bounds
	sizes := s.Sizes()
	warm := map[string]bool{}
	for _, w := range s.Warm {
		warm[w.File] = true
	}
	needed, cold := map[string][]scenario.Span{}, map[string]float64{}
	for i := range s.Jobs {
		j := &s.Jobs[i]
		switch j.Tag {
		case scenario.TagFails:
			b.MustFail++
			continue
		case scenario.TagParked:
			b.MustStayQueued++
			continue
		}
		b.MustCommit++
		b.WorkSlotS += j.Work()
		b.FinishS = max(b.FinishS, j.SubmitS+j.LengthS(sizes))
		for _, name := range j.Inputs {
			offset, length := j.Span(sizes[name])
			b.ReadBytes += float64(length)
			if !warm[name] {
				needed[name] = append(needed[name], scenario.Span{From: float64(offset), To: float64(offset + length)})
			}
		}
	}
	for _, f := range s.Files {
		bytes := scenario.Length(scenario.Union(needed[f.Name]))
		cold[f.Origin] += bytes
		b.LeastOriginBytes += bytes
	}
	links := 0.0
	for _, r := range s.Regions {
		links += r.LinkBytesPerS
	}
	b.FinishS = max(b.FinishS, b.LeastOriginBytes/links, slotBound(s))
	for _, o := range s.Origins {
		b.FinishS = max(b.FinishS, cold[o.Name]/o.EgressBytesPerS)
	}
	b.FinishS, b.WorkSlotS = math.Floor(b.FinishS*1000)/1000, ms(b.WorkSlotS)
	return b
}

// slotBound pours the work, as a fluid, into the slots that are present, and
// returns when the last of it is done.
func slotBound(s *scenario.Scenario) (finish float64) {
	type change struct{ at, slots, work float64 }
	var changes []change
	presence := s.Presence()
	for _, p := range s.Pilots {
		for _, span := range presence[p.Name] {
			changes = append(changes, change{at: span.From, slots: float64(p.Slots)}, change{at: span.To, slots: -float64(p.Slots)})
		}
	}
	for i := range s.Jobs {
		if j := &s.Jobs[i]; j.Commits() {
			changes = append(changes, change{at: j.SubmitS, work: j.Work()})
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	var now, slots, backlog float64
	for _, c := range changes {
		if backlog > 0 && slots > 0 {
			finish = min(c.at, now+backlog/slots)
		}
		backlog = max(0, backlog-slots*(c.at-now)) + c.work
		now, slots = c.at, slots+c.slots
	}
	return finish
}
