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
// When someone looks at only a few, their pilots are asked for newer figures.
const (
	mostRefreshed = 32
	freshFor      = 2.0 // seconds
	refreshWait   = 500 * time.Millisecond
)

// AddUsage fills in what running attempts have used so far. Between leaders nothing is known.
func (s *Service) AddUsage(ctx context.Context, running []*api.Attempt) {
	used, stale := s.usage(ctx, running)
	if len(stale) > 0 && len(stale) <= mostRefreshed {
		asking, cancel := context.WithTimeout(ctx, refreshWait)
		defer cancel()
		var answered sync.WaitGroup
		for _, id := range stale {
			// The question is empty, but its answer comes with a new request. Without one the old figures do.
			answered.Go(func() { _, _ = s.peek(asking, &api.Peek{Id: id, StdoutFrom: math.MaxInt64, StderrFrom: math.MaxInt64}) })
		}
		answered.Wait()
		used, _ = s.usage(ctx, running)
	}
	for i, u := range used {
		running[i].Usage = u
	}
}

// usage returns each attempt's last figures, with its wall time brought up to now, and which are not fresh.
func (s *Service) usage(ctx context.Context, running []*api.Attempt) ([]*api.Usage, []*api.AttemptID) {
	type figures struct {
		used  []*api.Usage
		stale []*api.AttemptID
	}
	f, _ := ask(ctx, s, func(r *reconciler) figures {
		f := figures{used: make([]*api.Usage, len(running))}
		for i, at := range running {
			a := r.attempts[attemptID(at.GetId())]
			if a == nil {
				continue
			}
			f.used[i] = &api.Usage{}
			proto.Merge(f.used[i], a.usage)
			f.used[i].WallS = max(r.now-a.bound, a.usage.GetWallS())
			if f.used[i].GetWallS()-a.usage.GetWallS() > freshFor {
				f.stale = append(f.stale, at.GetId())
			}
		}
		return f
	})
	return f.used, f.stale
}
