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
	Top    string // the value at the top edge
	Layers []layer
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
	all := spans()
	chosen := max(slices.IndexFunc(all[:], func(s span) bool { return s.Name == v.query.Get("span") }), 0)
	view := struct {
		*api.GridState
		Views []regionView
		Spans [3]span
		Span  string
		Down  []*api.Node
	}{GridState: state, Spans: all, Span: all[chosen].Name}
	for _, n := range state.GetNodes() {
		if !n.GetUp() {
			view.Down = append(view.Down, n.GetNode())
		}
	}
	for _, r := range state.GetRegions() {
		view.Views = append(view.Views, newRegionView(r, s.history.series(r.GetName(), chosen, time.Now())))
	}
	return page{Title: "Grid", Tab: "grid", Refresh: 3, View: view}, err
}

func newRegionView(r *api.RegionState, series [buckets]bucket) regionView {
	var cores, link, origin, served float64
	for _, b := range series {
		if b.samples > 0 {
			cores = max(cores, max(b.cores, b.computing+b.stalled)/b.samples)
			link = max(link, max(b.link, b.capacity)/b.samples)
			origin, served = origin+b.originBytes, served+b.servedBytes
		}
	}
	mean := func(class string, top float64, sum func(bucket) float64) layer {
		return layer{class, area(series, func(b bucket) float64 { return sum(b) / b.samples / top })}
	}
	return regionView{
		RegionState: r,
		Idle:        max(int64(r.GetCores())-int64(r.GetCoresComputing())-int64(r.GetCoresStalled()), 0),
		HitRate:     share(int64(max(served-origin, 0)), int64(served)),
		Slots: chart{grouped(int64(cores + 0.5)), []layer{
			mean("idle", cores, func(b bucket) float64 { return b.cores }),
			mean("stalled", cores, func(b bucket) float64 { return b.computing + b.stalled }),
			mean("computing", cores, func(b bucket) float64 { return b.computing }),
		}},
		Link: chart{units.Size(link).Human() + "/s", []layer{
			mean("idle", link, func(b bucket) float64 { return b.capacity }),
			mean("link", link, func(b bucket) float64 { return b.link }),
		}},
		Hit: chart{"100%", []layer{
			{"idle", area(series, func(b bucket) float64 { return min(b.servedBytes, 1) })},
			{"hit", area(series, func(b bucket) float64 { return 1 - b.originBytes/b.servedBytes })},
		}},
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
