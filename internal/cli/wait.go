package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/results"
	"example.org/tess/internal/syntax/units"
)

func newWaitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "wait TASK",
		Short: "Wait until a task has ended",
		Long: `Wait until a task has ended, following its retries.

Exits 0 only if every job committed, or --skip-failed covers those that did not; 1 if any other failed or was
cancelled, or the task is held; and 75 at the timeout. It says what the result leaves out.

If the task is being delivered or exported, it exits 0 only once all is there and checked, and 1 if that has stopped.`,
	}
	var timeout units.Duration
	cmd.Flags().Var(&timeout, "timeout", "give up after this `TIME`, such as 90m (default: never)")
	cmd.Flags().Bool("progress", false, "print the progress on standard output, a line twice a second, for another program to show")
	return onTarget(cmd, false, func(c *client.Client, t target, _ []string) error {
		return waitFor(cmd, c, t.task, timeout)
	})
}

func waitFor(cmd *cobra.Command, c *client.Client, task uint64, timeout units.Duration) error {
	ctx := cmd.Context()
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout.Std())
		defer cancel()
	}
	bar := newProgress(cmd.ErrOrStderr())
	status, err := c.Wait(ctx, task, func(s *api.TaskStatus) {
		if asLines, _ := cmd.Flags().GetBool("progress"); asLines {
			fmt.Fprintln(cmd.OutOrStdout(), printable(cmp.Or(s.GetReason(), deliveryProgress(s), client.Headway(s))))
			return
		}
		ended := s.GetProgress() + float64(s.GetFailed()+s.GetCancelled())/float64(max(s.GetTotal(), 1))
		bar.show(int(1000*ended), 1000, cmp.Or(s.GetReason(), deliveryProgress(s), client.Headway(s)+"; "+client.Summary(s)))
	})
	bar.clear()
	deadline, limited := ctx.Deadline()
	switch {
	case err == nil:
		note(cmd, "Task %d is done: %s.", task, client.Summary(status))
		for _, d := range status.GetDeliveries() {
			note(cmd, "  %s.", d.Describe(task))
		}
		if status.GetRetryOf() == 0 {
			lineage, _ := c.Lineage(ctx, task) // the task is done, whatever has become of the grid
			noteLeftOut(cmd, lineage)
		}
	case errors.Is(err, client.ErrIncomplete):
		why, _ := c.WithPatience(0).Tasks.Why(ctx, &api.WhyRequest{Task: task})
		for i, line := range why.GetLines() {
			if i > 0 { // the first repeats the counts
				err = fmt.Errorf("%w\n  %s", err, printable(line))
			}
		}
	case cmd.Context().Err() != nil:
		err = fmt.Errorf("stopped waiting; task %d carries on", task)
	case limited && time.Until(deadline) < 50*time.Millisecond: // the grid may notice the deadline first
		seen := "the grid has not answered"
		if status != nil {
			seen = fmt.Sprintf("task %d is %s, with %s", task, status.GetState(), client.Summary(status))
			if delivery := deliveryProgress(status); delivery != "" {
				seen += "; " + delivery
			}
		}
		err = connect.NewError(connect.CodeDeadlineExceeded, fmt.Errorf("timed out after %s: %s", timeout, seen))
	}
	return err
}

func noteLeftOut(cmd *cobra.Command, lineage *api.Lineage) {
	const few = 10
	left := lineage.GetLeftOut()
	if len(left) == 0 {
		return
	}
	note(cmd, "The result is not complete. Left out:")
	for _, o := range left[:min(len(left), few)] {
		note(cmd, "  %s", printable(o.Describe()))
	}
	if len(left) > few {
		note(cmd, "  and %d more, which the manifest of tess get lists", lineage.Omissions()-few)
	}
}

func newGetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get TASK DIR [GLOB...]",
		Short: "Fetch a task's outputs",
		Long: `Fetch and verify each committed job's outputs, stdout and stderr into DIR/JOB/, following retries.
DIR/manifest.json lists each job's inputs, labels and files, which code made them, and what is missing or left out.

Run it again to resume. A file gets its name only when it is whole, and a folder that holds another task is refused.`,
		Args: wantArgs(2, -1),
	}
	globs := cmd.Flags().StringArray("glob", nil, "fetch only the files whose name, last element or folder fits this `GLOB`, where ** is any depth; may repeat, or follow DIR (default all)")
	partial := cmd.Flags().Bool("partial", false, "fetch what there is of an incomplete task, instead of exiting 1")
	equal := cmd.Flags().Bool("allow-equal-inputs", false, "fetch the results though two files of one dataset had the same bytes, and may be one file that was counted twice")
	return onTarget(cmd, false, func(c *client.Client, t target, rest []string) error {
		const fewResults = 20
		var status *api.TaskStatus
		started := func(s *api.TaskStatus) { status = s }
		var labelled []string
		bar, fetched := newProgress(cmd.ErrOrStderr()), 0
		result, err := c.Get(cmd.Context(), t.task, rest[0], client.GetOptions{Partial: *partial, AllowEqualInputs: *equal, Globs: append(*globs, rest[1:]...), Started: started, Progress: func(job client.ManifestJob) {
			fetched++
			bar.show(fetched, int(status.GetCommitted()), fmt.Sprintf("%d of %d jobs fetched", fetched, status.GetCommitted()))
			if len(job.Labels) > 0 && fetched <= fewResults {
				labelled = append(labelled, filepath.Join(rest[0], fmt.Sprint(job.Job))+"/  "+strings.TrimSpace(job.Dataset+" "+pairs(job.Labels)))
			}
		}})
		bar.clear()
		if errors.Is(err, client.ErrIncomplete) {
			return fmt.Errorf("%w\nSee tess why %d, or add --partial to fetch what there is", err, t.task)
		} else if err != nil {
			return withEqualAdvice(err)
		}
		note(cmd, "Fetched %s (%s) into %s.", counted(result.Jobs, "job"), humanBytes(result.Bytes), rest[0])
		for _, line := range labelled {
			if fetched <= fewResults {
				note(cmd, "  %s", line)
			}
		}
		if original := status.GetRetryOf(); original != 0 {
			note(cmd, "These are only the jobs that were retried: tess get %d fetches the whole task.", original)
		} else {
			noteLeftOut(cmd, result.Lineage)
		}
		for _, sentence := range results.MixedCode(result.Lineage) {
			note(cmd, "%s", sentence)
		}
		warn(cmd, results.CountedCopies(result.Lineage))
		if result.Cut > 0 {
			note(cmd, "Cut: the middle of the logs of %s, which passed the grid's max_log. Have the program write large results to a file.", counted(result.Cut, "job"))
		}
		if result.Resumed > 0 {
			noteResumed(cmd, counted(result.Resumed, "job"))
		}
		if result.Missing > 0 {
			note(cmd, "Missing: %s, listed in %s.", counted(result.Missing, "job"), filepath.Join(rest[0], client.ManifestName))
		}
		return nil
	})
}

func withEqualAdvice(err error) error {
	if errors.Is(err, client.ErrEqualInputs) {
		return fmt.Errorf("%w\nAdd the dataset again with only one of them, or add --allow-equal-inputs if both are meant to count", err)
	}
	return err
}
