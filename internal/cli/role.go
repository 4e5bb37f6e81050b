//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node"
)

// defaultPort is where a role listens unless told otherwise: 7440 for a matchmaker, then relay, cache, origin and store.
func defaultPort(role api.Role) int { return 7440 + int(role-api.Role_ROLE_MATCHMAKER) }

// newRoleCommand makes a server's command, with the flags that all servers share bound to o.
// run gets the joined node, adds its handlers and calls Serve.
func newRoleCommand(role api.Role, short string, o *node.Options, run func(context.Context, *node.Node) error) *cobra.Command {
	cmd := &cobra.Command{
		Use:   role.Word() + " --dir DIR [--join TOKEN]",
		Short: short,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.SpareCores = true
			n, err := node.Start(cmd.Context(), role, *o)
			if err == nil {
				defer n.Close()
				err = run(cmd.Context(), n)
			}
			if errors.Is(err, node.ErrChanged) {
				slog.Warn("starting again", "because", err)
				return errors.Join(err, node.StartAgain())
			}
			return err
		},
	}
	f := cmd.Flags()
	f.StringVar(&o.Dir, "dir", "tess-"+role.Word(), "this server's own `folder`")
	f.StringVar(&o.Join, "join", "", "a `token` from 'tess admin token issue', or @FILE; needed while --dir is empty")
	f.StringVar(&o.Listen, "listen", fmt.Sprintf(":%d", defaultPort(role)), "the `address` to listen on")
	f.StringVar(&o.Advertise, "advertise", "", "the `address` at which others reach this server (default: this host's name and the port)")
	f.StringVar(&o.Proxy, "proxy", "", "an HTTP proxy's `URL`, for all outgoing connections (default: HTTPS_PROXY)")
	return cmd
}
