package dispatch

import (
	"context"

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
