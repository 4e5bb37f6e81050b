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

// sweep suspects each task that has waiting jobs in the log and none in the scheduler. Word of those may only be on its way,
// so the verdict waits for a write to the log, by which all earlier changes and answers have come. Any of them clears the task.
func (b *backlog) sweep() {
	if b.judging {
		return
	}
	if len(b.toLookAt) == 0 {
		b.toLookAt = slices.Collect(maps.Keys(b.tasks))
	}
	n := min(len(b.toLookAt), tasksPerSweep)
	for _, task := range b.toLookAt[:n] {
		if b.tasks[task] == nil || b.holding[task] || b.doubted[task] != nil || b.sched.HasWaiting(task) {
			continue
		}
		if p, err := queue.ReadProgress(b.db, task); b.check(err) && p.GetWaiting() > 0 {
			b.suspects[task] = true
		}
	}
	b.toLookAt = b.toLookAt[n:]
	if len(b.suspects) > 0 {
		b.judging = true
		b.log(&queue.Op{}, b.rescueSuspects)
	}
}

func (b *backlog) rescueSuspects(confirmed bool) {
	for task := range b.suspects {
		if confirmed {
			b.metrics.stranded.Inc()
			b.Node.Log.Error("the scheduler had forgotten waiting jobs, and reads them again; please report this bug", "task", task)
			b.sched.Reread(task)
		}
	}
	clear(b.suspects)
	b.judging = false
}
