package split

import (
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/cmdline"
)

// misreadBy04 reports whether a pilot of release 0.4 might run another command for a task, or keep other files.
func misreadBy04(spec *api.TaskSpec) bool {
	p := spec.GetProgram()
	return len(p.GetOutputs()) == 0 && !p.GetDiscardFiles() ||
		slices.ContainsFunc(p.GetOutputs(), func(pattern string) bool { return strings.Contains(pattern, "**") || strings.Contains(pattern, "{") }) ||
		cmdline.ScriptMayTakeValues(p.GetCommand()) || cmdline.ScriptMayTakeValues(p.GetMerge()) ||
		slices.ContainsFunc(spec.GetJobs(), func(j *api.JobSpec) bool {
			return len(j.GetArgs()) > 0 && cmdline.ScriptMayTakeValues(slices.Concat(p.GetCommand(), j.GetArgs()))
		})
}

// misreadBy05 is the same for release 0.5, whose pilots left a checkpoint out of the new files, and hid software and sent programs in an image.
func misreadBy05(spec *api.TaskSpec) bool {
	p := spec.GetProgram()
	return p.GetCheckpoint() != "" && len(p.GetOutputs()) == 0 && !p.GetDiscardFiles() ||
		(spec.GetImage() != nil || p.GetImagePath() != "") && (spec.GetSoftware() != "" || spec.GetBundle() != nil)
}
