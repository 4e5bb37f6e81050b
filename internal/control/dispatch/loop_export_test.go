package dispatch

import (
	"context"
	"sync/atomic"
)

// CountRemovals has the next generations count the pilots that they take from their schedulers.
func (s *Service) CountRemovals(removals *atomic.Int64) {
	s.newReconciler = func(ctx context.Context, cfg Config, m *metrics) (*reconciler, error) {
		r, err := newReconciler(ctx, cfg, m)
		r.sched = removalCounter{r.sched, removals}
		return r, err
	}
}

type removalCounter struct {
	fleetScheduler
	removals *atomic.Int64
}

func (c removalCounter) RemovePilot(id uint64) {
	c.removals.Add(1)
	c.fleetScheduler.RemovePilot(id)
}

// InTurn has the loop call fn, and waits for that.
func (s *Service) InTurn(ctx context.Context, fn func()) {
	_, _ = ask(ctx, s, func(*reconciler) bool { fn(); return true })
}

// WaitingAnswers counts those that no relay has pulled.
func (s *Service) WaitingAnswers(ctx context.Context) int {
	n, _ := ask(ctx, s, func(r *reconciler) (n int) {
		for _, rel := range r.relays {
			n += len(rel.newest)
		}
		return n
	})
	return n
}
