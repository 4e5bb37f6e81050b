// Package bound computes, from a scenario alone, times that no scheduler can beat, even one that knows the future.
// It shares no code with the planner or the model. journal/bounds.md argues why each holds.
package bound

import (
	"maps"
	"math"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// The arguments. Each but the first pours something that must be done, as a fluid, into all that can do it.
const (
	Job      = "job"      // a job cannot end before its submission plus its length, or its longest step's
	Slots    = "slots"    // work needs cores
	GPUs     = "gpus"     // and some of it GPUs
	Links    = "links"    // bytes that no region holds must leave an origin and cross a link
	Origins  = "origins"  // and that must be an origin that has them
	Room     = "room"     // what the last night reads beyond the caches' size must cross a link in that night
	Caches   = "caches"   // each byte that is read must be served
	Sites    = "sites"    // and cross a site's link
	Outputs  = "outputs"  // outputs must leave their region, unless one can keep them
	Delivery = "delivery" // those for the centre always must. It bounds only the time to deliver.
)

// Of returns the scenario's bounds. A single night of the format's first version has the
// arguments that it always had: it takes links and origins to be always there at their full rates.
func Of(s *scenario.Scenario) scenario.Bounds {
	n := survey(s)
	b, reasons := n.Bounds, map[string]float64{Job: n.lastJob}
	presence := s.Presence()
	reasons[Slots] = drain(n.work, machines(s, presence, func(p scenario.Pilot) int { return p.Slots }))
	plain := !s.Extended() && s.ScoredFromS == 0
	if plain {
		n.plainBytes(reasons)
	} else {
		reasons[GPUs] = drain(n.gpuWork, machines(s, presence, func(p scenario.Pilot) int { return p.GPUs }))
		n.bytes(reasons)
	}
	for name, at := range reasons {
		reasons[name] = math.Floor(max(at-s.ScoredFromS, 0)*1000) / 1000
		if name != Delivery {
			b.FinishS = max(b.FinishS, reasons[name])
		}
	}
	b.WorkSlotS = math.Round(b.WorkSlotS*1000) / 1000
	if !plain {
		maps.DeleteFunc(reasons, func(_ string, at float64) bool { return at == 0 })
		b.DeliverS, b.Reasons = max(b.FinishS, reasons[Delivery]), reasons
	}
	return b
}

// needs is what the jobs that must commit ask of the grid, and from when.
type needs struct {
	*scenario.Scenario
	scenario.Bounds
	lastJob                           float64
	work, gpuWork, outputs, forCentre []lump
	read                              []lump            // distinct bytes, from their first reader's submission
	cold                              map[string][]lump // of those, what no region holds, by origin, from when they exist
	lastNight                         float64           // the distinct bytes of the scored night
}

// A reading is what some jobs read of one file.
type reading struct {
	spans   []scenario.Span
	columns *scenario.Selection
}

func (r *reading) add(j *scenario.Job, f *scenario.File, columns *scenario.Selection) {
	offset, length := j.Span(f.Size)
	if span := (scenario.Span{From: float64(offset), To: float64(offset + length)}); columns != nil {
		r.columns = r.columns.Union(columns)
	} else if !slices.Contains(r.spans, span) {
		r.spans = append(r.spans, span)
	}
}

// bytes counts no rounding to blocks, since their size is the product's choice.
func (r *reading) bytes(f *scenario.File) float64 {
	return max(scenario.Length(scenario.Union(r.spans)), float64(r.columns.LeastBytes(f.Size)))
}

func survey(s *scenario.Scenario) *needs {
	n, archive, fastest := &needs{Scenario: s, cold: map[string][]lump{}}, s.Archive(), 0.0
	for _, p := range s.Pilots {
		fastest = max(fastest, p.Pace())
	}
	files := make([]struct {
		all, lastNight reading
		firstS         float64
		read, warm     bool
	}, len(s.Files))
	for _, w := range s.Warm {
		files[archive.Index(w.File)].warm = true
	}
	for i := range s.Jobs {
		j := &s.Jobs[i]
		switch j.Tag {
		case scenario.TagFails:
			n.MustFail++
			continue
		case scenario.TagParked:
			n.MustStayQueued++
			continue
		}
		n.MustCommit++
		n.WorkSlotS += j.Work()
		n.lastJob = max(n.lastJob, j.SubmitS+(j.LengthS(archive)+j.WastedS())/fastest)
		n.work = append(n.work, lump{j.SubmitS, j.Work() + j.WastedS()*float64(j.Cores)})
		n.gpuWork = heap(n.gpuWork, j.SubmitS, (j.ComputeS+j.WastedS())*float64(j.GPUs))
		n.outputs = heap(n.outputs, j.SubmitS, float64(s.Output(j)))
		if j.Deliver {
			n.forCentre = heap(n.forCentre, j.SubmitS, float64(s.Output(j)))
		}
		for _, name := range j.Inputs {
			at := archive.Index(name)
			f, seen := &s.Files[at], &files[at]
			_, length := archive.Extent(j, f)
			n.ReadBytes += float64(length)
			columns := archive.Selection(j, f)
			seen.all.add(j, f, columns)
			if s.ScoredFromS > 0 && j.SubmitS >= s.ScoredFromS {
				seen.lastNight.add(j, f, columns)
			}
			if !seen.read || j.SubmitS < seen.firstS {
				seen.read, seen.firstS = true, j.SubmitS
			}
		}
	}
	for i := range files {
		f, seen := &s.Files[i], &files[i]
		bytes := seen.all.bytes(f)
		n.read, n.lastNight = heap(n.read, seen.firstS, bytes), n.lastNight+seen.lastNight.bytes(f)
		if !seen.warm {
			n.cold[f.Origin], n.LeastOriginBytes = heap(n.cold[f.Origin], f.AddedS, bytes), n.LeastOriginBytes+bytes
		}
	}
	return n
}

func (n *needs) plainBytes(reasons map[string]float64) {
	links := 0.0
	for _, r := range n.Regions {
		links += r.LinkBytesPerS
	}
	reasons[Links] = n.LeastOriginBytes / links
	for _, o := range n.Origins {
		reasons[Origins] = max(reasons[Origins], total(n.cold[o.Name])/o.EgressBytesPerS)
	}
}

func (n *needs) bytes(reasons map[string]float64) {
	rates := ratesOf(n.Scenario)
	var links, egress, serving, sites supply
	var cold []lump
	var room float64
	freeCache, freeSite := false, false // one without a limit could do it all
	for _, r := range n.Regions {
		links, room = append(links, rates.of(scenario.KindRegion, r.Name, r.LinkBytesPerS)...), room+float64(r.CacheBytes())
		for _, c := range r.CacheNodes {
			serving = append(serving, rates.of(scenario.KindCache, c.Name, c.ServeBytesPerS)...)
			freeCache = freeCache || c.ServeBytesPerS == 0
		}
	}
	for _, site := range n.Sites {
		sites = append(sites, rates.of(scenario.KindSite, site.Name, site.LinkBytesPerS)...)
		freeSite = freeSite || site.LinkBytesPerS == 0
	}
	origins := map[string]supply{}
	for _, o := range n.Origins {
		origins[o.Name] = rates.of(scenario.KindOrigin, o.Name, o.EgressBytesPerS)
		egress, cold = append(egress, origins[o.Name]...), append(cold, n.cold[o.Name]...)
	}
	for _, o := range n.Origins {
		var holders supply
		for _, name := range n.Holders(o.Name) {
			holders = append(holders, origins[name]...)
		}
		reasons[Origins] = max(reasons[Origins], drain(n.cold[o.Name], holders))
	}
	reasons[Links] = drain(cold, lesser(links, egress))
	reasons[Room] = drain(heap(nil, n.ScoredFromS, n.lastNight-room), lesser(links, egress))
	reasons[Delivery] = drain(n.forCentre, links)
	if !freeCache {
		reasons[Caches] = drain(n.read, serving)
	}
	if !freeSite {
		reasons[Sites] = drain(n.read, sites)
	}
	if len(n.SelfSufficient()) == 0 {
		reasons[Outputs] = drain(n.outputs, links)
	}
}
