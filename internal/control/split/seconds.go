package split

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/platform/lazy"
	"example.org/tess/internal/syntax/glob"
)

const maxSecondInputs = 16

// MaxCommonFiles bounds the files of all of a task's --with.
const MaxCommonFiles = 1000

var secondName = lazy.Regexp(`^[A-Za-z_]\w{0,63}$`)

// checkSeconds holds the rules of --with and --friend that need no files.
func checkSeconds(spec *api.TaskSpec) error {
	all := spec.SecondInputs()
	switch {
	case len(all) > maxSecondInputs:
		return invalid("a task may have at most %d of --with and --friend", maxSecondInputs)
	case len(spec.GetFriends()) > 0 && spec.GetCount() > 0:
		return invalid("--friend %.100s pairs files with the task's inputs, and it has none: use --with", spec.GetFriends()[0].GetName())
	}
	for i, s := range all {
		name := s.GetName()
		inArgs := func(j *api.JobSpec) bool { return uses(j.GetArgs(), "{"+name+"}") }
		switch {
		case !secondName().MatchString(name):
			return invalid("%.100q cannot name a second input: use up to 64 letters, digits and _", name)
		case slices.Contains(append(reserved(), "first", "last", api.SeedName), name):
			return invalid("{%s} already has a meaning: choose another name", name)
		case slices.ContainsFunc(all[:i], func(other *api.SecondInput) bool { return other.GetName() == name }):
			return invalid("two second inputs are named %s", name)
		case slices.ContainsFunc(spec.GetEach(), func(e *api.Sweep) bool { return e.GetName() == name }):
			return labelClash(name)
		case (s.GetDataset() == "") == (s.GetTask() == 0):
			return invalid("the second input %s needs either a dataset or a task", name)
		case !uses(spec.GetProgram().GetCommand(), "{"+name+"}") && !slices.ContainsFunc(spec.GetJobs(), inArgs):
			return invalid("the command does not use {%s}, so the program would not find that input", name)
		}
		if err := glob.Check(s.GetGlob()); err != nil {
			return invalid("%.200s: %v", s.Typed(), err)
		}
	}
	return nil
}

func labelClash(name string) error {
	return invalid("%s names both a second input and a label of the jobs: choose another name", name)
}

func namesOf(seconds []*api.SecondInput) (names []string) {
	for _, s := range seconds {
		names = append(names, s.GetName())
	}
	return names
}

// SecondTasks lists the tasks whose outputs are second inputs.
func SecondTasks(spec *api.TaskSpec) (tasks []uint64) {
	for _, s := range spec.SecondInputs() {
		if s.GetTask() != 0 {
			tasks = append(tasks, s.GetTask())
		}
	}
	return tasks
}
