package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status [TASK...]",
		Short: "Count a task's jobs by state, or list your tasks",
		Long: `Count a task's jobs by state, following its retries. Without a task, list your tasks, newest first.

A task is queued, running, held, done (every job committed, or was left out by --skip-failed), failed or cancelled.
A task over another's outputs counts as one job until it starts.

Progress counts finished steps or entries, also of jobs that have yet to commit. The time left supposes that the task keeps its slots.`,
		Args: func(cmd *cobra.Command, args []string) error {
			return cmp.Or(wantArgs(0, -1)(cmd, args), checkTargets(cmd, args, false))
		},
		ValidArgsFunction: completeTasks,
	}
	asJSON := jsonFlag(cmd)
	limit := cmd.Flags().Uint("limit", 0, "list only the newest `N` tasks (default 50, or all with --json or a selection)")
	var s selector
	s.addStateFlag(cmd)
	cmd.Flags().BoolVar(&s.everyone, "all-users", false, "list everyone's tasks; for admins")
	return onGrid(cmd, func(c *client.Client, args []string) error {
		tasks := c.ListTasks(cmd.Context(), s.everyone)
		if len(args) == 0 && len(s.states) > 0 {
			args = []string{"*"}
		}
		if len(args) > 0 {
			chosen, err := s.choose(cmd, c, args)
			if err != nil {
				return err
			}
			slices.SortFunc(chosen, func(a, b choice) int { return cmp.Compare(b.task, a.task) })
			tasks = statusesOf(cmd.Context(), c, chosen)
		} else if *limit == 0 && !*asJSON {
			*limit = 50
		}
		var listed []*api.TaskStatus
		for s, err := range tasks {
			if err == nil && *limit > 0 && uint(len(listed)) == *limit {
				defer note(cmd, "There are older tasks; raise --limit to see them.")
				break
			}
			listed = append(listed, s)
			if err == nil && *asJSON {
				line := plainMessage(s)
				line["eta_s"] = s.EtaS // null if it is not known
				err = printJSON(cmd.OutOrStdout(), line)
			}
			if err != nil {
				return err
			}
		}
		if *asJSON {
			return nil
		}
		return printTasks(cmd, listed)
	})
}

func statusesOf(ctx context.Context, c *client.Client, chosen []choice) iter.Seq2[*api.TaskStatus, error] {
	return func(yield func(*api.TaskStatus, error) bool) {
		for _, one := range chosen {
			var err error
			if one.status == nil {
				one.status, err = c.Status(ctx, one.task)
			}
			if !yield(one.status, err) {
				return
			}
		}
	}
}

func printTasks(cmd *cobra.Command, tasks []*api.TaskStatus) error {
	out := newTable(cmd.OutOrStdout(),
		"TASK", "STATE", "TOTAL", "QUEUED", "RUNNING", "HELD", "COMMITTED", "FAILED", "CANCELLED", "PROGRESS", "LEFT", "SUBMITTED", "USER", "NAME")
	for _, s := range tasks {
		name := s.GetName()
		if s.GetRetryOf() != 0 {
			name = strings.TrimSpace(fmt.Sprintf("%s (retry of %d)", name, s.GetRetryOf()))
		}
		out.row(s.GetTask(), s.GetState(), s.GetTotal(), s.GetQueued(), s.GetRunning(), s.GetHeld(), s.GetCommitted(),
			s.GetFailed(), s.GetCancelled(), client.Percent(s.GetProgress()), client.TimeLeft(s), humanTime(s.GetSubmittedMs()), s.GetUser(), name)
		if s.GetState() == client.Held && s.GetReason() != "" {
			defer note(cmd, "Task %d is held: %s", s.GetTask(), s.GetReason())
		} else if s.GetReason() != "" {
			defer note(cmd, "Task %d has not started: %s", s.GetTask(), s.GetReason())
		} else if s.GetSkippedSteps() > 0 {
			defer note(cmd, "Task %d leaves out %s.", s.GetTask(), counted(s.GetSkippedSteps(), "failed step"))
		}
		for _, line := range slices.Backward(s.DescribeKeeping()) {
			if len(tasks) == 1 || s.Undelivered() {
				defer note(cmd, "Task %d: %s.", s.GetTask(), printable(line))
			}
		}
		if s.GetRetrying() > 0 {
			defer note(cmd, "Task %d has jobs that have failed and are being tried again: see `tess why %[1]d`.", s.GetTask())
		}
		if len(tasks) == 1 && s.GetState() == client.Running {
			defer note(cmd, "Task %d: %s.", s.GetTask(), client.Headway(s))
		}
		if s.GetUnsaved() > 0 {
			defer note(cmd, "Task %d has %s whose saves are not being kept: see `tess why %[1]d`.", s.GetTask(), counted(s.GetUnsaved(), "running job"))
		}
	}
	return out.flush()
}

// jobLine is a job as `tess jobs --json` prints it.
type jobLine struct {
	Job      uint32            `json:"job"`
	State    string            `json:"state"`
	Attempts int               `json:"attempts"`
	Region   string            `json:"region"`
	Inputs   []string          `json:"inputs"`
	Reason   string            `json:"reason"`
	Dataset  string            `json:"dataset,omitempty"`
	Labels   map[string]string `json:"labels,omitempty"`
	Meta     map[string]string `json:"meta,omitempty"`
	*used                      // of a running job
}

// used is what a job's last attempt has used, so far if it runs. Of a job in pieces it adds up their times, and has the largest's memory.
type used struct {
	WallS       float64 `json:"wall_s"`
	CPUS        float64 `json:"cpu_s"`
	MemoryBytes int64   `json:"memory_bytes"`
}

func usedBy(job client.Job) (u used) {
	last := telling(job)
	for _, a := range job.GetAttempts() {
		outcome := a.GetOutcome()
		if a == last || a.GetId().GetTask() == last.GetId().GetTask() && (outcome == api.Outcome_OUTCOME_UNSPECIFIED || outcome == api.Outcome_OUTCOME_PIECE_DONE) {
			u.WallS, u.CPUS = u.WallS+a.GetUsage().GetWallS(), u.CPUS+a.GetUsage().GetCpuS()
			u.MemoryBytes = max(u.MemoryBytes, a.GetUsage().GetPeakMemoryBytes())
		}
	}
	return u
}

// telling is the attempt that says most about a job: the one that committed, or else the last that has not lost a race.
func telling(job client.Job) *api.Attempt {
	if result := job.Result(); result != nil {
		return result
	}
	for _, a := range slices.Backward(job.GetAttempts()) {
		if !a.GetOutlived() {
			return a
		}
	}
	return nil
}

func newJobsCommand() *cobra.Command {
	states := []string{client.Queued, client.Running, client.Held, client.Committed, client.Failed, client.Cancelled}
	cmd := &cobra.Command{Use: "jobs TASK", Short: "List a task's jobs"}
	asJSON := jsonFlag(cmd)
	state := cmd.Flags().String("state", "", "only jobs in state `S`: "+strings.Join(states, ", "))
	_ = cmd.RegisterFlagCompletionFunc("state", cobra.FixedCompletions(states, cobra.ShellCompDirectiveNoFileComp))
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *state != "" && !slices.Contains(states, *state) {
			return usagef("--state %s: a job is one of %s", *state, strings.Join(states, ", "))
		}
		return nil
	}
	return onTarget(cmd, false, func(c *client.Client, t target, _ []string) error {
		w := bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10)
		out := newTable(w)
		if !*asJSON {
			out.row("JOB", "STATE", "ATTEMPTS", "REGION", "WALL", "CPU", "MEMORY", "INPUTS", "LABELS", "REASON")
		}
		for job, err := range c.Jobs(cmd.Context(), t.task, *state) {
			if err != nil {
				return errors.Join(err, w.Flush())
			}
			line := jobLine{
				job.GetJob(), job.GetState(), job.AttemptCount(), telling(job).GetRegion(),
				append([]string{}, job.GetInputs()...), job.GetReason(), job.GetDataset(), job.GetLabels(), job.GetMeta(), nil,
			}
			if slices.ContainsFunc(job.GetAttempts(), job.Races) {
				line.Reason = "a second attempt races a slow one"
			}
			used := usedBy(job)
			if line.State == client.Running {
				line.used = &used
			}
			if !*asJSON {
				out.row(target{t.task, line.Job, true}, line.State, line.Attempts, line.Region,
					humanSeconds(used.WallS), humanSeconds(used.CPUS), humanBytes(used.MemoryBytes), firstOf(line.Inputs), pairs(line.Labels), line.Reason)
			} else if err := printJSON(w, line); err != nil {
				return err
			}
		}
		return errors.Join(out.flush(), w.Flush())
	})
}

func firstOf(inputs []string) string {
	if len(inputs) > 1 {
		return fmt.Sprintf("%s and %d more", inputs[0], len(inputs)-1)
	}
	return strings.Join(inputs, "")
}
