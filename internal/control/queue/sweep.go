package queue

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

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

// due lists the timers of one kind that have run out.
func (t timer) due(r pebble.Reader, nowMs int64, c *Sweep) (ids []uint64, err error) {
	life := map[timer]int64{waitTimer: c.GetMaxWaitMs(), draftTimer: draftLife.Milliseconds(), uploadTimer: UploadLife.Milliseconds()}[t]
	if life <= 0 || life > nowMs {
		return nil, nil
	}
	err = record.Scan(r, t.keys(), t.key(nowMs-life+1, 0), func(key record.Key, _ []byte) (bool, error) {
		ids = append(ids, key.LastU64())
		return len(ids) < sweepSize, nil
	})
	return ids, err
}

// Due reports whether the sweep has anything to do, so that an idle queue logs nothing.
func (c *Sweep) Due(r pebble.Reader, now time.Time) (bool, error) {
	for _, t := range []timer{waitTimer, draftTimer, uploadTimer} {
		if ids, err := t.due(r, now.UnixMilli(), c); len(ids) > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

func (s *step) sweep(c *Sweep) {
	each := func(t timer, fn func(id uint64)) {
		ids, err := t.due(s.Batch, s.now, c)
		s.Check(err)
		for _, id := range ids {
			fn(id)
		}
	}
	each(uploadTimer, func(id uint64) { s.use(api.UploadObject(id), 0) })
	each(draftTimer, func(id uint64) {
		info := &Info{}
		s.Get(infoKey(id), info)
		s.dropDraft(id, info)
	})
	each(waitTimer, func(id uint64) { s.expire(s.open[id], c.GetMaxWaitMs()) })
}

// expire fails the jobs that have waited or been held for too long, and sets the timer for the next that will have.
func (s *step) expire(t *task, maxWaitMs int64) {
	p := t.progress
	oldest, failedBefore := s.now, p.GetFailed()
	for job, st := range t.states {
		if st.phase() != waiting && st.phase() != held {
			continue
		}
		since := p.GetSinceMs()
		var h *History
		if st&hasHistory != 0 {
			h = s.history(t, uint32(job))
			since = max(since, h.GetSinceMs())
		}
		if s.now-since < maxWaitMs {
			oldest = min(oldest, since)
			continue
		}
		s.move(t, uint32(job), failed)
		if h != nil {
			h.Reason = waitedTooLong
			s.Put(jobsKey(t.ID).U32(uint32(job)), h)
		}
	}
	if p.GetFailed() > failedBefore {
		s.feed.add(Change{Kind: TaskRunnable, Task: t.Task, Waiting: p.GetWaiting()})
	}
	s.Delete(waitTimer.key(p.GetTimerMs(), t.ID))
	p.TimerMs = oldest
	s.Set(waitTimer.key(oldest, t.ID), nil)
	s.touch(t)
}

// restored makes a backup safe to go on from. The history that followed it is lost, but stores, caches and pilots
// remember it. So every counter skips more than that history can have used, by an amount that grows with the
// backup's age, which keeps two restores of one backup apart too. And nothing that was in doubt is ever buried.
func (s *step) restored() {
	const margin = 1000
	age := uint64(max(s.now-s.counters.GetNowMs(), 0))/1000 + margin
	if s.counters.GetNowMs() == 0 {
		age = margin
	}
	s.counters.Tasks += age * 1000
	s.counters.Reservations += age * 1000
	s.counters.Tombstones += age * 100_000
	catalog.SkipIDs(&s.Txn, age*1_000_000)

	var unused []uint64
	s.Check(record.Scan(s.Batch, uploadTimer.keys(), uploadTimer.keys().End(), func(key record.Key, _ []byte) (bool, error) {
		unused = append(unused, key.LastU64())
		return true, nil
	}))
	for _, id := range unused {
		s.use(api.UploadObject(id), +1)
	}
	for _, id := range slices.Sorted(maps.Keys(s.open)) {
		t := s.open[id]
		var highest uint32
		s.Check(record.Each(s.Batch, jobsKey(id), jobsKey(id).End(), func(_ record.Key, h *History) (bool, error) {
			highest = max(highest, h.GetLastAttempt())
			return true, nil
		}))
		t.progress.AttemptFloor = max(t.progress.GetAttemptFloor(), highest) + uint32(age)
		t.progress.SinceMs = s.now
		s.touch(t)
		for _, job := range slices.Sorted(maps.Keys(t.live)) {
			h := t.live[job]
			for i, run := range h.GetRuns() {
				if run.Live() {
					h.Runs[i] = &Run{Attempt: run.GetAttempt(), Incarnation: run.GetIncarnation(), Resources: run.GetResources(), Spared: true}
				}
			}
			s.stopRuns(t, h, fmt.Sprintf("the queue was restored from a backup of %s", time.UnixMilli(s.counters.GetNowMs()).UTC().Format(time.DateTime)))
			s.settle(t, job, h, waiting)
		}
	}
}

// EncodeRestored marshals the command that must be the first after a backup is restored.
func EncodeRestored() ([]byte, error) {
	return Encode(&Command{Kind: &Command_Restored{&Restored{}}})
}
