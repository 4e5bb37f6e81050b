package matchmaker

import (
	"context"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
)

// overview answers `tess grid` and exports its checks as metrics.
type overview struct {
	log     *replica.Replica
	members *registry.Service
	// live gives the regions, the sites, and a problem if nothing commits though jobs are due to.
	live func(context.Context) (*api.GridState, error)

	leadingSince atomic.Int64 // Unix nanoseconds
}

func (o *overview) lead() { o.leadingSince.Store(time.Now().UnixNano()) }

// Grid implements api.OverviewHandler.
func (o *overview) Grid(ctx context.Context, _ *api.GridRequest) (*api.GridState, error) {
	state, problems, err := o.inspect(ctx)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	state.Problems = nil
	for _, p := range problems {
		state.Problems = append(state.Problems, p.text)
	}
	return state, nil
}

func (o *overview) inspect(ctx context.Context) (*api.GridState, []problem, error) {
	if err := o.log.Barrier(ctx); err != nil {
		return nil, nil, err
	}
	// A new leader has heard from nobody, so it gives the servers time to report before it calls one down.
	if err := o.members.AwaitReports(ctx, time.Unix(0, o.leadingSince.Load())); err != nil {
		return nil, nil, err
	}
	state, err := o.live(ctx)
	if err != nil {
		return nil, nil, err
	}
	group := o.log.Status()
	state.Leader, state.Nodes = group.Leader, o.members.Nodes()
	for _, n := range state.Nodes {
		if n.Node.Role == api.Role_ROLE_MATCHMAKER {
			n.Up = false
			for _, m := range group.Members {
				n.Up = n.Up || m.Name == n.Node.Name && m.Voter && m.Healthy
			}
		}
	}
	return state, findProblems(state, group, time.Now()), nil
}

func leaderDesc() *prometheus.Desc {
	return prometheus.NewDesc("tess_matchmaker_leader", "1 on the leading matchmaker.", nil, nil)
}

func problemsDesc() *prometheus.Desc {
	return prometheus.NewDesc("tess_grid_problems", "Problems that `tess grid --check` reports, by check. The leader exports it.", []string{"check"}, nil)
}

// Describe implements prometheus.Collector.
func (o *overview) Describe(descs chan<- *prometheus.Desc) {
	descs <- leaderDesc()
	descs <- problemsDesc()
}

// Collect implements prometheus.Collector.
func (o *overview) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
	defer cancel()
	leading := 0.0
	if _, problems, err := o.inspect(ctx); err == nil {
		leading = 1
		counts := map[check]float64{}
		for _, p := range problems {
			counts[p.check]++
		}
		for _, c := range checks() {
			metrics <- prometheus.MustNewConstMetric(problemsDesc(), prometheus.GaugeValue, counts[c], string(c))
		}
	}
	metrics <- prometheus.MustNewConstMetric(leaderDesc(), prometheus.GaugeValue, leading)
}
