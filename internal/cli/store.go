//go:build linux

package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/internal/data/store"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/platform/folder"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/syntax/units"
)

func newStoreCommand() *cobra.Command {
	var options node.Options
	var further diskList
	size, scrub := units.Size(0), units.Size(0)
	cmd := newRoleCommand(api.Role_ROLE_STORE, "Keep outputs, logs and bundles", &options, func(ctx context.Context, n *node.Node) error {
		further.fillIn(int64(size))
		return store.Run(ctx, n, store.Config{Disks: further, MakeDisks: options.MayBeEmpty || n.Founded(), Capacity: int64(size), ScrubRate: int64(scrub)})
	})
	cmd.PreRun = func(*cobra.Command, []string) { options.MayBeEmpty = localgrid.Lists(options.Dir) }
	cmd.AddCommand(newStoreInitCommand())
	cmd.Flags().Var(&size, "size", "the most to keep in --dir, or on each disk that names no size (default: all of the disk but 0.5%, at most 4GiB)")
	cmd.Flags().Var(&further, "disk", "a folder on a disk of its own, `DIR[=SIZE]`, to take new objects in place of --dir; repeat it for each disk")
	cmd.Flags().Var(&scrub, "scrub-rate", "how much to read and verify each second in the background (default: enough to read everything in a week, or sooner with two copies, and at least 50MiB)")
	return cmd
}

func newStoreInitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "init FOLDER...",
		Short: "Let a store use a new or replaced disk",
		Long: "Marks each folder, which is a store's --dir or one of its --disk folders, so that the store takes it as it is now. It removes nothing.\n" +
			"Mount the disk first, and run this by hand as the store's user. Never run it at boot: what a store keeps under a mount point is hidden by the mount.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			for _, dir := range dirs {
				mount, err := folder.MountOf(dir)
				if err != nil {
					return err
				}
				if err := folder.Mark(dir); err != nil {
					return err
				}
				fmt.Fprintf(cmd.ErrOrStderr(), "A store may now use %s, which is on the disk at %s.\n", dir, mount.Point)
			}
			return nil
		},
	}
}
