package registry

import (
	"context"
	"slices"
	"time"

	"example.org/tess/api"
)

// AwaitFresh waits until each server has reported since a moment, or counts as down.
func (s *Service) AwaitFresh(ctx context.Context, since time.Time) error {
	return s.awaitNone(ctx, func(n *api.NodeState) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return n.Up && s.heard[n.Node.Name].at.Before(since)
	})
}

// awaitNone waits until no server is awaited.
func (s *Service) awaitNone(ctx context.Context, awaited func(*api.NodeState) bool) error {
	for slices.ContainsFunc(s.Nodes(), awaited) {
		select {
		case <-time.After(20 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
