//go:build linux

package cli

import (
	"os"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Run an analysis on a throwaway grid, through a reclaim wave",
		Long: `Start a grid on this machine, make a dataset, run an analysis over it while machines are taken away,
check the answer, print the hit rate and origin bytes, and stop. It takes under a minute and leaves nothing behind.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			program, err := os.Executable()
			if err != nil {
				return err
			}
			bar := newProgress(cmd.ErrOrStderr())
			defer bar.clear()
			return (&demo.Demo{
				Program:  program,
				Out:      cmd.OutOrStdout(),
				Say:      func(format string, args ...any) { bar.clear(); note(cmd, format, args...) },
				Progress: func(s *api.TaskStatus) { bar.show(int(s.GetCommitted()), int(s.GetTotal()), client.Summary(s)) },
			}).Run(cmd.Context())
		},
	}
}

func newDemoJobCommand() *cobra.Command {
	return &cobra.Command{
		Use:                demo.JobCommand,
		Hidden:             true,
		DisableFlagParsing: true,
		RunE:               func(_ *cobra.Command, args []string) error { return demo.Job(args) },
	}
}
