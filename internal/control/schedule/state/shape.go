package state

import (
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/forecast"
	"example.org/tess/internal/control/schedule/spec"
)

// A shape is the pilots of one region that have the same resources, but for disk, and the same tags.
type Shape struct {
	shapeKey
	tags      []string
	Bits      uint64
	Pilots    int
	Potential int     // pilots that factories could start
	emptied   float64 // when the last of its pilots left
	members   []*Pilot
	supplies  []*Supply
	hosts     map[string]int

	anyone limits            // of its machines that serve anyone
	own    map[string]limits // and of those that serve one user
	stale  bool              // they may promise too much
}

// A Supply is pilots that a factory could start. Jobs that fit them enter the window, and the planner
// may stage for them, but nothing is bound to them.
type Supply struct {
	spec.Machine
	Pilots int
	Shape  *Shape
}

// Factories counts those that could start pilots of the shape.
func (sh *Shape) Factories() int { return len(sh.supplies) }

// Offer records that a factory could start so many pilots like m.
func (s *Grid) Offer(m spec.Machine, pilots int) *Supply {
	sh := s.Shape(s.Region(m.Region), m)
	offered := &Supply{m, pilots, sh}
	sh.supplies, sh.Potential = append(sh.supplies, offered), sh.Potential+pilots
	sh.Region.Potential += pilots * sh.Slot.Cores
	sh.widen(m)
	s.Version++
	s.recheckParked()
	return offered
}

// Withdraw undoes Offer.
func (s *Grid) Withdraw(offered *Supply) {
	sh := offered.Shape
	sh.supplies, sh.Potential, sh.stale = Without(sh.supplies, offered), sh.Potential-offered.Pilots, true
	sh.Region.Potential -= offered.Pilots * sh.Slot.Cores
	s.retire(sh)
}

type shapeKey struct {
	Region *Region
	Site   *forecast.Reclaims // nil if they are never reclaimed
	classKey
}

// Shape returns that of a machine, and makes it if it is new.
func (s *Grid) Shape(r *Region, m spec.Machine) *Shape {
	m.Tags = append(slices.Clip(m.Tags), PiecesTag)
	key := shapeKey{r, nil, classKey{m.Slot(), tagKey(m.Tags)}}
	if m.Reclaimable {
		if s.Sites[m.Site] == nil {
			s.Sites[m.Site] = &forecast.Reclaims{}
		}
		key.Site = s.Sites[m.Site]
	}
	sh := r.shapeByKey[key]
	if sh == nil {
		sh = &Shape{shapeKey: key, tags: m.Tags, Bits: tagBits(m.Tags), hosts: map[string]int{}}
		r.shapeByKey[key] = sh
		r.shapes = append(r.shapes, sh)
		for _, c := range s.classList {
			if c.Fits(sh) {
				c.Shapes = append(c.Shapes, sh)
				s.refit(c)
			}
		}
	}
	return sh
}

// JoinShape counts a new pilot toward its shape, its region and the grid.
func (s *Grid) JoinShape(p *Pilot) *Shape {
	m := p.Machine
	r := s.Region(m.Region)
	sh := s.Shape(r, m)
	p.inShape, sh.members = len(sh.members), append(sh.members, p)
	sh.widen(m)
	s.recheckParked()
	sh.Pilots++
	s.Version++
	sh.hosts[m.Host]++
	s.countShape(sh, 1)
	sh.free(sh.Slot.Cores)
	return sh
}

// LeaveShape undoes JoinShape.
func (s *Grid) LeaveShape(p *Pilot) {
	sh, host := p.Shape, p.Machine.Host
	n := len(sh.members) - 1
	sh.members[p.inShape], sh.members[n].inShape = sh.members[n], p.inShape
	sh.members = slices.Delete(sh.members, n, n+1)
	sh.stale = true
	s.countShape(sh, -1)
	sh.free(-p.Free.Cores)
	sh.hosts[host]--
	if sh.hosts[host] == 0 {
		delete(sh.hosts, host)
	}
	if sh.Pilots--; sh.Pilots == 0 {
		sh.emptied = s.Now
	}
	s.retire(sh)
}

// retire forgets a shape if it has no pilots and none could be started.
func (s *Grid) retire(sh *Shape) {
	s.Version++
	if sh.Pilots+sh.Potential > 0 {
		return
	}
	r := sh.Region
	delete(r.shapeByKey, sh.shapeKey)
	r.shapes = Without(r.shapes, sh)
	for _, c := range s.classList {
		if c.Fits(sh) {
			c.Shapes = Without(c.Shapes, sh)
			s.refit(c)
		}
	}
}

// refit opens or closes a class's feeds when it gains its first shape or loses its last.
func (s *Grid) refit(c *Class) {
	if len(c.Shapes) <= 1 {
		for _, f := range c.feeds {
			s.requeue(f)
		}
	}
}

func (s *Grid) countShape(sh *Shape, sign int) {
	sh.Region.Cores += sign * sh.Slot.Cores
	s.Cores += sign * sh.Slot.Cores
	s.memory += float64(sign) * float64(sh.Slot.Memory)
	if sh.Site == nil {
		sh.Region.Steady += sign * sh.Slot.Cores
	} else {
		sh.Site.Update(s.Now, s.AssumedLife())
		sh.Site.Machines += sign
	}
}

// AssumedLife is how long a site's machines are taken to last until that has been measured: ten hours by default.
func (s *Grid) AssumedLife() float64 { return 600 * s.Config.Lease }

// Steady is the Life of machines that are never reclaimed.
const Steady = math.MaxFloat32

// Life is the mean time until one of a shape's machines is reclaimed.
func (s *Grid) Life(sh *Shape) float32 {
	if sh.Site == nil {
		return Steady
	}
	return float32(sh.Site.Life(s.AssumedLife()))
}

// A reach says where a class can run.
type reach struct {
	version int
	cores   float64
	shapes  [][]*Shape // that it fits, by region
}

// reach returns c's, which is worked out again when the shapes have changed.
func (s *Grid) reach(c *Class) *reach {
	if c.reach.version != s.Version || len(c.reach.shapes) != len(s.Regions) {
		c.reach = reach{version: s.Version, shapes: slices.Grow(c.reach.shapes[:0], len(s.Regions))[:len(s.Regions)]}
		for i, old := range c.reach.shapes {
			c.reach.shapes[i] = old[:0]
		}
		for _, sh := range c.Shapes {
			c.reach.shapes[sh.Region.Index] = append(c.reach.shapes[sh.Region.Index], sh)
			c.reach.cores += float64(sh.Slot.Cores) * (float64(sh.Pilots) + float64(sh.Potential)/2)
		}
	}
	return &c.reach
}

// Fits reports whether r has, or a factory could start, a pilot for j.
func (s *Grid) Fits(j *Job, r *Region) bool {
	return !j.Spots[r.Index].Choked && !j.Spots[r.Index].Yields && s.HasPilotFor(j, r)
}

// HasPilotFor is Fits, whatever r's way out and room.
func (s *Grid) HasPilotFor(j *Job, r *Region) bool {
	return s.Feedable(j, r) && !j.Spots[r.Index].Avoided &&
		slices.ContainsFunc(s.reach(j.Class).shapes[r.Index], func(sh *Shape) bool { return s.Could(sh, j) }) &&
		(!j.Confined() || s.FitsSteady(j, r))
}

// Feedable reports whether j's inputs could reach a pilot of r, as far as the planner is concerned. They all pass through a cache.
func (s *Grid) Feedable(j *Job, r *Region) bool {
	return len(r.Caches) > 0 || j.Bytes == 0 || !s.Planned()
}

// A factory's steady pilots may never start. A job counts on them for its own length, and at least supplyLeases.
// One that cannot save leaves other machines idle for only pendingLeases, since it can be raced once they come.
// Any other waits for as long as the grid has such machines, which it does not once none has been seen for supplyLeases.
const (
	supplyLeases  = 60
	pendingLeases = 20
)

// FitsSteady reports whether r, or any region if it is nil, has or could start a machine for j that is never reclaimed.
func (s *Grid) FitsSteady(j *Job, r *Region) bool {
	return fitsSteady(s, j, r, Never)
}

// AwaitsSteady reports whether such a machine is likely enough for j to wait beside idle reclaimable ones.
func AwaitsSteady(s *Grid, j *Job) bool {
	if j.Saves {
		return fitsSteady(s, j, nil, supplyLeases*s.Config.Lease)
	}
	return fitsSteady(s, j, nil, pendingLeases*s.Config.Lease)
}

// fitsSteady does not count on a factory that has had no pilot for so long, while j waited.
func fitsSteady(s *Grid, j *Job, r *Region, patience float64) bool {
	return j.Class.AnyShape(r, func(sh *Shape) bool {
		switch {
		case sh.Site != nil, !s.Could(sh, j), !s.Feedable(j, sh.Region):
			return false
		case (sh.Pilots == 0 || !j.Saves) && s.Now-max(j.Entered, sh.emptied) >= patience:
		case sh.Potential > 0 && s.Now-j.Entered < max(float64(j.Length), supplyLeases*s.Config.Lease):
			return true
		}
		return slices.ContainsFunc(sh.members, func(p *Pilot) bool { return s.Suits(p, j) })
	})
}

// free counts so many more of the shape's cores as running nothing.
func (sh *Shape) free(cores int) {
	if sh.Site == nil {
		sh.Region.SteadyFree += cores
	}
}
