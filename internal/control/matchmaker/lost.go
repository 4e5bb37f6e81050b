package matchmaker

import (
	"fmt"
	"slices"
	"strings"

	"example.org/tess/internal/control/archive"
	"example.org/tess/internal/data/storeclient"
)

// describeLost gives a line for each task that has lost outputs, and one for lost uploads.
func describeLost(lost []storeclient.ID) (lines []string) {
	const mostTasks = 20
	var tasks, uploads, unrecorded []string
	jobs := map[string][]string{}
	for _, id := range lost {
		parts := strings.Split(id.Key, "/")
		if parts[0] != "task" {
			uploads = append(uploads, id.Key)
			continue
		}
		task, job := parts[1], parts[2]
		if strings.HasPrefix(job, archive.Prefix) {
			unrecorded = append(unrecorded, task)
			continue
		}
		if jobs[task] == nil {
			tasks = append(tasks, task)
		}
		jobs[task] = append(jobs[task], job)
	}
	for _, task := range tasks[:min(len(tasks), mostTasks)] {
		lines = append(lines, fmt.Sprintf("task %s has lost the outputs of %d of its jobs, which no store has: %s. Bring back a store's old disk or a folder that a mount has hidden, or `tess rm` those jobs and run them again",
			task, len(jobs[task]), some(jobs[task])))
	}
	if len(tasks) > mostTasks {
		lines = append(lines, "these tasks have lost outputs too: "+some(tasks[mostTasks:]))
	}
	if len(unrecorded) > 0 {
		lines = append(lines, fmt.Sprintf("no store has the records of some jobs of these tasks, so their outputs cannot be found: %s. Bring back a store's old disk, or `tess rm` the tasks", some(slices.Compact(unrecorded))))
	}
	if len(uploads) > 0 {
		lines = append(lines, fmt.Sprintf("no store has %d of the uploads that tasks or datasets use: %s. Bring back a store's old disk, or remove what uses them", len(uploads), some(uploads)))
	}
	return lines
}

func some(names []string) string {
	const most = 20
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more, all named in the leader's log", strings.Join(names[:most], ", "), len(names)-most)
}
