package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

func newLogsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "logs TASK|JOB",
		Short: "Print what the program wrote to stdout and stderr",
		Long: `Print a job's stdout and then its stderr: of the attempt that committed, or else of the last one that is running or kept any.
Of a job that runs in pieces, print what each running piece has written; --follow prints the first piece as it runs, and the rest in order when the job commits.
Of a cancelled job, print what its running attempts, finished pieces and saves had written, in step order.
For a task, print those that its jobs have stored, each under a heading. The grid keeps 10MB of each stream by default.`,
	}
	attempt := cmd.Flags().Uint16("attempt", 0, "print attempt `N`, counted from 1 as in tess show")
	onlyOut := cmd.Flags().Bool("stdout", false, "print only the program's stdout")
	onlyErr := cmd.Flags().Bool("stderr", false, "print only the program's stderr")
	follow := cmd.Flags().BoolP("follow", "f", false, "print what one job writes as it runs, until it ends; exit 1 unless it commits")
	equal := cmd.Flags().Bool("allow-equal-inputs", false, "as for tess get")
	cmd.MarkFlagsMutuallyExclusive("stdout", "stderr")
	cmd.MarkFlagsMutuallyExclusive("follow", "attempt")
	return onTarget(cmd, true, func(c *client.Client, t target, _ []string) error {
		status, err := c.Status(cmd.Context(), t.task)
		if err != nil {
			return err
		}
		if !t.isJob && !*equal && status.GetState() == client.Done { // the logs of a whole task may be its result
			if err := c.CheckInputs(cmd.Context(), t.task); err != nil {
				return withEqualAdvice(err)
			}
		}
		t.isJob = t.isJob || status.GetTotal() == 1 && status.GetRetryOf() == 0
		printer := func(w io.Writer) logPrinter {
			return logPrinter{unless(*onlyErr, w), unless(*onlyOut, w)}
		}
		switch {
		case *follow && !t.isJob:
			return usagef("--follow takes one job, such as %s.0", t)
		case *follow:
			return followLogs(cmd, c, t, printer(cmd.OutOrStdout()))
		case t.isJob:
			return jobLogs(cmd, c, t, int(*attempt), printer(cmd.OutOrStdout()))
		}
		w, printed, resumed := bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10), false, 0
		err = c.TaskLogs(cmd.Context(), t.task, int(*attempt), func(job client.Job, logs client.Logs) error {
			printed = true
			if chosen, _ := job.Logged(int(*attempt)); chosen.GetUsage().GetResumedLog() {
				resumed++
			}
			fmt.Fprintf(w, "==> %s %s <==\n", target{t.task, job.GetJob(), true}, job.GetState())
			return printer(w).print(client.Logs{Stdout: endLine(logs.Stdout), Stderr: endLine(logs.Stderr)})
		})
		if err == nil && !printed {
			note(cmd, "No job of task %d has stored logs: %s.", t.task, client.Summary(status))
		}
		if resumed > 0 {
			defer noteResumed(cmd, counted(resumed, "job"))
		}
		return errors.Join(err, w.Flush())
	})
}

// logPrinter says where each of a program's streams goes.
type logPrinter struct{ stdout, stderr io.Writer }

func unless(drop bool, w io.Writer) io.Writer {
	if drop {
		return io.Discard
	}
	return w
}

func (p logPrinter) print(logs client.Logs) error {
	_, err := p.stdout.Write(logs.Stdout)
	if err == nil {
		_, err = p.stderr.Write(logs.Stderr)
	}
	return err
}

func endLine(text []byte) []byte {
	if len(text) > 0 && text[len(text)-1] != '\n' {
		return append(text, '\n')
	}
	return text
}

func jobLogs(cmd *cobra.Command, c *client.Client, t target, number int, to logPrinter) error {
	job, err := c.Job(cmd.Context(), t.task, t.job)
	if err == nil {
		job, err = c.AwaitLogs(cmd.Context(), t.task, job)
	}
	if err != nil {
		return err
	}
	if pieces := job.RunningPieces(); number == 0 && len(pieces) > 0 {
		defer note(cmd, "Job %s runs in pieces: %s. It commits all their logs, in step order.", t, job.PieceProgress())
		return pieceLogs(cmd, c, t, job, pieces, to)
	}
	if job.GetLogsDue() {
		defer note(cmd, "Job %s was cancelled, and some of its logs are still on their way to the stores. Ask again later.", t)
	}
	if pieces := job.CancelledLogs(); number == 0 && len(pieces) > 1 {
		return pieceLogs(cmd, c, t, job, pieces, to)
	}
	attempt, err := job.Logged(number)
	if err != nil {
		return err
	}
	logs, err := c.Logs(cmd.Context(), job, attempt)
	if err != nil {
		return err
	}
	if client.OutcomeWord(attempt) == client.Running {
		defer note(cmd, "Job %s is still running; --follow prints the rest as it comes.", t)
	}
	if attempt.GetUsage().GetResumedLog() {
		defer noteResumed(cmd, "job "+t.String())
	}
	return to.print(logs)
}

func noteResumed(cmd *cobra.Command, jobs string) {
	note(cmd, "Resumed: in %s the program started again from a save made on --save-signal. Each run has its own logs, and together they may repeat or lack lines. Have the program write results to a file.", jobs)
}

func pieceLogs(cmd *cobra.Command, c *client.Client, t target, job client.Job, pieces []*api.Attempt, to logPrinter) error {
	for _, piece := range pieces {
		logs, err := c.Logs(cmd.Context(), job, piece)
		if err != nil {
			return err
		}
		note(cmd, "Job %s, %s, on %s:", t, piece.Piece(), printable(piece.GetHost()))
		if err := to.print(client.Logs{Stdout: endLine(logs.Stdout), Stderr: endLine(logs.Stderr)}); err != nil {
			return err
		}
	}
	return nil
}

func followLogs(cmd *cobra.Command, c *client.Client, t target, to logPrinter) error {
	job, err := c.Follow(cmd.Context(), t.task, t.job, to.stdout, to.stderr, func(attempt int) {
		note(cmd, "Job %s, attempt %d:", t, attempt)
	})
	if job.Result().GetUsage().GetResumedLog() {
		noteResumed(cmd, "job "+t.String())
	}
	switch {
	case cmd.Context().Err() != nil:
		return fmt.Errorf("stopped following; job %s carries on", t)
	case err == nil && job.GetState() != client.Committed:
		return fmt.Errorf("job %s is %s: %s", t, job.GetState(), printable(job.GetReason()))
	}
	return err
}
