package userapi

import (
	"context"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/auth"
)

// DropCopies answers for api.CustodyHandler. A store's own directory and settings may be old, so the logged ones decide.
func (c custody) DropCopies(ctx context.Context, req *api.DropCopiesRequest) (*api.DropCopiesResponse, error) {
	if !c.Known(queue.Nights) {
		return nil, frontend.ErrUpgrading
	}
	if err := c.Log.Barrier(ctx); err != nil || len(req.GetCopies()) == 0 {
		return &api.DropCopiesResponse{}, err
	}
	directory, decision := c.Directory(), &queue.DropCopies{Store: auth.Caller(ctx).GetName()}
	for _, surplus := range req.GetCopies() {
		if !placement.Surplus(directory, decision.GetStore(), surplus.GetKeepers()) {
			return nil, record.Refuse(record.ErrTooEarly, "the copy of %s on %s is still wanted beside those on %v", surplus.GetObject(), decision.GetStore(), surplus.GetKeepers())
		}
		decision.Objects = append(decision.Objects, surplus.GetObject())
	}
	_, err := c.front.Propose(ctx, &queue.Command{Kind: &queue.Command_DropCopies{DropCopies: decision}})
	return &api.DropCopiesResponse{}, err
}
