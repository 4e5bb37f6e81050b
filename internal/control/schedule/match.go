package schedule

import (
	"cmp"
	"slices"
)

// Binding proposes that a pilot run an attempt.
type Binding struct {
	ID           AttemptID
	End          uint32 // it runs steps ID.Piece to End-1 of a unit that waited. The rest of that unit goes on waiting.
	Pilot        uint64
	Cores        int
	Memory, Disk int64
	// Displaces are attempts on the pilot that must be asked to save and leave. Their cores and memory count as free already.
	Displaces []AttemptID
}

// Match gives free pilots work. The attempts count as running until they are ended, also if the
// queue refuses them. If more is true, Match should be called again at once.
//
// Every region is served at one tier before any is served at the next, so a job that is warm in one
// region does not go to a free slot in another.
func (s *Scheduler) Match() (bound []Binding, more bool) {
	more = s.fill()
	for t := range tiers {
		for _, r := range s.regions {
			bound = s.matchBoard(r, t, bound)
		}
	}
	for _, r := range s.regions {
		bound = s.policy.displace(r, bound)
		for _, p := range r.fresh {
			if p.isFresh = false; !p.gone && p.free.cores > 0 && p.reserved == nil {
				s.joinOffer(p)
			}
		}
		clear(r.fresh)
		r.fresh = r.fresh[:0]
		more = more || slices.Contains(r.stirred[:], true)
	}
	return bound, more || len(bound) > 0 && len(s.feeds) > 0
}

func (s *Scheduler) matchBoard(r *region, t tier, bound []Binding) []Binding {
	b := &r.boards[t]
	for i := 0; i < len(r.fresh); i++ {
		bound = s.serve(r.fresh[i], b, bound)
	}
	if !r.stirred[t] {
		return bound
	}
	r.stirred[t] = false
	if b.root == nil {
		return bound
	}
	r.pruneOffers()
	for _, o := range r.offers {
		for misses := 0; misses < min(len(o.pilots), 2) && b.root != nil; {
			o.turn++
			p := o.pilots[o.turn%len(o.pilots)]
			if bound = s.serve(p, b, bound); p.offer != nil {
				misses++
			}
		}
	}
	return bound
}

// serve gives p as many jobs from b as fit.
func (s *Scheduler) serve(p *pilot, b *board, bound []Binding) []Binding {
	for !p.gone && p.free.cores > 0 {
		j := s.choose(p, b)
		if j == nil {
			break
		}
		bound = append(bound, s.bind(j, p))
	}
	return bound
}

func (s *Scheduler) bind(j *job, p *pilot) Binding {
	j.class.starved = 0
	if p.reserved == j {
		j.class.starved = s.now - s.patience() // the next of its class need not wait to reserve
	}
	j.lacked = j.spots[p.shape.region.index].missing
	s.begin(j, p)
	s.drop(j)
	s.start(j, p, s.now)
	b := Binding{j.id, j.end, p.id, j.need.cores, j.need.memory, j.need.disk, p.leaving}
	p.leaving = nil
	return b
}

// serves reports whether p may run j, if j fits.
func (s *Scheduler) serves(p *pilot, j *job) bool {
	u := j.task.user
	return !u.capped && (p.only == nil || p.only == u) && !s.avoids(j, p)
}

// takes reports whether p may start j now, if j fits.
func (s *Scheduler) takes(p *pilot, j *job) bool {
	return s.serves(p, j) && s.policy.admits(j, p.shape.region)
}

// choose returns the job that p should start now, if any.
//
// Narrow jobs would fill every gap and keep a wide one waiting for ever. So when the job that is first
// in line for the whole machine does not fit its free part, and its class has been overtaken like that
// for a while, room is made for it. Where no job can be displaced, the pilot is reserved for it and takes
// nothing else. Any other pilot may still take the job.
func (s *Scheduler) choose(p *pilot, b *board) *job {
	p.free.time = s.timeLeft(p)
	if j := p.reserved; j != nil {
		if j.need.time > p.free.time {
			s.unreserve(j)
		} else if j.need.fits(p.free) && !j.task.user.capped && s.policy.admits(j, p.shape.region) {
			return j
		}
		return nil
	}
	if b.root == nil {
		return nil
	}
	q := query{free: s.vacant(p), shape: p.shape, user: p.only}
	q.takes = func(j *job) bool { return (j.reserved == nil || j.need.fits(p.free)) && s.takes(p, j) }
	first := b.first(&q)
	if first != nil {
		if j := s.policy.overtake(p.shape.region, tier(b.index)%tiers, &query{p.free, p.shape, p.only, q.takes}, first); j != nil {
			return j
		}
	}
	switch {
	case first == nil || first.need.fits(p.free):
		return first
	case s.policy.makesRoom(p, first):
		if first.need.fits(p.free) {
			return first
		}
	case first.class.starved > 0 && s.now-first.class.starved >= s.patience() || s.policy.drains(p, first):
		p.reserved, first.reserved = first, p
		s.charge(first.task.user, 0, first.need.cores)
		s.leaveOffer(p)
		return nil
	}
	first.class.starved = cmp.Or(first.class.starved, s.now)
	q.free = p.free
	return b.first(&q)
}

// patience is how long a class may be overtaken before pilots drain for it.
func (s *Scheduler) patience() float64 { return 2 * s.typicalRun() }

func (s *Scheduler) unreserve(j *job) {
	if p := j.reserved; p != nil {
		p.reserved, j.reserved = nil, nil
		s.charge(j.task.user, 0, -j.need.cores)
		s.refresh(p)
		if !p.gone {
			p.shape.region.stir() // in case Match has already passed the pilot by
		}
	}
}

// place posts j where the policy wants it, in every region.
func (s *Scheduler) place(j *job) {
	for _, r := range s.regions {
		s.placeIn(j, r)
	}
}

func (s *Scheduler) placeIn(j *job, r *region) {
	t, rank := unposted, 0.0
	if !j.homing || r == j.resume {
		t, rank = s.policy.post(j, r)
	}
	sp := &j.spots[r.index]
	if l := sp.lane; l != nil {
		if t != unposted && l.seat.board == &r.boards[t] && l.class == j.class {
			if l.posts[sp.pos].rank != rank {
				l.posts[sp.pos].rank = rank
				l.fix(int(sp.pos))
			}
			return
		}
		l.remove(j)
		if p := j.reserved; p != nil && p.shape.region == r && (t == unposted || l.class != j.class) {
			s.unreserve(j)
		}
	}
	if t != unposted {
		r.boards[t].add(j, r.index, rank)
		r.stirred[t] = true
	}
}

func (s *Scheduler) unpost(j *job) {
	for i := range j.spots {
		if l := j.spots[i].lane; l != nil {
			l.remove(j)
		}
	}
}
