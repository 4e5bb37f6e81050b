package userapi

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
)

// SetHash implements api.CustodyHandler.
func (svc *Service) SetHash(ctx context.Context, req *api.SetHashRequest) (*api.SetHashResponse, error) {
	if len(req.GetHash()) != 32 {
		return nil, invalid("a BLAKE3 hash has 32 bytes, not %d", len(req.GetHash()))
	}
	if err := svc.checkFirstRead(ctx, req); err != nil {
		return nil, err
	}
	result, err := svc.proposeCatalog(ctx, &catalog.Command{Kind: &catalog.Command_SetHash{SetHash: req}})
	return &api.SetHashResponse{Hash: result.Hash}, err
}

// Tombstones implements api.CustodyHandler.
func (svc *Service) Tombstones(ctx context.Context, req *api.TombstonesRequest) (*api.TombstonesResponse, error) {
	return poll(ctx, &svc.tombstoned, 0, req.GetHoldS(), func() (*api.TombstonesResponse, bool, error) {
		resp, err := read(ctx, svc, func(r pebble.Reader) (*api.TombstonesResponse, error) {
			return queue.Tombstones(r, req.GetAfter(), largestPage)
		})
		return resp, len(resp.GetPrefixes()) > 0, err
	})
}
