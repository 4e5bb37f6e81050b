package schedule

import (
	"cmp"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule/state"
)

// A region that is away is taken to be working through its stock, and on the attempts that it had. Those jobs leave the window, so
// that no link or slot is spent on them, and come back only as the other regions run out of work, or when they would end the night.
// A small task is not set aside, but for jobs that are far on: somebody waits for it, and running it twice costs little. Unlike its place in the order, its size
// is known to every leader.

// graceLeases is how long none comes back.
const graceLeases = 5

type asideJob struct {
	*state.Job      // with no inputs
	unit       *Job // set if it cannot be read from the queue again, since its last attempt is live there
}

// SetAway says whether a region is out of touch. It is back once the log has what its relays have seen.
func (ss *Stocks) SetAway(region string, away bool) {
	g := ss.s.state
	st := ss.of(g.Region(region))
	if st.returning = false; st.away == away {
		return
	}
	if st.away, st.since = away, g.Now; !away {
		ss.restore(st)
	}
}

// SetReturning says that a region which is away is telling what it has done. Until the next SetAway, none of its jobs is released.
func (ss *Stocks) SetReturning(region string) {
	st := ss.of(ss.s.state.Region(region))
	st.returning = st.away
}

func (ss *Stocks) restore(st *stock) {
	all, g := st.aside, ss.s.state
	st.aside, st.sorted = nil, 0
	slices.SortFunc(all, func(a, b *asideJob) int {
		return cmp.Or(cmp.Compare(a.ID.Task, b.ID.Task), cmp.Compare(a.ID.Job, b.ID.Job))
	})
	for _, a := range all {
		if a.unit != nil {
			ss.release(a)
		} else if ss.take(a) {
			g.Postpone(g.Feed(a.Task, a.Task.Needs), state.Span{Task: a.Task, From: a.ID.Job, To: a.ID.Job + 1})
		}
	}
}

// awaited reports whether the region is away, and may still be at work.
func (ss *Stocks) awaited(st *stock) bool {
	return st.away && ss.s.state.Now < st.since+api.CutLeases*ss.s.state.Config.Lease
}

// enter puts a unit in the window, unless a region that is away may be running it.
func (ss *Stocks) enter(t *state.Task, unit Job) {
	s := ss.s
	if unit.Region == "" {
		s.admit(s.newJob(t, unit))
		return
	}
	st := ss.of(s.state.Region(unit.Region))
	begun := slices.Max(append([]float64{unit.Done}, unit.Lost...)) > s.state.Length
	if ss.awaited(st) && (!t.Small() || begun) {
		a := ss.setAside(st, s.boundJob(t.Task, unit, func(*state.Job) {}))
		if !unit.Untried {
			a.unit = new(unit)
		}
		return
	}
	j := s.newJob(t, unit)
	if s.admit(j); unit.Untried && !st.away {
		ss.add(j, st)
	}
}

func (ss *Stocks) setAside(st *stock, j *state.Job) *asideJob {
	ss.withdraw(j.ID.JobID)
	a := &asideJob{Job: j}
	st.aside, ss.aside[j.ID.JobID] = append(st.aside, a), a
	j.Task.Aside++
	return a
}

// SetAside reports whether a unit is kept out of the window for a region that is away.
func (ss *Stocks) SetAside(id JobID) bool { return ss.holds(ss.aside[id]) }

func (ss *Stocks) holds(a *asideJob) bool {
	return a != nil && ss.aside[a.ID.JobID] == a && ss.s.tasks[a.ID.Task] == a.Task
}

func (ss *Stocks) withdraw(id JobID) {
	if a := ss.aside[id]; a != nil {
		ss.take(a)
	}
}

// take forgets a job that was set aside, and reports whether it still waits.
func (ss *Stocks) take(a *asideJob) (waits bool) {
	if waits = ss.holds(a); ss.aside[a.ID.JobID] == a {
		delete(ss.aside, a.ID.JobID)
		a.Task.Aside--
	}
	return waits
}

func (ss *Stocks) release(a *asideJob) {
	if !ss.take(a) {
		return
	}
	var units []Job
	if a.unit != nil {
		units = []Job{*a.unit}
	} else {
		units = ss.s.state.Queue.Waiting(a.ID.Task, a.ID.Job, a.ID.Job+1)
	}
	for _, unit := range units {
		unit.Region = ""
		ss.s.Offer(unit)
		if j := ss.s.find(unit.ID.JobID, func(j *state.Job) bool { return j.ID == unit.ID }); j != nil {
			j.WasAside = true
			ss.released += j.Need.Cores
		}
	}
}

// clear sets aside a slice of the stocks of regions that are away, and reports whether more is to come.
func (ss *Stocks) clear() (more bool) {
	for _, st := range ss.byRegion {
		for n := 0; st.away && len(st.jobs) > 0; n++ {
			if n == 4*sliceSize {
				return true
			}
			if j := st.jobs[len(st.jobs)-1].job; j.Task.Small() {
				ss.remove(j)
			} else {
				ss.s.drop(j)
				ss.setAside(st, j)
			}
		}
	}
	return false
}

// review releases what is due.
func (ss *Stocks) review() {
	g := ss.s.state
	for _, st := range ss.byRegion {
		switch {
		case !st.away && st.region.Cores > 0:
			st.since = g.Now
		case len(st.aside) == 0 || g.Now < st.since+(graceLeases-1)*g.Config.Lease:
		case !ss.awaited(st):
			ss.restore(st)
		case !st.returning:
			ss.releaseLate(st)
			ss.releaseForIdle(st)
		}
	}
}

// releaseLate releases the jobs that are expected to outlast all other work. What they might take at worst would release nearly all.
func (ss *Stocks) releaseLate(st *stock) {
	g := ss.s.state
	if g.Now < st.judged+g.Length/roundsPerJob {
		return
	}
	st.judged = g.Now
	for _, a := range st.aside {
		if g.Estimate(a.Job); (float64(a.Length) > g.Remaining() || a.Task.Small()) && !ss.leads(st, a) {
			ss.release(a)
		}
	}
}

// leads reports whether a job is better left to the attempt that it has in a region that is away. A new one would replace that, and
// so gains only if the region stays away for as long as the job takes. That is unlikely until it has, unless the grid has nothing else to do.
func (ss *Stocks) leads(st *stock, a *asideJob) bool {
	g := ss.s.state
	return a.unit != nil && !a.Divisible() && g.Now-st.since < min(a.Done+float64(a.Feared), 2*g.Remaining())
}

// releaseForIdle releases as many as there are idle cores, of those that fit one. It begins with tasks' first jobs, since relays begin
// with their last, and ends with those that were already running, the longest last.
func (ss *Stocks) releaseForIdle(st *stock) {
	g, idle := ss.s.state, 0
	for _, r := range g.Regions {
		idle += r.Cores - r.Busy
	}
	dry := len(g.Window) == 0
	if dry { // so that factories see some demand
		idle = max(idle, int(g.Capacity)-g.Cores)
	}
	if idle <= ss.released {
		return
	} else if st.sorted < len(st.aside) {
		slices.SortStableFunc(st.aside, func(a, b *asideJob) int { return cmp.Compare(b.place(), a.place()) })
	}
	misfits := map[*state.Task]int{}
	for n := len(st.aside) - 1; n >= 0 && idle > ss.released; n-- {
		switch a := st.aside[n]; {
		case !ss.holds(a) || misfits[a.Task] == chunk || ss.leads(st, a):
		case ss.fitsIdle(*a.Job) || dry && g.Supplied(a.Job):
			ss.release(a)
		default:
			misfits[a.Task]++
		}
	}
	st.aside = slices.DeleteFunc(st.aside, func(a *asideJob) bool { return ss.aside[a.ID.JobID] != a })
	st.sorted = len(st.aside)
}

// fitsIdle leaves out the machines that a job would rather wait for, since that wait begins only in the window.
func (ss *Stocks) fitsIdle(a state.Job) bool {
	j := &a
	j.Image, j.Avoid, j.Outgrew = "", nil, 0
	return slices.ContainsFunc(ss.s.state.Regions, func(r *state.Region) bool { return ss.s.state.FitsIdle(j, r) })
}

// reviewReleased stops counting on j to fill an idle slot, once it has long failed to.
func (ss *Stocks) reviewReleased(j *state.Job) {
	if g := ss.s.state; j.WasAside && g.Now-j.Entered > graceLeases*g.Config.Lease {
		j.WasAside, ss.released = false, ss.released-j.Need.Cores
	}
}

func (a *asideJob) place() float64 {
	if a.unit != nil {
		return 1 + a.Done + float64(a.Feared)
	}
	return float64(a.ID.Job) / float64(a.Task.Jobs)
}
