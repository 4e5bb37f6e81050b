package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

// newJudgeCommand serves the Python package's judge.
func newJudgeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "judge TASK", Short: "Give a task's verdict, or else wait a while for it to be due, and print the task's status", Args: wantArgs(1, 1), Hidden: true}
	v := &api.Verdict{}
	cmd.Flags().StringVar(&v.State, "verdict", "", "pending, due, lapsed, passed or refused")
	cmd.Flags().Uint64Var(&v.Judge, "judge", 0, "a number that tells this judge from those of other sessions with the task's key")
	cmd.Flags().StringVar(&v.Reason, "reason", "", "why it is refused or has lapsed, or what is left in doubt")
	cmd.Flags().Uint32Var(&v.Retries, "retries", 0, "how many retries the task had when its outputs were fetched")
	return onTarget(cmd, false, func(c *client.Client, t target, _ []string) (err error) {
		var s *api.TaskStatus
		if v.Task = t.task; v.GetState() == "" {
			s, err = c.Tasks.Status(cmd.Context(), &api.StatusRequest{Task: t.task, WaitS: 20, ForVerdict: true})
		} else {
			s, err = c.Tasks.Judge(cmd.Context(), v)
		}
		if err != nil {
			return err
		}
		return printJSON(cmd.OutOrStdout(), s)
	})
}

func newWaiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "waive TASK",
		Short: "Let a Python map's outputs be used though they have not passed its check",
		Long: `Let the outputs of a tess.map be used, though its check has refused them or could not be made.

The tasks and deliveries that wait for it go on. All that is made of it warns of that, and says so in its manifest.`,
		Args:              wantArgs(1, 1),
		ValidArgsFunction: completeTasks,
	}
	return onTarget(cmd, false, func(c *client.Client, t target, _ []string) error {
		s, err := c.Tasks.Status(cmd.Context(), &api.StatusRequest{Task: t.task})
		if err == nil {
			s, err = c.Tasks.Judge(cmd.Context(), &api.Verdict{Task: t.task, State: api.VerdictWaived, Retries: s.GetVerdict().GetRetries()})
		}
		if err != nil {
			return err
		}
		note(cmd, "Task %d is %s.", t.task, s.GetState())
		noteDoubts(cmd, &api.Lineage{Verdicts: []*api.Verdict{s.GetVerdict()}})
		return nil
	})
}

func noteDoubts(cmd *cobra.Command, lineage *api.Lineage) {
	for _, doubt := range lineage.Doubts() {
		if doubt != "" {
			fmt.Fprintln(cmd.ErrOrStderr(), "warning:", printable(doubt))
		}
	}
}
