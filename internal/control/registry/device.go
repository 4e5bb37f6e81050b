package registry

import (
	"context"
	"errors"

	"golang.org/x/time/rate"

	"example.org/tess/api"
	"example.org/tess/internal/platform/provider"
)

// Anybody may ask for a login, and a provider may block a client that floods it.
const beginsPerS, pollsPerS, deviceBurst = 5, 50, 100

// BeginDevice implements api.LoginHandler.
func (l *login) BeginDevice(ctx context.Context, _ *api.BeginDeviceRequest) (*api.DeviceCode, error) {
	p, provider, err := l.inTurn(ctx, l.begins)
	if err != nil {
		return nil, err
	}
	return provider.Begin(ctx, p)
}

// PollDevice implements api.LoginHandler.
func (l *login) PollDevice(ctx context.Context, req *api.PollDeviceRequest) (*api.PollDeviceResponse, error) {
	p, provider, err := l.inTurn(ctx, l.polls)
	if err != nil {
		return nil, err
	}
	return provider.Poll(ctx, p, req.GetDeviceCode())
}

// inTurn is discover, once a limiter allows one more request.
func (l *login) inTurn(ctx context.Context, limiter *rate.Limiter) (*api.Provider, *provider.Provider, error) {
	waiting, cancel := context.WithTimeout(ctx, providerTimeout)
	defer cancel()
	if limiter.Wait(waiting) != nil {
		return nil, nil, unavailable(errors.New("too many are logging in at once"))
	}
	return l.discover(ctx)
}
