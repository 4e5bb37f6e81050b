package check

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// room is what a pilot has free, or a job needs.
type room struct {
	cores    int
	memoryMB int64
}

// A chance is a stretch in which a job was queued and wholly warm in a region.
type chance struct {
	needs room
	span  scenario.Span
	saves bool
}

// warmSince gives the time at which each block entered each region. Evictions
// cannot be seen from outside, so a block counts as warm from its last fetch on.
func (n *Night) warmSince() map[string]map[*scenario.File][]float64 {
	since := map[string]map[*scenario.File][]float64{}
	mark := func(region string, f *scenario.File, offset, length int64, t float64) {
		if since[region] == nil {
			since[region] = map[*scenario.File][]float64{}
		}
		if since[region][f] == nil {
			since[region][f] = slices.Repeat([]float64{math.Inf(1)}, int(f.Size/blockBytes)+1)
		}
		for i := offset / blockBytes; i*blockBytes < min(offset+length, f.Size); i++ {
			since[region][f][i] = t
		}
	}
	for _, w := range n.Warm {
		mark(w.Region, n.files[w.File], 0, n.files[w.File].Size, 0)
	}
	for _, s := range n.sent {
		if f := n.files[s.v.File]; f != nil {
			mark(s.v.Region, f, s.v.Offset, s.v.Length, s.t)
		}
	}
	return since
}

// warmAt is when all that a job reads had entered a region, given one region of warmSince.
func (n *Night) warmAt(j *job, files map[*scenario.File][]float64) (warm float64) {
	for _, name := range j.Inputs {
		f := n.files[name]
		if files[f] == nil {
			return math.Inf(1)
		}
		for _, r := range n.archive.Reads(j.Job, f) {
			warm = max(warm, slices.Max(files[f][r.Offset/blockBytes:(r.Offset+r.Length-1)/blockBytes+1]))
		}
	}
	return warm
}

// queued lists the stretches in which the job waited and no piece of it had a slot.
func (n *Night) queued(j *job) (spans []scenario.Span) {
	from := j.SubmitS
	for _, a := range j.last().Attempts {
		spans = append(spans, scenario.Span{From: from, To: a.BoundS})
		from = max(from, a.EndedS)
		if a.Outcome == "" {
			return spans
		}
	}
	if !j.last().Ended() {
		spans = append(spans, scenario.Span{From: from, To: n.endS})
	}
	return spans
}

func (n *Night) chances() map[string][]chance {
	chances := map[string][]chance{}
	for region, files := range n.warmSince() {
		for _, j := range n.jobs {
			if !j.Commits() || j.GPUs > 0 { // room does not say whether one of those fits
				continue
			}
			warm := n.warmAt(j, files)
			for _, span := range n.queued(j) {
				span.From = max(span.From, warm)
				if span.From < span.To {
					chances[region] = append(chances[region], chance{room{j.Cores, j.MemoryMB}, span, j.Saves()})
				}
			}
		}
	}
	for _, list := range chances {
		slices.SortFunc(list, func(a, b chance) int { return cmp.Compare(a.span.From, b.span.From) })
	}
	return chances
}

// slotWaits has a sample for each binding: how long, since the pilot's previous
// one, it had had room for a queued job that was wholly warm in its region.
// A wait that no binding ends is a sample too.
//
// The settled waits leave out two causes: a pilot's time from coming up to its first
// binding, and jobs that cannot save while the pilot is one that can be reclaimed.
func (n *Night) slotWaits(chances map[string][]chance, settled bool) (waits []float64) {
	type change struct {
		room
		binds int
	}
	changes := map[string]map[float64]change{}
	apply := func(pilot string, at float64, cores int, memoryMB int64, binds int) {
		if changes[pilot] == nil {
			changes[pilot] = map[float64]change{}
		}
		c := changes[pilot][at]
		changes[pilot][at] = change{room{c.cores + cores, c.memoryMB + memoryMB}, c.binds + binds}
	}
	for _, s := range n.stays() {
		if len(s.held) > 0 {
			apply(s.attempt.Pilot, s.held[0].From, -s.Cores, -s.MemoryMB, 1)
			apply(s.attempt.Pilot, s.held[len(s.held)-1].To, s.Cores, s.MemoryMB, 0)
		}
	}
	type key struct {
		region string
		room
		saversOnly bool
	}
	unions, regions := map[key][]scenario.Span{}, n.SiteRegions()
	fitting := func(k key) []scenario.Span {
		if _, ok := unions[k]; !ok {
			var spans []scenario.Span
			for _, c := range chances[k.region] {
				if c.needs.cores <= k.cores && c.needs.memoryMB <= k.memoryMB && (c.saves || !k.saversOnly) {
					spans = append(spans, c.span)
				}
			}
			unions[k] = slices.Clone(scenario.Union(spans))
		}
		return unions[k]
	}
	for _, p := range n.Pilots {
		apply(p.Name, n.endS, 0, 0, 0)
		free, from, wait := room{p.Slots, p.MemoryMB}, 0.0, 0.0
		saversOnly := settled && slices.ContainsFunc(n.Sites, func(s scenario.Site) bool { return s.Name == p.Site && s.Reclaimable() })
		lastBound := math.Inf(-1)
		for _, at := range slices.Sorted(maps.Keys(changes[p.Name])) {
			for _, present := range (scenario.Span{From: from, To: at}).Clip(n.presence[p.Name]) {
				if !settled || len(scenario.Span{From: lastBound, To: present.To}.Clip(n.presence[p.Name])) == 1 && lastBound >= 0 {
					wait += scenario.Length(present.Clip(fitting(key{regions[p.Site], free, saversOnly})))
				}
			}
			c := changes[p.Name][at]
			if c.binds > 0 {
				waits, wait = append(waits, slices.Repeat([]float64{wait}, c.binds)...), 0
				lastBound = at
			}
			free, from = room{free.cores + c.cores, free.memoryMB + c.memoryMB}, at
		}
		if wait > 0 {
			waits = append(waits, wait)
		}
	}
	return waits
}
