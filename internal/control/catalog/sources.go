package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Sources lists in order the tasks whose outputs the dataset holds.
func (s *Seal) Sources() []*Source {
	if s.GetSourceTask() == 0 {
		return nil
	}
	return append([]*Source{{Task: s.GetSourceTask(), FailedJobs: s.GetFailedJobs()}}, s.GetLaterSources()...)
}

// MadeOf reports whether a task is among the sources.
func (s *Seal) MadeOf(task uint64) bool {
	return slices.ContainsFunc(s.Sources(), func(source *Source) bool { return source.GetTask() == task })
}

// NameOf is the dataset's name for an output of one of its sources.
func (s *Seal) NameOf(task uint64, job uint32, output string) string {
	if len(s.GetLaterSources()) == 0 {
		return fmt.Sprintf("%d/%s", job, output)
	}
	return fmt.Sprintf("%d.%d/%s", task, job, output)
}

// JobOf says which job made the member of that name.
func (s *Seal) JobOf(name string) (task uint64, job uint32, err error) {
	task = s.GetSourceTask()
	if digits := taskDigits(name); digits != "" {
		task, err = strconv.ParseUint(digits, 10, 64)
		name = name[len(digits)+1:]
	}
	digits, _, _ := strings.Cut(name, "/")
	number, jobErr := strconv.ParseUint(digits, 10, 32)
	return task, uint32(number), cmp.Or(err, jobErr)
}

// taskDigits is the TASK of TASK.JOB/NAME, and empty for JOB/NAME.
func taskDigits(name string) string {
	if i := strings.IndexAny(name, "./"); i >= 0 && name[i] == '.' {
		return name[:i]
	}
	return ""
}

// Samples names the datasets that some variants come from. Tasks and merges keep them apart.
func Samples(variants []*Variant) (names []string) {
	for _, v := range variants {
		names = append(names, v.GetDataset())
	}
	slices.Sort(names)
	return slices.Compact(names)
}
