package dispatch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	bound, stocked, raced, expired, stranded, panics prometheus.Counter
	ended, ordering                                  *prometheus.CounterVec
	ordered                                          *prometheus.GaugeVec
	turns                                            prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer) *metrics {
	with := promauto.With(registry)
	return &metrics{
		bound:    with.NewCounter(prometheus.CounterOpts{Name: "tess_dispatch_bound_total", Help: "Attempts bound by this matchmaker."}),
		stocked:  with.NewCounter(prometheus.CounterOpts{Name: "tess_dispatch_stocked_total", Help: "Jobs that were logged as in a region's stock."}),
		raced:    with.NewCounter(prometheus.CounterOpts{Name: "tess_dispatch_raced_total", Help: "Attempts that were started beside a straggler."}),
		expired:  with.NewCounter(prometheus.CounterOpts{Name: "tess_dispatch_leases_expired_total", Help: "Leases that ran out while their pilots held attempts."}),
		stranded: with.NewCounter(prometheus.CounterOpts{Name: "tess_dispatch_stranded_total", Help: "Tasks whose waiting jobs the scheduler had forgotten. Any is a bug."}),
		panics:   with.NewCounter(prometheus.CounterOpts{Name: "tess_dispatch_panics_total", Help: "Panics after which the dispatcher started again. Any is a bug."}),
		ended:    with.NewCounterVec(prometheus.CounterOpts{Name: "tess_dispatch_ended_total", Help: "Attempts that ended while this matchmaker led."}, []string{"outcome"}),
		ordered:  with.NewGaugeVec(prometheus.GaugeOpts{Name: "tess_dispatch_ordered_bytes", Help: "Bytes that a region's caches have been told to fetch, and that are still to come."}, []string{"region"}),
		ordering: with.NewCounterVec(prometheus.CounterOpts{
			Name: "tess_dispatch_link_seconds_total", Help: "Time by what a region's next order waited for: caches, which have enough on order; room in them; or files worth fetching.",
		}, []string{"region", "waits_for"}),
		turns: with.NewHistogram(prometheus.HistogramOpts{
			Name: "tess_dispatch_turn_seconds", Help: "Length of one turn of the leader's loop.", Buckets: prometheus.ExponentialBuckets(1e-4, 4, 8),
		}),
	}
}
