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

// whileMovable calls change once the destinations that a layout moves have been checked, and holds their deliveries up meanwhile.
// The check comes before the change, and not within it, since it waits for storage outside the grid.
func (s *Service) whileMovable(ctx context.Context, next *api.Layout, change func(context.Context) error) error {
	state, err := s.latest(ctx)
	if err != nil {
		return err
	}
	d := state.GetDirectory()
	moved := slices.DeleteFunc(slices.Clone(next.GetDestinations()), func(to *api.Destination) bool { return !isMove(d, d.Destination(to.GetName()), to) })
	if len(moved) == 0 || s.MayMoveDestination == nil {
		return change(ctx)
	}
	ctx, release, err := s.HoldDeliveries(ctx)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	defer release()
	for _, to := range moved {
		if err := s.MayMoveDestination(ctx, d.Destination(to.GetName()), to); err != nil {
			return connect.NewError(connect.CodeFailedPrecondition, err)
		}
	}
	return change(context.WithoutCancel(ctx)) // or the hold could end before it is logged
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
