package dispatch

import (
	"math"
	"time"

	"example.org/tess/internal/control/queue"
)

// recallUsage gives a new scheduler each user's past use, from the daily accounts. These do not say when
// in the day the use was, so it is taken to have been even.
func (b *backlog) recallUsage() {
	const day, halfLives, mostDays = 24 * time.Hour, 5, 14
	rate := math.Ln2 / b.settings.GetHalfLifeS()
	to := b.began
	for days := 0; days < mostDays && b.began.Sub(to).Seconds() < halfLives*b.settings.GetHalfLifeS(); days++ {
		from := to.Add(-time.Millisecond).Truncate(day)
		rows, err := queue.Usage(b.db, queue.ByUser, from.UnixMilli(), from.UnixMilli())
		if !b.check(err) {
			return
		}
		span := rate * to.Sub(from).Seconds()
		left := math.Exp(-rate*b.began.Sub(to).Seconds()) * -math.Expm1(-span) / span
		for _, row := range rows {
			b.sched.Recall(row.GetName(), left*(row.GetUsefulS()+row.GetLostS()))
		}
		to = from
	}
}
