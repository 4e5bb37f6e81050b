//go:build linux

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/site/fence"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/syntax/cmdline"
)

const maxLocalProcesses = 2000

func bindShape(f *pflag.FlagSet, s *localgrid.Shape) {
	f.StringVar(&s.Archive, "archive", s.Archive, "the `folder` that the origin serves (default: archive in --dir)")
	f.IntVar(&s.Regions, "regions", s.Regions, fmt.Sprintf("regions, at most %d", registry.MaxRegions))
	f.IntVar(&s.Caches, "caches", s.Caches, "caches in each region")
	f.Var(&s.CacheSize, "cache-size", "the size of each cache")
	f.IntVar(&s.Stores, "stores", s.Stores, "stores in each region, beside the three central ones")
	f.IntVar(&s.Pilots, "pilots", s.Pilots, "pilots in each region")
	f.IntVar(&s.Slots, "slots", s.Slots, "cores that each pilot offers")
	f.StringArrayVar(&s.Mounts, "mount", s.Mounts, "a `path` that jobs see, read-only; may repeat")
	f.StringArrayVar(&s.Destinations, "destination", s.Destinations, "let outputs be delivered to a folder, as `NAME=FOLDER`; may repeat")
	f.BoolVar(&s.Factory, "factory", s.Factory, fmt.Sprintf("run a factory in each region, which starts up to %d more pilots while there is work", localgrid.FactoryPilots))
	f.BoolVar(&s.AnyUser, "any-user", s.AnyUser, "run every user's jobs even if this machine cannot isolate them; any job can then read the admin's credential")
	f.Var(&s.Lease, "lease", "how long a pilot may be silent before its jobs go to others")
}

// shapeFor lays the flags that were given over the shape that the grid in dir had.
func shapeFor(dir string, given *pflag.FlagSet) (localgrid.Shape, error) {
	s, err := localgrid.LoadShape(dir)
	if err != nil {
		return s, err
	}
	saved := pflag.NewFlagSet("", pflag.ContinueOnError)
	bindShape(saved, &s)
	given.Visit(func(flag *pflag.Flag) {
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			err = errors.Join(err, saved.Lookup(flag.Name).Value.(pflag.SliceValue).Replace(list.GetSlice()))
		} else if saved.Lookup(flag.Name) != nil {
			err = errors.Join(err, saved.Set(flag.Name, flag.Value.String()))
		}
	})
	switch {
	case s.Regions < 1 || s.Regions > registry.MaxRegions:
		return s, usagef("--regions must be from 1 to %d", registry.MaxRegions)
	case s.Caches < 1 || s.Slots < 1 || s.Pilots < 0 || s.Stores < 0:
		return s, usagef("--caches and --slots must be at least 1, and --pilots and --stores at least 0")
	case max(s.Caches, s.Pilots, s.Stores) > maxLocalProcesses || s.Regions*(s.Caches+s.Pilots+s.Stores) > maxLocalProcesses:
		return s, usagef("a local grid has at most %d caches, regional stores and pilots in all", maxLocalProcesses)
	case s.Lease.Std() < registry.MinLease:
		return s, usagef("--lease must be at least %s", registry.MinLease)
	}
	return s, err
}

// isolation says why this machine cannot isolate the jobs of a grid in that folder, and why it cannot guard them, if it cannot.
// It fails on mounts that every pilot would refuse.
func isolation(grid string, mounts []string) (why, unguarded string, err error) {
	if err := durable.MkdirAll(grid, 0o700); err != nil {
		return "", "", err
	}
	dir, err := os.MkdirTemp(grid, "probe-")
	if err != nil {
		return "", "", err
	}
	defer os.RemoveAll(dir)
	host, err := sandbox.New(sandbox.Config{Dir: dir + "/cells", Mounts: mounts, Private: dir, Hide: []string{grid}, Barred: fence.Metadata()})
	if err != nil {
		return "", "", err
	}
	defer host.Close()
	if refusal := host.Isolation(); refusal != nil {
		why = refusal.Error()
	}
	if refusal := cmp.Or(host.Tracing(), host.Fencing(), host.Isolation()); refusal != nil {
		unguarded = refusal.Error()
	}
	return why, unguarded, nil
}

func newUpCommand() *cobra.Command {
	var dir string
	var detach bool
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start a whole grid on this machine",
		Long: `Start every role as its own process on free loopback ports.

DIR gets client.yaml, for TESS_CONFIG or --config, and processes.json, which lists the processes and
how to start each again. The same DIR later brings back the queue, the outputs, and any option not given anew.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			shape, err := shapeFor(dir, cmd.Flags())
			if err != nil {
				return err
			}
			program, err := os.Executable()
			if err != nil {
				return err
			}
			unisolated, unguarded, err := isolation(dir, shape.Mounts)
			if err != nil {
				return err
			}
			if unisolated != "" && !shape.AnyUser {
				shape.OnlyUser = api.FirstAdmin
				fmt.Fprintf(cmd.ErrOrStderr(), "This machine cannot isolate jobs (%s), and any job could read the admin's credential.\n"+
					"So only the admin's jobs run, unless you give --any-user.\n", unisolated)
			}
			if shape.Unguarded = unguarded != ""; shape.Unguarded {
				fmt.Fprintf(cmd.ErrOrStderr(), "This machine cannot guard jobs (%s), so the pilots run with --allow-unguarded.\n", unguarded)
			}
			g, err := localgrid.Up(cmd.Context(), dir, shape, program, detach)
			if err != nil {
				return err
			}
			quoted := cmdline.Quote(localgrid.ConfigPath(g.Dir))
			fmt.Fprintf(cmd.ErrOrStderr(), "The grid is ready, with %d processes. To use it:\n  export TESS_CONFIG=%s\n", len(g.Processes()), quoted)
			if detach {
				return nil
			}
			fmt.Fprintln(cmd.ErrOrStderr(), "Ctrl-C stops it.")
			g.Idle(cmd.Context())
			return g.Stop()
		},
	}
	shown := localgrid.DefaultShape()
	bindShape(cmd.Flags(), &shown)
	cmd.Flags().BoolVar(&detach, "detach", false, "return once the grid is ready, and leave it running")
	gridDirFlag(cmd, &dir)
	return cmd
}

func newDownCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "down --dir DIR",
		Short: "Stop a grid that `tess up` started",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return localgrid.Down(dir) },
	}
	gridDirFlag(cmd, &dir)
	return cmd
}

func gridDirFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "dir", "", "the grid's `folder`")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
}
