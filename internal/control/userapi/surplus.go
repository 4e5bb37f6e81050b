package userapi

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/auth"
)

// DropCopies answers for api.CustodyHandler. A store's own directory and settings may be old, so the logged ones decide.
func (c custody) DropCopies(ctx context.Context, req *api.DropCopiesRequest) (*api.DropCopiesResponse, error) {
	if err := c.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	objects := req.GetObjects()
	for _, surplus := range req.GetCopies() {
		objects = append(objects, surplus.GetObject())
	}
	homes, err := c.homes(ctx, objects)
	if err != nil || len(req.GetCopies()) == 0 {
		return &api.DropCopiesResponse{Homes: homes}, err
	}
	directory, decision := c.Directory(), &queue.DropCopies{Store: auth.Caller(ctx).GetName()}
	for _, surplus := range req.GetCopies() {
		if !placement.Surplus(directory, decision.GetStore(), surplus.GetKeepers()) ||
			placement.Exiles(directory, homes[surplus.GetObject()], decision.GetStore(), surplus.GetKeepers()) {
			return nil, record.Refuse(record.ErrTooEarly, "the copy of %s on %s is still wanted beside those on %v", surplus.GetObject(), decision.GetStore(), surplus.GetKeepers())
		}
		decision.Objects = append(decision.Objects, surplus.GetObject())
	}
	_, err = c.front.Propose(ctx, &queue.Command{Kind: &queue.Command_DropCopies{DropCopies: decision}})
	return &api.DropCopiesResponse{}, err
}

func (c custody) homes(ctx context.Context, objects []string) (map[string]string, error) {
	homes := map[string]string{}
	return homes, c.front.View(ctx, func(r pebble.Reader) error {
		for _, object := range objects {
			if home, noted, err := queue.ArchivedHome(r, object); err != nil {
				return err
			} else if noted {
				homes[object] = home
				continue
			}
			job, run, err := queue.Maker(r, object)
			if record.IsRefusal(err) { // its record is gone, so it stays where it is
				continue
			} else if err != nil {
				return err
			} else if job == nil || run.GetAttempt().GetStored() != nil {
				homes[object] = placement.Home(run.GetAttempt())
			}
		}
		return nil
	})
}
