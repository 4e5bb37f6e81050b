package state

import (
	"cmp"
	"slices"

	"example.org/tess/internal/control/schedule/spec"
)

// This file has the one test of whether a job can run on a pilot, whatever that is running now. Suits applies it to a pilot.
// Each shape sums its pilots up in a few limits, so that Could gives the same answer for thousands at once.

// Serves reports whether p takes work of j's user, and of j's kind if its site is being drained.
func (p *Pilot) Serves(j *Job) bool {
	return (p.Only == nil || p.Only == j.Task.Owner) && j.demand().passes(p.Machine.Finishing)
}

// Suits reports whether p could run j if it were empty. The caller knows that p's shape has the tags of j's class.
func (s *Grid) Suits(p *Pilot, j *Job) bool { return j.Need.Fits(s.Vacant(p)) && p.Serves(j) }

// Room is what p has free now.
func (s *Grid) Room(p *Pilot) Size {
	room := p.Free
	room.Time, room.Life = s.TimeLeft(p), s.Life(p.Shape)
	return room
}

// Fills reports whether j could start in what p has free, were its inputs there.
func (s *Grid) Fills(j *Job, p *Pilot) bool {
	return j.Need.Fits(s.Room(p)) && p.Serves(j) && !s.Avoids(j, p)
}

// sampled is how many of an offer's pilots must be of no use to a job, for all to be taken to be.
const sampled = 8

func (s *Grid) fillsOffer(j *Job, o *offer) bool {
	if !j.Class.Slot.Within(o.slot) || !j.Class.Fits(o.shape) {
		return false
	}
	for i := range min(len(o.Pilots), sampled) {
		if s.Fills(j, o.Pilots[(o.Turn+i)%len(o.Pilots)]) {
			return true
		}
	}
	return false
}

// FitsIdle reports whether j could start in r at once, were its inputs there.
func (s *Grid) FitsIdle(j *Job, r *Region) bool {
	if r.Busy == r.Cores || j.Task.Owner.Capped {
		return false
	}
	return slices.ContainsFunc(r.Offers, func(o *offer) bool { return s.fillsOffer(j, o) }) ||
		slices.ContainsFunc(r.lenders, func(p *Pilot) bool {
			return p.Reserved != nil && j.EndsWithin(p.roomAt-s.Now) && j.Class.Fits(p.Shape) && s.Fills(j, p)
		})
}

// Lend takes word that p, which is reserved, has idle cores for jobs that end within so long. Such pilots are in no offer, so the last few stand for all.
func (s *Grid) Lend(p *Pilot, wait float64) {
	r := p.Shape.Region
	p.roomAt = s.Now + wait
	if s.chargeReserved(p); wait > s.Config.Lease && !slices.Contains(r.lenders, p) {
		r.lenders = append(r.lenders[max(len(r.lenders)-sampled+1, 0):], p)
	}
}

// MayReserve reports whether a pilot of r that has idle cores could make room for j. Idle cores would not free a GPU.
func (s *Grid) MayReserve(j *Job, r *Region) bool {
	return !j.Task.Owner.Capped && slices.ContainsFunc(r.Offers, func(o *offer) bool {
		return len(o.Pilots) > 0 && (j.Need.GPUs == 0 || o.slot.GPUs > 0) && j.Class.Fits(o.shape) && s.Suits(o.Pilots[0], j)
	})
}

// A demand is what a job asks of a whole machine.
type demand struct {
	spec.Resources
	time  float64
	task  *Task
	piece bool
}

func (j *Job) demand() demand {
	return demand{j.Need.WithDisk(j.Need.MachineDisk), j.Need.Time, j.Task, j.OfCutJob()}
}

func (d demand) passes(finishing func(task uint64) bool) bool {
	return finishing == nil || d.piece && finishing(d.task.ID)
}

// A limit is what one machine has.
type limit struct {
	spec.Resources
	deadline  float64
	finishing func(task uint64) bool
}

func (l limit) covers(o limit) bool {
	return o.Within(l.Resources) && o.deadline <= l.deadline && (l.finishing == nil || o.finishing != nil)
}

// limits are those of some machines, but for any that another covers. Past mostLimits, the last stands for several, and promises too much.
type limits []limit

const mostLimits = 16

func (ls limits) with(n limit) limits {
	if slices.ContainsFunc(ls, func(l limit) bool { return l.covers(n) }) {
		return ls
	}
	if ls = slices.DeleteFunc(ls, n.covers); len(ls) < mostLimits {
		return append(ls, n)
	}
	last := &ls[len(ls)-1]
	*last = limit{Resources: last.Max(n.Resources), deadline: max(last.deadline, n.deadline)}
	return ls
}

// widen counts a machine toward the shape's limits.
func (sh *Shape) widen(m spec.Machine) {
	n := limit{m.Resources, cmp.Or(m.Deadline, Never), m.Finishing}
	if !m.OneUser || m.User == "" {
		sh.anyone = sh.anyone.with(n)
		return
	} else if sh.own == nil {
		sh.own = map[string]limits{}
	}
	sh.own[m.User] = sh.own[m.User].with(n)
}

// Redescribe takes word that p's deadline or user has changed.
func (s *Grid) Redescribe(p *Pilot) {
	p.Shape.widen(p.Machine)
	p.Shape.stale = true
}

// ReviewLimits narrows the limits of shapes to those of the pilots that are left, and that factories still offer.
func (s *Grid) ReviewLimits() {
	for _, r := range s.Regions {
		for _, sh := range r.shapes {
			if !sh.stale {
				continue
			}
			sh.anyone, sh.own, sh.stale = sh.anyone[:0], nil, false
			for _, p := range sh.members {
				sh.widen(p.Machine)
			}
			for _, offered := range sh.supplies {
				sh.widen(offered.Machine)
			}
		}
	}
	s.recheckParked()
}

// serving yields the limits of the shape's machines that would take a demand, if it were small enough.
func (sh *Shape) serving(d demand, yield func(*limit)) {
	for _, ls := range [2]limits{sh.anyone, sh.own[d.task.Owner.Name]} {
		for i := range ls {
			if d.passes(ls[i].finishing) {
				yield(&ls[i])
			}
		}
	}
}

func (sh *Shape) timeFor(d demand, now float64) float64 {
	most := -1.0
	sh.serving(d, func(l *limit) {
		if d.Within(l.Resources) {
			most = max(most, l.deadline-now, 0)
		}
	})
	return most
}

// TimeFor is the most time that is left to one of the shape's machines which could otherwise run j. It is negative if there is none.
func (s *Grid) TimeFor(sh *Shape, j *Job) float64 { return sh.timeFor(j.demand(), s.Now) }

// Could reports whether a shape that j's class fits has a machine that suits j, or a factory could start one.
func (s *Grid) Could(sh *Shape, j *Job) bool { return s.TimeFor(sh, j) >= j.Need.Time }

func (s *Grid) meets(c *Class, d demand) bool {
	return slices.ContainsFunc(c.Shapes, func(sh *Shape) bool { return sh.timeFor(d, s.Now) >= d.time })
}

// Supplied reports whether a factory could start a machine of a shape that suits j.
func (s *Grid) Supplied(j *Job) bool {
	return j.Class.AnyShape(nil, func(sh *Shape) bool { return sh.Potential > 0 && s.Could(sh, j) })
}

// Welcomes reports whether a machine of the shape that is large enough for j takes new work, or could be started.
func (sh *Shape) Welcomes(j *Job) bool {
	d := j.demand()
	d.piece = false
	return sh.timeFor(d, 0) >= 0
}

// ShrinkDisk has a job that may do with less ask for no more disk than the largest machine has. It first waits a lease, to hear of them all.
func ShrinkDisk(s *Grid, j *Job) {
	if j.LeastDisk == 0 || s.Now-j.Entered < s.Config.Lease {
		return
	}
	var most int64
	for _, sh := range j.Class.Shapes {
		sh.serving(j.demand(), func(l *limit) {
			if j.Need.WithDisk(0).Within(l.Resources) {
				most = max(most, j.Task.JobDisk(l.Disk))
			}
		})
	}
	if j.LeastDisk <= most && most < j.Need.Disk {
		j.Need.Disk, j.Need.MachineDisk = most, j.Task.MachineDisk(most)
	}
}
