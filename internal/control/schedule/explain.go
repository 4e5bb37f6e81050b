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
	Reads          int64 // the part of Missing that it would fetch, which is less if it streams

	// What the planner, if there is one, means to do about that.
	Data    Data
	Rate    float64 // of the region's link, in bytes a second
	Arrival float64 // seconds until its inputs are expected there
	Delayed float64 // seconds since the archive was asked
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
	DataDelayed        // their archive has yet to begin sending them, or others of its user's
	DataStreamed       // it will fetch what it reads as it runs
	DataUnplanned      // it is too far back in the queue to be planned for
)

// Explain says why a waiting job of an open task waits. It visits every pilot, so it is for people's questions only.
func (s *Scheduler) Explain(spec Job) Wait {
	w := Wait{Pilots: len(s.state.pilots)}
	t := s.tasks[spec.ID.Task]
	if t == nil {
		return w
	}
	j := s.find(spec.ID.JobID, func(j *job) bool { return overlaps(j, spec) })
	w.Capped, w.Draining = t.user.capped, j != nil && j.reserved != nil
	n, tags := spec.Needs, class{tags: spec.Needs.Tags}
	w.Time = n.Time
	if j != nil {
		w.Time = j.need.time
	}
	fitsIn := make([]bool, len(s.state.regions))
	for _, p := range s.state.pilots {
		switch m := p.machine; {
		case !tags.taggedBy(p.shape):
			w.LackTags++
		case m.Cores < n.Cores:
			w.LackCores++
		case m.Memory < n.Memory:
			w.LackMemory++
		case m.Disk < n.Disk:
			w.LackDisk++
		case s.state.timeLeft(p) < w.Time:
			w.LackTime++
		case p.only != nil && p.only != t.user:
			w.OtherUser++
		case j != nil && j.need.life > s.state.life(p.shape):
			w.Reclaimable++
		default:
			w.Fit++
			fitsIn[p.shape.region.index] = true
			if p.free.cores >= max(n.Cores, 1) && p.free.memory >= n.Memory && p.free.disk >= n.Disk {
				w.FitFree++
			}
		}
	}
	for _, u := range s.state.userList {
		if u.tasks > 0 && u.share < t.user.share {
			w.Ahead++
		}
	}
	for _, in := range spec.Inputs {
		w.Bytes += in.Size
	}
	warm := s.Warmth(spec.Inputs)
	for i, r := range s.state.regions {
		if missing := w.Bytes - warm[r.name]; fitsIn[i] && (w.Region == "" || missing < w.Missing) {
			w.Region, w.Missing, w.Reads = r.name, missing, missing
		}
	}
	if w.Fit > 0 && s.state.planned() {
		s.explainData(j, &w)
	}
	return w
}

// Runnable reports whether any waiting job fits a pilot.
func (s *Scheduler) Runnable() bool {
	return len(s.state.feeds) > 0 || slices.ContainsFunc(s.state.window, func(j *job) bool { return len(j.feed.class.shapes) > 0 })
}

// Unavailable takes word that no origin can supply a file, and returns the jobs in the window that read it.
func (s *Scheduler) Unavailable(file uint64) (jobs []JobID) {
	if f := s.state.files[file]; f != nil {
		s.stager.unavailable(f)
		for _, rd := range f.readers {
			jobs = append(jobs, rd.job.id.JobID)
		}
	}
	return jobs
}

// explainData adds what is planned for the inputs of j, which is nil if it is not in the window.
func (s *Scheduler) explainData(j *job, w *Wait) {
	g := s.state
	if j == nil {
		w.Data, w.Start = DataUnplanned, g.remaining()
		return
	}
	r := cmp.Or(j.home, j.nearest)
	for _, other := range g.regions {
		if j.due && slices.Contains(other.due, j) {
			r = other
		}
	}
	if r == nil {
		return
	}
	var stuck, delayed bool
	w.Region, w.Missing, w.Rate = r.name, 0, r.rate()
	for _, in := range j.inputs {
		w.Missing += in.file.bytes(^in.file.parts(r))
		if st := in.file.find(r); st != nil && st.transfer != nil {
			stuck = stuck || st.transfer.stuck
			if st.transfer.delayed != nil {
				delayed, w.Delayed = true, max(w.Delayed, g.now-st.transfer.moved)
			}
		}
	}
	w.Reads = int64(s.stager.ratio(j) * float64(w.Missing))
	own := float64(w.Reads) / r.rate()
	switch {
	case j.streamed != nil:
		w.Data = DataStreamed
	case w.Missing == 0 || j.scattered:
		w.Data = DataReady
	case delayed || j.home == nil && j.task.user.delayed > 0:
		w.Data = DataDelayed
	case stuck:
		w.Data = DataStuck
	case j.home != nil:
		w.Data, w.Arrival = DataOnOrder, max(own, float64(r.ordered)/r.rate())
	case j.due:
		w.Data, w.Arrival = DataOnOrder, 2*s.stager.dueIn(j, r)
	default:
		w.Data, w.Arrival = DataQueued, own+min(g.plan.Fetching, max(0, j.entered+g.overdue()-g.now))
	}
	w.Start = max(w.Arrival, r.queued())
}
