package userapi

import (
	"context"

	"example.org/tess/api"
)

// MayMoveDestination is that of registry.Service.
func (svc *Service) MayMoveDestination(ctx context.Context, from, to *api.Destination) error {
	return svc.delivery.CheckMove(ctx, from, to)
}

// HoldDeliveries is that of registry.Service.
func (svc *Service) HoldDeliveries(ctx context.Context) (held context.Context, release func(), err error) {
	if held, err = svc.front.Log.Pin(ctx); err == nil { // the hold is this leader's alone
		release, err = svc.delivery.Hold(ctx)
	}
	return held, release, err
}

// MayLeaveDestinations is that of registry.Service.
func (svc *Service) MayLeaveDestinations(ctx context.Context, store string) error {
	return svc.delivery.CheckLeaver(ctx, store)
}
