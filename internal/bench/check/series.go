package check

import (
	"math"

	"example.org/tess/internal/bench/scenario"
)

const seriesPoints = 300

// Series is series.json: the night in equal steps of time, for plotting.
type Series struct {
	Title     string       `json:"title"`
	StepS     float64      `json:"step_s"`
	BoundS    float64      `json:"bound_s"`
	Present   []float64    `json:"present"` // slots; those neither computing nor stalled are idle
	Computing []float64    `json:"computing"`
	Stalled   []float64    `json:"stalled"`
	Links     []LinkSeries `json:"links"`
}

// LinkSeries is a link's use as a share of its rate.
type LinkSeries struct {
	Region string    `json:"region"`
	In     []float64 `json:"in"`
	Out    []float64 `json:"out"`
}

// Series spreads the slots' and links' use over time.
func (n *Night) Series(title string) *Series {
	s := &Series{Title: title, StepS: max(n.endS, 1) / seriesPoints, BoundS: n.ScoredFromS + n.Bounds.FinishS}
	blank := func() []float64 { return make([]float64, seriesPoints) }
	s.Present, s.Computing, s.Stalled = blank(), blank(), blank()
	add := func(to []float64, height float64, spans ...scenario.Span) {
		for _, span := range spans {
			from, until := max(0, span.From/s.StepS), min(seriesPoints, span.To/s.StepS)
			for i := math.Floor(from); i < until; i++ {
				to[int(i)] += height * (min(until, i+1) - max(from, i))
			}
		}
	}
	for _, p := range n.Pilots {
		add(s.Present, float64(p.Slots), n.presence[p.Name]...)
	}
	for _, st := range n.stays() {
		add(s.Stalled, float64(st.Cores), st.staging...)
		if st.ran != nil {
			add(s.Stalled, float64(st.Cores), st.ran.Stalls...)
			add(s.Computing, float64(st.Cores), st.ran.Busy...)
		}
	}
	for _, r := range n.Regions {
		l := LinkSeries{Region: r.Name, In: blank(), Out: blank()}
		for i := 1; i < len(n.links); i++ {
			span := scenario.Span{From: n.links[i-1].t, To: n.links[i].t}
			was, now, full := (*n.links[i-1].v)[r.Name], (*n.links[i].v)[r.Name], r.LinkBytesPerS*max(span.To-span.From, 1e-6)
			add(l.In, float64(now.In-was.In)/full, span)
			add(l.Out, float64(now.Out-was.Out)/full, span)
		}
		for _, sent := range n.sent {
			if n.links == nil && sent.v.Region == r.Name { // shaped from outside: the senders' logs are all there is
				width := 4 * s.StepS
				add(l.In, float64(sent.v.Length)/r.LinkBytesPerS/width, scenario.Span{From: sent.t - width, To: sent.t})
			}
		}
		s.Links = append(s.Links, l)
	}
	return s
}
