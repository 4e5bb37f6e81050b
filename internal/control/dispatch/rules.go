package dispatch

import "example.org/tess/internal/control/queue"

// holdForRules reports whether a job must not be offered, because an earlier release may have meant another command by it.
// It then has the job's task held, or held again if the job was released by itself. If that fails the dispatcher starts again, and finds the job again.
func (r *reconciler) holdForRules(j *queue.Job) bool {
	if !j.RulesMatter() {
		return false
	}
	task := j.Task.ID
	if r.holding[task] {
		return true
	}
	if cmd, err := queue.Encode(queue.HoldForRules(task)); r.check(err) {
		r.holding[task] = true
		held := r.Log.Submit(r.ctx, queue.Tag, cmd)
		go func() {
			if _, err := held.Wait(r.ctx); err != nil {
				r.post(func() { r.check(err) })
			}
		}()
	}
	return true
}
