package api

import "sort"

// These tell a program its task's number and its job's.
const (
	TaskVariable = "TESS_TASK"
	JobVariable  = "TESS_JOB"
)

// Withheld is the value of each variable in Binding.Withheld. No language reads it as a number, where one that is unset would often be 0.
const Withheld = "withheld:--reuse"

// Covered reports whether the steps from first up to end are all named in a job's list.
func Covered(list []*Reused, first, end int) bool {
	left := end - first
	for _, r := range list {
		all := r.GetSteps()
		for i := sort.Search(len(all), func(i int) bool { return int(all[i].GetEnd()) > first }); i < len(all) && int(all[i].GetFirst()) < end; i++ {
			left -= min(end, int(all[i].GetEnd())) - max(first, int(all[i].GetFirst()))
		}
	}
	return left == 0 && first < end
}

// Add names the steps from first up to end, which come after all that r has.
func (r *Reused) Add(first, end, from uint32) {
	if n := len(r.GetSteps()); n > 0 {
		if last := r.Steps[n-1]; last.GetEnd() == first && last.GetFrom()+first-last.GetFirst() == from {
			last.End = end
			return
		}
	}
	r.Steps = append(r.Steps, &SameSteps{First: first, End: end, From: from})
}
