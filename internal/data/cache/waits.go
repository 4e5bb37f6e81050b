package cache

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// What the cache's part of the link waits for, and what a run does before its first bytes.
const (
	forOrders = "orders" // nothing is asked of it
	forPeers  = "peers"  // runs are asking the region's other caches
	forSource = "source" // all runs have been asked for
	forWindow = "window" // others wait for their turn
)

// waits counts why a link is not full. It is guarded by link.mu.
type waits struct {
	since   time.Time
	seconds *prometheus.CounterVec
	steps   *prometheus.SummaryVec

	sums *api.FetchWaits
}

func newWaits() waits {
	return waits{
		since: time.Now(), sums: new(api.FetchWaits),
		seconds: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tess_cache_link_seconds_total", Help: "Time by what this cache's fetching waited for: orders, peers, source or window.",
		}, []string{"waits_for"}),
		steps: prometheus.NewSummaryVec(prometheus.SummaryOpts{
			Name: "tess_cache_reply_seconds", Help: "A fetch's time from its turn to its first bytes, by step: cap, readying, way_out, route, and way_in, which includes the server's.",
		}, []string{"step"}),
	}
}

// enter counts the time since the last call.
func (w *waits) enter(waitedFor string) {
	took := time.Since(w.since)
	w.since = w.since.Add(took)
	w.seconds.WithLabelValues(waitedFor).Add(took.Seconds())
}

func (w *waits) replied(p reply, route, queued time.Duration) {
	note := func(step string, took time.Duration) { w.steps.WithLabelValues(step).Observe(took.Seconds()) }
	if w.sums.CappedS += p.capped.Seconds(); p.ofOrigin {
		w.sums.OfOrigins, w.sums.OriginsQueuedS = w.sums.OfOrigins+1, w.sums.OriginsQueuedS+queued.Seconds()
	} else {
		w.sums.OfOthers, w.sums.OthersQueuedS = w.sums.OfOthers+1, w.sums.OthersQueuedS+queued.Seconds()
	}
	note("cap", p.capped)
	note("readying", p.readying)
	note("way_out", p.roundTrip-route-queued)
	note("route", route)
	note("way_in", queued)
}

// held returns how long fetches have waited for the cap, and in queues beyond it.
func (l *link) held() *api.FetchWaits {
	l.mu.Lock()
	defer l.mu.Unlock()
	return proto.CloneOf(l.waits.sums)
}

func (l *link) waitsFor() string {
	switch {
	case len(l.urgent.waiting)+len(l.staging.waiting) > 0:
		return forWindow
	case l.urgent.queued+l.staging.queued > 0:
		return forPeers
	case l.inFlight()+l.urgent.lent+l.staging.lent > 0:
		return forSource
	}
	return forOrders
}
