package cli

import (
	"context"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/internal/data/store"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/syntax/units"
)

func newStoreCommand() *cobra.Command {
	var options node.Options
	size, scrub := units.Size(0), units.Size(store.DefaultScrubRate)
	cmd := newRoleCommand(api.Role_ROLE_STORE, "Keep outputs, logs and bundles", &options, func(ctx context.Context, n *node.Node) error {
		return store.Run(ctx, n, store.Config{Capacity: int64(size), ScrubRate: int64(scrub)})
	})
	cmd.Flags().Var(&size, "size", "the most to keep (default: all of the disk but 0.5%, at most 4GiB)")
	cmd.Flags().Var(&scrub, "scrub-rate", "how much to read and verify each second in the background")
	return cmd
}
