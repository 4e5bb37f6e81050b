package cli

import (
	"errors"
	"fmt"
	"io"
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
	follow := cmd.Flags().BoolP("follow", "f", false, "print what one job writes as it runs, until it ends")
	cmd.MarkFlagsMutuallyExclusive("stdout", "stderr")
	cmd.MarkFlagsMutuallyExclusive("follow", "attempt")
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
		if *follow && several {
			return usagef("--follow takes one job, such as %s.0", t)
		} else if *follow {
			return followLogs(cmd, c, t, streams)
		}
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
func followLogs(cmd *cobra.Command, c *client.Client, t target, streams []string) error {
	t.isJob = true
	to := map[string]io.Writer{"stdout": io.Discard, "stderr": io.Discard}
	for _, stream := range streams {
		to[stream] = cmd.OutOrStdout()
	}
	job, err := c.Follow(cmd.Context(), t.task, t.job, to["stdout"], to["stderr"], func(attempt int) {
		note(cmd, "Job %s, attempt %d:", t, attempt)
	})
	switch {
	case cmd.Context().Err() != nil:
		return fmt.Errorf("stopped following; job %s carries on", t)
	case err == nil && job.GetState() != client.Committed:
		return fmt.Errorf("job %s is %s: %s", t, job.GetState(), printable(job.GetReason()))
	}
	return err
}
