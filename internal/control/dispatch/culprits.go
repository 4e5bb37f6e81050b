package dispatch

import (
	"context"
	"maps"
	"slices"

	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/dial"
)

// A panic whose cause is in the log comes again at each start, and would stop everybody's work. So the task behind it is found, and held.
// One that keeps coming while the loop deals with one task names that task. But the scheduler weighs all tasks together. For its panics
// the tasks are closed and then opened group by group, and a group that brings the panic back is halved.

// strikes is how many panics in a row count as the same one, and not as chance.
const strikes = 3

// An inquiry outlasts generations. Only the loop's goroutine uses it. Its times are in seconds.
type inquiry struct {
	inARow  int     // panics, each soon after the start that followed the last
	slowest float64 // to come, of those
	named   uint64  // the task that the last one came from, or 0
	namings int

	groups   [][]uint64      // that have yet to be cleared. The first is on trial, and at the outset is empty.
	closed   map[uint64]bool // the tasks of the others
	onTrialS float64         // since when, in this generation
}

// about has a panic in fn put down to a task.
func (g *generation) about(task uint64, fn func()) {
	outer := g.inHand
	g.inHand = task
	fn()
	g.inHand = outer
}

// panicked returns the task that is to blame, or 0 if none is known to be.
func (q *inquiry) panicked(r *reconciler) (culprit uint64) {
	if q.groups == nil && r.now > 2*r.lease()+dial.MatchmakerSilence.Seconds() {
		*q = inquiry{}
	} else if q.groups == nil && q.inARow > 0 {
		q.slowest = max(q.slowest, r.now)
	}
	q.inARow, q.onTrialS = q.inARow+1, 0
	named := r.inHand
	switch {
	case named != 0:
	case q.groups == nil && q.inARow%(4*strikes) == strikes:
		q.regroup([][]uint64{nil, slices.Sorted(maps.Keys(r.backlog.tasks))})
	case q.groups == nil:
	case len(q.groups[0]) == 0: // it comes with no task open
		q.regroup(nil)
	case len(q.groups[0]) == 1:
		named = q.groups[0][0]
	default:
		q.regroup(append(slices.Collect(slices.Chunk(q.groups[0], (len(q.groups[0])+1)/2)), q.groups[1:]...))
	}
	if named != q.named {
		q.named, q.namings = named, 0
	}
	if q.namings++; named == 0 || q.namings < strikes {
		return 0
	}
	q.inARow, q.namings = 0, 0
	if len(q.groups) > 0 {
		q.groups[0] = slices.DeleteFunc(q.groups[0], func(task uint64) bool { return task == named })
	}
	return named
}

func (q *inquiry) regroup(groups [][]uint64) {
	if q.groups, q.closed = groups, map[uint64]bool{}; len(groups) == 0 {
		q.groups = nil
		return
	}
	for _, task := range slices.Concat(groups[1:]...) {
		q.closed[task] = true
	}
}

// inquire clears the group on trial once it has outlasted the panic well, and opens the next.
func (b *backlog) inquire() {
	q := b.inquiry
	if q.groups == nil || b.now < q.onTrialS+2*q.slowest+b.lease()/sweepsPerLease {
		return
	}
	q.onTrialS = b.now
	if q.regroup(q.groups[1:]); q.groups == nil {
		q.inARow = 0
	}
	for _, id := range slices.Sorted(maps.Keys(b.unopened)) {
		if !q.closed[id] {
			b.open(b.unopened[id])
		}
	}
}

const forCrashing = "the grid, since it makes the leader's dispatcher crash; please report this bug"

// setAside holds a task, which ends its attempts too. If the log does not take that, the panic comes again.
func (s *Service) setAside(ctx context.Context, task uint64) {
	cmd, err := queue.Encode(&queue.Command{Kind: &queue.Command_Control{Control: &queue.Control{
		Action: queue.Control_ACTION_HOLD, Task: task, By: forCrashing,
	}}})
	if err == nil {
		_, err = s.cfg.Log.Submit(ctx, queue.Tag, cmd).Wait(ctx)
	}
	s.cfg.Node.Log.Error("holding a task that makes the dispatcher crash", "task", task, "err", err)
}
