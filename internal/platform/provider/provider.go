// Package provider talks to a collaboration's OpenID provider, for `tess login` and for the leader, which does so where there is a secret.
//
// A login is the device flow of RFC 8628. Begin gets a code for the person to confirm in a browser, and Poll asks whether they have.
// Nothing is kept between the two, so a login outlasts a change of leader: what Poll needs travels in the device code.
//
// Every error is of Connect's. Unavailable means that the same call may yet work, and FailedPrecondition that it will not. None holds the secret.
package provider

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"example.org/tess/api"
)

// Provider is safe for concurrent use. It caches the provider's keys.
type Provider struct {
	*oidc.Provider
	client *http.Client
	pkce   bool
	basic  atomic.Bool // whether to try the secret in a header before trying it in the form
}

// Discover reads a provider's description of itself.
func Discover(ctx context.Context, client *http.Client, issuer string) (*Provider, error) {
	found, err := oidc.NewProvider(oidc.ClientContext(ctx, client), issuer)
	if other, ok := errors.AsType[*oidc.IssuerMismatchError](err); ok {
		return nil, refused(fmt.Errorf("the provider calls itself %q, and login.issuer in the grid's layout is %q; an admin must make that the same, to the last slash", other.Discovered, issuer))
	} else if err != nil {
		return nil, silent(err)
	}
	var offers struct {
		Challenges []string `json:"code_challenge_methods_supported"`
		Methods    []string `json:"token_endpoint_auth_methods_supported"`
	}
	if err := found.Claims(&offers); err != nil {
		return nil, refused(fmt.Errorf("read the provider's description: %w", err))
	}
	p := &Provider{Provider: found, client: client, pkce: slices.Contains(offers.Challenges, "S256")}
	p.basic.Store(slices.Contains(offers.Methods, "client_secret_basic") && !slices.Contains(offers.Methods, "client_secret_post"))
	return p, nil
}

// verifierMark ends the PKCE verifier with which a device code may begin. Neither a verifier nor a provider's code can hold it.
const verifierMark = "\n"

// Begin starts a login.
func (p *Provider) Begin(ctx context.Context, c *api.Provider) (*api.DeviceCode, error) {
	config := oauth2.Config{ClientID: c.GetClientId(), Endpoint: p.Endpoint(), Scopes: c.AllScopes()}
	if config.Endpoint.DeviceAuthURL == "" {
		return nil, refused(errors.New("the provider does not offer the device flow"))
	}
	var carried string
	var challenge []oauth2.AuthCodeOption
	if p.pkce {
		verifier := oauth2.GenerateVerifier()
		carried, challenge = verifier+verifierMark, []oauth2.AuthCodeOption{oauth2.S256ChallengeOption(verifier)}
	}
	device, err := authenticated(p, c, func(basic bool) (*oauth2.DeviceAuthResponse, error) {
		client, options := *p.client, slices.Clone(challenge)
		if basic { // the library leaves this request's authentication to its caller
			client.Transport = basicAuth{c, cmp.Or(client.Transport, http.DefaultTransport)}
		} else if c.GetClientSecret() != "" {
			options = append(options, oauth2.SetAuthURLParam("client_secret", c.GetClientSecret()))
		}
		return config.DeviceAuth(oidc.ClientContext(ctx, &client), options...)
	})
	if err != nil {
		return nil, failure(c, err)
	}
	code := &api.DeviceCode{DeviceCode: carried + device.DeviceCode, UserCode: device.UserCode,
		Url: cmp.Or(device.VerificationURIComplete, device.VerificationURI), IntervalS: device.Interval}
	if !device.Expiry.IsZero() {
		code.LifeS = time.Until(device.Expiry).Seconds()
	}
	return code, nil
}

// Poll asks once about a device code that Begin gave.
func (p *Provider) Poll(ctx context.Context, c *api.Provider, code string) (*api.PollDeviceResponse, error) {
	form := url.Values{"grant_type": {"urn:ietf:params:oauth:grant-type:device_code"}, "device_code": {code}}
	if verifier, code, ok := strings.Cut(code, verifierMark); ok {
		form.Set("code_verifier", verifier)
		form.Set("device_code", code)
	}
	token, err := authenticated(p, c, func(basic bool) (*oauth2.Token, error) {
		config := clientcredentials.Config{ // which makes one request, of any grant type
			ClientID: c.GetClientId(), ClientSecret: c.GetClientSecret(), TokenURL: p.Endpoint().TokenURL, Scopes: c.AllScopes(),
			AuthStyle: oauth2.AuthStyleInParams, EndpointParams: form,
		}
		if basic {
			config.AuthStyle = oauth2.AuthStyleInHeader
		}
		return config.Token(oidc.ClientContext(ctx, p.client))
	})
	if said, ok := errors.AsType[*oauth2.RetrieveError](err); ok && (said.ErrorCode == "authorization_pending" || said.ErrorCode == "slow_down") {
		return &api.PollDeviceResponse{SlowDown: said.ErrorCode == "slow_down"}, nil
	} else if err != nil {
		return nil, failure(c, err)
	}
	idToken, _ := token.Extra("id_token").(string)
	if idToken == "" {
		return nil, refused(errors.New("it gave no ID token"))
	}
	return &api.PollDeviceResponse{Tokens: &api.ExchangeRequest{IdToken: idToken, AccessToken: token.AccessToken}}, nil
}

// authenticated makes a request with the secret in the place that last worked, and if the client is rejected, in the other.
// A provider lists the places that it knows, but may hold each client to the one with which it was registered.
// The library's own probe would repeat every poll that is still pending, which providers answer with slow_down.
func authenticated[T any](p *Provider, c *api.Provider, request func(basic bool) (T, error)) (T, error) {
	if c.GetClientSecret() == "" {
		return request(false)
	}
	basic := p.basic.Load()
	answer, err := request(basic)
	if rejectsClient(err) {
		if answer, err = request(!basic); !rejectsClient(err) {
			p.basic.Store(!basic)
		}
	}
	return answer, err
}

func rejectsClient(err error) bool {
	said, ok := errors.AsType[*oauth2.RetrieveError](err)
	return ok && (said.ErrorCode == "invalid_client" || said.Response.StatusCode == http.StatusUnauthorized && said.ErrorCode != "authorization_pending")
}

// basicAuth sends the secret as RFC 6749 says, escaped as in a form.
type basicAuth struct {
	client *api.Provider
	next   http.RoundTripper
}

func (b basicAuth) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Response == nil { // and not to where a redirect leads
		req = req.Clone(req.Context())
		req.SetBasicAuth(url.QueryEscape(b.client.GetClientId()), url.QueryEscape(b.client.GetClientSecret()))
	}
	return b.next.RoundTrip(req)
}

// failure words an error for a caller who must not learn the secret, even if the provider repeats the request in its answer.
func failure(c *api.Provider, err error) error {
	said, ok := errors.AsType[*oauth2.RetrieveError](err)
	if !ok {
		return silent(err)
	}
	status := said.Response.StatusCode
	if status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout {
		return silent(errors.New(http.StatusText(status)))
	}
	why := said.ErrorCode
	if d := said.ErrorDescription; d != "" && !repeats(d, c) {
		why += ": " + d
	}
	return refused(fmt.Errorf("the provider answered %d %q", status, why))
}

// repeats reports whether a text may hold the secret, in any form in which it is sent.
func repeats(text string, c *api.Provider) bool {
	secret, escaped := c.GetClientSecret(), url.QueryEscape(c.GetClientSecret())
	header := base64.RawStdEncoding.EncodeToString([]byte(url.QueryEscape(c.GetClientId()) + ":" + escaped))
	return secret != "" && slices.ContainsFunc([]string{secret, escaped, header, "client_secret"}, func(form string) bool { return strings.Contains(text, form) })
}

func silent(err error) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the login provider does not answer: %w", err))
}

func refused(err error) error { return connect.NewError(connect.CodeFailedPrecondition, err) }
