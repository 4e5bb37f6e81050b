package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/provider"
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
		settings, err := login.GetProvider(ctx, &api.GetProviderRequest{KnowsBrokered: true})
		if err != nil {
			return err
		}
		var via deviceService = login
		if !settings.Brokered {
			via = &publicClient{settings: settings}
		}
		tokens, err := deviceFlow(ctx, via, cmd.ErrOrStderr())
		if err != nil {
			return fmt.Errorf("log in at %s: %w", settings.Issuer, err)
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

// A deviceService makes the device flow's two requests. The leader is one, for a client with a secret.
type deviceService interface {
	BeginDevice(context.Context, *api.BeginDeviceRequest) (*api.DeviceCode, error)
	PollDevice(context.Context, *api.PollDeviceRequest) (*api.PollDeviceResponse, error)
}

// publicClient makes them from this machine.
type publicClient struct {
	settings *api.Provider
	provider *provider.Provider
}

func (c *publicClient) BeginDevice(ctx context.Context, _ *api.BeginDeviceRequest) (_ *api.DeviceCode, err error) {
	if c.provider, err = provider.Discover(ctx, &http.Client{Timeout: 30 * time.Second}, c.settings.GetIssuer()); err != nil {
		return nil, err
	}
	return c.provider.Begin(ctx, c.settings)
}

func (c *publicClient) PollDevice(ctx context.Context, req *api.PollDeviceRequest) (*api.PollDeviceResponse, error) {
	return c.provider.Poll(ctx, c.settings, req.GetDeviceCode())
}

// deviceFlow has the person approve this terminal in a browser, and returns the provider's tokens. It outlasts any outage while the code is good.
func deviceFlow(ctx context.Context, via deviceService, prompt io.Writer) (*api.ExchangeRequest, error) {
	const (
		step         = 5 * time.Second // RFC 8628's default interval, and what each slow_down adds
		longestPause = 30 * time.Second
		usualLife    = 30 * time.Minute
	)
	device, err := via.BeginDevice(ctx, new(api.BeginDeviceRequest))
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(prompt, "Open %s and confirm the code %s\n", device.Url, device.UserCode)
	interval := cmp.Or(api.Duration(float64(max(device.IntervalS, 0))), step)
	for pause, end := interval, time.Now().Add(cmp.Or(api.Duration(device.LifeS), usualLife)); time.Now().Before(end); {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(pause):
		}
		polled, err := via.PollDevice(ctx, &api.PollDeviceRequest{DeviceCode: device.DeviceCode})
		if connect.CodeOf(err) == connect.CodeUnavailable {
			fmt.Fprintf(prompt, "Still trying: %v\n", err)
			pause = max(min(2*pause, longestPause), interval)
			continue
		}
		if err != nil || polled.Tokens != nil {
			return polled.GetTokens(), err
		}
		if polled.SlowDown {
			interval += step
		}
		pause = interval
	}
	return nil, errors.New("the code has expired")
}
