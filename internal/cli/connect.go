package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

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
				note(cmd, "The stores do not have the matchmakers' latest changes, so a restore would forget them. Start the stores, or take a backup; `tess grid --check` says what is wrong.")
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
	var t target
	count := cmd.Args
	if count == nil {
		count = wantArgs(1, 1)
	}
	cmd.Args = func(cmd *cobra.Command, args []string) (err error) {
		if err := count(cmd, args); err != nil || len(args) == 0 {
			return err
		}
		if t, err = parseTarget(args[0]); err == nil && t.isJob && !jobs {
			return fmt.Errorf("%s is a job, and %s takes a task, such as %d", t, cmd.Name(), t.task)
		}
		return err
	}
	cmd.ValidArgsFunction = completeFirst(completeTasks)
	return onGrid(cmd, func(c *client.Client, args []string) error { return run(c, t, args[min(1, len(args)):]) })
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

// target is a task, "17", or one of its jobs, "17.3".
type target struct {
	task  uint64
	job   uint32
	isJob bool
}

func parseTarget(text string) (target, error) {
	taskText, jobText, isJob := strings.Cut(strings.TrimSpace(text), ".")
	task, err := strconv.ParseUint(taskText, 10, 64)
	var job uint64
	if err == nil && isJob {
		job, err = strconv.ParseUint(jobText, 10, 32)
	}
	if err != nil {
		return target{}, fmt.Errorf("%q is neither a task, such as 17, nor a job, such as 17.3", text)
	}
	return target{task, uint32(job), isJob}, nil
}

func (t target) String() string {
	if t.isJob {
		return fmt.Sprintf("%d.%d", t.task, t.job)
	}
	return strconv.FormatUint(t.task, 10)
}

// blameUsage makes the grid's verdict that a request is malformed exit as wrong usage.
func blameUsage(err error) error {
	if connect.CodeOf(err) == connect.CodeInvalidArgument {
		return usageError{err}
	}
	return err
}
