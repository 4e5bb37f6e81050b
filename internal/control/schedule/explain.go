package schedule

import "slices"

// Wait is what stands between a waiting job and a slot.
type Wait struct {
	Pilots int // that take work
	// Each pilot that could never run the job is counted under the first thing it lacks.
	LackTags, LackCores, LackMemory, LackDisk, LackTime, OtherUser, Reclaimable int

	Fit      int  // pilots that could run it
	FitFree  int  // of those, the ones that have room now
	Capped   bool // its user runs as many jobs as a user may
	Draining bool // a pilot is making room for it
	Ahead    int  // users with work whose share comes before its user's

	// Region is where it is closest to ready, among those with pilots that fit, and Missing what that lacks.
	Region         string
	Bytes, Missing int64
}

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
		case s.timeLeft(p) < n.Time:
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
	return w
}

// Runnable reports whether any waiting job fits a pilot.
func (s *Scheduler) Runnable() bool {
	return len(s.feeds) > 0 || slices.ContainsFunc(s.window, func(j *job) bool { return len(j.feed.class.shapes) > 0 })
}

// Readers lists the jobs in the window that read a file.
func (s *Scheduler) Readers(file uint64) (jobs []JobID) {
	if f := s.files[file]; f != nil {
		for _, rd := range f.readers {
			jobs = append(jobs, rd.job.id.JobID)
		}
	}
	return jobs
}
