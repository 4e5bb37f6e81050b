package dispatch

import (
	"cmp"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule"
)

// A task's first few attempts are asked which columns they read, and then one in so many, since its datasets may differ.
const firstLessons, lessonEvery = 16, 64

// askForLesson has an attempt that is about to be bound told what is staged for its task, if it is to say what more it reads.
func (b *backlog) askForLesson(reply *answer, id schedule.AttemptID) {
	if t := b.tasks[id.Task]; t == nil || !t.Stream {
		return
	}
	if b.bound == nil {
		b.bound = map[uint64]int{}
	}
	if b.bound[id.Task]++; b.bound[id.Task] > firstLessons && b.bound[id.Task]%lessonEvery != 0 {
		return
	}
	if reply.staged == nil {
		reply.staged = map[schedule.AttemptID]*api.Selection{}
	}
	reply.staged[id] = cmp.Or(b.columns[id.Task], &api.Selection{})
}

// learn adds to the columns that are staged for a task.
func (b *backlog) learn(task uint64, more *api.Selection) {
	if all := b.columns[task].Union(more); all.ID() != b.columns[task].ID() {
		b.setColumns(task, all)
	}
}
