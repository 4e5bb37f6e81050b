//go:build linux

package cli

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/control/retry"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/site/attach"
	"example.org/tess/internal/site/job"
	"example.org/tess/internal/site/pilot"
	"example.org/tess/internal/syntax/cmdline"
)

func newRunLocalCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run-local JOB",
		Short: "Run a job on this machine, with its inputs, to see what it does",
		Long: `Run a job from its start on this machine, as a pilot would: with its files, image and inputs, which come through
a region's caches. Its output appears as it runs. Nothing is saved or committed. Exits 1 if the job fails.

With --failed-step only the step runs at which the job last failed, over the very same entries. If its merge failed,
all its steps run first. --shell and --debugger go to that step too, or to the first of a job that has never failed.`,
		Example: `  tess run-local 17.3 --failed-step
  tess run-local 17.3 --failed-step --shell
  tess run-local 17.3 --failed-step --debugger pdb`,
	}
	dir := cmd.Flags().String("dir", "", "put the outputs in this `FOLDER` (default job-TASK.JOB)")
	region := cmd.Flags().String("region", "", "read through the caches of `REGION` (default where the job last ran)")
	mounts := cmd.Flags().StringArray("mount", nil, "show the job this `PATH`, read-only, as the grid's machines do; may repeat")
	var debugging debugOptions
	debugging.addFlags(cmd)
	return onTarget(cmd, true, func(c *client.Client, t target, _ []string) error {
		if !t.isJob {
			return usagef("%s is a task; name one of its jobs, such as %[1]s.0", t)
		}
		job, err := c.Tasks.Rehearse(cmd.Context(), &api.RehearseRequest{Task: t.task, Job: t.job, Region: *region})
		if err != nil {
			return err
		}
		probe, err := debugging.probe(cmd, c, t)
		if err != nil {
			return err
		}
		*dir = localpath.Clean(cmp.Or(*dir, "job-"+t.String()))
		if _, err := os.Lstat(*dir + "/stdout"); err == nil {
			return usagef("%s holds the outputs of an earlier run: remove it, or name another folder with --dir", *dir)
		}
		report, err := pilot.RunLocal(cmd.Context(), pilot.Rehearsal{
			Dialer: c.Dialer(), Job: job, Dir: *dir, Mounts: *mounts, Stdout: cmd.OutOrStdout(), Stderr: cmd.ErrOrStderr(), Probe: probe,
		})
		if err != nil {
			return err
		}
		if report.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
			return fmt.Errorf("job %s failed here: %s", t, printable(report.GetReason()))
		}
		used := report.GetUsage()
		what := "Job"
		if probe != nil {
			what = "That part of job"
		}
		note(cmd, "%s %s took %s and %s of memory. Its outputs are in %s.", what, t, humanSeconds(used.GetWallS()), humanBytes(used.GetPeakMemoryBytes()), *dir)
		return nil
	})
}

type debugOptions struct {
	failedStep, shell bool
	debugger          words
}

func (o *debugOptions) addFlags(cmd *cobra.Command) {
	f := cmd.Flags()
	f.BoolVar(&o.failedStep, "failed-step", false, "run only the step at which the job last failed")
	f.BoolVar(&o.shell, "shell", false, `start a shell in place of the step, in which "$@" is its command`)
	f.Var(&o.debugger, "debugger", "run the step under this `PROGRAM`: gdb, pdb, or any words to put before its command")
	cmd.MarkFlagsMutuallyExclusive("shell", "debugger")
}

// probe returns nil if the whole job is to run.
func (o *debugOptions) probe(cmd *cobra.Command, c *client.Client, t target) (*job.Probe, error) {
	attaches := o.shell || len(o.debugger) > 0
	if !o.failedStep && !attaches {
		return nil, nil //nolint:nilnil // see above
	}
	record, err := c.Job(cmd.Context(), t.task, t.job)
	if err != nil {
		return nil, err
	}
	failure := lastFailure(record.GetAttempts())
	if failure != nil {
		note(cmd, "On %s: %s", printable(failure.GetHost()), printable(failure.GetReason()))
	} else if o.failedStep {
		return nil, fmt.Errorf("no step of job %s has failed: see `tess why %[1]s`, or leave out --failed-step", t)
	}
	probe := &job.Probe{Failed: failure.GetUsage()}
	if attaches {
		probe.Attach = attach.Session{Debugger: o.debugger, Stdin: cmd.InOrStdin(), Announce: func(args []string) {
			note(cmd, "The command is: %s", printable(cmdline.OneLine(args)))
			if o.shell {
				note(cmd, `Type "$@" to run it, and exit to leave.`)
			}
		}}.Run
	}
	return probe, nil
}

// lastFailure returns the attempt that its program ended last, or nil.
func lastFailure(attempts []*api.Attempt) (last *api.Attempt) {
	for _, a := range attempts {
		if (retry.CostsTry(a.GetOutcome()) || a.GetUsage().GetFailedEnd() > 0) && a.GetEndedMs() >= last.GetEndedMs() {
			last = a
		}
	}
	return last
}
