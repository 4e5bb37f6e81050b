package generate

import (
	"cmp"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// long-jobs is the real night with the trace's own lengths, of 170 minutes on average and 98 hours at most. Its "night" lasts
// four days and has three times the jobs, so that the slots and not the one longest job set the bound.
func (h *heavy) lengthen() {
	h.nightS, h.longestS, h.named = 96*hour*h.second, tracedLengths().at(1)*h.second, 3*heavyNamed
}

// matchTrace keeps the jobs' order by length, and gives each the length that has its place in the trace.
// A task is submitted early enough for its longest job, and its estimate follows its work.
func (h *heavy) matchTrace() {
	tasks := h.Tasks()
	var jobs []*scenario.Job
	before := make([]float64, len(tasks))
	for k, t := range tasks {
		before[k] = h.TaskWork(t)
		for _, i := range t.Jobs {
			if h.Jobs[i].Tag == "" {
				jobs = append(jobs, &h.Jobs[i])
			}
		}
	}
	slices.SortStableFunc(jobs, func(a, b *scenario.Job) int { return cmp.Compare(a.ComputeS, b.ComputeS) })
	lengths := tracedLengths()
	deal(jobs, func(*scenario.Job) float64 { return 1 }, func(j *scenario.Job, place float64) {
		j.ComputeS = max(0.001, ms(max(1, lengths.at(place))*h.second))
	})
	for k, t := range tasks {
		at, grown := t.SubmitS, h.TaskWork(t)/before[k]
		for _, i := range t.Jobs {
			at = min(at, h.longestS-h.Jobs[i].ComputeS)
		}
		for _, i := range t.Jobs {
			h.Jobs[i].SubmitS, h.Jobs[i].EstimateS = ms(max(at, 0)), ms(h.Jobs[i].EstimateS*grown)
		}
	}
}
