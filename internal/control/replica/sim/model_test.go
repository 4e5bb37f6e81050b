package sim

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"example.org/tess/internal/control/queue"
)

const maxAttempt = 5

type kind string

const (
	submit kind = "submit"
	bind   kind = "bind"
	lose   kind = "lose"
	commit kind = "commit"
	read   kind = "read"
)

// A request is about the one job of the task that was submitted with key.
type request struct {
	kind    kind
	key     int
	attempt uint32
}

// Answers, besides queue.Verdict. A nil answer is one that never came.
type (
	refused   struct{} // promises that the request had no effect
	submitted struct {
		task   uint64
		repeat bool
	}
	seen struct {
		task     uint64
		attempts [maxAttempt + 1]fate
	}
)

type fate uint8

const (
	unused fate = iota
	live
	lost
	committed
)

// A job is the model: what promises P1 and P2 allow a single, unfailing queue to answer.
type job struct {
	exists bool
	seen   // task is 0 until an answer has shown it
}

func (j job) count(f fate) (n int) {
	for _, a := range j.attempts {
		if a == f {
			n++
		}
	}
	return n
}

func (j job) step(r request, answer any) (bool, job) {
	if answer == (refused{}) {
		return true, j
	}
	switch a := answer.(type) {
	case submitted:
		ok := a.repeat == j.exists && (j.task == 0 || j.task == a.task)
		j.exists, j.task = true, a.task
		return ok, j
	case seen:
		if j.exists && j.task == 0 {
			j.task = a.task
		}
		return a == j.seen && j.exists == (a.task != 0), j
	}
	verdict := queue.Accepted
	switch r.kind {
	case submit:
		j.exists = true
	case bind:
		verdict = j.bind(r)
	case lose:
		verdict = j.end(r.attempt, lost)
	case commit:
		verdict = j.end(r.attempt, committed)
	case read:
	}
	return answer == nil || answer == verdict, j
}

func (j *job) bind(r request) queue.Verdict {
	switch {
	case !j.exists, j.count(committed) > 0, j.count(live) > 0:
		return queue.Stale
	case slices.ContainsFunc(j.attempts[r.attempt:], func(f fate) bool { return f != unused }):
		return queue.Outdated
	}
	j.attempts[r.attempt] = live
	return queue.Accepted
}

func (j *job) end(attempt uint32, how fate) queue.Verdict {
	if was := j.attempts[attempt]; was != live && was != how {
		return queue.Stale
	}
	j.attempts[attempt] = how
	return queue.Accepted
}

const notLinearizable = "the history is not linearizable"

func (w *world) checkHistory() {
	model := porcupine.Model{
		Init: func() any { return job{} },
		Step: func(state, input, output any) (bool, any) { return state.(job).step(input.(request), output) },
	}
	byKey, keys := make([][]porcupine.Operation, len(w.tasks)), map[uint64]int{}
	for _, op := range w.history {
		// Requests without effect would only lengthen the search.
		if r := op.Input.(request); op.Output != (refused{}) && (op.Output != nil || r.kind != read) {
			byKey[r.key] = append(byKey[r.key], op)
		}
	}
	patience := time.Minute
	if w.noRecovery {
		patience = time.Second // ruling out every order of a wrong history can take very long
	}
	for key, ops := range byKey {
		switch porcupine.CheckOperationsTimeout(model, ops, patience) {
		case porcupine.Illegal:
			violate("%s for key %d", notLinearizable, key)
		case porcupine.Unknown:
			violate("the history of key %d was too hard to check", key)
		case porcupine.Ok:
		}
		if other, taken := keys[w.tasks[key]]; taken && w.tasks[key] != 0 {
			violate("%s: keys %d and %d both got task %d", notLinearizable, other, key, w.tasks[key])
		}
		keys[w.tasks[key]] = key
	}
}
