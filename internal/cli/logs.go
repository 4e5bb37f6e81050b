package cli

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"example.org/tess/client"
)

func newLogsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "logs TASK|JOB",
		Short: "Print what the program wrote to stdout and stderr",
		Long: `Print a job's stdout and then its stderr: of the attempt that committed, or else of the last one that kept any.
For a task, print those of every job that has some, each under a heading.`,
	}
	number := cmd.Flags().Uint("attempt", 0, "print attempt `N`, counted from 1 as in tess show")
	onlyOut := cmd.Flags().Bool("stdout", false, "print only the program's stdout")
	onlyErr := cmd.Flags().Bool("stderr", false, "print only the program's stderr")
	cmd.MarkFlagsMutuallyExclusive("stdout", "stderr")
	return onTarget(cmd, true, func(c *client.Client, t target, _ []string) error {
		streams := []string{"stdout", "stderr"}
		if *onlyOut {
			streams = streams[:1]
		} else if *onlyErr {
			streams = streams[1:]
		}
		status, err := c.Status(cmd.Context(), t.task)
		if err != nil {
			return err
		}
		several := !t.isJob && status.GetTotal() > 1
		printed := 0
		for job, err := range jobsOf(cmd, c, t) {
			if err != nil {
				return err
			}
			name := target{t.task, job.GetJob(), true}
			attempt, err := job.Logged(int(*number))
			if several && (err != nil || job.GetRemoved()) {
				continue
			} else if err != nil {
				return err
			}
			if printed++; several {
				fmt.Fprintf(cmd.OutOrStdout(), "==> %s %s <==\n", name, job.GetState())
			}
			for _, stream := range streams {
				if err := c.ReadFile(cmd.Context(), job, attempt, stream, cmd.OutOrStdout()); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
		}
		if printed == 0 {
			return fmt.Errorf("no job of task %d has logs yet: %s", t.task, client.Summary(status))
		}
		return nil
	})
}
