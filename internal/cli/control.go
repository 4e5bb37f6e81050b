package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/client"
)

func newControlCommands() []*cobra.Command {
	return []*cobra.Command{
		newControlCommand("cancel", "Cancelled", "Cancel tasks or jobs; what has committed stays", nil),
		newControlCommand("hold", "Held", "Hold tasks or jobs, stopping those that run, until they are released", nil),
		newControlCommand("release", "Released", "Let held tasks or jobs run again", nil),
		newPriorityCommand(),
		newRetryCommand(),
		newRemoveCommand(),
	}
}

func newRemoveCommand() *cobra.Command {
	var force bool
	cmd := newControlCommand("rm", "Removed", "Remove ended tasks or jobs with their outputs, for good", func(req *api.ControlRequest) ([]client.File, error) {
		req.Force = force
		return nil, nil
	})
	cmd.Long = `Remove ended tasks or jobs with their outputs, for good.

It is refused while an unfinished task reads the outputs, and without --force if a dataset has any of them, or they have yet to be delivered.
No task can run over a dataset that has lost a file. A script that selects by pattern or state needs --yes.` + selectingHelp
	cmd.Flags().BoolVar(&force, "force", false, "remove even outputs that a dataset is made of, or that have yet to be delivered")
	return cmd
}

func newRetryCommand() *cobra.Command {
	var o struct {
		needOptions
		resendOptions
		cancelled bool
	}
	cmd := newControlCommand("retry", "Retrying", "Run failed jobs again, as a linked task", func(req *api.ControlRequest) (_ []client.File, err error) {
		if req.Needs, err = o.needs(); err != nil {
			return nil, usageError{err}
		}
		req.Cancelled, req.DropsRequired = o.cancelled, o.dropsRequired()
		return o.files()
	})
	cmd.Long = `Run failed jobs again as a linked task, under the same job numbers, and print its id.
tess status, wait and get on the first task follow it. Needs that are not given stay as they were.

It says what each file replaces, and refuses one for which that is unclear. Your merges that wait for the task get the files too.

New files and needs reach the task's held jobs too, and those that wait for another task, which move to the retry.
They run at once if the task was held for failing; what a person has held stays held until it is released.` + selectingHelp
	cmd.Flags().BoolVar(&o.cancelled, "cancelled", false, "run cancelled jobs too")
	o.addFlags(cmd.Flags(), false)
	cmd.Flags().Var(&o.send, "send", "send this `PATH` too, in place of the file or folder that its end names; may repeat")
	o.addNamedFlag(cmd.Flags())
	return cmd
}

// amendment adds to a request, and names the files to send with it.
type amendment func(*api.ControlRequest) ([]client.File, error)

// newControlCommand makes a command that sends one request for each task named. amend may add to it.
func newControlCommand(action, done, short string, amend amendment) *cobra.Command {
	cmd := &cobra.Command{Use: action + " TASK|JOB...", Short: short}
	cmd.Flags().Bool("yes", false, "do not ask before changing the tasks that a pattern or a state selects")
	return onChosen(cmd, true, func(c *client.Client, chosen []choice, words []string) error {
		if slices.ContainsFunc(words, api.IsNamePattern) {
			cancelled, _ := cmd.Flags().GetBool("cancelled")
			chosen = slices.DeleteFunc(chosen, func(one choice) bool { return one.status != nil && !affects(action, one.status, cancelled) })
		}
		if len(chosen) == 0 {
			note(cmd, "None of these tasks has a job to %s.", action)
			return nil
		}
		var amended api.ControlRequest
		if action == "rm" { // the question may wait for hours
			amended.States, _ = cmd.Flags().GetStringSlice("state")
		}
		var send []client.File
		var err error
		if amend != nil {
			send, err = amend(&amended)
		}
		if err != nil {
			return err
		} else if err := confirm(cmd, chosen, words, action == "rm"); err != nil {
			return err
		}
		return forEach(cmd, controlRequests(action, chosen), func(req *api.ControlRequest) error {
			proto.Merge(req, &amended)
			resp, err := withNotes(cmd, c).Control(cmd.Context(), req, send)
			if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok { // these commands have no --key
				err = fmt.Errorf("%w\nIt may have taken effect: see `tess status %d`", unknown.Err, req.GetTask())
			}
			if err != nil {
				return blameUsage(err)
			}
			note(cmd, "%s %s of task %d.", done, counted(resp.GetChanged(), "job"), req.GetTask())
			warn(cmd, resp.GetWarnings())
			if resp.GetRetryTask() != 0 {
				fmt.Fprintln(cmd.OutOrStdout(), resp.GetRetryTask())
			}
			return nil
		})
	})
}

// affects reports whether an action could change a task, so that a pattern passes over those that it could not.
func affects(action string, s *api.TaskStatus, cancelledToo bool) bool {
	switch action {
	case "cancel", "hold", "release":
		return s.GetQueued()+s.GetRunning()+s.GetHeld() > 0
	case "retry":
		return s.GetFailed()+s.GetHeld() > 0 || cancelledToo && s.GetCancelled() > 0
	default:
		return true
	}
}

// controlRequests gathers the jobs of each task into one request, so that a retry makes one task.
func controlRequests(action string, chosen []choice) []*api.ControlRequest {
	var requests []*api.ControlRequest
	byTask := map[uint64]*api.ControlRequest{}
	for _, t := range chosen {
		req, seen := byTask[t.task]
		if !seen {
			req = &api.ControlRequest{Action: action, Task: t.task}
			byTask[t.task], requests = req, append(requests, req)
		}
		if !t.isJob {
			req.Jobs = nil
		} else if !seen || len(req.Jobs) > 0 {
			req.Jobs = append(req.Jobs, t.job)
		}
	}
	for _, req := range requests {
		slices.Sort(req.Jobs)
		req.Jobs = slices.Compact(req.Jobs)
	}
	return requests
}

func warn(cmd *cobra.Command, warnings []string) {
	for _, warning := range warnings {
		note(cmd, "warning: %s", printable(warning))
	}
}
