//go:build linux

package cli

import (
	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/internal/control/matchmaker"
	"example.org/tess/internal/platform/node"
)

func newMatchmakerCommand() *cobra.Command {
	return newRoleCommand(api.Role_ROLE_MATCHMAKER, "Keep the queue and match jobs to pilots", new(node.Options), matchmaker.Run)
}
