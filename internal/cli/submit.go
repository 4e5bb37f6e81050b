package cli

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.org/tess/api"
	"example.org/tess/client"
	jobplan "example.org/tess/internal/site/job/plan"
	"example.org/tess/internal/syntax/cmdline"
)

func newSubmitCommand() *cobra.Command {
	var given taskOptions
	var taskFile, condorFile string
	cmd := &cobra.Command{
		Use:   "submit [flags] -- COMMAND...",
		Short: "Submit a task, and print its id",
		Long: `Submit a task: a program, run over datasets that are split into jobs. Prints the task's id, and nothing else.

In the command, {inputs} becomes one argument for each input, while {input} runs the program once for each.
Each such run, and each slice, is a step: it starts in a clean directory and is saved when it ends, so a reclaim
costs one step. {job} and {dataset} are filled in too. No shell is involved unless you name one.

stdout and stderr are always kept. A job gets 3 tries; reclaims cost none. It fails after waiting for 7 days.
A task has at most 10000000 jobs, and a job at most 10000 inputs, 10000 slices and 4096 cores.`,
		Example: `  tess submit --dataset dimuon --files-per-job 4 --send analyse.py --output hist.root \
      --merge 'hadd {output} {parts}' -- python3 analyse.py {input}
  tess submit --count 100 --output 'toy*.json' --send toy.py -- python3 toy.py --seed {job}
  tess submit --file task.yaml --max-jobs 5 --wait`,
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.SetInterspersed(false)
	given.addFlags(f)
	f.StringVar(&taskFile, "file", "", "read these options, the command and perhaps a list of jobs from a YAML `FILE` (at most 64MiB); flags add to it")
	f.StringVar(&condorFile, "condor", "", "read an HTCondor submit `FILE` (at most 1000000 jobs)")
	dryRun := f.Bool("dry-run", false, "show the split, one job's command, bytes, warmth, the destination, the expiry and the cost of a reclaim, and submit nothing")
	asJSON := f.Bool("json", false, "with --dry-run, print JSON")
	wait := f.Bool("wait", false, "also wait, with a progress bar, and exit as tess wait does")
	cmd.MarkFlagsMutuallyExclusive("file", "condor")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "wait")
	_ = cmd.RegisterFlagCompletionFunc("dataset", completeDatasets)
	_ = cmd.RegisterFlagCompletionFunc("software", completeSoftware)

	var submission client.Submission
	cmd.PreRunE = func(_ *cobra.Command, args []string) (err error) {
		if err := checkNoStrayWord(cmd, args, taskFile+condorFile != ""); err != nil {
			return err
		}
		given.Command = args
		submission, err = gatherTask(cmd, &given, taskFile, condorFile)
		return err
	}
	return onGrid(cmd, func(c *client.Client, _ []string) error {
		if *dryRun {
			return showPlan(cmd, c, submission, *asJSON)
		}
		task, err := c.Submit(cmd.Context(), submission)
		warnUnsaved(cmd, submission.Spec, task)
		return announce(cmd, c, task, err, *wait)
	})
}

// checkNoStrayWord refuses a command that no "--" introduces, if it may be a word among the flags. The later flags would be its arguments.
func checkNoStrayWord(cmd *cobra.Command, args []string, fromFile bool) error {
	if len(args) == 0 || cmd.ArgsLenAtDash() == 0 {
		return nil
	}
	isValue, switched := args[0] == "true" || args[0] == "false", false
	cmd.Flags().Visit(func(f *pflag.Flag) { switched = switched || f.NoOptDefVal != "" })
	if fromFile || slices.Contains(args, "--") || isValue && switched {
		return strayWord(args[0])
	}
	return nil
}

func strayWord(word string) error {
	return fmt.Errorf("%q belongs to no flag: a switch takes no value, other flags take one each, and the command follows --", word)
}

// gatherTask combines the flags with the file, if one is named.
func gatherTask(cmd *cobra.Command, given *taskOptions, taskFile, condorFile string) (_ client.Submission, err error) {
	for _, name := range positiveOptions() {
		if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "0" {
			return client.Submission{}, fmt.Errorf("--%s must be more than 0", name)
		}
	}
	if err := given.Env.checkOnce(); err != nil {
		return client.Submission{}, err
	}
	options := given
	var notes []string
	switch {
	case taskFile != "":
		options, err = readTaskFile(taskFile)
	case condorFile != "":
		options, notes, err = readCondorFile(condorFile, given)
	}
	if err != nil {
		return client.Submission{}, err
	}
	if options != given {
		options.overlay(given, cmd.Flags())
	}
	for _, text := range notes {
		note(cmd, "note: %s", text)
	}
	for _, tasks := range []*list{&options.After, &options.InputTask} {
		if *tasks, err = numbered(cmd, *tasks); err != nil {
			return client.Submission{}, err
		}
	}
	s, err := options.submission()
	return s, cmp.Or(err, checkValues(s.Spec))
}

// checkValues refuses a label's value that the command's script has no way to take as text.
func checkValues(spec *api.TaskSpec) error {
	for _, sweep := range spec.GetEach() {
		for _, value := range sweep.GetValues() {
			// The other labels get a plain value, since braces might keep the script from being read.
			known := []cmdline.Value{cmdline.Text("{"+sweep.GetName()+"}", value)}
			for _, m := range anyBraced.FindAllString(strings.Join(slices.Concat(spec.GetProgram().GetCommand(), spec.GetProgram().GetMerge()), " "), -1) {
				known = append(known, cmdline.Text(m, "0"))
			}
			_, commandErr := cmdline.Fill(spec.GetProgram().GetCommand(), known)
			_, mergeErr := cmdline.Fill(spec.GetProgram().GetMerge(), known)
			if err := cmp.Or(commandErr, mergeErr); err != nil {
				return err
			}
		}
	}
	return nil
}

var anyBraced = regexp.MustCompile(`\{\w+\}`)

// announce reports the outcome of a submission, and waits for the task if asked.
func announce(cmd *cobra.Command, c *client.Client, task *api.SubmitResponse, err error, wait bool) error {
	if err != nil {
		return blameUsage(err)
	}
	noteKeeping(cmd, task)
	if found := describeReusable(task.GetReusable()); found != "" {
		note(cmd, "Reuse: %s.", found)
	}
	for _, warning := range task.GetWarnings() {
		note(cmd, "warning: %s", warning)
	}
	if _, err := fmt.Fprintln(cmd.OutOrStdout(), task.GetTask()); err != nil {
		return fmt.Errorf("submitted task %d, but could not print its id: %w", task.GetTask(), err)
	}
	if wait {
		return waitSince(cmd, c, task.GetTask(), time.Now(), 0)
	}
	return nil
}

func showPlan(cmd *cobra.Command, c *client.Client, s client.Submission, asJSON bool) error {
	plan, err := c.Plan(cmd.Context(), s)
	if err != nil {
		return blameUsage(err)
	}
	if asJSON {
		return printJSON(cmd.OutOrStdout(), plan)
	}
	out := newTable(cmd.OutOrStdout())
	if tree := s.Spec.GetProgram().GetEntries(); tree != "" {
		out.row("Split", counted(plan.GetJobs(), "job")+", in ranges of the entries of "+tree)
	} else {
		out.row("Split", counted(plan.GetJobs(), "job")+", "+counted(plan.GetSteps(), "step"))
	}
	if plan.GetFiles() > 0 {
		out.row("Inputs", fmt.Sprintf("%s, %s, of %s", counted(plan.GetFiles(), "file"), humanBytes(plan.GetBytes()), strings.Join(plan.GetDatasets(), ", ")))
		out.row("Largest job", counted(plan.GetMostFiles(), "file")+", "+humanBytes(plan.GetMostBytes()))
		out.row("Warm", describeWarmth(plan.GetWarmBytes(), plan.GetBytes()))
	}
	command, err := jobplan.FirstCommand(plan.GetFirst())
	if err != nil {
		return usageError{err}
	}
	out.row("Job 0 runs", cmdline.OneLine(command))
	out.row("Job 0 needs", describeNeeds(plan.GetFirst().GetNeeds()))
	out.pair("Reuse", describeReusable(plan.GetReusable()))
	out.pair("Delivery", plan.GetDeliversTo())
	if keep := plan.GetKeepS(); keep > 0 {
		out.row("Expiry", "it is removed "+api.KeepSpan(keep)+" after it has ended and been delivered")
	}
	out.pair("A reclaim", plan.GetReclaim())
	for _, warning := range plan.GetWarnings() {
		if warning != plan.GetReclaim() {
			out.row("Warning", warning)
		}
	}
	for _, way := range waysToDivide(cmd, s.Spec, plan.GetReclaim()) {
		out.row("To limit that", way.condition+": "+way.command)
	}
	return out.flush()
}

func describeWarmth(warm map[string]int64, total int64) string {
	var parts []string
	for _, region := range slices.Sorted(maps.Keys(warm)) {
		parts = append(parts, percent(warm[region], total)+" in "+region)
	}
	if len(parts) == 0 {
		return "nowhere"
	}
	return strings.Join(parts, ", ")
}

func newMergeCommand() *cobra.Command {
	var o taskOptions
	var resent resendOptions
	req := &api.MergeRequest{}
	cmd := &cobra.Command{
		Use:   "merge TASK --output NAME -- COMMAND...",
		Short: "Merge a task's outputs on the grid, and print the new task's id",
		Long: `Merge the output NAME of every job of a task, as a tree of jobs, and print the new task's id.
If that task is not done, the merge waits for it on the grid, and is held while it has failed.

The command gets {output} and {parts}, in job order, and must accept its own output as a part. There is one result
for each dataset and variation, and tess get fetches only those. The jobs have the task's files, which --send adds to, its image and its software.`,
		Example: "  tess merge 17 --output hist.root -- hadd {output} {parts}",
		Args:    wantArgs(2, -1),
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&req.Output, "output", "", "the `NAME` of the output to merge")
	f.Uint32Var(&req.FanIn, "fan-in", 16, "merge at most `N` parts in one job, from 2 to 1000")
	f.StringVar(&o.SkipFailed, "skip-failed", "", "merge even a task that has failed, if it lacks at most `N` steps, or a share such as 1%; manifests list them (default 0)")
	o.addSoftwareFlags(f)
	resent.addNamedFlag(f)
	wait := f.Bool("wait", false, "also wait, with a progress bar, and exit as tess wait does")
	_ = cmd.MarkFlagRequired("output")
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		if cmd.ArgsLenAtDash() > 1 {
			return strayWord(args[1])
		}
		return nil
	}
	return onTarget(cmd, false, func(c *client.Client, t target, command []string) error {
		o.Command, o.Send, resent.send = command, nil, o.Send
		send, err := resent.files()
		if err != nil {
			return err
		}
		s, err := o.submission()
		if err = cmp.Or(err, o.Env.checkOnce()); err != nil {
			return usageError{err}
		}
		if s.Spec.GetProgram().GetImagePath() != "" {
			return usagef("a merge can use an image under /cvmfs only if its task did; then leave --image out")
		}
		req.Task, req.Command, req.Key, req.Name, req.Text = t.task, command, o.Key, o.Name, s.Spec.GetText()
		req.Needs, req.Software, req.Env = s.Spec.GetNeeds(), o.Software, s.Spec.GetProgram().GetEnv()
		req.DropsRequired, req.Keeping = o.dropsRequired(), s.Spec.GetKeeping()
		req.SkipFailed, req.SkipFailedPercent = s.Spec.GetSkipFailed(), s.Spec.GetSkipFailedPercent()
		task, err := withNotes(cmd, c).Merge(cmd.Context(), req, send, s.Image)
		return announce(cmd, c, task, err, *wait)
	})
}
