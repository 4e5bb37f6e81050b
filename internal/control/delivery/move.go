package delivery

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/results"
)

// mostSought bounds the folders of each kind that are looked for at a destination's new url.
const mostSought = 256

// A move is a new url for a destination.
type move struct {
	*Service
	from, to *api.Destination
}

// CheckMove refuses a new url for a destination, if the folders that have only copies have not gone there, or a copy of a folder may yet be outdated.
// One that is at neither url may have been deleted by its owner, and does not count if some other has moved.
func (svc *Service) CheckMove(ctx context.Context, from, to *api.Destination) error {
	var open, sole []*queue.Delivery
	if err := svc.eachClaimed(func(d *queue.Delivery) bool {
		if here := d.GetDestination() == to.GetName(); here && !d.GetClosed() {
			open = append(open, d)
		} else if here && hasOnlyCopies(d) {
			sole = append(sole, d)
		}
		return true
	}); err != nil {
		return err
	}
	sought := slices.Concat(spread(open), spread(sole))
	missing, refusals := make([]error, len(sought)), make([]error, len(sought))
	var all sync.WaitGroup
	for i, d := range sought {
		all.Go(func() { missing[i], refusals[i] = move{svc, from, to}.check(ctx, d) })
	}
	all.Wait()
	if i := slices.IndexFunc(sought, hasOnlyCopies); i >= 0 && !slices.Contains(missing, nil) {
		return leftBehind(sought[i], missing[i])
	}
	return cmp.Or(append(refusals, ctx.Err())...)
}

func hasOnlyCopies(d *queue.Delivery) bool { return d.GetDropCopies() && d.GetJobs() > 0 }

func spread(all []*queue.Delivery) []*queue.Delivery {
	some := make([]*queue.Delivery, min(len(all), mostSought))
	for i := range some {
		some[i] = all[i*len(all)/len(some)]
	}
	return some
}

func leftBehind(d *queue.Delivery, why error) error {
	return fmt.Errorf("%s has the only copy of the outputs of task %d, and is not whole at the new url (%w): "+
		"first copy all there, hidden files too, or remove such tasks", d.To(), d.GetTask(), why)
}

// check says why a delivery's folder is not found at the new url, if so, and why that delivery forbids the move, if it does.
func (m move) check(ctx context.Context, d *queue.Delivery) (missing, refusal error) {
	try := func(order *api.DeliveryOrder) error {
		order.Folder, order.Owner = d.GetFolder()+order.GetFolder(), results.Mark(d.GetTask(), m.Front.Node.Authority().Certificate)
		_, err := m.inTurn(ctx, order.GetDestination(), nil, func(store string) error {
			_, err := m.ask(ctx, store, order, nil)
			return err
		})
		return err
	}
	missing = try(&api.DeliveryOrder{Destination: m.to})
	switch probe := "/.tess-parts/" + rand.Text(); {
	case missing != nil && !d.GetDropCopies(), try(&api.DeliveryOrder{Destination: m.from}) != nil:
	case missing != nil:
		refusal = leftBehind(d, missing)
	case d.GetClosed():
		if err := try(&api.DeliveryOrder{Destination: m.to, CopyOf: m.from}); err != nil {
			refusal = leftBehind(d, err)
		}
	case try(&api.DeliveryOrder{Destination: m.to, Folder: probe, Claim: true}) != nil, try(&api.DeliveryOrder{Destination: m.from, Folder: probe}) != nil:
		// So the two urls are not doors to one storage.
		refusal = fmt.Errorf("task %d is being delivered to %s, so the copy at the new url may lack jobs: let that end or give it up, and copy again; "+
			"or else put the old url out of the stores' reach before you copy for the last time", d.GetTask(), d.To())
	}
	return missing, refusal
}
