package delivery

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/data/placement"
)

var errUnheard = errors.New("does not answer")

// markTop has a store mark the top of a destination at which it has seen no mark, unless that may be an empty mount point.
func (svc *Service) markTop(ctx context.Context, to *api.Destination, store string) error {
	probe := rand.Text()
	var others []string
	live := svc.liveStores()
	for _, n := range svc.Front.Directory().Servers(api.Role_ROLE_STORE, "") {
		if n.GetName() != store && !hasAnotherThere(svc.Front.Directory().GetLayout(), to, n.GetName()) {
			others = append(others, n.GetName())
		}
	}
	var delivered bool
	if err := svc.eachClaimed(func(d *queue.Delivery) bool {
		delivered = d.GetDestination() == to.GetName()
		return !delivered
	}); err != nil {
		return err
	}
	return survey(to, delivered, store, others, func(store string, step api.Survey_Step) (*api.TopView, error) {
		if !placement.Among(live, &api.Node{Name: store}) {
			return nil, fmt.Errorf("%s %w", store, errUnheard)
		}
		result, err := svc.ask(ctx, store, &api.DeliveryOrder{Destination: to, Survey: &api.Survey{Step: step, Probe: probe}}, nil)
		if result == nil {
			return nil, fmt.Errorf("%s %w", store, errUnheard)
		}
		return result.GetTop(), err
	})
}

// eachClaimed calls more with the deliveries that have marked their folders, newest first, until it returns false.
func (svc *Service) eachClaimed(more func(*queue.Delivery) bool) error {
	return svc.Front.Log.View(func(r pebble.Reader) error {
		return queue.List(r, "", 0, func(task uint64, p *queue.Progress) (bool, error) {
			if p.GetDeliveries() == 0 {
				return true, nil
			}
			all, err := queue.Deliveries(r, task)
			return !slices.ContainsFunc(all, func(d *queue.Delivery) bool { return d.GetClaimed() && !more(d) }), err
		})
	})
}

// hasAnotherThere reports whether a destination's path is, for a store, that of another destination only, as when two sites name their disks alike.
func hasAnotherThere(l *api.Layout, to *api.Destination, store string) bool {
	return !to.ReachedBy(store) && slices.ContainsFunc(l.GetDestinations(), func(other *api.Destination) bool {
		return other.ReachedBy(store) && path.Clean(other.GetUrl()) == path.Clean(to.GetUrl()) &&
			!slices.ContainsFunc(to.GetStores(), other.ReachedBy) // a store that reaches both shows that they are one folder
	})
}

// survey makes the mark only if no store has ever seen one, and most of those that have a folder at that path see this store's.
// A store that may not use the destination may well have some other folder there, so it counts only against one that is empty.
// delivered says that the log has deliveries to the destination, which a release without marks may have made.
func survey(to *api.Destination, delivered bool, store string, others []string, ask func(store string, step api.Survey_Step) (*api.TopView, error)) error {
	doubt := func(why string) error {
		return fmt.Errorf("%s: %s %s, as if its disk were not mounted: mount it, or if it is the right folder, make the file %s in it", store, to.GetUrl(), why, api.TopMark)
	}
	const lost = "lacks the mark that it has had"
	own, err := ask(store, api.Survey_STEP_LOOK)
	if err != nil {
		return err
	} else if own.GetWasMarked() {
		return doubt(lost)
	}
	views, failures := make([]*api.TopView, len(others)), make([]error, len(others))
	look := func() {
		var all sync.WaitGroup
		for i, other := range others {
			all.Go(func() { views[i], failures[i] = ask(other, api.Survey_STEP_LOOK) }) // one that has no such folder has no say
		}
		all.Wait()
	}
	if look(); len(only(views, (*api.TopView).GetWasMarked)) > 0 {
		return doubt(lost)
	} else if delivered && !own.GetHasFolders() && !own.GetMoved() && len(only(views, (*api.TopView).GetMoved)) == 0 {
		return doubt("has none of the folders that have been delivered to " + to.GetName())
	} else if _, err := ask(store, api.Survey_STEP_PUT); err != nil {
		return doubt(fmt.Sprintf("cannot be marked (%v)", err))
	}
	look()
	agree, differ := 1, []string(nil)
	for i, view := range views {
		if view.GetProbed() {
			agree++
		} else if view != nil && (to.ReachedBy(others[i]) || !own.GetUsed()) {
			differ = append(differ, others[i])
		}
	}
	for i, other := range others {
		if agree == 1 && !own.GetUsed() && to.ReachedBy(other) && errors.Is(failures[i], errUnheard) {
			differ = append(differ, other+" (which does not answer)")
		}
	}
	if agree <= len(differ) {
		_, _ = ask(store, api.Survey_STEP_DISCARD) // one that is left does no harm
		return doubt("is not seen by " + strings.Join(differ, ", "))
	}
	_, err = ask(store, api.Survey_STEP_CONFIRM)
	look() // so that all remember it
	return err
}
