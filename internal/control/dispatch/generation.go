package dispatch

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
)

// A generation is what all parts of the dispatcher share during one leadership: the time, the directory, and the ways
// from and to the log. One goroutine owns all of it but the inbox. Times are in seconds since it began.
type generation struct {
	Config
	ctx     context.Context
	metrics *metrics
	id      uint64
	began   time.Time

	mu    sync.Mutex
	inbox []func()
	wake  chan struct{}
	heavy chan struct{} // holds a token while a slow event is in the inbox

	now        float64
	graceUntil float64 // no lease runs out before this
	dir        *api.Directory
	settings   *api.Settings

	db     pebble.Reader // this turn's snapshot, which is at least as new as the feed
	views  map[uint64]*queue.View
	broken error // what ends the generation: a failure to read the database, or another policy

	inquiry *inquiry
	inHand  uint64 // the task that the loop is dealing with, if it is only one

	pending            batch
	toSubmit, inFlight chan batch
}

func (g *generation) lease() float64 { return g.settings.GetLeaseS() }

// post has the loop call fn. It never blocks; callers bound the inbox by waiting for their results.
func (g *generation) post(fn func()) {
	g.mu.Lock()
	g.inbox = append(g.inbox, fn)
	g.mu.Unlock()
	g.again()
}

// again has the loop take another turn at once.
func (g *generation) again() {
	select {
	case g.wake <- struct{}{}:
	default:
	}
}

// check reports whether err is nil. Any error but a missing record ends the generation.
func (g *generation) check(err error) bool {
	if !queue.OutOfReach(err) {
		g.broken = cmp.Or(g.broken, err)
	}
	return err == nil
}

// view reads a task, or returns nil if it has been removed.
func (g *generation) view(task uint64) *queue.View {
	v := g.views[task]
	if v == nil {
		var err error
		if v, err = queue.Read(g.db, task); !g.check(err) {
			return nil
		}
		g.views[task] = v
	}
	return v
}

func (g *generation) job(id schedule.JobID) *queue.Job {
	if v := g.view(id.Task); v != nil {
		if j, err := v.Job(id.Job); g.check(err) {
			return j
		}
	}
	return nil
}

// imageEvery is the most seconds between the images of a task's programs.
func (g *generation) imageEvery(t *queue.Task) float64 {
	return cmp.Or(t.SaveEveryS, api.MostImageLeases*g.lease())
}

func (g *generation) taskSpec(t *queue.Task) schedule.Task {
	spec := schedule.Task{ID: t.ID, User: t.User, Group: t.Group, Jobs: t.Jobs, Streams: t.Stream, Submitted: t.Submitted.Sub(g.began).Seconds()}
	spec.Priority, spec.Saving = t.Priority, schedule.Saving{ByStep: !t.Checkpoints, Every: t.SaveEveryS}
	if spec.Preview = t.Preview; t.AutoSave {
		spec.Saving.Images, spec.Saving.Every = true, g.imageEvery(t)
	}
	spec.HoldSlots, spec.HoldS, spec.Borrows = int(t.Warm.GetHoldSlots()), t.Warm.GetHoldS(), t.Warm.GetBorrows()
	if t.StreamsFiles {
		spec.StreamsOn = api.FuseTag
	}
	if !t.Mixed {
		spec.Needs = needs(t.Needs)
	}
	return spec
}
