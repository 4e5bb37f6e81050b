package queue

import (
	"math"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

const (
	// UploadLife is how long a reservation lasts if nothing uses it.
	UploadLife = 24 * time.Hour
	draftLife  = time.Hour
	sweepSize  = 256 // timers of each kind that one command acts on

	waitedTooLong = "it waited or was held for longer than the grid allows"
)

// sweep reports whether it may have left timers that are due. It acts before it advances the age, so that a
// timer which started just before a sweep does not gain that whole interval.
func (s *step) sweep(c *Sweep) (more bool) {
	each := func(t timer, life int64, fn func(id uint64)) {
		if life <= 0 || life > s.age {
			return
		}
		ids := s.timers(t, t.key(s.age-life+1, 0), sweepSize)
		for _, id := range ids {
			fn(id)
		}
		more = more || len(ids) == sweepSize
	}
	each(uploadTimer, UploadLife.Milliseconds(), func(id uint64) { s.use(api.UploadObject(id), 0) })
	each(draftTimer, draftLife.Milliseconds(), func(id uint64) {
		info := &Info{}
		s.Get(infoKey(id), info)
		s.dropDraft(id, info)
	})
	each(waitTimer, c.GetMaxWaitMs(), func(id uint64) { s.expire(s.open[id], c) })
	if c.GetNamesHolds() {
		s.timeHolds(c, c.GetDueHolds(), NewStatuses(s.Batch))
	} else if c.GetTimesHolds() && c.GetElapsedMs() > 0 {
		s.timeHolds(c, inOrder(s.awaitingTasks()), statusesWithin(s.Batch, math.MaxInt))
	}
	s.counters.Age += c.GetElapsedMs()
	if c.GetElapsedMs() > 0 {
		expiring{s}.arm()
	}
	return more
}

// timers lists the ids of up to limit timers, oldest first.
func (s *step) timers(t timer, end record.Key, limit int) (ids []uint64) {
	s.Check(record.Scan(s.Batch, t.keys(), end, func(key record.Key, _ []byte) (bool, error) {
		ids = append(ids, key.LastU64())
		return len(ids) < limit, nil
	}))
	return ids
}

// expire fails the jobs that have waited or been held for too long, and sets the timer for the next that will have.
func (s *step) expire(t *task, c *Sweep) {
	p, maxWaitMs := t.progress, c.GetMaxWaitMs()
	oldest, failedBefore := s.age, p.GetFailed()
	if !c.GetTimesHolds() && len(p.GetAwaits()) > 0 && s.age-p.GetSinceAge() >= maxWaitMs && s.stranded(t) {
		s.moveAll(t, failed, blocked)
	}
	for job, st := range t.states.all() {
		if st.phase() != waiting && st.phase() != held {
			continue
		}
		since := p.GetSinceAge()
		var h *History
		if st&hasHistory != 0 {
			h = s.history(t, job)
			since = max(since, h.GetSinceAge())
		}
		if s.age-since < maxWaitMs {
			oldest = min(oldest, since)
			continue
		}
		s.move(t, job, failed)
		if h != nil {
			h.Reason, h.Pieces, h.Home = waitedTooLong, nil, ""
			s.Put(jobsKey(t.ID).U32(job), h)
		}
	}
	if p.GetFailed() > failedBefore {
		s.feed.add(Change{Kind: TaskRunnable, Task: t.Task, Waiting: p.GetWaiting()})
	}
	s.Delete(waitTimer.key(p.GetTimerAge(), t.ID))
	p.TimerAge = oldest
	s.Set(waitTimer.key(oldest, t.ID), nil)
	s.touch(t)
}
