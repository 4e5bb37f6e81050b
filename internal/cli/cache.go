//go:build linux

package cli

import (
	"cmp"
	"context"
	"slices"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/cache"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/syntax/units"
)

func newCacheCommand() *cobra.Command {
	var cfg cache.Config
	cmd := newCachingCommand(api.Role_ROLE_CACHE, "Keep a region's copies of files, and its jobs' checkpoints", &cfg,
		func(ctx context.Context, n *node.Node) error {
			c, err := cache.New(n, cfg)
			if err != nil {
				return err
			}
			checkpoints, err := c.KeepSaves()
			if err != nil {
				return err
			}
			return c.Serve(ctx, checkpoints.Run)
		})
	cmd.Flags().Var((*diskList)(&cfg.Flash), "flash", "a folder on a faster disk, `DIR[=SIZE]`, for copies of the files that are about to be read; may be repeated")
	cmd.Flag("size").Usage += "; checkpoints may take a quarter of one"
	cmd.Flags().StringVar(&cfg.AccessLog, "access-log", "", "a `file` that gets a JSON line for each run of blocks sent to another region")
	return cmd
}

func newSiteCacheCommand() *cobra.Command {
	var cfg cache.Config
	return newCachingCommand(api.Role_ROLE_SITE_CACHE, "Keep a site's copies of what it reads from its region's caches", &cfg,
		func(ctx context.Context, n *node.Node) error { return cache.ServeSite(ctx, n, cfg) })
}

// newCachingCommand is newRoleCommand with the flags for disks bound to cfg.
func newCachingCommand(role api.Role, short string, cfg *cache.Config, run func(context.Context, *node.Node) error) *cobra.Command {
	o := &node.Options{Capacity: int64(10 * units.GiB), Copies: cache.Copies()}
	cmd := newRoleCommand(role, short, o, run)
	cmd.Flags().Var((*units.Size)(&o.Capacity), "size", "the most that --dir may hold, or each disk that names no size; at least 4MiB")
	cmd.Flags().Var((*diskList)(&cfg.Disks), "disk", "a folder on a disk of its own, `DIR[=SIZE]`, to hold blocks in place of --dir; repeat it for each disk")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if o.Capacity < blockstore.MinCapacity {
			return usagef("--size must be at least 4MiB")
		}
		cfg.Capacity = o.Capacity
		total := diskList(cfg.Disks).fillIn(o.Capacity)
		diskList(cfg.Flash).fillIn(o.Capacity)
		o.Capacity = cmp.Or(total, o.Capacity)
		for _, d := range slices.Concat(cfg.Disks, cfg.Flash) {
			if d.Size < blockstore.MinCapacity {
				return usagef("the size of %s must be at least 4MiB", d.Dir)
			}
		}
		return nil
	}
	return cmd
}
