package userapi

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
)

// Tombstones implements api.CustodyHandler.
func (svc *Service) Tombstones(ctx context.Context, req *api.TombstonesRequest) (*api.TombstonesResponse, error) {
	return poll(ctx, &svc.tombstoned, 0, req.GetHoldS(), func() (*api.TombstonesResponse, bool, error) {
		resp, err := frontend.Read(ctx, svc.front, func(r pebble.Reader) (*api.TombstonesResponse, error) {
			return queue.Tombstones(r, req.GetAfter(), frontend.LargestPage)
		})
		return resp, len(resp.GetPrefixes()) > 0, err
	})
}
