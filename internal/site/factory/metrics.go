package factory

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.org/tess/internal/platform/auth"
)

// metrics show a factory as it was after its last cycle.
type metrics struct {
	registry                                              *prometheus.Registry
	pilots, budget                                        *prometheus.GaugeVec
	limit, wanted, problem, failures, longestWait, cycled prometheus.Gauge
}

func newMetrics(cfg *Config) *metrics {
	claims, _ := auth.Peek(cfg.invitation.GetToken())
	registry := prometheus.NewRegistry()
	gauges := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return promauto.With(registry).NewGaugeVec(prometheus.GaugeOpts{Name: "tess_factory_" + name, Help: help,
			ConstLabels: prometheus.Labels{"site": claims.GetSite(), "factory": cfg.Name}}, labels)
	}
	gauge := func(name, help string) prometheus.Gauge { return gauges(name, help).WithLabelValues() }
	return &metrics{
		registry:    registry,
		pilots:      gauges("pilots", "Pilots that count against the limits.", "state"),
		budget:      gauges("budget", "Money in this period.", "part"),
		limit:       gauge("pilots_limit", "The most pilots that the site's file allows."),
		wanted:      gauge("pilots_wanted", "More pilots for which the matchmaker has work."),
		problem:     gauge("problem", "1 while `tess grid` shows a problem of this factory's."),
		failures:    gauge("failures", "Tries that have failed since a pilot last joined."),
		longestWait: gauge("longest_wait_seconds", "Since the oldest pilot that has yet to join was asked for."),
		cycled:      gauge("cycle_timestamp_seconds", "When the last cycle ended."),
	}
}

// serve listens until stop is called, if there is an address.
func (m *metrics) serve(ctx context.Context, address string) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("serve metrics: %w", err)
	}
	server := &http.Server{Handler: promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{}), ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }()
	return func() { _ = server.Close() }, nil
}

func (m *metrics) update(f *Factory) {
	pilots := map[string]int{"pending": 0, "stuck": 0, "starting": 0, "joined": 0, "leaving": 0}
	var setAside, longest, problem float64
	for _, e := range f.Pilots {
		pilots[e.state()] += e.copies()
		setAside += e.SetAside
	}
	for state, n := range pilots {
		m.pilots.WithLabelValues(state).Set(float64(n))
	}
	if limit := f.cfg.Budget.Limit; limit != nil {
		for part, amount := range map[string]float64{"limit": *limit, "spent": f.Spent, "set_aside": setAside} {
			m.budget.WithLabelValues(part).Set(amount)
		}
	}
	for _, e := range f.coming() {
		longest = max(longest, time.Since(e.Asked).Seconds())
	}
	if cmp.Or(f.listFailure, f.problem()) != "" {
		problem = 1
	}
	m.limit.Set(float64(f.cfg.limit()))
	m.wanted.Set(float64(*cmp.Or(f.wanted, new(0))))
	m.problem.Set(problem)
	m.failures.Set(float64(f.Failures))
	m.longestWait.Set(longest)
	m.cycled.SetToCurrentTime()
}

func (e *entry) state() string {
	switch {
	case e.Doomed || e.Joined && !e.connected:
		return "leaving"
	case e.Joined:
		return "joined"
	case len(e.listed) > 0 && e.listed[0].Stuck != "":
		return "stuck"
	case e.Running.IsZero():
		return "pending"
	}
	return "starting"
}
