package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/results"
)

func newGetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get TASK DIR [GLOB...]",
		Short: "Fetch a task's outputs",
		Long: `Fetch and verify each committed job's outputs, stdout and stderr into DIR/JOB/, following retries.
DIR/manifest.json lists each job's inputs, labels and files, which code made them, and what is missing or left out.

Run it again to resume. A file gets its name only when it is whole, and a folder that holds another task is refused.
With a pattern, each task gets a folder DIR/NUMBER-NAME/. Two tasks of one name are refused, since both would count.`,
		Args: func(cmd *cobra.Command, args []string) error {
			return cmp.Or(wantArgs(2, -1)(cmd, args), checkTargets(cmd, args[:min(1, len(args))], false))
		},
		ValidArgsFunction: completeFirst(completeTasks),
	}
	globs := cmd.Flags().StringArray("glob", nil, "fetch only the files whose name, last element or folder fits this `GLOB`, where ** is any depth; may repeat, or follow DIR (default all)")
	partial := cmd.Flags().Bool("partial", false, "fetch what there is of an incomplete task, instead of exiting 1")
	equal := cmd.Flags().Bool("allow-equal-inputs", false, "fetch the results though two files of one dataset had the same bytes, and may be one file that was counted twice")
	var s selector
	s.addStateFlag(cmd)
	return onGrid(cmd, func(c *client.Client, args []string) error {
		chosen, err := s.choose(cmd, c, args[:1])
		if err == nil && len(chosen) == 0 {
			err = errors.New("no task is selected, so nothing was fetched")
		}
		if err = cmp.Or(err, checkDistinct(chosen)); err != nil {
			return err
		}
		opts := client.GetOptions{Partial: *partial, AllowEqualInputs: *equal, Globs: append(*globs, args[2:]...)}
		if !api.IsNamePattern(args[0]) {
			return get(cmd, c, chosen[0].task, args[1], opts)
		}
		if err := checkNoOthers(args[1], chosen); err != nil {
			return err
		}
		return forEach(cmd, chosen, func(one choice) error { return get(cmd, c, one.task, args[1]+"/"+folderOf(one.status), opts) })
	})
}

// folderOf names a task's folder among others, with only those parts of its name that are safe in a path.
func folderOf(s *api.TaskStatus) string {
	name := strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) || strings.ContainsRune("-+=.", r) {
			return r
		}
		return '_'
	}, s.GetName())
	return strings.TrimSuffix(fmt.Sprint(s.GetTask(), "-", name), "-")
}

// checkNoOthers refuses a folder in which another task of a chosen name has its outputs, as when one was removed and submitted again.
func checkNoOthers(dir string, chosen []choice) error {
	folders, names := map[string]bool{}, map[string]bool{}
	for _, one := range chosen {
		_, name, _ := strings.Cut(folderOf(one.status), "-")
		folders[folderOf(one.status)], names[name] = true, true
	}
	entries, _ := os.ReadDir(dir) // the fetch will meet any error other than its absence
	for _, e := range entries {
		if number, name, _ := strings.Cut(e.Name(), "-"); name != "" && !api.IsTaskName(number) && names[name] && !folders[e.Name()] {
			return fmt.Errorf("%s holds %s, from another task of that name, and both would count: remove it, or choose another folder", dir, e.Name())
		}
	}
	return nil
}

func get(cmd *cobra.Command, c *client.Client, task uint64, dir string, opts client.GetOptions) error {
	const fewResults = 20
	var status *api.TaskStatus
	opts.Started = func(s *api.TaskStatus) { status = s }
	var labelled []string
	bar, fetched := newProgress(cmd.ErrOrStderr()), 0
	opts.Progress = func(job client.ManifestJob) {
		fetched++
		bar.show(fetched, int(status.GetCommitted()), fmt.Sprintf("%d of %d jobs fetched", fetched, status.GetCommitted()))
		if len(job.Labels) > 0 && fetched <= fewResults {
			labelled = append(labelled, filepath.Join(dir, fmt.Sprint(job.Job))+"/  "+strings.TrimSpace(job.Dataset+" "+pairs(job.Labels)))
		}
	}
	result, err := c.Get(cmd.Context(), task, dir, opts)
	bar.clear()
	if errors.Is(err, client.ErrIncomplete) {
		return fmt.Errorf("%w\nSee tess why %d, or add --partial to fetch what there is", err, task)
	} else if err != nil {
		return withEqualAdvice(err)
	}
	note(cmd, "Fetched %s (%s) into %s.", counted(result.Jobs, "job"), humanBytes(result.Bytes), dir)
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
		note(cmd, "Missing: %s, listed in %s.", counted(result.Missing, "job"), filepath.Join(dir, client.ManifestName))
	}
	return nil
}

func withEqualAdvice(err error) error {
	if errors.Is(err, client.ErrEqualInputs) {
		return fmt.Errorf("%w\nAdd the dataset again with only one of them, or add --allow-equal-inputs if both are meant to count", err)
	}
	return err
}
