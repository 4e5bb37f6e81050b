package userapi

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/queue"
)

// possibleLabels returns the names of all labels that a job over some tasks' outputs could have, or nil if it cannot tell.
func possibleLabels(r pebble.Reader, tasks []uint64) map[string]bool {
	left := 10_000 // tasks and plans to read
	names, seen := map[string]bool{sourceLabel: false}, map[uint64]bool{}
	for todo := slices.Clone(tasks); len(todo) > 0; todo = todo[1:] {
		if seen[todo[0]] {
			continue
		}
		seen[todo[0]] = true
		v, err := queue.Read(r, todo[0])
		if err != nil {
			return nil
		} else if left -= int(v.Info.GetSpan()); left < 0 {
			return nil
		}
		if v.Info.GetUnplanned() {
			for _, sweep := range v.Info.GetSpec().GetEach() {
				names[sweep.GetName()] = true
			}
			todo = append(todo, v.Info.GetSources()...)
		}
		for job := range v.Info.GetSpan() {
			plan, err := v.Plan(job)
			if err != nil {
				return nil
			}
			for name := range plan.GetLabels() {
				names[name] = true
			}
		}
	}
	return names
}
