package dispatch

import (
	"slices"
	"sync"

	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
)

// A legacy is an attempt that this leader has not proposed. Its pilot is a new record, which may be of one that is known already.
type legacy struct {
	*attempt
	races uint32 // as in api.Attempt
}

// legacyOf changes nothing, and so may run beside the loop.
func (g *generation) legacyOf(t *queue.Task, run *queue.Run) legacy {
	at := run.GetAttempt()
	a := &attempt{
		id: attemptID(at.GetId()), task: t, pilot: g.newPilot(run.GetIncarnation(), at.GetPilot(), at.GetSite(), at.GetRegion()),
		bound: float64(at.GetStartedMs()-g.began.UnixMilli()) / 1000, end: allSteps, racesFrom: at.GetRacesFrom(),
		returned: true, // only its leader knew
	}
	a.markLogged(run)
	return legacy{a, at.GetRaces()}
}

// takeOver ties l to the rest, once it is tracked.
func (r *reconciler) takeOver(l legacy) {
	r.clockIn(l.attempt)
	l.race(races{r}.raced(l.id.JobID, l.races))
	if l.races != 0 && l.rival == nil && (races{r}).wouldSave(l.attempt) { // it was ahead, and its pilot may have yet to be told
		l.displaced, l.outlasted = true, true
	} else if l.races != 0 && l.rival == nil {
		l.displaced, l.alone = l.task.AutoSave, l.task.AutoSave // see offerLeave
	}
	r.pins.inherited[l.pilot.region] = append(r.pins.inherited[l.pilot.region], l.id)
	if l.id.Handout != 0 {
		returns{r}.adopted(l.attempt)
	}
}

// inherit takes the queue's state as an earlier leader left it. No call is answered until it has, so other cores help.
// They then go on to read the running jobs, in order, which is far quicker than it would be as their pilots speak.
func (r *reconciler) inherit(tasks []queue.Change) {
	all := r.openInherited(tasks)
	attempts := make([]*attempt, len(all))
	byID := sync.OnceFunc(func() {
		r.attempts = make(map[schedule.AttemptID]*attempt, len(all))
		for i, l := range all {
			r.index(l.attempt)
			attempts[i] = l.attempt
		}
	})
	defer beside(1, func(int) { byID() })()
	r.inheritPilots(all)
	byID()
	r.pins.attempts = r.attempts
	for _, l := range all {
		r.takeOver(l)
	}
	r.readUnits(attempts)
}

// openInherited opens the tasks, and returns their live attempts.
func (r *reconciler) openInherited(tasks []queue.Change) []legacy {
	byTask, read := make([][]legacy, len(tasks)), make([]func() (*queue.View, error), len(tasks))
	for i, c := range tasks {
		r.tracked.Add(int64(c.Running.Len()))
		read[i] = sync.OnceValues(func() (*queue.View, error) {
			for _, run := range c.Running.Attempts() {
				byTask[i] = append(byTask[i], r.legacyOf(c.Task, run))
			}
			return queue.Read(r.db, c.Task.ID)
		})
	}
	defer beside(len(tasks), func(i int) { _, _ = read[i]() })()
	for i, c := range tasks {
		if v, err := read[i](); err == nil {
			r.views[c.Task.ID] = v
		}
		if v := r.views[c.Task.ID]; v == nil || v.Progress.GetHold() != queue.HeldBy+forCrashing || v.Progress.GetWaiting() > 0 {
			r.backlog.open(c.Task)
		}
		delete(r.views, c.Task.ID)
		r.clock(c)
	}
	return slices.Concat(byTask...)
}

func (r *reconciler) inheritPilots(all []legacy) {
	r.pilots = make(map[uint64]*pilot, len(all))
	bySite := map[*site][]*pilot{}
	for _, l := range all {
		if known := r.pilots[l.pilot.id]; known != nil {
			l.pilot = known
		} else {
			r.enlist(l.pilot)
			bySite[l.pilot.site] = append(bySite[l.pilot.site], l.pilot)
		}
		l.pilot.attempts = append(l.pilot.attempts, l.attempt)
	}
	var naming sync.WaitGroup
	for s, pilots := range bySite {
		naming.Go(func() {
			s.pilots = make(map[string]*pilot, len(pilots))
			for _, p := range pilots {
				p.claimName()
			}
		})
	}
	naming.Wait()
}
