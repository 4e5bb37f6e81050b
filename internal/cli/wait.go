package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/syntax/units"
)

func newWaitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "wait TASK...",
		Short: "Wait until tasks have ended",
		Long: `Wait until each task has ended, following its retries. Of several, it waits for all, and then reports those that failed.

Exits 0 only if every job committed, or --skip-failed covers those that did not; 1 if any other failed or was
cancelled, or the task is held; and 75 at the timeout. It says what the result leaves out.

If the task is being delivered or exported, it exits 0 only once all is there and checked, and 1 if that has stopped.`,
	}
	var timeout units.Duration
	cmd.Flags().Var(&timeout, "timeout", "give up after this `TIME`, such as 90m (default: never)")
	cmd.Flags().Bool("progress", false, "print the progress on standard output, a line twice a second, for another program to show")
	return onChosen(cmd, false, func(c *client.Client, chosen []choice, _ []string) error {
		since := time.Now()
		return forEach(cmd, chosen, func(one choice) error { return waitSince(cmd, c, one.task, since, timeout) })
	})
}

// waitSince gives up when the timeout, if there is one, has passed since a time.
func waitSince(cmd *cobra.Command, c *client.Client, task uint64, since time.Time, timeout units.Duration) error {
	ctx := cmd.Context()
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, since.Add(timeout.Std()))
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
			if i > 0 && line != status.GetReason() { // the first repeats the counts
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
	noteDoubts(cmd, lineage)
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
