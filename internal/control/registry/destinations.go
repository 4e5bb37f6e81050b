package registry

import (
	"fmt"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// formerDestinations returns the places that destinations have had, and no longer have: urls and, for a folder, stores.
// Only copies may still lie at any of them, and a name that is gone may still have deliveries.
func formerDestinations(before, after *api.Directory) []*api.Destination {
	place := func(to *api.Destination) string {
		if !path.IsAbs(to.GetUrl()) {
			return fmt.Sprintf("%q %q", to.GetName(), to.GetUrl())
		}
		return fmt.Sprintf("%q %q %q", to.GetName(), to.GetUrl(), slices.Sorted(slices.Values(to.GetStores())))
	}
	seen := map[string]bool{}
	return slices.DeleteFunc(slices.Concat(before.GetLayout().GetDestinations(), before.GetFormerDestinations()), func(was *api.Destination) bool {
		now, key := after.Destination(was.GetName()), place(was)
		defer func() { seen[key] = true }()
		return now != nil && place(now) == key || seen[key]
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
