package schedule

import (
	"cmp"
	"slices"
)

// bind starts j on p, or the part of it that the matcher cuts out.
func (s *Scheduler) bind(j *job, p *pilot) {
	g, r := s.state, p.shape.region
	j.class.starved = 0
	if p.reserved == j {
		j.class.starved = g.now - g.w.Starve*g.forecast.Typical() // the next of its class need not wait to reserve
	}
	if first, end := s.matcher.cut(j, p); first != j.id.Piece || end != j.end {
		j = s.split(j, first, end)
	}
	j.lacked, j.ranIn = j.spots[r.index].lack, r
	s.stager.started(j, r)
	s.drop(j)
	s.start(j, p, g.now)
	s.bound = append(s.bound, Binding{ID: j.id, End: j.end, Steps: j.all, Pilot: p.id, Cores: j.need.cores, Memory: j.need.memory, Disk: j.need.disk, Preempts: p.leaving})
	p.leaving = nil
}

// split puts in j's place the steps from first up to end, which it returns, and those before and after.
func (s *Scheduler) split(j *job, first, end uint32) (middle *job) {
	cuts := slices.Compact([]uint32{j.id.Piece, first, end, j.end})
	for i, from := range cuts[:len(cuts)-1] {
		piece := s.newJob(j.task, j.piece(from, cuts[i+1]))
		piece.entered, piece.express, piece.features = j.entered, j.express, j.features
		s.admit(piece)
		if from == first {
			middle = piece
			s.stager.streamLike(piece, j)
		} else {
			s.matcher.place(piece)
		}
	}
	s.drop(j)
	return middle
}

// preempt has some of p's runs, if there are any, leave for j.
func (s *Scheduler) preempt(p *pilot, j *job, leaving []*run) {
	if len(leaving) == 0 {
		return
	}
	for _, v := range leaving {
		p.leaving = append(p.leaving, v.job.id)
		s.Release(v.job.id)
	}
	s.bind(j, p)
}

func (s *Scheduler) start(j *job, p *pilot, at float64) {
	g, v := s.state, &run{job: j, pilot: p, started: at, step: j.next}
	s.runs[j.id], p.runs = v, append(p.runs, v)
	j.spots = nil
	j.task.begun++
	if !p.gone {
		g.list(v)
	}
	g.count(j, 1)
	g.waterline += (j.task.user.share - g.waterline) / 32
	p.occupy(j, 1)
	p.reuse(j.task.user)
	p.spareSince = g.now
	p.free.disk -= j.need.disk
	if p.machine.OneUser && p.only == nil {
		p.only = j.task.user
	}
	g.charge(j.task.user, 1, j.need.cores)
	g.refresh(p)
}

// Counts reports whether an attempt is known, and is counted against its pilot if that takes work.
func (s *Scheduler) Counts(id AttemptID, pilotID uint64) bool {
	r, p := s.runs[id], s.state.pilots[pilotID]
	return r != nil && (p == nil || r.pilot == p)
}

// Adopt records an attempt that a pilot already has, from an earlier leader or from before its
// lease ran out. It is age seconds old. The pilot may be one that takes no work.
func (s *Scheduler) Adopt(pilotID uint64, t Task, spec Job, age float64) {
	s.End(spec.ID, nil)
	p := cmp.Or(s.state.pilots[pilotID], &pilot{id: pilotID, gone: true})
	j := s.boundJob(t, spec, func(j *job) {
		if p.shape != nil {
			j.ranIn = p.shape.region
			s.stager.started(j, j.ranIn)
		}
	})
	s.start(j, p, s.state.now-age)
}

// boundJob makes the record of a job that was bound without passing through the window. It calls tell while the job's files are known.
func (s *Scheduler) boundJob(t Task, spec Job, tell func(*job)) *job {
	tk := s.tasks[t.ID]
	if tk == nil {
		tk = &task{Task: t, user: s.state.user(t.User, t.Group)}
	}
	j := s.newJob(tk, spec)
	tell(j)
	for _, in := range j.inputs {
		s.state.forget(in.file)
	}
	return j
}

// SetMovable says that an attempt has saved, and would save again and leave if it were asked to. It has waited for its
// inputs for stalled seconds, which a restart would cost again.
func (s *Scheduler) SetMovable(id AttemptID, stalled float64) {
	if v := s.runs[id]; v != nil && v.index > 0 {
		v.movable = stalled < s.state.length/10
	}
}

// Observe learns from an attempt that is still running.
func (s *Scheduler) Observe(id AttemptID, u Usage) {
	v := s.runs[id]
	if v == nil {
		return
	}
	j := v.job
	v.step = max(v.step, u.Next)
	if v.observed || !j.task.Streams {
		return
	}
	if done := u.Computed / float64(j.length); done > 0.2 || u.Computed > s.state.cfg.Lease*saveLeases {
		v.observed = true
		t := &j.task.appetite
		t.read, t.of = t.read+float64(u.Read), t.of+j.expectedBytes()*min(done, 1)
	}
}

// Trimmed takes the answer to a Trim: the attempt now ends there. The steps that it gave up are offered later.
func (s *Scheduler) Trimmed(id AttemptID, end uint32) {
	v := s.runs[id]
	if v == nil {
		return
	}
	j := v.job
	v.trimming = false
	if end >= j.end {
		j.cutFrom = j.end // it can give up nothing, and need not be asked again
		return
	}
	s.stager.unpinFrom(j, end)
	j.length *= float32(j.part(j.next, end))
	s.narrow(j, j.next, end)
	if v.index > 0 {
		s.state.review(v)
	}
}

// Release frees the cores and memory of an attempt whose program has ended.
func (s *Scheduler) Release(id AttemptID) {
	if r := s.runs[id]; r != nil && !r.released {
		r.released, r.held = true, s.state.now-r.started
		r.pilot.vacate(r.job.task.user)
		s.state.unlist(r)
		r.pilot.runs = without(r.pilot.runs, r)
		if r.pilot.free.cores == 0 {
			r.pilot.spareSince = s.state.now
		}
		r.pilot.occupy(r.job, -1)
		s.state.charge(r.job.task.user, 0, -r.job.need.cores)
		s.state.refresh(r.pilot)
	}
}

// End forgets an attempt. If it ran to the end, finished says what it used, to be learned from.
func (s *Scheduler) End(id AttemptID, finished *Usage) {
	r := s.runs[id]
	if r == nil {
		return
	}
	s.Release(id)
	delete(s.runs, id)
	j := r.job
	r.ended = true
	s.state.count(j, -1)
	r.pilot.free.disk += j.need.disk
	s.state.charge(j.task.user, -1, 0)
	s.state.refresh(r.pilot)
	if j.ranIn != nil {
		s.stager.ended(j, j.ranIn)
	}
	if finished != nil && finished.Computed > 0 {
		s.learn(j, finished)
		if j.share < 1 {
			s.state.start += (min(max(r.held-finished.Computed, 0), s.state.cfg.Lease) - s.state.start) / 32
		}
	}
}

// learn takes what a finished unit used. A small piece is mostly its start, so it counts only where nothing else is known.
func (s *Scheduler) learn(j *job, u *Usage) {
	t := j.task
	if j.share > 0.25 || j.share > 0 && t.runTimes.Finished == 0 {
		s.state.forecast.Learn(&t.runTimes, j.features, (j.done+u.Computed)/float64(j.share))
	}
	if j.resume == nil {
		t.appetite.read, t.appetite.of = t.appetite.read+float64(u.Read), t.appetite.of+j.expectedBytes()
		if j.lacked > j.bytes/2 && u.Missed > 0 {
			t.appetite.missed, t.appetite.lacked = t.appetite.missed+float64(u.Missed), t.appetite.lacked+float64(j.lacked)
		}
	}
}
