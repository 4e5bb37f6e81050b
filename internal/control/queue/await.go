package queue

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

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

// Awaiting lists the tasks that await others.
func (q *Queue) Awaiting() []uint64 {
	q.mu.Lock()
	all := q.awaitingTasks()
	q.mu.Unlock()
	return inOrder(all)
}

// awaitingTasks has each task once for each that it awaits.
func (q *Queue) awaitingTasks() (all []uint64) {
	for _, waiters := range q.waiters {
		all = slices.AppendSeq(all, maps.Keys(waiters))
	}
	return all
}

func inOrder(tasks []uint64) []uint64 {
	slices.Sort(tasks)
	return slices.Compact(tasks)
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
	if all > 0 {
		all += q.awaiting
	}
	if perUser > 0 {
		perUser += q.user(user).awaiting
	}
	return all, perUser, q.checkRoom(info, all, perUser)
}

// announce tells that a task may have settled or be able to start, and with it those that follow it.
// Callers who wait for followers beyond chainReach learn of a hold when their polls end.
func (s *step) announce(t *task) {
	news, p := &s.feed.news, t.progress
	settled, seen := []uint64{t.ID, p.GetRetryOf()}, map[uint64]bool{}
	if p.awaiting() > 0 {
		news.Starts = append(news.Starts, t.ID)
	} else if p.unended() == 0 {
		for _, id := range settled {
			news.Starts = slices.AppendSeq(news.Starts, maps.Keys(s.waiters[id]))
		}
	}
	for i := 0; i < len(settled); i++ {
		for id := range s.waiters[settled[i]] {
			if len(seen) == chainReach {
				break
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
	w, err := statusesWithin(s.Batch, math.MaxInt).Wait(t.ID, t.progress)
	s.Check(err)
	return w.Held
}

// timeHolds notes since when each of some tasks that await others has been held, and fails those that have been for too long.
func (s *step) timeHolds(c *Sweep, tasks []uint64, statuses *Statuses) {
	for _, id := range tasks {
		t := s.open[id]
		if t == nil || len(t.progress.GetAwaits()) == 0 {
			continue
		}
		p := t.progress
		w, err := statuses.Wait(id, p)
		if unknowable(err) {
			continue
		}
		s.Check(err)
		switch {
		case !p.holdIsDue(w, s.age, c.GetMaxWaitMs()):
		case !w.Held:
			p.StrandedAge = 0
			s.Put(progressKey(id), p)
		case p.GetStrandedAge() == 0:
			p.StrandedAge = s.age + c.GetElapsedMs()
			s.Put(progressKey(id), p)
		default:
			s.moveAll(t, failed, blocked)
		}
	}
}

// unknowable reports whether a status has failed because of what the records say, as it would on every member, and not because of a disk.
// Such a task goes on waiting. It must stop neither the members that apply a Sweep, nor the other tasks' timers.
func unknowable(err error) bool { return record.IsRefusal(err) || OutOfReach(err) }

// holdIsDue reports whether a task that awaits others has become held, has ceased to be, or has been for too long.
func (p *Progress) holdIsDue(w Wait, age, maxWaitMs int64) bool {
	return w.Held != (p.GetStrandedAge() != 0) || w.Held && maxWaitMs > 0 && age-max(p.GetStrandedAge(), p.GetSinceAge()) >= maxWaitMs
}

// DueHolds picks from the tasks that await others those that a Sweep should name. The leader reads them beside the log,
// so that applying the command costs nothing for the rest.
func DueHolds(r pebble.Reader, awaiting []uint64, maxWaitMs int64) (due []uint64, err error) {
	counters, statuses := &Counters{}, NewStatuses(r)
	if _, err := record.Get(r, countersKey(), counters); err != nil {
		return nil, err
	}
	for _, id := range awaiting {
		p, err := ReadProgress(r, id)
		if errors.Is(err, record.ErrNotFound) || err == nil && p.unended() == 0 {
			continue
		} else if err != nil {
			return nil, err
		}
		w, err := statuses.Wait(id, p)
		if unknowable(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		if p.holdIsDue(w, counters.GetAge(), maxWaitMs) {
			due = append(due, id)
		}
	}
	return due, nil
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
		if err := s.checkSeeds(t.User, c.GetSeal()); err != nil {
			return err
		}
		gain := &Info{User: t.User, Total: c.GetInfo().GetTotal() - 1}
		if err := s.checkRoom(gain, c.GetMaxQueued(), c.GetMaxQueuedPerUser()); err != nil && gain.GetTotal() > 0 {
			return record.Refuse(record.ErrFull, "%v", err)
		}
	}
	if info.GetUnplanned() && (c.GetFirst() || c.GetFailure() != "") {
		s.DeleteAll(plansKey(t.ID))
	}
	if c.GetFailsAll() {
		info.StartFailure = clip(c.GetFailure())
		s.Put(infoKey(t.ID), info)
		s.moveAll(t, failed, blocked)
		return nil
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
		s.giveSeeds(info, c.GetSeal())
		t = s.readmit(t, info)
		s.arrange(t, c.GetSeal())
	} else {
		s.moveAll(t, waiting, blocked)
	}
	for _, h := range holds {
		s.holdNew(t, h.job, h.reason)
	}
	if len(c.GetWith()) > 0 {
		info.With = c.GetWith()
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
