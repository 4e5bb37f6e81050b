package queue

import (
	"maps"
	"slices"
)

// An index lists open tasks by something that they name, so that no command has to look at them all.
type index[K comparable] map[K]map[uint64]bool

func (x index[K]) add(task uint64, keys []K) {
	for _, key := range keys {
		if x[key] == nil {
			x[key] = map[uint64]bool{}
		}
		x[key][task] = true
	}
}

func (x index[K]) drop(task uint64, keys []K) {
	for _, key := range keys {
		delete(x[key], task)
		if len(x[key]) == 0 {
			delete(x, key)
		}
	}
}

// enter makes t an open task.
func (q *Queue) enter(t *task) {
	if old := q.open[t.ID]; old != nil {
		q.leave(old)
	}
	q.open[t.ID], t.owner.tasks = t, t.owner.tasks+1
	if t.tree {
		q.trees[t.ID] = t
	}
	q.outputReaders.add(t.ID, t.sources)
	q.uploadReaders.add(t.ID, t.uploads)
	q.waiters.add(t.ID, t.progress.GetAwaits())
	q.countAwaiting(t, t.progress.awaiting())
	q.depth.replace(&t.depth, t.progress.depth())
}

// leave undoes enter.
func (q *Queue) leave(t *task) {
	delete(q.open, t.ID)
	delete(q.trees, t.ID)
	t.owner.tasks--
	q.depth.replace(&t.depth, Depth{})
	q.outputReaders.drop(t.ID, t.sources)
	q.uploadReaders.drop(t.ID, t.uploads)
	q.dropWaiter(t)
}

// dropWaiter is for a task that no longer awaits others.
func (q *Queue) dropWaiter(t *task) {
	q.waiters.drop(t.ID, t.progress.GetAwaits())
	q.countAwaiting(t, 0)
}

// countAwaiting brings the sums up to date with how many of t's jobs wait for other tasks.
func (q *Queue) countAwaiting(t *task, jobs uint32) {
	change := uint64(jobs) - uint64(t.awaiting)
	q.awaiting, t.owner.awaiting, t.awaiting = q.awaiting+change, t.owner.awaiting+change, jobs
}

// Waiters lists, in order, the tasks and retries that await a task.
func (q *Queue) Waiters(task uint64) []uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Sorted(maps.Keys(q.waiters[task]))
}
