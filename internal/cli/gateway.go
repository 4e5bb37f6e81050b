//go:build linux

package cli

import (
	"net"

	"github.com/spf13/cobra"

	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/logs"
	"example.org/tess/internal/site/gateway"
	"example.org/tess/internal/site/sitetoken"
)

func newGatewayCommand() *cobra.Command {
	var join, listen, proxy string
	cmd := &cobra.Command{
		Use:   "gateway --join TOKEN",
		Short: "Let workers with no way out reach the grid through this machine",
		Long: `Let workers with no way out reach the grid through this machine. Give their pilots
--proxy http://THIS-HOST:PORT, or set HTTPS_PROXY. The gateway connects only to the grid's servers.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if join == "" {
				return usagef("a gateway needs --join, with its site's token")
			}
			invitation, err := auth.ReadInvitation(join)
			if err != nil {
				return err
			}
			listener, err := new(net.ListenConfig).Listen(cmd.Context(), "tcp", listen)
			if err != nil {
				return err
			}
			return gateway.Serve(cmd.Context(), listener, sitetoken.Joined(invitation, join), proxy, logs.New(cmd.ErrOrStderr()))
		},
	}
	f := cmd.Flags()
	f.StringVar(&join, "join", "", "a site's `token` from 'tess admin token issue', or @FILE")
	f.StringVar(&listen, "listen", ":7445", "the `address` to listen on")
	f.StringVar(&proxy, "proxy", "", "an HTTP proxy's `URL`, for all outgoing connections (default: HTTPS_PROXY)")
	return cmd
}
