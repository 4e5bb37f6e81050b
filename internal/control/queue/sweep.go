package queue

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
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
	each(waitTimer, c.GetMaxWaitMs(), func(id uint64) { s.expire(s.open[id], c.GetMaxWaitMs()) })
	s.counters.Age += c.GetElapsedMs()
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
func (s *step) expire(t *task, maxWaitMs int64) {
	p := t.progress
	oldest, failedBefore := s.age, p.GetFailed()
	if len(p.GetAwaits()) > 0 && s.age-p.GetSinceAge() >= maxWaitMs && s.stranded(t) {
		s.moveAll(t, failed, blocked)
	}
	for job, st := range t.states {
		if st.phase() != waiting && st.phase() != held {
			continue
		}
		since := p.GetSinceAge()
		var h *History
		if st&hasHistory != 0 {
			h = s.history(t, uint32(job))
			since = max(since, h.GetSinceAge())
		}
		if s.age-since < maxWaitMs {
			oldest = min(oldest, since)
			continue
		}
		s.move(t, uint32(job), failed)
		if h != nil {
			h.Reason, h.Pieces, h.Home = waitedTooLong, nil, ""
			s.Put(jobsKey(t.ID).U32(uint32(job)), h)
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

// restored makes a backup safe to go on from. The history that followed it is lost, but stores, caches and pilots
// remember it. So every counter skips more than that history can have used, by an amount that grows with the
// backup's age, which keeps two restores of one backup apart too. And nothing that was in doubt is ever tombstoned.
func (s *step) restored(c *Restored) {
	const margin = 1000
	skip := uint64(max(s.now-s.counters.GetNowMs(), 0))/1000 + margin
	if s.counters.GetNowMs() == 0 {
		skip = margin
	}
	s.counters.Tasks += skip * 1000
	s.counters.Reservations += skip * 1000
	s.counters.Tombstones += skip * 100_000
	catalog.SkipIDs(&s.Txn, skip*1_000_000)
	if c.GetThorough() {
		catalog.SkipVersions(&s.Txn, uint32(skip))
		s.DeleteAll(allPackKeys()) // any may have been tombstoned since, so no new tree may point into them
	}

	for _, id := range s.timers(uploadTimer, uploadTimer.keys().End(), math.MaxInt) {
		if c.GetThorough() {
			s.forgetUnused(id)
		} else {
			s.use(api.UploadObject(id), +1)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.open)) {
		t := s.open[id]
		var highest uint32
		tombstones := []string{api.Revival + api.TaskObjects(id)} // its owner may have removed it, or jobs of it, since
		s.Check(record.Each(s.Batch, jobsKey(id), jobsKey(id).End(), func(key record.Key, h *History) (bool, error) {
			highest = max(highest, h.GetLastAttempt())
			if h.GetRemoved() {
				tombstones = append(tombstones, jobObjects(id, key.LastU32()))
			}
			return true, nil
		}))
		if c.GetThorough() {
			for _, prefix := range tombstones {
				s.tombstone(prefix)
			}
		}
		t.progress.AttemptFloor = max(t.progress.GetAttemptFloor(), highest) + uint32(skip)
		s.touch(t)
		for _, job := range slices.Sorted(maps.Keys(t.live)) {
			h := t.live[job]
			for i, run := range h.GetRuns() {
				if run.Live() {
					h.Runs[i] = &Run{Attempt: run.GetAttempt(), Incarnation: run.GetIncarnation(), Resources: run.GetResources(), Retained: true}
				}
			}
			s.stopRun(t, h, fmt.Sprintf("the queue was restored from a backup of %s", time.UnixMilli(s.counters.GetNowMs()).UTC().Format(time.DateTime)))
			s.settle(t, job, h, waiting)
		}
	}
}

// forgetUnused treats a reservation like one made after the backup: unknown, so neither charged nor tombstoned.
// The lost history may have used its upload, or removed it.
func (s *step) forgetUnused(id uint64) {
	r := &Reservation{}
	s.Get(uploadKey(id), r)
	s.Delete(uploadKey(id))
	s.Delete(uploadTimer.key(r.GetMadeAge(), id))
	s.charge(s.user(r.GetUser()), -r.GetSize())
}

// EncodeRestored marshals the command that must be the first after a backup is restored.
func EncodeRestored() ([]byte, error) {
	return Encode(&Command{Kind: &Command_Restored{&Restored{Thorough: true}}})
}
