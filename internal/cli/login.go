package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/spf13/cobra"
	"golang.org/x/oauth2"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/platform/auth"
)

func newLoginCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "login",
		Short: "Log in at the collaboration's identity provider",
		Long:  "Log in at the collaboration's identity provider, and save the token in client.yaml. It lasts a day; tasks outlive it.",
		Args:  cobra.NoArgs,
	}
	return onGrid(cmd, func(c *client.Client, _ []string) error {
		ctx, path := cmd.Context(), client.ConfigPath(cmd.Flag("config").Value.String())
		cfg, err := client.LoadConfig(path)
		if err != nil {
			return err
		}
		if holdsAdminToken(cfg) {
			return fmt.Errorf("%s holds an admin's token, which a login would overwrite; use the file that `tess admin config` prints", path)
		}
		login := api.NewLoginClient(c.Connect())
		provider, err := login.GetProvider(ctx, &api.GetProviderRequest{KnowsBrokered: true})
		if err != nil {
			return err
		}
		var tokens *api.ExchangeRequest
		if provider.Brokered {
			tokens, err = brokeredFlow(ctx, login, cmd.ErrOrStderr())
		} else {
			tokens, err = deviceFlow(ctx, provider, cmd.ErrOrStderr())
		}
		if err != nil {
			return fmt.Errorf("log in at %s: %w", provider.Issuer, err)
		}
		tokens.EarlierToken = cfg.Token
		issued, err := login.Exchange(ctx, tokens)
		if err != nil {
			return err
		}
		claims, err := auth.Peek(issued.Token)
		if err != nil {
			return err
		}
		cfg.Token = issued.Token
		if err := cfg.Save(path); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Logged in as %s until %s.\n", claims.Name, time.UnixMilli(claims.ExpiresMs).Format(time.DateTime))
		return nil
	})
}

const confirmPrompt = "Open %s and confirm the code %s\n"

// brokeredFlow is deviceFlow for a client with a secret, whose requests the matchmaker makes.
func brokeredFlow(ctx context.Context, login api.LoginClient, prompt io.Writer) (*api.ExchangeRequest, error) {
	const stepS = 5 // RFC 8628's default interval, and what each slow_down adds
	device, err := login.BeginDevice(ctx, new(api.BeginDeviceRequest))
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(prompt, confirmPrompt, device.Url, device.UserCode)
	intervalS := cmp.Or(max(device.IntervalS, 0), stepS)
	for begun := time.Now(); device.LifeS == 0 || time.Since(begun).Seconds() < device.LifeS; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(api.Duration(float64(intervalS))):
		}
		polled, err := login.PollDevice(ctx, &api.PollDeviceRequest{DeviceCode: device.DeviceCode})
		if err != nil || polled.Tokens != nil {
			return polled.GetTokens(), err
		}
		if polled.SlowDown {
			intervalS += stepS
		}
	}
	return nil, errors.New("the code has expired")
}

// deviceFlow has the person approve this terminal in a browser, and returns the provider's tokens.
func deviceFlow(ctx context.Context, p *api.Provider, prompt io.Writer) (*api.ExchangeRequest, error) {
	provider, err := oidc.NewProvider(ctx, p.Issuer)
	if err != nil {
		return nil, err
	}
	config := oauth2.Config{ClientID: p.ClientId, ClientSecret: p.ClientSecret, Endpoint: provider.Endpoint(), Scopes: p.AllScopes()}
	config.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	var secret []oauth2.AuthCodeOption
	if p.ClientSecret != "" { // which the library sends only with the second request
		secret = append(secret, oauth2.SetAuthURLParam("client_secret", p.ClientSecret))
	}
	device, err := config.DeviceAuth(ctx, secret...)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(prompt, confirmPrompt, cmp.Or(device.VerificationURIComplete, device.VerificationURI), device.UserCode)
	token, err := config.DeviceAccessToken(ctx, device)
	if err != nil {
		return nil, err
	}
	if idToken, ok := token.Extra("id_token").(string); ok {
		return &api.ExchangeRequest{IdToken: idToken, AccessToken: token.AccessToken}, nil
	}
	return nil, errors.New("it gave no ID token")
}
