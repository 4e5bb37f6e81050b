package schedule

import (
	"cmp"
	"slices"
)

// Wait is what stands between a waiting job and a slot.
type Wait struct {
	Pilots int // that take work
	// Each pilot that could never run the job is counted under the first thing it lacks.
	LackTags, LackCores, LackMemory, LackDisk, LackTime, OtherUser, Reclaimable int
	// Time is what a pilot must have left: the job's limit, or else what it is expected to take.
	Time float64

	Fit      int  // pilots that could run it
	FitFree  int  // of those, the ones that have room now
	Capped   bool // its user runs as many jobs as a user may
	Draining bool // a pilot is making room for it
	Ahead    int  // users with work whose share comes before its user's

	// Region is where it is closest to ready, among those with pilots that fit, and Missing what that lacks.
	Region         string
	Bytes, Missing int64

	// What the planner, if there is one, means to do about that.
	Data    Data
	Rate    float64 // of the region's link, in bytes a second
	Arrival float64 // seconds until its inputs are expected there
	Start   float64 // and until it starts, if all that waits there goes first
}

// Data says how a waiting job's inputs stand.
type Data int

// The zero Data means that nothing is planned: the job fetches what it lacks once it runs.
const (
	DataReady     Data = iota + 1
	DataOnOrder        // they are crossing the link, or are next
	DataStuck          // they were ordered, and do not arrive
	DataQueued         // the link carries other things first
	DataHeld           // the link waits for tasks that will share them
	DataFed            // it will fetch what it reads as it runs
	DataUnplanned      // it is too far back in the queue to be planned for
)

// Explain says why a waiting job of an open task waits. It visits every pilot, so it is for people's questions only.
func (s *Scheduler) Explain(spec Job) Wait {
	w := Wait{Pilots: len(s.pilots)}
	t := s.tasks[spec.ID.Task]
	if t == nil {
		return w
	}
	j := s.jobs[spec.ID.JobID]
	w.Capped, w.Draining = t.user.capped, j != nil && j.reserved != nil
	n, tags := spec.Needs, class{tags: spec.Needs.Tags}
	if w.Time = n.Time; j != nil {
		w.Time = j.need.time
	}
	fitsIn := make([]bool, len(s.regions))
	for _, p := range s.pilots {
		switch m := p.machine; {
		case !tags.taggedBy(p.shape):
			w.LackTags++
		case m.Cores < n.Cores:
			w.LackCores++
		case m.Memory < n.Memory:
			w.LackMemory++
		case m.Disk < n.Disk:
			w.LackDisk++
		case s.timeLeft(p) < w.Time:
			w.LackTime++
		case p.only != nil && p.only != t.user:
			w.OtherUser++
		case m.Reclaimable && j != nil && j.class.steady:
			w.Reclaimable++
		default:
			w.Fit++
			fitsIn[p.shape.region.index] = true
			if p.free.cores >= max(n.Cores, 1) && p.free.memory >= n.Memory && p.free.disk >= n.Disk {
				w.FitFree++
			}
		}
	}
	for _, u := range s.userList {
		if u.tasks > 0 && u.share < t.user.share {
			w.Ahead++
		}
	}
	for _, in := range spec.Inputs {
		w.Bytes += in.Size
	}
	warm := s.Warmth(spec.Inputs)
	for i, r := range s.regions {
		if missing := w.Bytes - warm[r.name]; fitsIn[i] && (w.Region == "" || missing < w.Missing) {
			w.Region, w.Missing = r.name, missing
		}
	}
	if w.Fit > 0 {
		s.policy.explain(j, &w)
	}
	return w
}

// Runnable reports whether any waiting job fits a pilot.
func (s *Scheduler) Runnable() bool {
	return len(s.feeds) > 0 || slices.ContainsFunc(s.window, func(j *job) bool { return len(j.feed.class.shapes) > 0 })
}

// Unavailable takes word that no origin can supply a file, and returns the jobs in the window that read it.
func (s *Scheduler) Unavailable(file uint64) (jobs []JobID) {
	if f := s.files[file]; f != nil {
		s.policy.unavailable(f)
		for _, rd := range f.readers {
			jobs = append(jobs, rd.job.id.JobID)
		}
	}
	return jobs
}

func (p *planner) explain(j *job, w *Wait) {
	if j == nil {
		w.Data, w.Start = DataUnplanned, p.remaining()
		return
	}
	r := cmp.Or(j.home, j.nearest)
	for _, other := range p.regions {
		if j.due && slices.Contains(other.due, j) {
			r = other
		}
	}
	if r == nil {
		return
	}
	w.Region, w.Missing, w.Rate = r.name, j.spots[r.index].missing, r.rate()
	own := float64(w.Missing) / r.rate()
	switch {
	case j.thin != nil:
		w.Data = DataFed
	case w.Missing == 0:
		w.Data = DataReady
	case j.home != nil:
		w.Data, w.Arrival = DataOnOrder, max(own, float64(r.flying)/r.rate())
		if slices.ContainsFunc(j.inputs, func(in input) bool { st := in.file.find(r); return st != nil && st.flight != nil && st.flight.stuck }) {
			w.Data = DataStuck
		}
	case !j.hurried() && p.lingers(r):
		w.Data, w.Arrival = DataHeld, own+p.lull()
	case j.due:
		w.Data, w.Arrival = DataOnOrder, 2*p.dueIn(j, r)
	default:
		w.Data, w.Arrival = DataQueued, own+min(p.fetching, max(0, j.entered+p.overdue()-p.now))
	}
	w.Start = max(w.Arrival, r.level-p.length/2)
}
