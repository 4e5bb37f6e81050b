package split

import (
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/cmdline"
)

// checkEntries holds the rules of --entries and --stay-up that are the same for every job.
func checkEntries(spec *api.TaskSpec) error {
	p := spec.GetProgram()
	tree := p.GetEntries()
	if p.GetStayUp() {
		placeholders := []string{"{input}", "{slice}"}
		if tree != "" {
			placeholders = append(placeholders, "{first}", "{last}")
		}
		for _, name := range append(namesOf(spec.GetFriends()), api.StepName) {
			placeholders = append(placeholders, "{"+name+"}")
		}
		if err := cmdline.CheckStaying(p.GetCommand(), placeholders); err != nil {
			return invalid("with --stay-up, %s: give that to the program itself, or leave --stay-up out", err)
		}
	}
	switch {
	case p.GetStayUp() && p.GetCheckpoint() != "":
		return invalid("--stay-up and --checkpoint exclude each other: a program that stays up is saved at the end of each step")
	case tree == "" && p.GetEntriesPerStep() > 0:
		return invalid("--entries-per-step needs --entries, to name the tree")
	case p.GetSeedsPerFile() > 0 && (tree == "" || !FillsSeed(spec, nil) && len(spec.GetJobs()) == 0):
		return invalid("--seeds-per-file needs --entries, and {seed} in the command")
	case p.GetSeedsPerFile() > api.EntrySteps:
		return invalid("--seeds-per-file may be at most %d", api.EntrySteps)
	case tree == "" && len(p.GetAlsoRead()) > 0:
		return invalid("--also-read needs --entries: without that, a program may read all of its files")
	case !(p.GetSample() >= 0 && p.GetSample() < 1):
		return invalid("--sample must be above 0 and below 100%%")
	case tree == "" && (p.GetSample() > 0 || p.GetPreview()):
		return invalid("--sample and --preview need --entries, to name the tree; --max-jobs tries a few whole jobs")
	case tree == "":
		return nil
	case len(tree) > maxName || strings.ContainsFunc(tree, isControl):
		return invalid("--entries %.200q is not the name of a tree", tree)
	case p.GetSlices() > 0:
		return invalid("--entries and --slices exclude each other: choose one way to divide a file")
	case p.GetCheckpoint() != "":
		return invalid("--entries and --checkpoint exclude each other: each range is saved when it ends")
	}
	for _, name := range []string{"first", "last"} {
		if slices.ContainsFunc(spec.GetEach(), func(s *api.Sweep) bool { return s.GetName() == name }) ||
			slices.ContainsFunc(spec.GetJobs(), func(j *api.JobSpec) bool { return j.GetLabels()[name] != "" }) {
			return invalid("with --entries, {%s} already has a meaning: choose another name", name)
		}
		if uses(p.GetOutputs(), "{"+name+"}") {
			return invalid("--output cannot use {%s}: write each range to the same name, or match them with *", name)
		}
	}
	return nil
}
