package split

import (
	"cmp"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/glob"
)

const maxAwaited = 1000

// Awaited lists the tasks that must be done before one with this spec starts.
func Awaited(spec *api.TaskSpec) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(spec.GetAfter(), spec.GetInputTasks(), SecondTasks(spec)))))
}

// checkChain refuses now what it can, since a task over another's outputs is split only when nobody may be watching.
func checkChain(spec *api.TaskSpec) error {
	inputs, percent := spec.GetInputTasks(), spec.GetSkipFailedPercent()
	switch {
	case len(spec.GetAfter())+len(inputs) > maxAwaited:
		return invalid("a task may wait for at most %d others", maxAwaited)
	case len(slices.Compact(slices.Sorted(slices.Values(inputs)))) < len(inputs):
		return invalid("--input-task names the same task twice")
	case len(inputs) == 0 && (spec.GetGlob() != "" || spec.GetGather()):
		return invalid("--glob and --gather choose among a task's outputs, and there is no --input-task")
	case spec.GetGather() && (spec.GetFilesPerJob() > 0 || spec.GetSizePerJob() > 0):
		return invalid("--gather gives one job every input, so it excludes --files-per-job and --size-per-job")
	case !(percent >= 0 && percent <= 100) || percent > 0 && spec.GetSkipFailed() > 0:
		return invalid("--skip-failed is either a number of steps or a percentage up to 100")
	case spec.GetHardTime() && spec.GetNeeds().GetTimeS() == 0 &&
		!slices.ContainsFunc(spec.GetJobs(), func(job *api.JobSpec) bool { return job.GetNeeds().GetTimeS() > 0 }):
		return invalid("--hard-time needs --time")
	case spec.GetFinalExit() > 255:
		return invalid("--final-exit is an exit code, from 1 to 255")
	case len(inputs) == 0:
		return nil
	}
	if err := glob.Check(spec.GetGlob()); err != nil {
		return invalid("--glob %.100q: %v", spec.GetGlob(), err)
	}
	files := cmp.Or(spec.GetFilesPerJob(), 1)
	if spec.GetGather() || spec.GetSizePerJob() > 0 {
		files = 2
	}
	return checkJob(spec, nil, int(min(files, 2)))
}
