package userapi

import (
	"context"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/auth"
)

// Unreserve implements api.TasksHandler.
func (svc *Service) Unreserve(ctx context.Context, req *api.UnreserveRequest) (*api.UnreserveResponse, error) {
	if len(req.GetObject()) > frontend.MaxKey {
		return nil, invalid("%.40q is not an upload", req.GetObject())
	}
	return &api.UnreserveResponse{}, svc.front.Abandon(ctx, &queue.Keep{User: auth.Caller(ctx).GetName(), Object: req.GetObject()})
}
