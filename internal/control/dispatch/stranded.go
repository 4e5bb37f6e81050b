package dispatch

import (
	"maps"
	"slices"

	"example.org/tess/internal/control/queue"
)

// Whatever waits in the log is known to the scheduler. This file is the net under that rule: it finds a task
// that has been forgotten, and offers it again. That it ever does is a bug.

// tasksPerSweep bounds the time that a sweep spends on looking for them.
const tasksPerSweep = 500

// sweepTasks suspects each task that has waiting jobs in the log and none in the scheduler. Word of those may only be on its way,
// so the verdict waits for a write to the log, by which all earlier changes and answers have come. Any of them clears the task.
func (r *reconciler) sweepTasks() {
	if r.judging {
		return
	}
	if len(r.toLookAt) == 0 {
		r.toLookAt = slices.Collect(maps.Keys(r.tasks))
	}
	n := min(len(r.toLookAt), tasksPerSweep)
	for _, task := range r.toLookAt[:n] {
		if r.tasks[task] == nil || r.holding[task] || r.sched.HasWaiting(task) {
			continue
		}
		if p, err := queue.ReadProgress(r.db, task); r.check(err) && p.GetWaiting() > 0 {
			r.suspects[task] = true
		}
	}
	r.toLookAt = r.toLookAt[n:]
	if len(r.suspects) > 0 {
		r.judging = true
		r.log(&queue.Op{}, r.rescueSuspects)
	}
}

func (r *reconciler) rescueSuspects(confirmed bool) {
	for task := range r.suspects {
		if confirmed {
			r.metrics.stranded.Inc()
			r.Node.Log.Error("the scheduler had forgotten waiting jobs, and reads them again; please report this bug", "task", task)
			r.sched.Reread(task)
		}
	}
	clear(r.suspects)
	r.judging = false
}
