package dispatch

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
)

// spans reads, on other cores, the waiting jobs that the scheduler is about to ask for. Like jobs in its window,
// they stay true until the feed speaks of them or of their task.
type spans struct {
	*generation
	hints  schedule.Hints
	byTask map[uint64]*span
	asked  int // for so many, since they were last foreseen
}

type span struct {
	schedule.Span
	read func() ([]*queue.Job, error) // returns those that may wait
}

// foresee starts to read about as many as the scheduler has just asked for.
func (ss *spans) foresee() {
	old, asked := ss.byTask, ss.asked
	if ss.byTask, ss.asked = nil, 0; asked == 0 {
		return
	}
	var fresh []*span
	ss.byTask = map[uint64]*span{}
	for _, next := range ss.hints.Upcoming(asked + 1) {
		sp := old[next.Task]
		if sp == nil || sp.Span != next {
			sp = &span{next, sync.OnceValues(func() (jobs []*queue.Job, err error) {
				err = ss.Log.View(func(db pebble.Reader) error {
					v, err := queue.Read(db, next.Task)
					if err == nil {
						jobs, err = mayWait(v, next)
					}
					return err
				})
				return jobs, err
			})}
			fresh = append(fresh, sp)
		}
		ss.byTask[next.Task] = sp
	}
	beside(len(fresh), func(i int) { _, _ = fresh[i].read() })
}

// take returns the jobs of a span that may wait.
func (ss *spans) take(wanted schedule.Span) []*queue.Job {
	ss.asked++
	if sp := ss.byTask[wanted.Task]; sp != nil && sp.From == wanted.From && sp.To >= wanted.To {
		delete(ss.byTask, wanted.Task)
		if jobs, err := sp.read(); err == nil {
			return slices.DeleteFunc(jobs, func(j *queue.Job) bool { return j.Number >= wanted.To })
		}
	}
	v := ss.view(wanted.Task)
	if v == nil {
		return nil
	}
	jobs, err := mayWait(v, wanted)
	ss.check(err)
	return jobs
}

// outdate forgets what was read of the jobs that a change is about.
func (ss *spans) outdate(c queue.Change) {
	if sp := ss.byTask[c.Task.ID]; sp != nil && (c.OfTask() || sp.From <= c.Job && c.Job < sp.To) {
		delete(ss.byTask, c.Task.ID)
	}
}

func mayWait(v *queue.View, sp schedule.Span) ([]*queue.Job, error) {
	jobs := make([]*queue.Job, 0, sp.To-sp.From)
	for n := sp.From; n < sp.To; n++ {
		if may, err := v.MayWait(n); err != nil {
			return nil, err
		} else if !may {
			continue
		}
		j, err := v.Job(n)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, j)
	}
	return jobs, nil
}
