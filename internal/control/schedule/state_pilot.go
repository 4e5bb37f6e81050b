package schedule

import (
	"math"
	"math/bits"
	"slices"
)

// A pilot is a machine that takes work, or did.
type pilot struct {
	id         uint64
	machine    Machine
	shape      *shape
	free       size
	only       *user
	vacated    []*user     // whose jobs have left it, oldest first
	gone       bool        // takes no more work
	reserved   *job        // it drains until this fits
	runs       []*run      // that have its cores
	leaving    []AttemptID // preempted for the job that is being bound
	spareSince float64     // when it last had no free core, or took a job
	congested  bool        // its network is full, so it gets work last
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
	congested  bool
	cores      int
	memory     int64
	disk, time int // powers of two
}

// occupy changes what p has free by so many times the cores and memory of j.
func (p *pilot) occupy(j *job, times int) {
	p.free.cores -= times * j.need.cores
	p.free.memory -= int64(times) * j.need.memory
	if !p.gone {
		p.shape.region.busy += times * j.need.cores
		p.shape.free(-times * j.need.cores)
	}
}

// refresh has p look for work at the next Match.
func (s *grid) refresh(p *pilot) {
	s.leaveOffer(p)
	if !p.gone && !p.isFresh && p.free.cores > 0 {
		p.isFresh = true
		r := p.shape.region
		r.fresh = append(r.fresh, p)
	}
}

// vacant is what p would have free if it ran nothing.
func (s *grid) vacant(p *pilot) size {
	return size{p.machine.Cores, p.machine.Memory, p.machine.Disk, s.timeLeft(p), s.life(p.shape), p.free.tags}
}

func (s *grid) timeLeft(p *pilot) float64 {
	if p.machine.Deadline == 0 {
		return math.MaxFloat64
	}
	return p.machine.Deadline - s.now
}

// joinOffer leaves p waiting with its like.
func (s *grid) joinOffer(p *pilot) {
	r := p.shape.region
	key := offerKey{p.shape, p.only, p.congested, p.free.cores, p.free.memory, bits.Len64(uint64(max(p.free.disk, 0))), math.Ilogb(s.timeLeft(p))}
	o := r.offerByKey[key]
	if o == nil {
		o = &offer{offerKey: key}
		r.offerByKey[key] = o
		r.offers = append(r.offers, o)
	}
	p.offer, p.inOffer = o, len(o.pilots)
	o.pilots = append(o.pilots, p)
}

func (s *grid) leaveOffer(p *pilot) {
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

// unreserve frees the pilot that is making room for j, if there is one.
func (s *grid) unreserve(j *job) {
	if p := j.reserved; p != nil {
		p.reserved, j.reserved = nil, nil
		s.charge(j.task.user, 0, -j.need.cores)
		s.refresh(p)
		if !p.gone {
			p.shape.region.stir() // in case Match has already passed the pilot by
		}
	}
}

// unpost takes j off all boards.
func (j *job) unpost() {
	for i := range j.spots {
		if l := j.spots[i].lane; l != nil {
			l.remove(j)
		}
	}
}

// vacate records that a job of u's has left p. It keeps as many of those as p keeps sandboxes.
func (p *pilot) vacate(u *user) {
	p.vacated = append(p.vacated, u)
	if len(p.vacated) > p.machine.Cores {
		p.vacated = slices.Delete(p.vacated, 0, 1)
	}
}

// reuse records that a job of u's has come to p.
func (p *pilot) reuse(u *user) {
	if i := slices.Index(p.vacated, u); i >= 0 {
		p.vacated = slices.Delete(p.vacated, i, i+1)
	}
}
