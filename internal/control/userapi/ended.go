package userapi

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
)

// Ended implements api.CustodyHandler.
func (svc *Service) Ended(ctx context.Context, req *api.EndedRequest) (*api.EndedResponse, error) {
	return frontend.Browse(ctx, svc.front, func(r pebble.Reader) (*api.EndedResponse, error) {
		ended, err := queue.Ended(r, req.GetJobs())
		return &api.EndedResponse{Jobs: ended}, err
	})
}
