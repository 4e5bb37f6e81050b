package queue

import (
	"maps"
	"slices"
)

// Waiters lists, in order, the tasks and retries that await a task.
func (q *Queue) Waiters(task uint64) []uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Sorted(maps.Keys(q.waiters[task]))
}
