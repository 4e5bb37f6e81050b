package queue

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/record"
)

func (c *Control) keyed() record.Key {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %v %q %q", c.GetAction(), c.GetJobs(), c.GetBy(), c.GetKey()))
	return append(controlKeys(c.GetTask()), digest[:16]...)
}

// Repeats reports whether the action has been applied under its key, and how many jobs it changed then.
func (c *Control) Repeats(r pebble.Reader) (changed uint32, found bool, err error) {
	var k Keyed
	found, err = record.Get(r, c.keyed(), &k)
	return k.GetTotal(), found, err
}

// controlOnce keeps a late repeat from undoing what the user did next, or reporting a removed task as unknown.
func (s *step) controlOnce(c *Control) (uint32, error) {
	changed, found, err := c.Repeats(s.Batch)
	s.Check(err)
	if found {
		return changed, nil
	}
	changed, err = s.control(c)
	if err == nil && (changed > 0 || c.GetRecorded()) && c.GetKey() != "" {
		s.Put(c.keyed(), &Keyed{Total: changed})
	}
	return changed, err
}

// control applies a user's action to a task and its retries, and returns how many jobs it changed.
func (s *step) control(c *Control) (changed uint32, err error) {
	p := s.progressOf(c.GetTask())
	if p == nil {
		return 0, notFound(c.GetTask())
	}
	chain := append([]uint64{c.GetTask()}, p.GetRetries()...)
	switch c.GetAction() {
	case Control_ACTION_REMOVE:
		return s.remove(c, p, chain)
	case Control_ACTION_PRIORITISE:
		return s.prioritise(chain, c.GetPriority()), nil
	}
	for _, id := range chain {
		t := s.open[id]
		if t != nil && len(c.GetJobs()) == 0 {
			changed += s.controlTask(t, c)
		}
		for _, job := range c.GetJobs() {
			if _, at := s.find(id, job); s.controlJob(t, job, at, c) {
				changed++
			}
		}
	}
	return changed, nil
}

// controlJob reports whether the action applies to a job in that phase.
func (s *step) controlJob(t *task, job uint32, at phase, c *Control) bool {
	var to phase
	var reason string
	var released bool
	switch {
	case c.GetAction() == Control_ACTION_CANCEL && !at.ended():
		to, reason = cancelled, "cancelled by "+c.GetBy()
	case c.GetAction() == Control_ACTION_HOLD && (at == waiting || at == running):
		to, reason = held, HeldBy+c.GetBy()
	case c.GetAction() == Control_ACTION_HOLD && (at == blocked || at == held) && c.GetLasting():
		return !ByHand(t.progress.GetHold()) && s.noteHold(t, job, HeldBy+c.GetBy())
	case c.GetAction() == Control_ACTION_RELEASE && at == blocked && c.GetLasting():
		return s.noteHold(t, job, "")
	case c.GetAction() == Control_ACTION_RELEASE && at == held:
		// One job may be let out of a held task, to try it.
		to, released = waiting, c.GetLasting() && t.progress.GetHold() != ""
		defer t.liftHold()()
	default:
		return false
	}
	h := s.history(t, job)
	s.stopRun(t, h, reason)
	if c.GetSalvages() {
		s.fileSalvage(t, job, h)
	}
	h.Reason, h.Released = reason, released
	s.settle(t, job, h, to)
	return true
}

// liftHold lets jobs of a held task come to wait, until restore is called.
func (t *task) liftHold() (restore func()) {
	hold := t.progress.GetHold()
	t.progress.Hold = ""
	return func() { t.progress.Hold = hold }
}

// controlTask writes no record for a job that is not running, so a task of millions takes milliseconds.
func (s *step) controlTask(t *task, c *Control) (changed uint32) {
	if c.GetAction() == Control_ACTION_RELEASE {
		if c.GetSettlesRules() && t.progress.HeldForRules() {
			s.settleRules(t)
		}
		var stillBlocked uint32
		if c.GetLasting() {
			stillBlocked = s.liftHolds(t)
		}
		changed = s.moveAll(t, waiting, held)
		if changed > 0 || t.progress.GetHold() != "" {
			stillBlocked = max(stillBlocked, t.progress.awaiting())
			t.progress.Hold, t.progress.Trusted = "", t.progress.GetTrusted() || !c.GetWary()
			s.restartWait(t)
			s.feed.add(Change{Kind: TaskRunnable, Task: t.Task, Waiting: t.progress.GetWaiting()})
		}
		return changed + stillBlocked
	}
	if hold := t.progress.GetHold(); c.GetAction() == Control_ACTION_HOLD && c.GetLasting() && hold != "" && !ByHand(hold) {
		changed, t.progress.Hold = t.progress.GetHeld(), "" // the person's hold takes its place
	}
	for _, job := range slices.Sorted(maps.Keys(t.live)) {
		s.controlJob(t, job, running, c)
		changed++
	}
	if c.GetAction() == Control_ACTION_HOLD {
		if t.progress.GetHold() == "" {
			changed += t.progress.awaiting()
		}
		return changed + s.holdAll(t, HeldBy+c.GetBy())
	}
	for job, st := range t.states.all() {
		if c.GetSalvages() && st&hasHistory != 0 && !st.phase().ended() {
			s.fileSalvage(t, job, s.history(t, job))
		}
	}
	s.feed.add(Change{Kind: TaskStopped, Task: t.Task})
	return changed + s.moveAll(t, cancelled, waiting, blocked, held)
}

// holdAll holds the waiting jobs, and any that come to wait later. Running ones go on.
func (s *step) holdAll(t *task, reason string) uint32 {
	if t.progress.GetHold() == "" {
		t.progress.Hold = reason
		s.restartWait(t)
	}
	s.feed.add(Change{Kind: TaskStopped, Task: t.Task})
	return s.moveAll(t, held, waiting)
}

func (s *step) moveAll(t *task, to phase, from ...phase) (moved uint32) {
	for job, st := range t.states.all() {
		if slices.Contains(from, st.phase()) {
			s.move(t, job, to)
			moved++
		}
	}
	return moved
}

// remove tombstones outputs. It refuses while any attempt could still write or read them.
func (s *step) remove(c *Control, p *Progress, chain []uint64) (uint32, error) {
	if p.GetRetryOf() != 0 {
		return 0, record.Refuse(record.ErrTooEarly, "task %d is a retry, and goes when task %d is removed", c.GetTask(), p.GetRetryOf())
	}
	if err := s.checkUnread(fmt.Sprint("the outputs of task ", c.GetTask()), s.outputReaders[c.GetTask()], s.waiters[c.GetTask()]); err != nil {
		return 0, err
	}
	for _, id := range chain {
		if t := s.open[id]; t != nil && (len(c.GetJobs()) == 0 || t.tree) {
			return 0, record.Refuse(record.ErrTooEarly, "task %d has not ended: wait for it, or run `tess cancel %d` first", c.GetTask(), c.GetTask())
		}
		for _, job := range c.GetJobs() {
			if _, at := s.find(id, job); !at.ended() {
				return 0, record.Refuse(record.ErrTooEarly, "job %d.%d has not ended: wait for it, or cancel it first", c.GetTask(), job)
			}
		}
		if err := s.checkRecalled(id, c.GetJobs()); err != nil {
			return 0, err
		}
	}
	if len(c.GetJobs()) == 0 {
		jobs := p.GetCommitted() + p.GetFailed() + p.GetCancelled()
		for _, id := range chain {
			s.removeTask(id)
			if !c.GetLasting() {
				s.DeleteAll(controlKeys(id))
			}
			if c.GetLeavesMark() {
				s.Put(controlKeys(id), &Keyed{Total: jobs})
			}
			if c.GetRecorded() {
				catalog.MarkDeleted(&s.Txn, &catalog.Tombstoned{Objects: api.TaskObjects(id), Source: c.GetTask()})
			}
		}
		return jobs, nil
	}
	var changed uint32
	for _, job := range c.GetJobs() {
		removed := false
		for _, id := range chain {
			removed = s.removeJob(id, job) || removed
		}
		if removed {
			changed++
		}
	}
	if changed > 0 && c.GetRecorded() {
		s.change(c.GetTask(), func(p *Progress) { p.Removals++ })
	}
	return changed, nil
}

// checkUnread refuses to remove what an open task reads.
func (s *step) checkUnread(what string, readers ...map[uint64]bool) error {
	var reader uint64
	for _, tasks := range readers {
		for id := range tasks {
			reader = max(reader, id)
		}
	}
	if reader != 0 {
		return record.Refuse(record.ErrTooEarly, "task %d, of %s, still reads %s", reader, s.open[reader].User, what)
	}
	return nil
}

// removeTask leaves only the task's keys, so that a late repeat of a request gets the first answer.
func (s *step) removeTask(id uint64) {
	info := &Info{}
	s.Get(infoKey(id), info)
	books{s}.refund(id, info.GetUser(), s.progressOf(id).GetStoredBytes())
	delivering{s}.forget(id)
	expiring{s}.forget(id)
	s.tombstone(api.TaskObjects(id))
	for _, upload := range info.uploads() {
		s.unclaim(upload)
	}
	s.Delete(infoKey(id))
	s.Delete(lineageKey(id))
	s.Delete(listKeys(info.GetUser()).U64(^id))
	s.Delete(listKeys("").U64(^id))
	if info.Reuses() {
		s.Delete(recipeKeys(info.GetRecipe()).U64(^id))
	}
	s.DeleteAll(plansKey(id))
	s.DeleteAll(changingKeys(id))
}

func (s *step) removeJob(id uint64, job uint32) bool {
	h := &History{}
	if !s.Get(jobsKey(id).U32(job), h) || h.GetRemoved() {
		return false
	}
	var size int64
	for _, run := range h.GetRuns() {
		size += charged(run.GetAttempt().GetStored())
	}
	if h.GetDropped() {
		size -= charged(h.output())
	}
	books{s}.free(id, size)
	h.Removed = true
	s.amend(id, job, h)
	s.tombstone(jobObjects(id, job))
	return true
}

func jobObjects(task uint64, job uint32) string {
	return fmt.Sprintf("%s%d/", api.TaskObjects(task), job)
}
