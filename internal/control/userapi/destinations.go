package userapi

import (
	"context"

	"example.org/tess/api"
)

// MayMoveDestination is that of registry.Service.
func (svc *Service) MayMoveDestination(ctx context.Context, from, to *api.Destination) error {
	return svc.delivery.CheckMove(ctx, from, to)
}
