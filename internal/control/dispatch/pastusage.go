package dispatch

import (
	"math"
	"time"

	"example.org/tess/internal/control/queue"
)

// recallUsage gives a new scheduler each user's past use, from the daily accounts. These do not say when
// in the day the use was, so it is taken to have been even.
func (r *reconciler) recallUsage() {
	const day, halfLives, mostDays = 24 * time.Hour, 5, 14
	rate := math.Ln2 / r.settings.GetHalfLifeS()
	to := r.began
	for days := 0; days < mostDays && r.began.Sub(to).Seconds() < halfLives*r.settings.GetHalfLifeS(); days++ {
		from := to.Add(-time.Millisecond).Truncate(day)
		rows, err := queue.Usage(r.db, queue.ByUser, from.UnixMilli(), from.UnixMilli())
		if !r.check(err) {
			return
		}
		span := rate * to.Sub(from).Seconds()
		left := math.Exp(-rate*r.began.Sub(to).Seconds()) * -math.Expm1(-span) / span
		for _, row := range rows {
			r.sched.Recall(row.GetName(), left*(row.GetUsefulS()+row.GetLostS()))
		}
		to = from
	}
}

// recallRuns tells the scheduler how long a task's jobs have taken so far.
func (r *reconciler) recallRuns(task uint64) {
	if p, err := queue.ReadProgress(r.db, task); r.check(err) {
		r.sched.RecallRuns(task, int(p.GetCommitted()), p.GetCommittedWallS())
	}
}
