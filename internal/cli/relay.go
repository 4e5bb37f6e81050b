package cli

import (
	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/internal/control/relay"
	"example.org/tess/internal/platform/node"
)

func newRelayCommand() *cobra.Command {
	return newRoleCommand(api.Role_ROLE_RELAY, "Carry a region's pilots' requests to the matchmakers", new(node.Options), relay.Serve)
}
