package queue

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
)

// Done is the state of a task whose jobs have all committed, but for those that it may skip.
const Done = "done"

// Statuses reads tasks' states from one snapshot. That of a task which awaits others follows from theirs, and is
// not logged: it is held from the moment that one of them fails until the moment that that one is retried.
type Statuses struct {
	r           pebble.Reader
	awaited     map[uint64]*standing
	shortfalls  map[uint64]*shortfall
	reach, left int // how many waiting tasks one question may go through, and how many more this one may
}

// chainReach is how far along a chain a hold is seen at once. Further down it shows when a sweep has noted it, within two minutes.
const chainReach = 256

// standing is a task's status, and the first cause of it if that is a hold.
type standing struct {
	*api.TaskStatus
	cause string
}

// NewStatuses returns a reader that lasts as long as r, and suits one goroutine.
func NewStatuses(r pebble.Reader) *Statuses { return statusesWithin(r, chainReach) }

// OwnStatus is Status without a look at the tasks that one awaits, so a hold that comes from those shows only once a sweep has noted it.
func OwnStatus(r pebble.Reader, task uint64, first *Progress) (*api.TaskStatus, error) {
	return statusesWithin(r, 0).Of(task, first)
}

func statusesWithin(r pebble.Reader, reach int) *Statuses {
	return &Statuses{r: r, awaited: map[uint64]*standing{}, shortfalls: map[uint64]*shortfall{}, reach: reach}
}

// Status sums up a task and its retries, given its progress.
func Status(r pebble.Reader, task uint64, first *Progress) (*api.TaskStatus, error) {
	return NewStatuses(r).Of(task, first)
}

// Of is Status.
func (all *Statuses) Of(task uint64, first *Progress) (*api.TaskStatus, error) {
	all.left = all.reach
	s, err := all.sum(task, first)
	if err != nil {
		return s.TaskStatus, err
	}
	return s.TaskStatus, cmp.Or(all.addDeliveries(s.TaskStatus, first), all.addExpiry(s.TaskStatus, first))
}

func (all *Statuses) sum(task uint64, first *Progress) (standing, error) {
	s, err := all.sumJobs(task, first)
	if err == nil {
		err = all.addVerdict(&s, first.GetVerdict())
	}
	return s, err
}

func (all *Statuses) sumJobs(task uint64, first *Progress) (standing, error) {
	s := standing{TaskStatus: &api.TaskStatus{
		Task: task, Name: first.GetName(), User: first.GetUser(), Total: first.total(), SubmittedMs: first.GetSubmittedMs(),
		FirstStartMs: first.GetFirstStartMs(), Retries: first.GetRetries(), RetryOf: first.GetRetryOf(), Priority: first.GetPriority(),
	}}
	stalled, maySkip := false, uint32(0)
	for i, id := range append([]uint64{task}, first.GetRetries()...) {
		p := first
		if i > 0 {
			var err error
			if p, err = ReadProgress(all.r, id); err != nil {
				return s, err
			}
			s.Total += p.GetAdded()
			s.Cancelled -= p.GetRerunsCancelled()
			s.Failed -= p.total() - p.GetAdded() - p.GetRerunsCancelled()
		}
		s.add(p)
		maySkip = max(maySkip, p.GetMaySkip())
		w, err := all.wait(id, p)
		switch {
		case err != nil:
			return s, err
		case p.Stalled():
			stalled, s.Reason, s.cause = true, p.GetHold(), ""
		case w.Held:
			stalled, s.Reason, s.cause = true, w.Reason, w.cause
		case !stalled:
			s.Reason = cmp.Or(s.GetReason(), w.Reason)
		}
		if w.Held || p.Stalled() && p.GetHold() != "" {
			s.Queued, s.Held = s.GetQueued()-p.GetBlocked(), s.GetHeld()+p.GetBlocked()
		}
	}
	switch {
	case stalled:
		s.State, s.EndedMs = Held, 0
	case s.GetRunning() > 0:
		s.State, s.EndedMs = Running, 0
	case s.GetQueued() > 0:
		s.State, s.EndedMs = Queued, 0
	case s.GetCancelled() > 0:
		s.State = Cancelled
	case s.GetFailed() == 0:
		s.State = Done
	default:
		s.State = Failed
		lost, within, err := lostSteps(all.r, s.TaskStatus, maySkip)
		if within {
			s.State, s.SkippedSteps = Done, lost
		}
		return s, err
	}
	return s, nil
}

func (s standing) add(p *Progress) {
	s.Queued += p.GetWaiting() + p.GetBlocked()
	s.Running += p.GetRunning()
	s.Held += p.GetHeld()
	s.Committed += p.GetCommitted()
	s.Failed += p.GetFailed()
	s.Cancelled += p.GetCancelled()
	s.SkippedSteps += p.GetSkipped()
	s.StoredBytes += p.GetStoredBytes()
	s.CommittedWallS += p.GetCommittedWallS()
	s.EndedMs = max(s.GetEndedMs(), p.GetEndedMs())
}

func (p *Progress) total() uint32 {
	return p.unended() + p.GetCommitted() + p.GetFailed() + p.GetCancelled()
}

// A Wait is what keeps a task that awaits others from starting. It is zero if nothing does.
type Wait struct {
	Reason string
	Held   bool // it will not start until somebody acts

	cause string
}

// Wait judges the tasks that one awaits, given its progress.
func (all *Statuses) Wait(task uint64, p *Progress) (Wait, error) {
	all.left = all.reach
	return all.wait(task, p)
}

func (all *Statuses) wait(task uint64, p *Progress) (w Wait, err error) {
	switch {
	case p.awaiting() == 0:
		return w, nil
	case p.GetHold() != "":
		return Wait{Reason: p.GetHold(), Held: true}, nil
	case all.left == 0:
		return Wait{Reason: "it waits for earlier tasks", Held: p.GetStrandedAge() != 0}, nil
	}
	all.left--
	for _, id := range p.GetAwaits() {
		s, err := all.read(id)
		if err != nil {
			return w, err
		}
		var cause string
		var mergeable bool
		if s.GetState() == Failed {
			if mergeable, err = all.mergeable(task, s.TaskStatus); err != nil {
				return w, err
			}
		}
		if unjudged := verdictWait(s, mergeable); unjudged.Held {
			return unjudged, nil
		} else if unjudged.Reason != "" {
			w.Reason = cmp.Or(w.Reason, unjudged.Reason)
			continue
		}
		switch s.GetState() {
		case Done:
			continue
		case Queued, Running:
			w.Reason = cmp.Or(w.Reason, fmt.Sprintf("it waits for task %d", id))
			continue
		case Failed:
			if mergeable {
				continue
			}
			cause = fmt.Sprintf("task %d, which has failed; it goes on after `tess retry %[1]d`", id)
		case Cancelled:
			cause = fmt.Sprintf("task %d, which was cancelled; it goes on after `tess retry --cancelled %[1]d`", id)
		default:
			cause = cmp.Or(s.cause, fmt.Sprintf("task %d, which is held; see `tess why %[1]d`", id))
		}
		if s.cause != "" {
			return Wait{fmt.Sprintf("it waits for task %d, and so for %s", id, cause), true, cause}, nil
		}
		return Wait{"it waits for " + cause, true, cause}, nil
	}
	return w, nil
}

func (all *Statuses) read(task uint64) (*standing, error) {
	if s := all.awaited[task]; s != nil {
		return s, nil
	}
	p, err := ReadProgress(all.r, task)
	if err != nil {
		return nil, err
	}
	s, err := all.sum(task, p)
	all.awaited[task] = &s
	return &s, err
}

// mergeable reports whether a task is a merge that may go on though its source has failed.
func (all *Statuses) mergeable(task uint64, source *api.TaskStatus) (bool, error) {
	v, err := Read(all.r, task)
	if err != nil || v.Info.GetMerges() == "" {
		return false, err
	}
	return all.Tolerates(v.Info.GetSpec(), source)
}
