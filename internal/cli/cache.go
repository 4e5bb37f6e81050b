package cli

import (
	"context"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/cache"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/syntax/units"
)

func newCacheCommand() *cobra.Command {
	o := &node.Options{Capacity: int64(10 * units.GiB), Copies: []string{"secret.v1", "index", "segments", "checkpoints", "checkpoints-parts"}}
	var accessLog string
	cmd := newRoleCommand(api.Role_ROLE_CACHE, "Keep a region's copies of files, and its jobs' checkpoints", o,
		func(ctx context.Context, n *node.Node) error {
			c, err := cache.New(n, cache.Config{Capacity: o.Capacity, AccessLog: accessLog})
			if err != nil {
				return err
			}
			checkpoints, err := checkpoint.NewServer(n, filepath.Join(n.Dir, "checkpoints"), cache.CheckpointLimit(o.Capacity), c.Blocks)
			if err != nil {
				return err
			}
			return c.Serve(ctx, checkpoints.Run)
		})
	cmd.Flags().Var((*units.Size)(&o.Capacity), "size", "the most that --dir may hold, at least 4MiB; checkpoints may take a quarter of it")
	cmd.Flags().StringVar(&accessLog, "access-log", "", "a `file` that gets a JSON line for each run of blocks sent to another region")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if o.Capacity < blockstore.MinCapacity {
			return usagef("--size must be at least 4MiB")
		}
		return nil
	}
	return cmd
}
