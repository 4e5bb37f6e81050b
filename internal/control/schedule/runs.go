package schedule

import (
	"cmp"
	"slices"

	"example.org/tess/internal/control/schedule/forecast"
	"example.org/tess/internal/control/schedule/matching"
	"example.org/tess/internal/control/schedule/racing"
	"example.org/tess/internal/control/schedule/state"
)

// bind starts j on p, or the part of it that the matcher cuts out.
func (s *Scheduler) bind(j *state.Job, p *state.Pilot) {
	g, r := s.state, p.Shape.Region
	if l := j.Spots[r.Index].Lane; l != nil && p.Reserved != j { // after a reservation, the next in the lane need not wait for its own
		l.Starved = 0
	}
	returns := g.Returns(j, p)
	j.Starts()
	if first, end := s.matcher.Cut(j, p); first != j.ID.Piece || end != j.End {
		j = s.split(j, first, end, r)
	}
	j.Lacked, j.RanIn = j.Spots[r.Index].Lack, r
	s.stager.Started(j, r)
	stopgap := s.matcher.GaveUpWaiting(j, p)
	g.Remember(p, j)
	s.drop(j)
	s.start(j, p, g.Now)
	s.runs[j.ID].Stopgap = stopgap
	s.bound = append(s.bound, Binding{ID: j.ID, End: j.End, Steps: j.All, Pilot: p.ID, Resources: j.Need.Resources, Preempts: p.Leaving, Returns: returns})
	p.Leaving = nil
}

// split puts in j's place the steps from first up to end, which it returns and r is to run, and those before and after.
func (s *Scheduler) split(j *state.Job, first, end uint32, r *state.Region) (middle *state.Job) {
	cuts := slices.Compact([]uint32{j.ID.Piece, first, end, j.End})
	for i, from := range cuts[:len(cuts)-1] {
		piece := s.newJob(j.Task, j.Piece(from, cuts[i+1]))
		piece.Entered, piece.Express, piece.Features = j.Entered, j.Express, j.Features
		if s.state.Bulky(j) && j.Spots[r.Index].Absent == 0 {
			piece.Resume = cmp.Or(piece.Resume, r)
		}
		s.admit(piece)
		if from == first {
			middle, piece.Jumped = piece, j.Jumped
			s.stager.StreamLike(piece, j)
		} else {
			s.matcher.Place(piece)
		}
	}
	s.drop(j)
	return middle
}

// preempt has some of p's runs, if there are any, leave for j.
func (s *Scheduler) preempt(p *state.Pilot, j *state.Job, leaving []*state.Run) {
	if len(leaving) == 0 {
		return
	}
	for _, v := range leaving {
		p.Leaving = append(p.Leaving, v.Job.ID)
		s.Release(v.Job.ID)
	}
	s.bind(j, p)
}

func (s *Scheduler) start(j *state.Job, p *state.Pilot, at float64) {
	g, v := s.state, &state.Run{Job: j, Pilot: p, Started: at, Step: j.Next}
	s.runs[j.ID], p.Runs = v, append(p.Runs, v)
	if j.Spots = nil; j.Fork > 0 {
		s.races.claim(v)
	}
	j.Task.Begun++
	j.Task.Spread.Begin(j)
	if !p.Gone {
		g.List(v)
	}
	g.Count(j, 1)
	g.Waterline += (j.Task.Owner.Share - g.Waterline) / 32
	p.Occupy(j, 1)
	p.Reuse(j.Task.Owner)
	p.SpareSince = g.Now
	p.Free.Disk -= j.Need.Disk
	if p.Machine.OneUser && p.Only == nil {
		g.Serve(p, j.Task.Owner)
	}
	g.Charge(j.Task.Owner, 1, j.Need.Cores)
	g.Expect(j, 1)
	g.Refresh(p)
}

// Counts reports whether an attempt is known, and is counted against its pilot if that takes work.
func (s *Scheduler) Counts(id AttemptID, pilotID uint64) bool {
	r, p := s.runs[id], s.state.Pilots[pilotID]
	return r != nil && (p == nil || r.Pilot == p)
}

// Adopt records an attempt that a pilot already has, from an earlier leader or from before its
// lease ran out. It is age seconds old. The pilot may be one that takes no work.
func (s *Scheduler) Adopt(pilotID uint64, t Task, spec Job, age float64) {
	s.End(spec.ID, nil)
	p := cmp.Or(s.state.Pilots[pilotID], &state.Pilot{ID: pilotID, Gone: true})
	j := s.boundJob(t, spec, func(j *state.Job) {
		if p.Shape != nil {
			j.RanIn = p.Shape.Region
			s.stager.Started(j, j.RanIn)
		}
	})
	s.start(j, p, s.state.Now-age)
	s.races.pair(s.runs[spec.ID], s.runs[AttemptID{JobID: spec.ID.JobID, Attempt: spec.Rival}])
	for _, v := range []*state.Run{s.runs[spec.ID], s.runs[spec.ID].Rival} {
		if v != nil && s.state.Now-v.Started > racing.LeastGainLeases*s.state.Config.Lease { // the reason for a race that has lasted is not known, and may be good
			v.Keeps = true
		}
	}
}

// boundJob makes the record of a job that was bound without passing through the window. It calls tell while the job's files are known.
func (s *Scheduler) boundJob(t Task, spec Job, tell func(*state.Job)) *state.Job {
	tk := s.tasks[t.ID]
	if tk == nil {
		tk = &state.Task{Task: t, Owner: s.state.User(t.User, t.Group)}
	}
	j := s.newJob(tk, spec)
	tell(j)
	for _, in := range j.Inputs {
		s.state.Forget(in.File)
	}
	return j
}

// BelongsOnSteady reports whether an attempt's machine may be reclaimed, and its job, if it waited as spec, would be kept off such machines.
func (s *Scheduler) BelongsOnSteady(t Task, spec Job) bool {
	v := s.runs[spec.ID]
	if v == nil || !v.Pilot.Machine.Reclaimable {
		return false
	}
	j := s.boundJob(t, spec, func(*state.Job) {})
	j.Spots = make([]state.Spot, len(s.state.Regions))
	return s.matcher.Confines(j)
}

// Resumable reports whether an attempt on a machine could go on at once from an image, if it left: in its own slot, or in an idle one of its region.
func (s *Scheduler) Resumable(id AttemptID, on Machine) bool {
	v := s.runs[id]
	if v == nil {
		return false
	}
	j := *v.Job
	j.Image = on.Class
	welcomes := func(p *state.Pilot) bool {
		return !p.Gone && p.Reserved == nil && p.Machine.Region == on.Region && s.state.Welcomes(p, &j)
	}
	if welcomes(v.Pilot) {
		return true
	}
	for _, r := range s.state.Regions {
		for _, o := range r.Offers {
			if slices.ContainsFunc(o.Pilots, func(p *state.Pilot) bool { return welcomes(p) && j.Need.Fits(s.state.Room(p)) }) {
				return true
			}
		}
	}
	return false
}

// SetMovable says that an attempt has saved, and would save again and leave if it were asked to. It has waited for its
// inputs for stalled seconds, which a restart would cost again.
func (s *Scheduler) SetMovable(id AttemptID, stalled float64) {
	if v := s.runs[id]; v != nil && v.Index > 0 && !v.Lapsed {
		v.Saved, v.Movable = true, stalled < max(s.state.Length, s.state.Now-v.Started)/10
		v.Stored()
	}
}

// Observe learns from an attempt that is still running.
func (s *Scheduler) Observe(id AttemptID, u Usage) {
	v := s.runs[id]
	if v == nil {
		return
	}
	j := v.Job
	s.state.Hear(v, u)
	s.state.Deliver(v, u)
	v.Unsaved(u.Unsaved)
	j.Task.LongestRun = max(j.Task.LongestRun, j.Done+u.Computed)
	if v.Observed || !j.Task.Streams {
		return
	}
	if done := u.Computed / float64(j.Length); done > 0.2 || u.Computed > s.state.Config.Lease*matching.SaveLeases {
		v.Observed = true
		t := &j.Task.Appetite
		t.Read, t.Of = t.Read+float64(u.Read), t.Of+j.ExpectedBytes()*min(done, 1)
		if j.RanIn != nil {
			s.stager.Observed(j, j.RanIn)
		}
	}
}

// Trimmed takes the answer to a Trim: the attempt now ends there. The steps that it gave up are offered later.
func (s *Scheduler) Trimmed(id AttemptID, end uint32) {
	v := s.runs[id]
	if v == nil {
		return
	}
	j := v.Job
	v.Trimming = false
	if end >= j.End {
		j.CutFrom = j.End // it can give up nothing, and need not be asked again
		return
	}
	if j.Task.Spread != nil {
		j.Task.Spread.Long = true
	}
	s.stager.UnpinFrom(j, end)
	j.Length *= float32(j.Part(j.Next, end))
	s.narrow(j, j.Next, end)
	if v.Index > 0 {
		s.state.Review(v)
	}
}

// Release frees the slot of an attempt whose program has ended.
func (s *Scheduler) Release(id AttemptID) {
	if r := s.runs[id]; r != nil && !r.Released {
		r.Released, r.Held = true, s.state.Now-r.Started
		r.Pilot.Vacate(r.Job.Task.Owner)
		s.state.Unlist(r)
		r.Pilot.Runs = state.Without(r.Pilot.Runs, r)
		if r.Pilot.Free.Cores == 0 {
			r.Pilot.SpareSince = s.state.Now
		}
		r.Pilot.Occupy(r.Job, -1)
		s.state.Charge(r.Job.Task.Owner, 0, -r.Job.Need.Cores)
		s.state.Expect(r.Job, -1)
		s.holdAfter(r)
		s.state.Refresh(r.Pilot)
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
	j := r.Job
	r.Ended = true
	if r.Rival != nil {
		r.Rival.Rival, r.Rival = nil, nil
	}
	s.settleOutput(r, finished)
	s.state.Count(j, -1)
	r.Pilot.Free.Disk += j.Need.Disk - r.Freed
	s.state.Charge(j.Task.Owner, -1, 0)
	s.state.Refresh(r.Pilot)
	if j.RanIn != nil {
		s.stager.Ended(j, j.RanIn)
	}
	if finished != nil && finished.Computed > 0 && !j.Copies() {
		s.state.Learn(r, forecast.Shown{Seconds: j.Done + finished.Computed, Part: 1, Stage: forecast.Finished})
		s.learn(j, finished)
		if j.Share < 1 {
			s.state.Start += (min(max(r.Held-finished.Computed, 0)+finished.Setup, s.state.Config.Lease) - s.state.Start) / 32
		}
	}
	r.Ends()
}

// learn takes what a finished unit read and wrote.
func (s *Scheduler) learn(j *state.Job, u *Usage) {
	t := j.Task
	if u.Part > 0 {
		t.Parts = float64(u.Part) / u.Computed / float64(j.Need.Cores)
		s.state.Parts += (t.Parts - s.state.Parts) / 8
	}
	if j.Resume == nil {
		t.Appetite.Read, t.Appetite.Of = t.Appetite.Read+float64(u.Read), t.Appetite.Of+j.ExpectedBytes()
		if j.Lacked > j.Bytes/2 && u.Missed > 0 {
			t.Appetite.Missed, t.Appetite.Lacked = t.Appetite.Missed+float64(u.Missed), t.Appetite.Lacked+float64(j.Lacked)
		}
	}
}
