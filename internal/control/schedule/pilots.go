package schedule

import (
	"math"
	"math/bits"
	"slices"
)

// Machine describes a pilot. Only Deadline and User may change while it lives.
type Machine struct {
	Place
	Region       string
	Cores        int
	Memory, Disk int64
	Tags         []string
	Reclaimable  bool
	Pieces       bool // it can run a piece of a job, and give up steps
	Site         string
	Deadline     float64 // when its time ends; 0 is never
	OneUser      bool    // serves only the user of its first job
	User         string  // that user, if it has had one
}

type pilot struct {
	id         uint64
	machine    Machine
	shape      *shape
	free       size
	only       *user
	gone       bool        // takes no more work
	reserved   *job        // it drains until this fits
	runs       []*run      // that have its cores
	leaving    []AttemptID // displaced for the job that is being bound
	spareSince float64     // when it last had no free core, or took a job
	isFresh    bool
	offer      *offer
	inOffer    int
}

// An offer is the idle pilots of a region whose free parts are alike. One search answers for all of
// them, so a new job costs a search per offer and not per pilot.
type offer struct {
	offerKey
	pilots []*pilot
	turn   int // pilots differ a little in disk, time and host, so they take turns to search
}

type offerKey struct {
	shape      *shape
	only       *user
	cores      int
	memory     int64
	disk, time int // powers of two
}

// A run is an attempt that has been given a pilot.
type run struct {
	job       *job
	pilot     *pilot
	started   float64
	observed  bool    // its reading has been learned from
	movable   int     // its place in its region's list, from 1; 0 if it cannot be displaced
	stalled   float64 // seconds, and
	saveBytes int64   // as of when it last said that it was movable
	released  bool    // its cores and memory are free again
}

// SetPilot lets a pilot take work, or brings its description up to date.
func (s *Scheduler) SetPilot(id uint64, m Machine) {
	p := s.pilots[id]
	if p == nil {
		p = &pilot{id: id, machine: m, spareSince: s.now}
		p.shape = s.joinShape(p)
		p.free = size{cores: m.Cores, memory: m.Memory, disk: m.Disk, tags: p.shape.bits | narrowBit}
		s.pilots[id] = p
		s.refresh(p)
	}
	p.machine.Deadline = m.Deadline
	if m.OneUser && m.User != "" && p.only == nil {
		if p.only = s.users[m.User]; p.only == nil {
			p.only = s.user(m.User, "")
		}
		s.refresh(p)
	}
}

// RemovePilot stops giving a pilot work. Its attempts count as running until they are ended.
func (s *Scheduler) RemovePilot(id uint64) {
	p := s.pilots[id]
	if p == nil {
		return
	}
	p.gone = true
	for _, r := range p.runs {
		r.unlist()
	}
	p.shape.region.busy -= p.machine.Cores - p.free.cores
	delete(s.pilots, id)
	s.leaveOffer(p)
	s.leaveShape(p)
	if j := p.reserved; j != nil {
		s.unreserve(j)
	}
}

// Counts reports whether an attempt is known, and is counted against its pilot if that takes work.
func (s *Scheduler) Counts(id AttemptID, pilotID uint64) bool {
	r, p := s.runs[id], s.pilots[pilotID]
	return r != nil && (p == nil || r.pilot == p)
}

// Adopt records an attempt that a pilot already has, from an earlier leader or from before its
// lease ran out. It is age seconds old. The pilot may be one that takes no work.
func (s *Scheduler) Adopt(pilotID uint64, t Task, spec Job, age float64) {
	s.End(spec.ID, nil)
	p := s.pilots[pilotID]
	if p == nil {
		p = &pilot{id: pilotID, gone: true}
	}
	s.start(s.boundJob(t, spec, func(j *job) { s.begin(j, p) }), p, s.now-age)
}

// boundJob makes the record of a job that was bound without passing through the window. It calls tell while the job's files are known.
func (s *Scheduler) boundJob(t Task, spec Job, tell func(*job)) *job {
	tk := s.tasks[t.ID]
	if tk == nil {
		tk = &task{Task: t, user: s.user(t.User, t.Group)}
	}
	j := s.newJob(tk, s.feed(tk.user, spec.Needs), spec)
	tell(j)
	for _, in := range j.inputs {
		s.forget(in.file)
	}
	return j
}

// begin tells the policy that j runs on p, while j's files are still known.
func (s *Scheduler) begin(j *job, p *pilot) {
	if p.shape != nil {
		j.ranIn = p.shape.region
		s.policy.started(j, j.ranIn)
	}
}

// occupy changes what p has free by so many times the cores and memory of j.
func (p *pilot) occupy(j *job, times int) {
	p.free.cores -= times * j.need.cores
	p.free.memory -= int64(times) * j.need.memory
	if !p.gone {
		p.shape.region.busy += times * j.need.cores
	}
}

func (s *Scheduler) start(j *job, p *pilot, at float64) {
	r := &run{job: j, pilot: p, started: at}
	s.runs[j.id], p.runs = r, append(p.runs, r)
	j.spots = nil
	j.task.begun++
	p.occupy(j, 1)
	p.spareSince = s.now
	p.free.disk -= j.need.disk
	if p.machine.OneUser && p.only == nil {
		p.only = j.task.user
	}
	s.charge(j.task.user, 1, j.need.cores)
	s.refresh(p)
}

// Release frees the cores and memory of an attempt whose program has ended.
func (s *Scheduler) Release(id AttemptID) {
	if r := s.runs[id]; r != nil && !r.released {
		r.released = true
		r.unlist()
		r.pilot.runs = without(r.pilot.runs, r)
		if r.pilot.free.cores == 0 {
			r.pilot.spareSince = s.now
		}
		r.pilot.occupy(r.job, -1)
		s.charge(r.job.task.user, 0, -r.job.need.cores)
		s.refresh(r.pilot)
	}
}

// Usage is what an attempt was measured to do.
type Usage struct {
	Computed     float64 // run time, without waits for input
	Read, Missed int64
	Next         uint32 // the first step that it has not finished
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
	r.pilot.free.disk += j.need.disk
	s.charge(j.task.user, -1, 0)
	s.refresh(r.pilot)
	if j.ranIn != nil {
		s.policy.ended(j, j.ranIn)
	}
	if finished != nil && finished.Computed > 0 {
		s.learnRun(j, j.done+finished.Computed)
		if j.resume == nil {
			s.learnReading(j, finished)
		}
	}
}

// refresh has p look for work at the next Match.
func (s *Scheduler) refresh(p *pilot) {
	s.leaveOffer(p)
	if !p.gone && !p.isFresh && p.free.cores > 0 {
		p.isFresh = true
		r := p.shape.region
		r.fresh = append(r.fresh, p)
	}
}

// vacant is what p would have free if it ran nothing.
func (s *Scheduler) vacant(p *pilot) size {
	return size{p.machine.Cores, p.machine.Memory, p.machine.Disk, s.timeLeft(p), p.free.tags}
}

func (s *Scheduler) timeLeft(p *pilot) float64 {
	if p.machine.Deadline == 0 {
		return math.MaxFloat64
	}
	return p.machine.Deadline - s.now
}

// joinOffer leaves p waiting with its like.
func (s *Scheduler) joinOffer(p *pilot) {
	r := p.shape.region
	key := offerKey{p.shape, p.only, p.free.cores, p.free.memory, bits.Len64(uint64(max(p.free.disk, 0))), math.Ilogb(s.timeLeft(p))}
	o := r.offerByKey[key]
	if o == nil {
		o = &offer{offerKey: key}
		r.offerByKey[key] = o
		r.offers = append(r.offers, o)
	}
	p.offer, p.inOffer = o, len(o.pilots)
	o.pilots = append(o.pilots, p)
}

func (s *Scheduler) leaveOffer(p *pilot) {
	o := p.offer
	if o == nil {
		return
	}
	n := len(o.pilots) - 1
	last := o.pilots[n]
	o.pilots[p.inOffer], last.inOffer = last, p.inOffer
	o.pilots = slices.Delete(o.pilots, n, n+1)
	p.offer = nil
}

// pruneOffers drops the offers that have no pilots left.
func (r *region) pruneOffers() {
	r.offers = slices.DeleteFunc(r.offers, func(o *offer) bool {
		if len(o.pilots) == 0 {
			delete(r.offerByKey, o.offerKey)
		}
		return len(o.pilots) == 0
	})
}
