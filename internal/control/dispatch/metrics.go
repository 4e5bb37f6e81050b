package dispatch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	bound, expired prometheus.Counter
	ended          *prometheus.CounterVec
	turns          prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer) *metrics {
	with := promauto.With(registry)
	return &metrics{
		bound:   with.NewCounter(prometheus.CounterOpts{Name: "tess_dispatch_bound_total", Help: "Attempts bound by this matchmaker."}),
		expired: with.NewCounter(prometheus.CounterOpts{Name: "tess_dispatch_leases_expired_total", Help: "Leases that ran out while their pilots held attempts."}),
		ended:   with.NewCounterVec(prometheus.CounterOpts{Name: "tess_dispatch_ended_total", Help: "Attempts that ended while this matchmaker led."}, []string{"outcome"}),
		turns: with.NewHistogram(prometheus.HistogramOpts{
			Name: "tess_dispatch_turn_seconds", Help: "Length of one turn of the leader's loop.", Buckets: prometheus.ExponentialBuckets(1e-4, 4, 8),
		}),
	}
}
