package registry

import (
	"context"

	"example.org/tess/internal/control/queue"
)

// Log logs a state as an older leader would, without this build's checks.
func (s *Service) Log(ctx context.Context, edit func(*State)) error {
	_, err := s.change(ctx, func(next *State) error { edit(next); return nil })
	return err
}

// Successor is the service of a new leader, which has heard nobody.
func (s *Service) Successor(q *queue.Queue) *Service { return NewService(s.machine, s.log, q) }

// Fenced is the context of a request that was made at an epoch.
func Fenced(ctx context.Context, epoch uint64) context.Context {
	return context.WithValue(ctx, fenceKey{}, epoch)
}
