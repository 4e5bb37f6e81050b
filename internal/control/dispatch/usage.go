package dispatch

import (
	"context"
	"math"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// A pilot tells what its attempts have used with each request, at least every third of a lease.
// When someone looks at those of only a few pilots, these are asked for newer figures.
const (
	mostRefreshed = 32
	freshFor      = 2 * time.Second
	refreshWait   = 500 * time.Millisecond
)

// AddUsage fills in what running attempts have used so far. Between leaders nothing is known.
func (s *Service) AddUsage(ctx context.Context, running []*api.Attempt) {
	for a, held := range s.Held(ctx, running, freshFor) {
		a.Usage = held.GetUsage()
	}
}

// Held returns the usage and pace of running attempts. It tries to have them no older than fresh.
func (s *Service) Held(ctx context.Context, running []*api.Attempt, fresh time.Duration) map[*api.Attempt]*api.Held {
	held, stale := s.held(ctx, running, fresh)
	if len(stale) > 0 && len(stale) <= mostRefreshed {
		asking, cancel := context.WithTimeout(ctx, refreshWait)
		defer cancel()
		var answered sync.WaitGroup
		for _, id := range stale {
			// The question is empty, but its answer comes with a new request. Without one the old figures do.
			answered.Go(func() { _, _ = s.peek(asking, &api.Peek{Id: id, StdoutFrom: math.MaxInt64, StderrFrom: math.MaxInt64}) })
		}
		answered.Wait()
		held, _ = s.held(ctx, running, fresh)
	}
	return held
}

// held returns each attempt's last figures, with its wall time brought up to now, and an attempt of each pilot whose figures are not fresh.
func (s *Service) held(ctx context.Context, running []*api.Attempt, fresh time.Duration) (map[*api.Attempt]*api.Held, map[*pilot]*api.AttemptID) {
	type figures struct {
		held  map[*api.Attempt]*api.Held
		stale map[*pilot]*api.AttemptID
	}
	f, _ := ask(ctx, s, func(r *reconciler) figures {
		f := figures{make(map[*api.Attempt]*api.Held, len(running)), map[*pilot]*api.AttemptID{}}
		for _, at := range running {
			a := r.attempts[attemptID(at.GetId())]
			if a == nil {
				continue
			}
			held := &api.Held{Usage: &api.Usage{}}
			proto.Merge(held.GetUsage(), a.usage)
			for _, h := range a.pilot.request.GetHeld() {
				if a.usage != nil && h.GetUsage() == a.usage {
					held.Pace = h.GetPace()
				}
			}
			f.held[at], held.Usage.WallS = held, max(r.now-a.bound, a.usage.GetWallS())
			if r.now-max(a.pilot.asked, a.bound) > fresh.Seconds() && !a.pilot.expired && a.pilot.hungUp == 0 {
				f.stale[a.pilot] = at.GetId()
			}
		}
		return f
	})
	return f.held, f.stale
}
