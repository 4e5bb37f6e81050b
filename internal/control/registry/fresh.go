package registry

import (
	"context"
	"slices"
	"time"

	"example.org/tess/api"
)

// AwaitFresh waits until each server has reported since a moment, or counts as down.
func (s *Service) AwaitFresh(ctx context.Context, since time.Time) error {
	stale := func(n *api.NodeState) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return n.Up && s.heard[n.Node.Name].at.Before(since)
	}
	for slices.ContainsFunc(s.Nodes(), stale) {
		select {
		case <-time.After(20 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
