package cli

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

func newPriorityCommand() *cobra.Command {
	var priority int32
	cmd := &cobra.Command{
		Use:   "priority TASK N",
		Short: "Put a task before or after your others",
		Long: fmt.Sprintf(`Put a task before or after your others. N lies between -%d and %[1]d; tasks start at 0, and the highest goes first.

It orders only your own waiting jobs. It stops none that runs, and takes nothing from other users.`, api.MaxPriority),
		ValidArgsFunction: completeTasks,
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) > 2 { // flags may follow, as for any command
				if err := cmd.Flags().Parse(args[2:]); err != nil {
					return err
				}
				args = append(args[:2:2], cmd.Flags().Args()...)
			}
			if err := wantArgs(2, 2)(cmd, args); err != nil {
				return err
			}
			t, err := parseTarget(args[0])
			if err != nil && !api.IsTaskName(args[0]) {
				return err
			}
			n, err := strconv.ParseInt(args[1], 10, 32)
			switch {
			case t.isJob:
				return fmt.Errorf("a priority is a whole task's: use %d", t.task)
			case err != nil:
				return fmt.Errorf("%q is not a priority: it is a whole number between -%d and %[2]d", args[1], api.MaxPriority)
			}
			priority = int32(n)
			return nil
		},
	}
	cmd.Flags().SetInterspersed(false) // or -1 would be a flag
	return onGrid(cmd, func(c *client.Client, args []string) error {
		chosen, err := new(selector).choose(cmd, c, args[:1])
		if err != nil {
			return err
		}
		chosen = slices.DeleteFunc(chosen, func(one choice) bool { return len(chosen) > 1 && !affects("hold", one.status, false) })
		return forEach(cmd, chosen, func(one choice) error {
			resp, err := c.Control(cmd.Context(), &api.ControlRequest{Action: "priority", Task: one.task, Priority: priority}, nil)
			if err == nil {
				note(cmd, "Task %d has priority %d, with %s yet to start.", one.task, priority, counted(resp.GetChanged(), "job"))
			}
			return blameUsage(err)
		})
	})
}
