package registry

import (
	"context"
	"fmt"
	"path"
	"slices"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// checkMoves comes before a change, and not within it, since it waits for storage outside the grid.
func (s *Service) checkMoves(ctx context.Context, next *api.Layout) error {
	state, err := s.latest(ctx)
	for _, to := range next.GetDestinations() {
		if from := state.GetDirectory().Destination(to.GetName()); err == nil && isMove(state.GetDirectory(), from, to) && s.MayMoveDestination != nil {
			if err := s.MayMoveDestination(ctx, from, to); err != nil {
				return connect.NewError(connect.CodeFailedPrecondition, err)
			}
		}
	}
	return err
}

// isMove counts a path that a store is no longer to use, since it may be another disk for the other stores.
func isMove(d *api.Directory, from, to *api.Destination) bool {
	return from.GetUrl() != to.GetUrl() || path.IsAbs(to.GetUrl()) && slices.ContainsFunc(d.Servers(api.Role_ROLE_STORE, ""), func(n *api.Node) bool {
		return from.ReachedBy(n.GetName()) && !to.ReachedBy(n.GetName())
	})
}

// keepsOnlyCopies refuses a change after which no store that stays could read a destination that some task drops its copies to.
func (s *Service) keepsOnlyCopies(before, after *api.Directory, leaving string) error {
	stranded := map[string]bool{}
	for _, to := range before.GetLayout().GetDestinations() {
		if name := to.GetName(); !reaches(after, name, leaving) && (leaving != "" && to.ReachedBy(leaving) || after.Destination(name) == nil || reaches(before, name, "")) {
			stranded[name] = true
		}
	}
	if len(stranded) == 0 {
		return nil
	}
	return s.log.View(func(r pebble.Reader) error {
		return queue.List(r, "", 0, func(task uint64, p *queue.Progress) (bool, error) {
			if p.GetDeliveries() == 0 || p.GetRetryOf() != 0 {
				return true, nil
			}
			v, err := queue.Read(r, task)
			if err != nil {
				return false, err
			}
			if d := v.Info.GetDelivery(); d.GetDropCopies() && stranded[d.GetDestination()] {
				if s, err := queue.Status(r, task, p); err != nil || queue.HasEnded(s) && s.GetCommitted() == 0 {
					return true, err
				}
				return false, fmt.Errorf("%s has the only copy of the outputs of task %d, and no store would be left to read it: "+
					"keep that destination's name, with a store that stays, or first remove such tasks", d.To(), task)
			}
			return true, nil
		})
	})
}

func reaches(d *api.Directory, destination, leaving string) bool {
	to := d.Destination(destination)
	return to != nil && slices.ContainsFunc(d.Servers(api.Role_ROLE_STORE, ""), func(n *api.Node) bool {
		return to.ReachedBy(n.GetName()) && !n.GetDraining() && n.GetName() != leaving
	})
}
