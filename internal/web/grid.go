package web

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

// chart is stacked areas in a box 120 wide and 100 high.
type chart struct {
	Top     string // the value at the top edge
	Layers  []layer
	Figures string // of each bucket, with | between
	axis
}

// axis is the times that a chart covers.
type axis struct {
	From time.Time
	Step time.Duration // of a bucket
}

func (s span) axis(now time.Time) axis {
	step := s.length / buckets
	return axis{time.Unix(0, (s.bucketAt(now)-buckets+1)*int64(step)).UTC(), step}
}

// Ticks are the times at the left edge, the middle and the right edge.
func (a axis) Ticks() []time.Time {
	return []time.Time{a.From, a.From.Add(buckets / 2 * a.Step), a.From.Add(buckets * a.Step)}
}

func figures(series [buckets]bucket, describe func(bucket) string) string {
	var all [buckets]string
	for i, b := range series {
		if b.Samples > 0 {
			all[i] = describe(b)
		}
	}
	return strings.Join(all[:], "|")
}

func (b bucket) slots() string {
	mean := func(sum float64) string { return grouped(int64(max(sum, 0)/b.Samples + 0.5)) }
	return fmt.Sprintf("%s computing, %s stalled, %s idle", mean(b.Computing), mean(b.Stalled), mean(b.Cores-b.Computing-b.Stalled))
}

func (b bucket) linkUse() string { return units.Size(b.Link/b.Samples).Human() + "/s" }

func (b bucket) hits() string {
	if b.ServedBytes == 0 {
		return "nothing read"
	}
	return share(int64(max(b.ServedBytes-b.OriginBytes, 0)), int64(b.ServedBytes)) + " of " + units.Size(b.ServedBytes).Human()
}

type layer struct{ Class, Path string }

type regionView struct {
	*api.RegionState
	Idle             int64
	HitRate          string // over the span
	Slots, Link, Hit chart
}

func (s *server) gridView(ctx context.Context, v visit) (page, error) {
	state, err := v.Overview.Grid(ctx, &api.GridRequest{})
	all, now := spans(), time.Now()
	chosen := max(slices.IndexFunc(all[:], func(s span) bool { return s.Name == v.query.Get("span") }), 0)
	view := struct {
		*api.GridState
		Views []regionView
		Spans [3]span
		Span  string
		Down  []*api.Node
		Lost  []*api.SiteState // that have lost pilots
	}{GridState: state, Spans: all, Span: all[chosen].Name}
	for _, n := range state.GetNodes() {
		if !n.GetUp() {
			view.Down = append(view.Down, n.GetNode())
		}
	}
	view.Lost = slices.DeleteFunc(slices.Clone(state.GetSites()), func(s *api.SiteState) bool { return len(s.GetLost()) == 0 })
	for _, r := range state.GetRegions() {
		view.Views = append(view.Views, newRegionView(r, s.history.series(r.GetName(), chosen, now), all[chosen].axis(now)))
	}
	return page{Title: "Grid", Tab: "grid", Refresh: 3, View: view}, err
}

func newRegionView(r *api.RegionState, series [buckets]bucket, times axis) regionView {
	var cores, link, origin, served float64
	for _, b := range series {
		if b.Samples > 0 {
			cores = max(cores, max(b.Cores, b.Computing+b.Stalled)/b.Samples)
			link = max(link, max(b.Link, b.Capacity)/b.Samples)
			origin, served = origin+b.OriginBytes, served+b.ServedBytes
		}
	}
	carryMisses(&series)
	mean := func(class string, top float64, sum func(bucket) float64) layer {
		return layer{class, area(series, func(b bucket) float64 { return sum(b) / b.Samples / top })}
	}
	gaps := layer{"gap", area(series, func(b bucket) float64 { return 1 - b.Samples })}
	return regionView{
		RegionState: r,
		Idle:        max(int64(r.GetCores())-int64(r.GetCoresComputing())-int64(r.GetCoresStalled()), 0),
		HitRate:     share(int64(max(served-origin, 0)), int64(served)),
		Slots: chart{grouped(int64(cores + 0.5)), []layer{
			gaps,
			mean("idle", cores, func(b bucket) float64 { return b.Cores }),
			mean("stalled", cores, func(b bucket) float64 { return b.Computing + b.Stalled }),
			mean("computing", cores, func(b bucket) float64 { return b.Computing }),
		}, figures(series, bucket.slots), times},
		Link: chart{units.Size(link).Human() + "/s", []layer{
			gaps,
			mean("idle", link, func(b bucket) float64 { return b.Capacity }),
			mean("link", link, func(b bucket) float64 { return b.Link }),
		}, figures(series, bucket.linkUse), times},
		Hit: chart{"100%", []layer{
			gaps,
			{"idle", area(series, func(b bucket) float64 { return min(b.ServedBytes, 1) })},
			{"hit", area(series, func(b bucket) float64 { return 1 - b.OriginBytes/b.ServedBytes })},
		}, figures(series, bucket.hits), times},
	}
}

// carryMisses moves bytes that were fetched ahead of their readers to the later buckets that served them.
func carryMisses(series *[buckets]bucket) {
	ahead := 0.0
	for i := range series {
		b := &series[i]
		ahead += b.OriginBytes
		b.OriginBytes = min(ahead, b.ServedBytes)
		ahead -= b.OriginBytes
	}
}

// area is the SVG path under a step line, whose height runs from 0 to 1. NaN, from a gap, is drawn as 0.
func area(series [buckets]bucket, height func(bucket) float64) string {
	var path strings.Builder
	path.WriteString("M0 100")
	for _, b := range series {
		y := 100.0
		if h := height(b); h > 0 {
			y -= 100 * min(h, 1)
		}
		fmt.Fprintf(&path, "V%.3gh1", y)
	}
	return path.String() + "V100Z"
}
