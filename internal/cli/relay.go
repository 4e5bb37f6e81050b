//go:build linux

package cli

import (
	"context"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/internal/control/builds"
	"example.org/tess/internal/control/relay"
	"example.org/tess/internal/platform/node"
)

func newRelayCommand() *cobra.Command {
	return newRoleCommand(api.Role_ROLE_RELAY, "Carry a region's pilots' requests to the matchmakers", new(node.Options),
		func(ctx context.Context, n *node.Node) error {
			builds.Mount(ctx, n)
			return relay.Serve(ctx, n)
		})
}
