package queue

import (
	"errors"
	"maps"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// A task that awaits others is logged like any other, with every job blocked. The leader starts it once they are done.

// awaiting counts the jobs that wait for other tasks.
func (p *Progress) awaiting() uint32 {
	if len(p.GetAwaits()) == 0 {
		return 0
	}
	return p.GetBlocked()
}

func (q *Queue) addWaiter(t *task) {
	for _, id := range t.progress.GetAwaits() {
		if q.waiters[id] == nil {
			q.waiters[id] = map[uint64]bool{}
		}
		q.waiters[id][t.ID] = true
	}
}

func (q *Queue) dropWaiter(t *task) {
	for _, id := range t.progress.GetAwaits() {
		delete(q.waiters[id], t.ID)
		if len(q.waiters[id]) == 0 {
			delete(q.waiters, id)
		}
	}
}

// Awaiting lists the tasks that await others.
func (q *Queue) Awaiting() []uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.awaitingTasks()
}

func (q *Queue) awaitingTasks() []uint64 {
	all := map[uint64]bool{}
	for _, waiters := range q.waiters {
		maps.Copy(all, waiters)
	}
	return slices.Sorted(maps.Keys(all))
}

// RoomToStart is Room for an unplanned task that starts, or for a retry.
// Jobs that await other tasks do not count, since they may be waiting for this one.
func (q *Queue) RoomToStart(user string, jobs uint32, s *api.Settings) (all, perUser uint64, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	all, perUser = s.GetMaxQueued(), s.GetMaxQueuedPerUser()
	info := &Info{User: user, Total: jobs}
	if err := q.checkRoom(info, all, perUser); !errors.Is(err, record.ErrFull) {
		return all, perUser, err
	}
	for _, id := range q.awaitingTasks() {
		t := q.open[id]
		if all > 0 {
			all += uint64(t.progress.awaiting())
		}
		if perUser > 0 && t.User == user {
			perUser += uint64(t.progress.awaiting())
		}
	}
	return all, perUser, q.checkRoom(info, all, perUser)
}

// announce tells that a task may have settled or be able to start, and with it those that follow it.
func (s *step) announce(t *task) {
	news := &s.feed.news
	if t.progress.awaiting() > 0 {
		news.Starts = append(news.Starts, t.ID)
	}
	settled, seen := []uint64{t.ID, t.progress.GetRetryOf()}, map[uint64]bool{}
	for i := 0; i < len(settled); i++ {
		for id := range s.waiters[settled[i]] {
			if i < 2 {
				news.Starts = append(news.Starts, id)
			}
			if !seen[id] {
				seen[id], settled = true, append(settled, id, s.open[id].progress.GetRetryOf())
			}
		}
	}
	news.Settled = append(news.Settled, settled...)
}

// stranded reports whether a task that awaits others is held.
func (s *step) stranded(t *task) bool {
	w, err := NewStatuses(s.Batch).Wait(t.ID, t.progress)
	s.Check(err)
	return w.Held
}

// timeHolds notes since when each task that awaits others has been held, and fails those that have been for too long.
func (s *step) timeHolds(c *Sweep) {
	statuses := NewStatuses(s.Batch)
	for _, id := range s.awaitingTasks() {
		t := s.open[id]
		p := t.progress
		w, err := statuses.Wait(id, p)
		s.Check(err)
		switch noted := p.GetStrandedAge() != 0; {
		case w.Held && !noted:
			p.StrandedAge = s.age + c.GetElapsedMs()
			s.touch(t)
		case !w.Held && noted:
			p.StrandedAge = 0
			s.touch(t)
		case w.Held && c.GetMaxWaitMs() > 0 && s.age-max(p.GetStrandedAge(), p.GetSinceAge()) >= c.GetMaxWaitMs():
			s.moveAll(t, failed, blocked)
		}
	}
}

// start changes nothing in a task that has started or ended.
func (s *step) start(c *Start) error {
	t := s.open[c.GetTask()]
	if t == nil || t.progress.awaiting() == 0 {
		return nil
	}
	info := &Info{}
	s.Get(infoKey(t.ID), info)
	if c.GetInfo() != nil {
		gain := &Info{User: t.User, Total: c.GetInfo().GetTotal() - 1}
		if err := s.checkRoom(gain, c.GetMaxQueued(), c.GetMaxQueuedPerUser()); err != nil && gain.GetTotal() > 0 {
			return record.Refuse(record.ErrFull, "%v", err)
		}
	}
	if info.GetUnplanned() && (c.GetFirst() || c.GetFailure() != "") {
		s.DeleteAll(plansKey(t.ID))
	}
	if c.GetFailure() != "" {
		s.failJob(t, 0, &History{}, &Cause{Outcome: api.Outcome_OUTCOME_INPUT_UNAVAILABLE}, clip(c.GetFailure()))
		return nil
	}
	for _, page := range c.GetPages() {
		s.Set(plansKey(t.ID).U32(page.GetLast()), page.GetPlans())
	}
	if c.GetSeal() == nil {
		return nil
	}
	s.dropWaiter(t)
	t.progress.Awaits, t.progress.StrandedAge = nil, 0
	holds := s.heldByHand(t)
	if info.GetUnplanned() {
		if c.GetNewBundle() {
			c.Info.Bundle = s.claim(c.GetInfo().GetSpec().GetBundle())
			if old := info.GetSpec().GetBundle(); old != nil {
				s.unclaim(old)
			}
		}
		info = c.GetInfo()
		t = s.readmit(t, info)
		s.arrange(t, c.GetSeal())
	} else {
		s.moveAll(t, waiting, blocked)
	}
	for _, h := range holds {
		s.holdNew(t, h.job, h.reason)
	}
	info.Awaits = nil
	s.Put(infoKey(t.ID), info)
	s.inherit(t.ID, c.GetInherited())
	s.restartWait(t)
	if t.progress.GetHold() != "" {
		s.moveAll(t, held, waiting)
	}
	s.feed.add(Change{Kind: TaskRunnable, Task: t.Task, Waiting: t.progress.GetWaiting()})
	return nil
}

// readmit replaces the job that stood for those of an unplanned task.
func (s *step) readmit(t *task, info *Info) *task {
	t.owner.unended--
	s.unended--
	p := t.progress
	p.Blocked, p.Waiting, p.Added, p.MaySkip = 0, info.GetTotal(), info.GetTotal()-1, info.GetMaySkip()
	t = s.admit(t.ID, info, p)
	t.markDirty(0)
	return t
}
