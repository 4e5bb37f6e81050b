package dispatch

import (
	"context"
	"maps"
	"slices"

	"example.org/tess/internal/control/schedule"
)

// ForgetWaiting has the scheduler drop a task's first job, as a bug would.
func (s *Service) ForgetWaiting(ctx context.Context, task uint64) bool {
	forgot, _ := ask(ctx, s, func(r *reconciler) bool {
		had := r.backlog.tasks[task] != nil && r.backlog.sched.HasWaiting(task)
		r.backlog.sched.WithdrawJob(task, 0)
		return had && !r.backlog.sched.HasWaiting(task)
	})
	return forgot
}

// Crash has the loop panic.
func (s *Service) Crash(ctx context.Context) {
	_, _ = ask(ctx, s, func(*reconciler) bool { panic("on purpose") })
}

// Enrolled counts the pilots that take work.
func (s *Service) Enrolled(ctx context.Context) int {
	n, _ := ask(ctx, s, func(r *reconciler) int { return r.sched.Explain(schedule.Job{}).Pilots })
	return n
}

// Poison has the next generations' schedulers panic over the bad tasks: when they match one, or else when they observe one.
func (s *Service) Poison(whenMatching bool, bad ...uint64) {
	s.newReconciler = func(ctx context.Context, cfg Config, m *metrics) (*reconciler, error) {
		r, err := newReconciler(ctx, cfg, m)
		r.sched = poisoned{r.sched, r.backlog, whenMatching, bad}
		return r, err
	}
}

type poisoned struct {
	fleetScheduler
	backlog      *backlog
	whenMatching bool
	bad          []uint64
}

func (p poisoned) Match() ([]schedule.Binding, bool) {
	if p.whenMatching && slices.ContainsFunc(p.bad, func(task uint64) bool { return p.backlog.tasks[task] != nil }) {
		panic("on purpose")
	}
	return p.fleetScheduler.Match()
}

func (p poisoned) Observe(id schedule.AttemptID, u schedule.Usage) {
	if slices.Contains(p.bad, id.Task) {
		panic("on purpose")
	}
	p.fleetScheduler.Observe(id, u)
}

// Expire ends a pilot's lease, if the pilot and its region have been heard of.
func (s *Service) Expire(ctx context.Context, incarnation uint64) bool {
	known, _ := ask(ctx, s, func(r *reconciler) bool {
		p := r.pilots[incarnation]
		if p == nil || !(returns{r}).inTouch(p.region) {
			return false
		}
		p.heard = r.now
		r.expire(p)
		return true
	})
	return known
}

// Storeless reports whether some region's stores are taken to be away.
func (s *Service) Storeless(ctx context.Context) bool {
	some, _ := ask(ctx, s, func(r *reconciler) bool { return len(r.backlog.storeless) > 0 })
	return some
}

// Told reports whether some attempt's pilot has said how far it is.
func (s *Service) Told(ctx context.Context) bool {
	some, _ := ask(ctx, s, func(r *reconciler) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(r.attempts)), func(a *attempt) bool { return a.usage != nil })
	})
	return some
}

// Knows reports whether a pilot has been heard of.
func (s *Service) Knows(ctx context.Context, incarnation uint64) bool {
	known, _ := ask(ctx, s, func(r *reconciler) bool { return r.pilots[incarnation] != nil })
	return known
}
