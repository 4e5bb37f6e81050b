package sim

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/anishathalye/porcupine"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica/core"
)

// runClient sends one request after another while faults last. Clients crowd on
// the newest few tasks, and take for the leader any member that thinks it is.
func (w *world) runClient() {
	if !w.faulty {
		return
	}
	next := func() { w.after(w.upTo(300*time.Millisecond), w.runClient) }
	machines := w.machines()
	for _, i := range w.rand.Perm(len(machines)) {
		if l := machines[i].life; l != nil {
			if _, term := l.core.Leader(); term != 0 {
				l.call(w.draw(), next)
				return
			}
		}
	}
	next()
}

func (w *world) draw() request {
	if len(w.tasks) == 0 || w.chance(0.05) {
		w.tasks = append(w.tasks, 0)
	}
	r := request{key: max(0, len(w.tasks)-1-w.rand.IntN(3)), attempt: 1 + w.rand.Uint32N(maxAttempt)}
	kinds := []kind{submit, bind, bind, bind, bind, lose, lose, lose, commit, commit, read, read, read, read}
	r.kind = kinds[w.rand.IntN(len(kinds))]
	if w.tasks[r.key] == 0 && r.kind != read {
		r.kind = submit
	}
	return r
}

// call sends a request and records it. The client gives up after a while, and the
// request then stays open for ever, since it may take effect at any later time.
func (l *life) call(r request, then func()) {
	l.order++
	index, open := len(l.history), true
	l.history = append(l.history, porcupine.Operation{Input: r, Call: l.order, Return: math.MaxInt64})
	finish := func(answer any) {
		if !open {
			return
		}
		open = false
		l.note("%s: %+v gives %+v", l.name, r, answer)
		if answer != nil {
			l.order++
			l.history[index].Output, l.history[index].Return = answer, l.order
			l.tally["answers"]++
		}
		then()
	}
	done := func(answer any, err error) {
		switch {
		case errors.Is(err, core.ErrNotLeader):
			finish(refused{})
		case err != nil:
			finish(nil)
		default:
			finish(answer)
		}
	}
	l.clients = append(l.clients, func() { finish(nil) })
	l.after(2*time.Second, func() { finish(nil) })
	l.later(l.upTo(time.Millisecond), func() {
		if l.core.Small() && l.core.Lacks(l.token) {
			l.checkToken()
			finish(refused{})
			return
		}
		if r.kind == read {
			l.core.Barrier(func(err error) {
				seen := l.readJob(r.key)
				l.onceKept(err, func() { done(seen, err) })
			})
			return
		}
		data, err := queue.Encode(l.command(r))
		must(err)
		l.core.Propose(core.Proposal{Command: &core.Command{Tag: queue.Tag, Data: data}, Done: func(result any, err error) {
			l.onceKept(err, func() { done(l.interpret(r, result), err) })
		}})
	})
}

func (w *world) command(r request) *queue.Command {
	id := &api.AttemptID{Task: w.tasks[r.key], Attempt: r.attempt}
	op := &queue.Op{}
	switch r.kind {
	case submit:
		info := &queue.Info{User: "ada", Key: fmt.Sprint(r.key), Spec: &api.TaskSpec{}, Span: 1, Total: 1}
		return &queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{Info: info, Seal: &queue.Seal{}}}}
	case bind:
		op.Bind = &queue.Run{Attempt: &api.Attempt{Id: id}}
	case lose:
		op.Report = &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_LOST}
	default:
		op.Report = &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: &api.Stored{Object: api.AttemptObject(id)}}
	}
	return &queue.Command{Kind: &queue.Command_Batch{Batch: &queue.Batch{Ops: []*queue.Op{op}}}}
}

func (w *world) interpret(r request, result any) any {
	res, ok := result.(queue.Result)
	must(res.Err)
	if !ok {
		return nil
	}
	if r.kind != submit {
		return res.Verdicts[0]
	}
	if w.tasks[r.key] == 0 {
		w.tasks[r.key] = res.ID
	}
	return submitted{res.ID, res.Repeat}
}

func (l *life) readJob(key int) (s seen) {
	snapshot := l.disk.Snapshot()
	defer snapshot.Close()
	earlier, err := queue.Earlier(snapshot, "ada", fmt.Sprint(key), nil)
	must(err)
	if earlier.ID == 0 {
		return s
	}
	v, err := queue.Read(snapshot, earlier.ID)
	if errors.Is(err, record.ErrNotFound) {
		violate("key %d names task %d, which does not exist", key, earlier.ID)
	}
	must(err)
	job, err := v.Job(0)
	must(err)
	s.task = earlier.ID
	for _, run := range job.History.GetRuns() {
		a := run.GetAttempt()
		s.attempts[a.GetId().GetAttempt()] = map[api.Outcome]fate{
			api.Outcome_OUTCOME_UNSPECIFIED: live, api.Outcome_OUTCOME_LOST: lost,
			api.Outcome_OUTCOME_SUCCEEDED: committed,
		}[a.GetOutcome()]
	}
	return s
}
