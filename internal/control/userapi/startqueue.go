package userapi

import "slices"

// A startQueue shares the places for starting tasks. Users take turns, and none holds them all.
type startQueue struct {
	turns   []string // the users who have tasks due
	due     map[string][]uint64
	working map[uint64]string // whose each task is that has a place
}

func newStartQueue() *startQueue {
	return &startQueue{due: map[string][]uint64{}, working: map[uint64]string{}}
}

func (q *startQueue) add(user string, task uint64) {
	if len(q.due[user]) == 0 {
		q.turns = append(q.turns, user)
	}
	q.due[user] = append(q.due[user], task)
}

// take gives a place to the next task that may have one.
func (q *startQueue) take() (task uint64, ok bool) {
	places := map[string]int{}
	for _, user := range q.working {
		places[user]++
	}
	i := slices.IndexFunc(q.turns, func(user string) bool { return places[user] < startsPerUser })
	if i < 0 || len(q.working) == startsAtOnce {
		return 0, false
	}
	user := q.turns[i]
	task, q.due[user], q.turns = q.due[user][0], q.due[user][1:], slices.Delete(q.turns, i, i+1)
	if len(q.due[user]) > 0 {
		q.turns = append(q.turns, user)
	} else {
		delete(q.due, user)
	}
	q.working[task] = user
	return task, true
}

// finish frees a task's place, and says whose it was.
func (q *startQueue) finish(task uint64) (user string) {
	user = q.working[task]
	delete(q.working, task)
	return user
}
