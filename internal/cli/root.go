// Package cli is the tess command line. Each file parses one command's flags and calls the package that does the work.
package cli

import (
	"context"
	"fmt"
	"io"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/internal/platform/garbage"
)

// Groups of commands in the help.
const (
	groupWork    = "work"
	groupOperate = "operate"
	groupRoles   = "roles"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tess",
		Short: "Run batch jobs on borrowed machines, next to their data",
		Long: `tess runs batch jobs on borrowed machines, next to their data.

Exit codes: 0 done, 1 a job or the request failed, 2 wrong usage, 75 refused or unreachable for now.`,
		Version:       api.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddGroup(
		&cobra.Group{ID: groupWork, Title: "Running work:"},
		&cobra.Group{ID: groupOperate, Title: "Running a grid:"},
		&cobra.Group{ID: groupRoles, Title: "Roles:"},
	)
	add := func(group string, commands ...*cobra.Command) {
		for _, c := range commands {
			c.GroupID = group
			root.AddCommand(c)
		}
	}
	add(groupWork, newControlCommands()...)
	add(groupWork, newDatasetCommand(), newSoftwareCommand(), newSubmitCommand(), newMergeCommand(), newStatusCommand(), newJobsCommand(), newWaitCommand(),
		newGetCommand(), newPartialCommand(), newExportCommand(), newKeepCommand(), newQuotaCommand(), newShowCommand(), newLogsCommand(), newWhyCommand(), newGridCommand(), newCatCommand(), newWaiveCommand(), newJudgeCommand(), newGetWithCommand(), newServeFilesCommand(), newLoginCommand(), newWebCommand())
	add(groupOperate, newAdminCommand(), newUsageCommand(), newVersionCommand())
	addLinuxCommands(add)
	guardFlags(root)
	return root
}

// Main runs a command line, without the program's name, and returns its exit code.
// SIGINT and SIGTERM end the command's context.
func Main(args []string, stdout, stderr io.Writer) int {
	if len(args) > 0 && args[0] != "pilot" { // whose memory is borrowed
		garbage.Allow(garbage.Usual)
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	root := newRootCommand()
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	ran := false
	noteRun(root, &ran)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if !ran && exitCode(err) != exitLater { // cobra refused the command's name, flags or arguments
		err = usageError{err}
	}
	code := exitCode(err)
	fmt.Fprintln(stderr, "tess:", errorText(err))
	if code == exitUsage {
		fmt.Fprintf(stderr, "See `%s --help`.\n", cmd.CommandPath())
	}
	return code
}

// noteRun makes every command set ran once its own code starts. A bare or misspelt subcommand is wrong usage, and so is a URL for a path.
func noteRun(c *cobra.Command, ran *bool) {
	if run := c.RunE; run != nil {
		if c.Args == nil {
			c.Args = cobra.ArbitraryArgs
		}
		c.Args = cobra.MatchAll(c.Args, refuseURLs)
		c.RunE = func(cmd *cobra.Command, args []string) error {
			*ran = true
			return run(cmd, args)
		}
	} else if c.HasParent() && !c.Runnable() {
		c.Args = cobra.NoArgs
		c.RunE = func(cmd *cobra.Command, _ []string) error { return usagef("%s needs a subcommand", cmd.Name()) }
	}
	for _, sub := range c.Commands() {
		noteRun(sub, ran)
	}
}
