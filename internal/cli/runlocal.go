package cli

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/site/pilot"
)

func newRunLocalCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run-local JOB",
		Short: "Run a job on this machine, with its inputs, to see what it does",
		Long: `Run a job from its start on this machine, as a pilot would: with its files, image and inputs, which come through
a region's caches. Its output appears as it runs. Nothing is saved or committed. Exits 1 if the job fails.`,
	}
	dir := cmd.Flags().String("dir", "", "put the outputs in this `FOLDER` (default job-TASK.JOB)")
	region := cmd.Flags().String("region", "", "read through the caches of `REGION` (default where the job last ran)")
	mounts := cmd.Flags().StringArray("mount", nil, "show the job this `PATH`, read-only, as the grid's machines do; may repeat")
	return onTarget(cmd, true, func(c *client.Client, t target, _ []string) error {
		if !t.isJob {
			return usagef("%s is a task; name one of its jobs, such as %[1]s.0", t)
		}
		job, err := c.Tasks.Rehearse(cmd.Context(), &api.RehearseRequest{Task: t.task, Job: t.job, Region: *region})
		if err != nil {
			return err
		}
		*dir = localpath.Clean(cmp.Or(*dir, "job-"+t.String()))
		if _, err := os.Lstat(*dir + "/stdout"); err == nil {
			return usagef("%s holds the outputs of an earlier run: remove it, or name another folder with --dir", *dir)
		}
		report, err := pilot.RunLocal(cmd.Context(), pilot.Rehearsal{
			Dialer: c.Dialer(), Job: job, Dir: *dir, Mounts: *mounts, Stdout: cmd.OutOrStdout(), Stderr: cmd.ErrOrStderr(),
		})
		if err != nil {
			return err
		}
		if report.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
			return fmt.Errorf("job %s failed here: %s", t, printable(report.GetReason()))
		}
		used := report.GetUsage()
		note(cmd, "Job %s took %s and %s of memory. Its outputs are in %s.", t, humanSeconds(used.GetWallS()), humanBytes(used.GetPeakMemoryBytes()), *dir)
		return nil
	})
}
