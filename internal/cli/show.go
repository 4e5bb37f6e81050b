package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/syntax/cmdline"
	"example.org/tess/internal/syntax/units"
)

func newShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show TASK|JOB",
		Short: "Show a task as it was frozen, and each attempt's host, exit code and usage",
	}
	asJSON := jsonFlag(cmd)
	limit := cmd.Flags().Uint32("limit", 20, "of a task, show the attempts of the first `N` jobs; 0 is all")
	return onTarget(cmd, true, func(c *client.Client, t target, _ []string) error {
		task, err := c.Tasks.Show(cmd.Context(), &api.ShowRequest{Task: t.task})
		if err != nil {
			return err
		}
		var jobs []client.Job
		for job, err := range jobsOf(cmd, c, t) {
			if err != nil {
				return err
			}
			jobs = append(jobs, job)
			if len(jobs) == int(*limit) {
				break
			}
		}
		if *asJSON {
			all, list := plainMessage(task), []any{}
			for _, job := range jobs {
				list = append(list, plainMessage(job.Job))
			}
			all["jobs"] = list
			return printJSON(cmd.OutOrStdout(), all)
		}
		if more := int(task.GetStatus().GetTotal()) - len(jobs); more > 0 && !t.isJob {
			defer note(cmd, "And %s; see tess show %d.JOB, or --limit.", counted(more, "more job"), t.task)
		}
		out := newTable(cmd.OutOrStdout())
		describeTask(out, task)
		if t.isJob {
			describeJob(out, t, jobs[0])
		}
		describeAttempts(out, t.task, jobs)
		return out.flush()
	})
}

// jobsOf lists the one job that t names, or all of its task's.
func jobsOf(cmd *cobra.Command, c *client.Client, t target) func(func(client.Job, error) bool) {
	if t.isJob {
		return func(yield func(client.Job, error) bool) { yield(c.Job(cmd.Context(), t.task, t.job)) }
	}
	return c.Jobs(cmd.Context(), t.task, "")
}

func describeTask(out *table, task *api.ShowResponse) {
	s, spec, program := task.GetStatus(), task.GetSpec(), task.GetSpec().GetProgram()
	out.row("Task", strings.TrimSpace(fmt.Sprint(s.GetTask(), " ", s.GetName())))
	out.row("State", s.GetState()+": "+client.Summary(s))
	out.pair("Reason", s.GetReason())
	out.row("Submitted", humanTime(s.GetSubmittedMs())+" by "+s.GetUser())
	out.pair("Ended", humanTime(s.GetEndedMs()))
	if s.GetRetryOf() != 0 {
		out.row("Retry of", s.GetRetryOf())
	}
	out.pair("Retries", strings.Trim(fmt.Sprint(s.GetRetries()), "[]"))
	out.row("Command", cmdline.OneLine(program.GetCommand()))
	out.pair("Datasets", strings.Join(spec.GetDatasets(), " "))
	out.pair("Input tasks", strings.Trim(fmt.Sprint(spec.GetInputTasks()), "[]"))
	out.pair("Glob", spec.GetGlob())
	for _, in := range spec.GetWith() {
		out.pair("With", in.Typed())
	}
	for _, in := range spec.GetFriends() {
		if n := len(in.GetPairs()); n > 0 {
			out.pair("Friend", fmt.Sprintf("%s, by a list of %d", in.Typed(), n))
		} else {
			out.pair("Friend", in.Typed())
		}
	}
	out.pair("After", strings.Trim(fmt.Sprint(spec.GetAfter()), "[]"))
	if n := spec.GetSkipFailed(); n > 0 {
		out.row("May skip", counted(n, "failed step"))
	} else if share := spec.GetSkipFailedPercent(); share > 0 {
		out.row("May skip", fmt.Sprintf("%g%% of its steps", share))
	}
	out.pair("Left out", task.GetLineage().Summary())
	if n := spec.GetFilesPerJob(); n > 0 {
		out.row("Files per job", n)
	}
	if n := spec.GetSizePerJob(); n > 0 {
		out.row("Size per job", units.Size(n))
	}
	for _, sweep := range spec.GetEach() {
		out.row("Each", sweep.GetName()+"="+strings.Join(sweep.GetValues(), ","))
	}
	out.pair("Entries", describeEntries(program))
	if share := program.GetSample(); share > 0 {
		out.row("Sample", fmt.Sprintf("only %.6g%% of each file", 100*share))
	}
	out.pair("Columns", strings.Join(program.GetColumns(), ","))
	if program.GetStayUp() {
		out.row("Stays up", "from step to step")
	}
	if n := program.GetSlices(); n > 0 {
		out.row("Slices", n)
	}
	out.pair("Environment", pairs(program.GetEnv()))
	out.pair("Outputs", strings.Join(program.GetOutputs(), " "))
	out.pair("Merge", cmdline.OneLine(program.GetMerge()))
	if path := program.GetCheckpoint(); path != "" {
		out.row("Checkpoint", path+" every "+humanSeconds(program.GetSaveEveryS()))
	}
	out.pair("Save signal", program.GetSaveSignal())
	if s.GetPriority() != 0 {
		out.row("Priority", s.GetPriority())
	}
	out.row("Needs", describeNeeds(spec.GetNeeds()))
	out.pair("Sent", describeUpload(spec.GetBundle()))
	out.pair("Image", describeUpload(spec.GetImage()))
	out.pair("Image", program.GetImagePath())
	out.pair("Software", spec.GetSoftware())
	var options []string
	for name, on := range map[string]bool{
		streamFlag(program): program.Streams() && !program.StreamsUnasked(),

		"--keep-steps": program.GetKeepSteps(), "--no-hold": spec.GetNoHold(), "--reuse": spec.GetReuse(), "--no-job-number": spec.GetNoJobNumber(), "--private": spec.GetPrivate(),
		"--gather": spec.GetGather(), "--hard-time": spec.GetHardTime(), "--whole-reads": program.GetWholeReads(), "--auto-save": program.GetAutoSave(),
		fmt.Sprint("--final-exit=", spec.GetFinalExit()): spec.GetFinalExit() != 0,
	} {
		if on {
			options = append(options, name)
		}
	}
	slices.Sort(options)
	out.pair("Options", strings.Join(options, " "))
	out.row("Stored", humanBytes(s.GetStoredBytes()))
}

func describeNeeds(n *api.Needs) string {
	r := n.GetResources()
	text := fmt.Sprintf("%s, %s of memory, %s of disk",
		counted(r.GetCores(), "core"), roundSize(r.GetMemoryBytes()), roundSize(r.GetDiskBytes()))
	if n.WantsGPUs() {
		text += ", " + counted(r.GetGpus(), "GPU")
	}
	if n.GetTimeS() > 0 {
		text += ", at most " + humanSeconds(n.GetTimeS())
	}
	return strings.Join(slices.DeleteFunc(append([]string{text}, n.GetTags()...), api.IsBuildTag), ", ")
}

// roundSize prints a size as it was typed, if it looks typed.
func roundSize(n int64) string {
	if exact := units.Size(n).String(); len(exact) <= len("1500MiB") {
		return exact
	}
	return humanBytes(n)
}

func describeUpload(u *api.Upload) string {
	for _, m := range u.GetManifest().GetMembers() {
		return fmt.Sprintf("%s, BLAKE3 %x", humanBytes(cmp.Or(u.GetUnpackedBytes(), m.GetSize())), u.ContentHash())
	}
	return ""
}

func describeJob(out *table, t target, job client.Job) {
	out.row()
	out.row("Job", t)
	out.row("State", job.GetState())
	out.pair("Reason", job.GetReason())
	out.pair("Pieces", job.PieceProgress())
	out.pair("Dataset", job.GetDataset())
	out.pair("Labels", pairs(job.GetLabels()))
	out.pair("Meta", pairs(job.GetMeta()))
	out.pair("Arguments", cmdline.OneLine(job.GetArgs()))
	for _, input := range job.GetInputs() {
		out.row("Input", input)
	}
	out.pair("Seeds", strings.Trim(fmt.Sprint(job.GetSeeds()), "[]"))
	if more := job.GetMoreSeeds(); more > 0 {
		out.row("More seeds", more)
	}
	describeReused(out, job.Job)
	for _, skipped := range job.GetSkipped() {
		out.row("Left out", skipped.Describe())
	}
}

func describeAttempts(out *table, task uint64, jobs []client.Job) {
	if !slices.ContainsFunc(jobs, func(j client.Job) bool { return len(j.GetAttempts()) > 0 }) {
		return
	}
	out.row()
	out.row("JOB", "ATTEMPT", "RUNS", "OUTCOME", "EXIT", "HOST", "SITE", "REGION", "STARTED", "WALL", "CPU", "STALLED", "MEMORY", "READ", "REASON")
	for _, job := range jobs {
		for i, a := range job.GetAttempts() {
			outcome, exit, used := client.OutcomeWord(a), "-", a.GetUsage()
			if a.GetStored() != nil || a.GetExitCode() != 0 {
				exit = fmt.Sprint(a.GetExitCode())
			}
			out.row(target{task, job.GetJob(), true}, i+1, cmp.Or(a.Piece(), "all"), outcome, exit, a.GetHost(), a.GetSite(), a.GetRegion(),
				humanTime(a.GetStartedMs()), humanSeconds(used.GetWallS()), humanSeconds(used.GetCpuS()),
				humanSeconds(used.GetStalledS()), humanBytes(used.GetPeakMemoryBytes()), humanBytes(used.GetReadBytes()), remark(a, job.GetAttempts()[:i]))
		}
	}
}

// remark says why an attempt was started, if it was a race, and why it ended.
func remark(a *api.Attempt, earlier []*api.Attempt) string {
	for row, raced := range slices.Backward(earlier) {
		if id := raced.GetId(); id.GetAttempt() == a.GetRaces() && id.GetPiece() == a.GetId().GetPiece() {
			return strings.TrimSuffix(fmt.Sprintf("raced attempt %d; %s", row+1, a.GetReason()), "; ")
		}
	}
	return a.GetReason()
}

func newWhyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "why TASK|JOB...",
		Short: "Say why a task or job waits or failed, and what would help",
	}
	asJSON := jsonFlag(cmd)
	return onChosen(cmd, true, func(c *client.Client, chosen []choice, words []string) error {
		return forEach(cmd, chosen, func(t choice) error {
			req := &api.WhyRequest{Task: t.task}
			if t.isJob {
				req.Job = &t.job
			}
			why, err := c.Tasks.Why(cmd.Context(), req)
			if err != nil {
				return err
			}
			if *asJSON {
				line := plainMessage(why)
				line["task"] = t.task
				return printJSON(cmd.OutOrStdout(), line)
			}
			if t.status != nil || len(words) > 1 {
				fmt.Fprintln(cmd.OutOrStdout(), printable(strings.TrimSuffix(fmt.Sprintf("Task %s (%s)", t.target, t.status.GetName()), " ()")+":"))
			}
			for _, line := range why.GetLines() {
				fmt.Fprintln(cmd.OutOrStdout(), printable(line))
			}
			return nil
		})
	})
}
