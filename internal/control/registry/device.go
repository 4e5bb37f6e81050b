package registry

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"
	"golang.org/x/time/rate"

	"example.org/tess/api"
)

// Anybody may ask for a login, and a provider may block a client that floods it.
const beginsPerS, pollsPerS, deviceBurst = 5, 50, 100

// BeginDevice implements api.LoginHandler.
func (l *login) BeginDevice(ctx context.Context, _ *api.BeginDeviceRequest) (*api.DeviceCode, error) {
	p, provider, err := l.inTurn(ctx, l.begins)
	if err != nil {
		return nil, err
	}
	config := oauth2.Config{ClientID: p.ClientId, Endpoint: provider.Endpoint(), Scopes: p.AllScopes()}
	device, err := config.DeviceAuth(oidc.ClientContext(ctx, l.client), oauth2.SetAuthURLParam("client_secret", p.ClientSecret))
	if err != nil {
		return nil, providerError(p, err)
	}
	code := &api.DeviceCode{DeviceCode: device.DeviceCode, UserCode: device.UserCode, Url: device.VerificationURI, IntervalS: device.Interval}
	if device.VerificationURIComplete != "" {
		code.Url = device.VerificationURIComplete
	}
	if !device.Expiry.IsZero() {
		code.LifeS = time.Until(device.Expiry).Seconds()
	}
	return code, nil
}

// PollDevice implements api.LoginHandler. It asks once and keeps nothing, so a login outlasts a change of leader.
func (l *login) PollDevice(ctx context.Context, req *api.PollDeviceRequest) (*api.PollDeviceResponse, error) {
	p, provider, err := l.inTurn(ctx, l.polls)
	if err != nil {
		return nil, err
	}
	config := clientcredentials.Config{ // which makes one request, of any grant type
		ClientID: p.ClientId, ClientSecret: p.ClientSecret, TokenURL: provider.Endpoint().TokenURL, Scopes: p.AllScopes(), AuthStyle: oauth2.AuthStyleInParams,
		EndpointParams: map[string][]string{"grant_type": {"urn:ietf:params:oauth:grant-type:device_code"}, "device_code": {req.GetDeviceCode()}},
	}
	token, err := config.Token(oidc.ClientContext(ctx, l.client))
	if said, ok := errors.AsType[*oauth2.RetrieveError](err); ok && (said.ErrorCode == "authorization_pending" || said.ErrorCode == "slow_down") {
		return &api.PollDeviceResponse{SlowDown: said.ErrorCode == "slow_down"}, nil
	} else if err != nil {
		return nil, providerError(p, err)
	}
	idToken, _ := token.Extra("id_token").(string)
	if idToken == "" {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("it gave no ID token"))
	}
	return &api.PollDeviceResponse{Tokens: &api.ExchangeRequest{IdToken: idToken, AccessToken: token.AccessToken}}, nil
}

// inTurn is discover, once a limiter allows one more request.
func (l *login) inTurn(ctx context.Context, limiter *rate.Limiter) (*api.Provider, *oidc.Provider, error) {
	waiting, cancel := context.WithTimeout(ctx, providerTimeout)
	defer cancel()
	if limiter.Wait(waiting) != nil {
		return nil, nil, unavailable(errors.New("too many are logging in at once"))
	}
	return l.discover(ctx)
}

// providerError words a provider's failure for a caller who must not learn the secret, even if the provider repeats the request in its answer.
func providerError(p *api.Provider, err error) error {
	said, ok := errors.AsType[*oauth2.RetrieveError](err)
	if !ok {
		return silentProvider(err)
	}
	if status := said.Response.StatusCode; status >= http.StatusInternalServerError || status == http.StatusTooManyRequests {
		return silentProvider(errors.New(http.StatusText(status)))
	}
	why := said.ErrorCode
	if d := said.ErrorDescription; d != "" && !strings.Contains(d, p.ClientSecret) && !strings.Contains(d, "client_secret") {
		why += ": " + d
	}
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the provider answered %d %q", said.Response.StatusCode, why))
}
