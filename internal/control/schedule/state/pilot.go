package state

import (
	"math"
	"math/bits"
	"slices"

	"example.org/tess/internal/control/schedule/spec"
)

// A pilot is a machine that takes work, or did.
type Pilot struct {
	ID         uint64
	Machine    spec.Machine
	Shape      *Shape
	Free       Size
	Only       *User
	Vacated    []*User // whose jobs have left it, oldest first
	Gone       bool    // takes no more work
	Reserved   *Job    // it drains until this fits
	reservedAt float64
	roomAt     float64          // when it is expected to have made room
	charged    int              // cores, to the user of that job
	Runs       []*Run           // that have its cores
	Leaving    []spec.AttemptID // preempted for the job that is being bound
	SpareSince float64          // when it last had no free core, or took a job
	Congested  bool             // its network is full, so it gets work last
	Pace       Pace
	kept       []kept // the newest last
	sent       int64  // the bytes of inputs that it has been given to keep
	IsFresh    bool
	Again      bool // it stays so, since Match may have passed it by
	Offer      *offer
	inOffer    int
	inShape    int
	site       *siteLink
	uploads    gauge
}

// An offer is the idle pilots of a region whose free parts are alike. One search answers for all of
// them, so a new job costs a search per offer and not per pilot.
type offer struct {
	offerKey
	Pilots []*Pilot
	Turn   int // pilots differ a little in disk, time and host, so they take turns to search
}

type offerKey struct {
	shape      *Shape
	class      string // since a job with an image takes only some
	only       *User
	Congested  bool
	band       Band
	slot       spec.Resources
	disk, time int // powers of two
}

// Occupy changes what p has free by so many times the slot of j.
func (p *Pilot) Occupy(j *Job, times int) {
	p.Free.Resources = p.Free.Plus(-times, j.Need.Slot())
	if !p.Gone {
		p.Shape.Region.Busy += times * j.Need.Cores
		p.Shape.free(-times * j.Need.Cores)
	}
}

// Refresh has p look for work at the next Match.
func (s *Grid) Refresh(p *Pilot) {
	s.LeaveOffer(p)
	if !p.Gone && !p.IsFresh && p.Free.Cores > 0 {
		p.IsFresh = true
		r := p.Shape.Region
		r.Fresh = append(r.Fresh, p)
	}
}

// Vacant is what p would have free if it ran nothing.
func (s *Grid) Vacant(p *Pilot) Size {
	return Size{p.Machine.Resources, p.Machine.Disk, s.TimeLeft(p), s.Life(p.Shape), p.Free.Tags, Band{}}
}

// TimeLeft is how long p has until its allocation ends.
func (s *Grid) TimeLeft(p *Pilot) float64 {
	if p.Machine.Deadline == 0 {
		return math.MaxFloat64
	}
	return p.Machine.Deadline - s.Now
}

// JoinOffer leaves p waiting with its like.
func (s *Grid) JoinOffer(p *Pilot) {
	r := p.Shape.Region
	key := offerKey{p.Shape, p.Machine.Class, p.Only, p.Congested, s.ownBand(p).Least(p.site.pipe().admits(p.site.stated)), p.Free.Slot(), bits.Len64(uint64(max(p.Free.Disk, 0))), math.Ilogb(s.TimeLeft(p))}
	o := r.offerByKey[key]
	if o == nil {
		o = &offer{offerKey: key}
		r.offerByKey[key] = o
		r.Offers = append(r.Offers, o)
	}
	p.Offer, p.inOffer = o, len(o.Pilots)
	o.Pilots = append(o.Pilots, p)
}

// Cramped reports whether o's pilots serve anyone, and have room for no job of a board.
func (o *offer) Cramped(b *board) bool {
	return o.only == nil && !b.Root.Below.Slot().Within(o.slot)
}

// LeaveOffer undoes JoinOffer, if it was called.
func (s *Grid) LeaveOffer(p *Pilot) {
	o := p.Offer
	if o == nil {
		return
	}
	n := len(o.Pilots) - 1
	last := o.Pilots[n]
	o.Pilots[p.inOffer], last.inOffer = last, p.inOffer
	o.Pilots = slices.Delete(o.Pilots, n, n+1)
	p.Offer = nil
}

// PruneOffers drops the offers that have no pilots left.
func (r *Region) PruneOffers() {
	r.Offers = slices.DeleteFunc(r.Offers, func(o *offer) bool {
		if len(o.Pilots) == 0 {
			delete(r.offerByKey, o.offerKey)
		}
		return len(o.Pilots) == 0
	})
}

// Reserve has p take nothing that would keep j waiting.
func (s *Grid) Reserve(p *Pilot, j *Job) {
	r := p.Shape.Region
	j.reserve(p)
	p.Reserved, p.reservedAt, p.roomAt, r.Reserving = j, s.Now, s.Now, append(r.Reserving, p)
	s.chargeReserved(p)
	s.LeaveOffer(p)
}

// chargeReserved has the job that p is reserved for count as running, unless its room is so far off that ordinary jobs can use p meanwhile.
func (s *Grid) chargeReserved(p *Pilot) {
	const farOff = 4 // typical jobs' time
	cores := p.Reserved.Need.Cores
	if p.roomAt-s.Now > farOff*s.Forecast.Typical() {
		cores = 0
	}
	s.Charge(p.Reserved.Task.Owner, 0, cores-p.charged)
	p.charged = cores
}

// backfills reports whether p, which is reserved, has taken v since.
func (p *Pilot) backfills(v *Run) bool { return v.Started > p.reservedAt }

// Unreserve frees the pilot that is making room for j, if there is one.
func (s *Grid) Unreserve(j *Job) {
	if p := j.Reserved; p != nil {
		j.reserve(nil)
		p.Reserved, p.Again = nil, p.IsFresh
		s.Charge(j.Task.Owner, 0, -p.charged)
		p.charged = 0
		s.Refresh(p)
	}
}

// Unpost takes j off all boards.
func (j *Job) Unpost() {
	for i := range j.Spots {
		if l := j.Spots[i].Lane; l != nil {
			l.Remove(j)
		}
	}
}

// Vacate records that a job of u's has left p. It keeps as many of those as p keeps sandboxes.
func (p *Pilot) Vacate(u *User) {
	p.Vacated = append(p.Vacated, u)
	if len(p.Vacated) > p.Machine.Cores {
		p.Vacated = slices.Delete(p.Vacated, 0, 1)
	}
}

// Reuse records that a job of u's has come to p.
func (p *Pilot) Reuse(u *User) {
	if i := slices.Index(p.Vacated, u); i >= 0 {
		p.Vacated = slices.Delete(p.Vacated, i, i+1)
	}
}

// SteadyFreeFor counts the cores of r that run nothing and are never reclaimed, but for those that are known to be of no use to j.
func (s *Grid) SteadyFreeFor(j *Job, r *Region) int {
	free := r.SteadyFree
	for _, o := range r.Offers {
		if free <= 0 {
			break
		}
		if o.shape.Site == nil && !s.fillsOffer(j, o) {
			free -= o.slot.Cores * len(o.Pilots)
		}
	}
	return free
}
