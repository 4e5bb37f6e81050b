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
	var further diskList
	size, scrub := units.Size(0), units.Size(store.DefaultScrubRate)
	cmd := newRoleCommand(api.Role_ROLE_STORE, "Keep outputs, logs and bundles", &options, func(ctx context.Context, n *node.Node) error {
		further.fillIn(int64(size))
		return store.Run(ctx, n, store.Config{Disks: further, Capacity: int64(size), ScrubRate: int64(scrub)})
	})
	cmd.Flags().Var(&size, "size", "the most to keep in --dir, or on each disk that names no size (default: all of the disk but 0.5%, at most 4GiB)")
	cmd.Flags().Var(&further, "disk", "a folder on a disk of its own, `DIR[=SIZE]`, to take new objects in place of --dir; repeat it for each disk")
	cmd.Flags().Var(&scrub, "scrub-rate", "how much to read and verify each second in the background")
	return cmd
}
