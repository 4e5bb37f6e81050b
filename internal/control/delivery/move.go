package delivery

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/results"
)

// mostSought bounds the folders that are looked for at a destination's new url.
const mostSought = 256

// CheckMove refuses a new url for a destination, if the folders that have only copies have not gone there.
// One that is at neither url may have been deleted by its owner, and does not count if some other has moved.
func (svc *Service) CheckMove(ctx context.Context, from, to *api.Destination) error {
	var sole []*queue.Delivery
	if err := svc.eachClaimed(func(d *queue.Delivery) bool {
		if d.GetDestination() == to.GetName() && d.GetDropCopies() && d.GetJobs() > 0 {
			sole = append(sole, d)
		}
		return true
	}); err != nil || len(sole) == 0 {
		return err
	}
	type finding struct {
		*queue.Delivery
		missing    error
		leftBehind bool
	}
	found := make([]finding, min(len(sole), mostSought))
	var all sync.WaitGroup
	for i := range found {
		all.Go(func() {
			d := sole[i*len(sole)/len(found)]
			missing := svc.seeMark(ctx, to, d)
			found[i] = finding{d, missing, missing != nil && svc.seeMark(ctx, from, d) == nil}
		})
	}
	all.Wait()
	i := slices.IndexFunc(found, func(f finding) bool { return f.leftBehind })
	if i < 0 && slices.ContainsFunc(found, func(f finding) bool { return f.missing == nil }) {
		return ctx.Err()
	}
	f := found[max(i, 0)]
	return fmt.Errorf("%s has the only copy of the outputs of task %d, and is not found at the new url (%w): "+
		"first copy all there, hidden files too, or remove such tasks", f.To(), f.GetTask(), f.missing)
}

// seeMark returns nil if some store finds a delivery's folder at a destination.
func (svc *Service) seeMark(ctx context.Context, at *api.Destination, d *queue.Delivery) error {
	order := &api.DeliveryOrder{Destination: at, Folder: d.GetFolder(), Owner: results.Mark(d.GetTask(), svc.Front.Node.Authority().Certificate)}
	_, err := svc.inTurn(ctx, at, nil, func(store string) error {
		_, err := svc.ask(ctx, store, order, nil)
		return err
	})
	return err
}
