package split

import (
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// CheckRepeats refuses --reuse for a job that is known to depend on more than tess can compare.
func CheckRepeats(spec *api.TaskSpec, plan *queue.Plan) error {
	p := spec.GetProgram()
	mounts := func(tag string) bool { return strings.HasPrefix(tag, api.CVMFSTag) }
	names := func(variable string) bool {
		return slices.ContainsFunc(slices.Concat(p.GetCommand(), plan.GetArgs(), p.GetMerge()), func(word string) bool { return strings.Contains(word, variable) })
	}
	switch {
	case p.GetImagePath() != "" || slices.ContainsFunc(slices.Concat(spec.GetNeeds().GetTags(), plan.GetNeeds().GetTags()), mounts):
		return invalid("--reuse cannot go with --cvmfs, or an image there: tess cannot tell whether those files have changed. Use --software, or an image of your own")
	case FillsSeed(spec, plan) && (len(spec.GetInputTasks()) == 0 || len(plan.GetFiles()) > 0): // or it may yet be a label
		return invalid("--reuse cannot go with {seed}, which is never the same in two tasks")
	case names(api.TaskVariable):
		return invalid("--reuse cannot go with a command that uses TESS_TASK, which is never the same in two tasks")
	case spec.GetNoJobNumber() && names(api.JobVariable):
		return invalid("--no-job-number cannot go with a command that uses TESS_JOB: leave it out, and jobs reuse only those of their own number")
	}
	return nil
}

func checkWaiver(spec *api.TaskSpec) error {
	if spec.GetNoJobNumber() && !spec.GetReuse() {
		return invalid("--no-job-number needs --reuse")
	}
	return nil
}
