package schedule

import (
	"cmp"
	"hash/fnv"
	"math"
	"slices"
	"strings"
)

// Needs is what a job asks of a machine.
type Needs struct {
	Cores  int
	Memory int64
	Disk   int64
	Time   float64 // that the pilot must have left; 0 is any
	Tags   []string
}

// size is a demand or an offer in a form that is quick to compare.
type size struct {
	cores        int
	memory, disk int64
	time         float64
	tags         uint64 // a Bloom filter, good for ruling out; the class has the tags themselves
}

// No tag hashes to these bits.
const (
	steadyBit = 1 << 63 // the tag of machines that are not reclaimed
	narrowBit = 1 << 62 // marks jobs that fit any slot; an offer without it asks for a wider one
)

// nothing returns the size that fits no offer, which is the identity of least.
func nothing() size { return size{math.MaxInt, math.MaxInt64, math.MaxInt64, never, math.MaxUint64} }

func (n size) fits(offer size) bool {
	return n.cores <= offer.cores && n.memory <= offer.memory && n.disk <= offer.disk &&
		n.time <= offer.time && n.tags&^offer.tags == 0
}

// least returns a size that fits every offer that n or m fits.
func (n size) least(m size) size {
	return size{min(n.cores, m.cores), min(n.memory, m.memory), min(n.disk, m.disk), min(n.time, m.time), n.tags & m.tags}
}

func tagBits(tags []string, steady bool) (bits uint64) {
	for _, tag := range tags {
		h := fnv.New64a()
		_, _ = h.Write([]byte(tag)) // a hash never fails
		bits |= 1 << (h.Sum64() % 62)
	}
	if steady {
		bits |= steadyBit
	}
	return bits
}

// A class is the jobs that need the same cores, memory and tags. Disk and time vary with each job's
// inputs, so they are checked job by job instead of splitting classes.
type class struct {
	classKey
	tags     []string
	bits     uint64
	shapes   []*shape // that it fits
	feeds    []*feed
	cautious *class // its variant that keeps off reclaimable machines
	reach    reach
	starved  float64 // since when narrower jobs have been overtaking it; 0 if they have not
}

type classKey struct {
	cores  int
	memory int64
	tagKey string
	steady bool // keeps off reclaimable machines
}

func tagKey(tags []string) string {
	return strings.Join(slices.Sorted(slices.Values(tags)), "\x00")
}

func (s *Scheduler) class(cores int, memory int64, tags []string, steady bool) *class {
	key := classKey{max(cores, 1), memory, tagKey(tags), steady}
	c := s.classes[key]
	if c == nil {
		c = &class{classKey: key, tags: tags, bits: tagBits(tags, steady)}
		s.classes[key] = c
		s.classList = append(s.classList, c)
		for _, r := range s.regions {
			for _, sh := range r.shapes {
				if c.fits(sh) {
					c.shapes = append(c.shapes, sh)
				}
			}
		}
	}
	return c
}

func (c *class) fits(sh *shape) bool {
	return c.cores <= sh.cores && c.memory <= sh.memory && c.bits&^sh.bits == 0 && c.taggedBy(sh)
}

func (c *class) taggedBy(sh *shape) bool {
	for _, tag := range c.tags {
		if !slices.Contains(sh.tags, tag) {
			return false
		}
	}
	return true
}

// fitsIn reports whether some pilot of r could run the class.
func (c *class) fitsIn(r *region) bool {
	return slices.ContainsFunc(c.shapes, func(sh *shape) bool { return sh.region == r && sh.pilots > 0 })
}

// A shape is the pilots of one region that have the same cores, memory and tags.
type shape struct {
	shapeKey
	tags []string
	bits uint64
	limits
	pilots   int
	lendable int  // pilots that factories could start
	loans    int  // those factories
	stale    bool // a pilot has left since its limits were worked out
	members  map[*pilot]struct{}
	hosts    map[string]int
}

// limits are the most disk and the latest deadline among some pilots.
type limits struct {
	disk     int64
	deadline float64
}

func (l *limits) widen(o limits) {
	l.disk, l.deadline = max(l.disk, o.disk), max(l.deadline, o.deadline)
}

func (m Machine) limits() limits { return limits{m.Disk, cmp.Or(m.Deadline, never)} }

// reviewLimits narrows the limits of shapes to those of the pilots that are left.
func (s *Scheduler) reviewLimits() {
	for _, r := range s.regions {
		for _, sh := range r.shapes {
			if sh.stale && sh.lendable == 0 && len(sh.members) <= maxReviewed {
				sh.limits, sh.stale = limits{}, false
				for p := range sh.members {
					sh.widen(p.machine.limits())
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
	classKey
}

func (s *Scheduler) shape(r *region, m Machine) *shape {
	key := shapeKey{r, classKey{m.Cores, m.Memory, tagKey(m.Tags), !m.Reclaimable}}
	sh := r.shapeByKey[key]
	if sh == nil {
		sh = &shape{shapeKey: key, tags: m.Tags, bits: tagBits(m.Tags, !m.Reclaimable), hosts: map[string]int{}, members: map[*pilot]struct{}{}}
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

func (s *Scheduler) joinShape(p *pilot) *shape {
	m := p.machine
	r := s.region(m.Region)
	sh := s.shape(r, m)
	sh.members[p] = struct{}{}
	sh.widen(m.limits())
	sh.pilots++
	s.version++
	sh.hosts[m.Host]++
	r.cores += sh.cores
	s.cores += sh.cores
	s.memory += float64(sh.memory)
	return sh
}

func (s *Scheduler) leaveShape(p *pilot) {
	sh, host := p.shape, p.machine.Host
	delete(sh.members, p)
	sh.stale = true
	r := sh.region
	r.cores -= sh.cores
	s.cores -= sh.cores
	s.memory -= float64(sh.memory)
	if sh.hosts[host]--; sh.hosts[host] == 0 {
		delete(sh.hosts, host)
	}
	sh.pilots--
	s.retire(sh)
}

// retire forgets a shape if it has no pilots and none could be started.
func (s *Scheduler) retire(sh *shape) {
	s.version++
	if sh.pilots+sh.lendable > 0 {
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
func (s *Scheduler) refit(c *class) {
	if len(c.shapes) <= 1 {
		for _, f := range c.feeds {
			s.requeue(f)
		}
	}
}

func without[T comparable](list []T, x T) []T {
	if i := slices.Index(list, x); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}
