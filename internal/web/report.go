package web

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

type reportPage struct {
	*api.Hours
	From, To string // as typed
	Causes   []*api.Spent
	Verdict  string
	Chart    chart
}

// Period is in the form that the boxes take.
func (p reportPage) Period() string {
	return fmt.Sprintf("from %s UTC to %s UTC", units.Moment(p.GetFromMs()), units.Moment(p.GetToMs()))
}

func reportView(ctx context.Context, v visit) (page, error) {
	view, p := reportPage{From: v.query.Get("from"), To: v.query.Get("to")}, page{Title: "Report", Tab: "report"}
	var from, to units.Moment
	if err := errors.Join(from.SetIfAny(view.From), to.SetIfAny(view.To)); err != nil {
		return p, connect.NewError(connect.CodeInvalidArgument, err)
	}
	h, err := v.Accounts.Report(ctx, &api.HoursRequest{FromMs: int64(from), ToMs: int64(to)})
	if view.Hours = h; len(h.GetColumns()) == buckets {
		view.Causes = api.Notable(h.GetCauses(), h.GetTakenS())
		view.Verdict = h.Verdict(func(s float64) string { return units.Duration(api.Duration(s)).Human() })
		view.Chart = hoursChart(h, view.Causes)
	}
	p.View = view
	return p, err
}

// hoursChart stacks the cores by cause, with those that ran at the bottom.
func hoursChart(h *api.Hours, causes []*api.Spent) chart {
	order := []string{"running"}
	for _, c := range causes {
		if c.GetCause() != order[0] {
			order = append(order, c.GetCause())
		}
	}
	var top float64
	var texts [buckets]string
	stacks := make([][buckets]bucket, len(order))
	for i, column := range h.GetColumns() {
		var sum float64
		var words []string
		for k, cause := range order {
			if cores := column.GetCores()[cause]; cores >= 0.05 {
				sum, words = sum+cores, append(words, fmt.Sprintf("%.1f %s", cores, cause))
			}
			stacks[k][i].Cores = sum
		}
		top, texts[i] = max(top, sum), strings.Join(words, ", ")
	}
	c := chart{Top: grouped(int64(top + 0.5)), Figures: strings.Join(texts[:], "|"), axis: axis{time.UnixMilli(h.GetFromMs()).UTC(), api.Duration(h.GetTakenS() / buckets)}}
	for k := len(order) - 1; k >= 0; k-- {
		c.Layers = append(c.Layers, layer{"cause-" + order[k], area(stacks[k], func(b bucket) float64 { return b.Cores / top })})
	}
	return c
}
