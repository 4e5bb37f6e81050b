package schedule

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/forecast"
)

// A shape is the pilots of one region that have the same cores, memory and tags.
type shape struct {
	shapeKey
	tags []string
	bits uint64
	limits
	pilots    int
	potential int  // pilots that factories could start
	factories int  // those factories
	stale     bool // a pilot has left since its limits were worked out
	members   map[*pilot]struct{}
	hosts     map[string]int
}

// limits are the most disk and the latest deadline among some pilots.
type limits struct {
	disk     int64
	deadline float64
}

func (l *limits) widen(o limits) {
	l.disk, l.deadline = max(l.disk, o.disk), max(l.deadline, o.deadline)
}

// limitsOf returns those of one machine.
func limitsOf(m Machine) limits { return limits{m.Disk, cmp.Or(m.Deadline, never)} }

// reviewLimits narrows the limits of shapes to those of the pilots that are left.
func (s *grid) reviewLimits() {
	for _, r := range s.regions {
		for _, sh := range r.shapes {
			if sh.stale && sh.potential == 0 && len(sh.members) <= maxReviewed {
				sh.limits, sh.stale = limits{}, false
				for p := range sh.members {
					sh.widen(limitsOf(p.machine))
				}
				s.version++
			}
		}
	}
}

// maxReviewed is the most pilots that a shape may have for its limits to be narrowed. Among more, some will be fresh.
const maxReviewed = 1000

type shapeKey struct {
	region *region
	site   *forecast.Reclaims // nil if they are never reclaimed
	classKey
}

func (s *grid) shape(r *region, m Machine) *shape {
	if m.Pieces {
		m.Tags = append(slices.Clip(m.Tags), piecesTag)
	}
	key := shapeKey{r, nil, classKey{m.Cores, m.Memory, tagKey(m.Tags)}}
	if m.Reclaimable {
		if s.sites[m.Site] == nil {
			s.sites[m.Site] = &forecast.Reclaims{}
		}
		key.site = s.sites[m.Site]
	}
	sh := r.shapeByKey[key]
	if sh == nil {
		sh = &shape{shapeKey: key, tags: m.Tags, bits: tagBits(m.Tags), hosts: map[string]int{}, members: map[*pilot]struct{}{}}
		r.shapeByKey[key] = sh
		r.shapes = append(r.shapes, sh)
		for _, c := range s.classList {
			if c.fits(sh) {
				c.shapes = append(c.shapes, sh)
				s.refit(c)
			}
		}
	}
	return sh
}

func (s *grid) joinShape(p *pilot) *shape {
	m := p.machine
	r := s.region(m.Region)
	sh := s.shape(r, m)
	sh.members[p] = struct{}{}
	sh.widen(limitsOf(m))
	sh.pilots++
	s.version++
	sh.hosts[m.Host]++
	s.countShape(sh, 1)
	sh.free(sh.cores)
	return sh
}

func (s *grid) leaveShape(p *pilot) {
	sh, host := p.shape, p.machine.Host
	delete(sh.members, p)
	sh.stale = true
	s.countShape(sh, -1)
	sh.free(-p.free.cores)
	sh.hosts[host]--
	if sh.hosts[host] == 0 {
		delete(sh.hosts, host)
	}
	sh.pilots--
	s.retire(sh)
}

// retire forgets a shape if it has no pilots and none could be started.
func (s *grid) retire(sh *shape) {
	s.version++
	if sh.pilots+sh.potential > 0 {
		return
	}
	r := sh.region
	delete(r.shapeByKey, sh.shapeKey)
	r.shapes = without(r.shapes, sh)
	for _, c := range s.classList {
		if c.fits(sh) {
			c.shapes = without(c.shapes, sh)
			s.refit(c)
		}
	}
}

// refit opens or closes a class's feeds when it gains its first shape or loses its last.
func (s *grid) refit(c *class) {
	if len(c.shapes) <= 1 {
		for _, f := range c.feeds {
			s.requeue(f)
		}
	}
}

func (s *grid) countShape(sh *shape, sign int) {
	sh.region.cores += sign * sh.cores
	s.cores += sign * sh.cores
	s.memory += float64(sign) * float64(sh.memory)
	if sh.site == nil {
		sh.region.steady += sign * sh.cores
	} else {
		sh.site.Update(s.now, s.assumedLife())
		sh.site.Machines += sign
	}
}

// assumedLife is how long a site's machines are taken to last until that has been measured: ten hours by default.
func (s *grid) assumedLife() float64 { return 600 * s.cfg.Lease }

// life is the mean time until one of a shape's machines is reclaimed.
func (s *grid) life(sh *shape) float32 {
	if sh.site == nil {
		return math.MaxFloat32
	}
	return float32(sh.site.Life(s.assumedLife()))
}

// A reach says where a class can run.
type reach struct {
	version int
	cores   float64
	most    []limits // by region, over the shapes that it fits; negative if there are none
}

// reach returns c's, which is worked out again when the shapes have changed.
func (s *grid) reach(c *class) *reach {
	if c.reach.version != s.version || len(c.reach.most) != len(s.regions) {
		c.reach = reach{version: s.version, most: c.reach.most[:0]}
		for range s.regions {
			c.reach.most = append(c.reach.most, limits{disk: -1})
		}
		for _, sh := range c.shapes {
			c.reach.most[sh.region.index].widen(sh.limits)
			c.reach.cores += float64(sh.cores) * (float64(sh.pilots) + float64(sh.potential)/2)
		}
	}
	return &c.reach
}

// fits reports whether r has, or a factory could start, a pilot for j.
func (s *grid) fits(j *job, r *region) bool { return s.reach(j.class).fits(j, r, s.now) }

func (c *reach) fits(j *job, r *region, now float64) bool {
	most := &c.most[r.index]
	return !j.spots[r.index].avoided && j.need.disk <= most.disk && (j.need.time == 0 || j.need.time <= most.deadline-now)
}

// free counts so many more of the shape's cores as running nothing.
func (sh *shape) free(cores int) {
	if sh.site == nil {
		sh.region.steadyFree += cores
	}
}
