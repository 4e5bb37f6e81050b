package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"example.org/tess/client"
)

// clientFlag adds --config to a command, and returns the function that opens the grid it names.
func clientFlag(cmd *cobra.Command) func() (*client.Client, error) {
	cmd.Flags().String("config", "",
		"the grid's client.yaml `FILE` (default $TESS_CONFIG, else ~/.config/tess/client.yaml); an unreachable grid is retried for 30s")
	return func() (*client.Client, error) { return openClient(cmd) }
}

func openClient(cmd *cobra.Command) (*client.Client, error) {
	c, err := client.Open(cmd.Flag("config").Value.String())
	if errors.Is(err, client.ErrNoConfig) {
		return nil, usageError{err}
	}
	if cache, noHome := os.UserCacheDir(); err == nil && noHome == nil {
		c.CacheIn(filepath.Join(cache, "tess"))
	}
	return c, err
}

// onGrid makes a command run with a client of the configured grid.
func onGrid(cmd *cobra.Command, run func(c *client.Client, args []string) error) *cobra.Command {
	open := clientFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		c, err := open()
		if err != nil {
			return err
		}
		defer c.Close()
		defer func() {
			if c.Unkept() {
				note(cmd, "The stores do not have the matchmakers' latest changes, so a restore would forget them, and the loss of a matchmaker's disk may too. Start the stores, or take a backup; `tess grid --check` says what is wrong.")
			}
		}()
		// Some work, such as hashing a large file, does not watch the context; a second Ctrl-C ends it.
		defer context.AfterFunc(cmd.Context(), func() { signal.Reset(os.Interrupt) })()
		if err = run(c, args); connect.CodeOf(err) == connect.CodeUnauthenticated && connect.IsWireError(err) && cmd.Name() != "login" {
			return fmt.Errorf("%w\nRun tess login, or ask the grid's admin for a token", err)
		}
		return err
	}
	return cmd
}

// onTarget is onGrid for a command whose first argument is a task or, if jobs is set, a task or a job.
func onTarget(cmd *cobra.Command, jobs bool, run func(c *client.Client, t target, rest []string) error) *cobra.Command {
	count := cmd.Args
	if count == nil {
		count = wantArgs(1, 1)
	}
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		return cmp.Or(count(cmd, args), checkTargets(cmd, args[:min(1, len(args))], jobs))
	}
	cmd.ValidArgsFunction = completeFirst(completeTasks)
	return onGrid(cmd, func(c *client.Client, args []string) error {
		t, err := chooseOne(cmd, c, args[0])
		if err != nil {
			return err
		}
		return run(c, t, args[1:])
	})
}

// wantArgs answers a wrong number of arguments with the command's usage line. A most of -1 is no limit.
func wantArgs(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || most >= 0 && len(args) > most {
			return fmt.Errorf("usage: %s %s", cmd.Parent().CommandPath(), cmd.Use)
		}
		// The words of a merge's command may be anything.
		if i := slices.Index(args, ""); i >= 0 && cmd.Name() != "merge" {
			return fmt.Errorf("argument %d is empty: is a variable not set?", i+1)
		}
		return nil
	}
}

// blameUsage makes the grid's verdict that a request is malformed exit as wrong usage.
func blameUsage(err error) error {
	if connect.CodeOf(err) == connect.CodeInvalidArgument {
		return usageError{err}
	}
	return err
}
