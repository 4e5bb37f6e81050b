package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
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
		provider, err := login.GetProvider(ctx, new(api.GetProviderRequest))
		if err != nil {
			return err
		}
		tokens, err := deviceFlow(ctx, provider, cmd.ErrOrStderr())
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

// deviceFlow has the person approve this terminal in a browser, and returns the provider's tokens.
func deviceFlow(ctx context.Context, p *api.Provider, prompt io.Writer) (*api.ExchangeRequest, error) {
	provider, err := oidc.NewProvider(ctx, p.Issuer)
	if err != nil {
		return nil, err
	}
	config := oauth2.Config{ClientID: p.ClientId, ClientSecret: p.ClientSecret, Endpoint: provider.Endpoint(), Scopes: append([]string{oidc.ScopeOpenID}, p.Scopes...)}
	if p.GroupsClaim == api.WLCGGroups && !slices.Contains(p.Scopes, api.WLCGGroups) {
		config.Scopes = append(config.Scopes, api.WLCGGroups)
	}
	config.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	var secret []oauth2.AuthCodeOption
	if p.ClientSecret != "" { // which the library sends only with the second request
		secret = append(secret, oauth2.SetAuthURLParam("client_secret", p.ClientSecret))
	}
	device, err := config.DeviceAuth(ctx, secret...)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(prompt, "Open %s and confirm the code %s\n", cmp.Or(device.VerificationURIComplete, device.VerificationURI), device.UserCode)
	token, err := config.DeviceAccessToken(ctx, device)
	if err != nil {
		return nil, err
	}
	if idToken, ok := token.Extra("id_token").(string); ok {
		return &api.ExchangeRequest{IdToken: idToken, AccessToken: token.AccessToken}, nil
	}
	return nil, errors.New("it gave no ID token")
}
