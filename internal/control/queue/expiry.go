package queue

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// expiryTimer is filed under the age at which a task expires, or under 0 until the next sweep says when that is.
// The age lags by up to a sweep, so a time that was counted from it could end early.
const expiryTimer timer = 'e'

// lookAgain is how often an expiry is tried while the task is needed.
const lookAgain = time.Hour

// DueExpiries lists up to limit tasks whose time has passed, and says whether any task's time is running at all.
func DueExpiries(r pebble.Reader, limit int) (tasks []uint64, running bool, err error) {
	counters := &Counters{}
	if _, err := record.Get(r, countersKey(), counters); err != nil {
		return nil, false, err
	}
	err = record.Scan(r, expiryTimer.keys(), expiryTimer.keys().End(), func(record.Key, []byte) (bool, error) {
		running = true
		return false, nil
	})
	if err == nil && limit > 0 {
		err = record.Scan(r, expiryTimer.key(1, 0), expiryTimer.key(counters.GetAge()+1, 0), func(key record.Key, _ []byte) (bool, error) {
			tasks = append(tasks, key.LastU64())
			return len(tasks) < limit, nil
		})
	}
	return tasks, running, err
}

// SourcesOfFailures returns the tasks whose outputs a retry of some task above an id would read, unless that was cancelled with no job failed.
// One that has not ended counts too, since it may fail before the caller acts.
func SourcesOfFailures(r pebble.Reader, above uint64) (map[uint64]bool, error) {
	sources, statuses := map[uint64]bool{}, NewStatuses(r)
	return sources, List(r, "", 0, func(id uint64, p *Progress) (bool, error) {
		settled := p.GetFailed()+p.unended() == 0 && len(p.GetRetries()) == 0 // a retry's jobs are cancelled in the original
		if id <= above || settled || p.GetRetryOf() != 0 {
			return id > above, nil
		}
		s, err := statuses.Of(id, p)
		givenUp := s.GetState() == Cancelled && s.GetFailed() == 0
		if err != nil || s.GetState() == Done || givenUp {
			return true, err
		}
		v, err := Read(r, id)
		if err != nil {
			return false, err
		}
		for _, source := range v.Info.GetSources() {
			sources[source] = true
		}
		return true, nil
	})
}

// addExpiry completes the status of a task, given its progress.
func (all *Statuses) addExpiry(s *api.TaskStatus, p *Progress) error {
	if p.GetKeepMs() == 0 {
		return nil
	}
	left, counters := p.GetKeepMs(), &Counters{}
	_, err := record.Get(all.r, countersKey(), counters)
	deliveries, listErr := Deliveries(all.r, s.GetTask())
	if p.GetExpiresAge() != 0 && HasEnded(s) && !slices.ContainsFunc(deliveries, func(d *Delivery) bool { return !d.GetClosed() && d.stopsTime() }) {
		left = max(p.GetExpiresAge()-counters.GetAge(), 0)
	}
	s.Expiry = &api.Expiry{KeepS: float64(p.GetKeepMs()) / 1000, LeftS: float64(left) / 1000}
	return errors.Join(err, listErr)
}

// expiring applies what commands do to expiries. Only a task that is no retry has one.
type expiring struct{ *step }

func (s expiring) set(task uint64, p *Progress, age int64) {
	s.Delete(expiryTimer.key(p.GetExpiresAge(), task))
	if p.ExpiresAge = age; p.GetKeepMs() != 0 {
		s.Set(expiryTimer.key(age, task), nil)
	}
}

// restart gives a task its whole time again.
func (s expiring) restart(task uint64) {
	if s.progressOf(task).GetKeepMs() != 0 && s.open[task] == nil { // an open one gets it when it ends
		s.change(task, func(p *Progress) { s.set(task, p, 0) })
	}
}

// ended is for a task or retry whose progress is about to be stored for the last time.
func (s expiring) ended(t *task) {
	if original := t.progress.GetRetryOf(); original != 0 {
		s.restart(original)
	} else if t.progress.GetKeepMs() != 0 {
		s.set(t.ID, t.progress, 0)
	}
}

// arm starts the times that are to run. It follows the advance of the age.
func (s expiring) arm() {
	for _, task := range s.timers(expiryTimer, expiryTimer.key(1, 0), math.MaxInt) {
		s.change(task, func(p *Progress) { s.set(task, p, s.counters.GetAge()+p.GetKeepMs()) })
	}
}

func (s expiring) prolong(c *Prolong) error {
	task, keep := c.GetTask(), c.GetKeepMs()
	p := s.progressOf(task)
	if p == nil {
		return notFound(task)
	}
	left := p.GetKeepMs()
	if p.GetExpiresAge() != 0 && !s.unfinished(task, p) {
		left = p.GetExpiresAge() - s.age
	}
	if p.GetKeepMs() != 0 && (keep < 0 || keep >= left) {
		s.change(task, func(p *Progress) {
			p.KeepMs = max(keep, 0)
			s.set(task, p, 0)
		})
	}
	return nil
}

// unfinished reports whether a task has jobs or deliveries to come. Its time starts again when they end.
func (s expiring) unfinished(task uint64, p *Progress) bool {
	return s.open[task] != nil || slices.ContainsFunc(p.GetRetries(), func(id uint64) bool { return s.open[id] != nil }) ||
		slices.ContainsFunc(delivering(s).of(task), (*Delivery).stopsTime)
}

// stopsTime is false for a delivery that is done, even while an operator has it read back. Its task then expires no sooner than that ends.
func (d *Delivery) stopsTime() bool {
	return !d.GetClosed() && !d.GetDoneBefore() || d.GetStopped() != ""
}

func (s expiring) expire(c *Expire) {
	task := c.GetTask()
	p := s.progressOf(task)
	if p.GetExpiresAge() == 0 || p.GetExpiresAge() > s.age {
		return
	}
	if !c.GetNeeded() && !s.unfinished(task, p) && !slices.ContainsFunc(delivering(s).of(task), (*Delivery).GetDoneBefore) {
		removal := &Control{Action: Control_ACTION_REMOVE, Task: task, Recorded: true, Lasting: true, LeavesMark: true}
		if jobs, err := s.control(removal); err == nil { // it refuses while a task reads the outputs or waits for them
			s.Put(controlKeys(task), &Keyed{Total: jobs, Expired: true})
			return
		}
	}
	s.change(task, func(p *Progress) { s.set(task, p, s.age+min(p.GetKeepMs(), lookAgain.Milliseconds())) })
}

// forget is for a task that is being removed.
func (s expiring) forget(task uint64) {
	if p := s.progressOf(task); p.GetKeepMs() != 0 {
		s.Delete(expiryTimer.key(p.GetExpiresAge(), task))
	}
}

// restored gives every task its whole time again, since the history that is lost may have put its expiry off.
func (s expiring) restored(keepsMs map[uint64]int64) {
	for _, task := range slices.Sorted(maps.Keys(keepsMs)) {
		s.change(task, func(p *Progress) {
			p.KeepMs = keepsMs[task]
			s.set(task, p, 0)
		})
	}
	for _, task := range s.timers(expiryTimer, expiryTimer.keys().End(), math.MaxInt) {
		s.restart(task)
	}
}

// absence says why there is no such task.
func absence(r pebble.Reader, task uint64) error {
	var mark Keyed
	if _, err := record.Get(r, controlKeys(task), &mark); err != nil {
		return err
	} else if mark.GetExpired() {
		return record.Refuse(record.ErrNotFound, "task %d has expired, and been removed", task)
	}
	return notFound(task)
}
