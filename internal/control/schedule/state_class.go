package schedule

import (
	"hash/fnv"
	"math"
	"slices"
	"strings"
)

// size is a demand or an offer in a form that is quick to compare.
type size struct {
	cores        int
	memory, disk int64
	time         float64
	life         float32 // the mean time until the machine is reclaimed
	tags         uint64  // a Bloom filter, good for ruling out; the class has the tags themselves
}

// narrowBit marks jobs that fit any slot; an offer without it asks for a more demanding one. No tag hashes to it.
const narrowBit = 1 << 62

// piecesTag is on machines that can run pieces, and on the classes of pieces.
const piecesTag = "\x01pieces"

// nothing returns the size that fits no offer, which is the identity of least.
func nothing() size {
	return size{math.MaxInt, math.MaxInt64, math.MaxInt64, never, math.MaxFloat32, math.MaxUint64}
}

func (n size) fits(offer size) bool {
	return n.cores <= offer.cores && n.memory <= offer.memory && n.disk <= offer.disk &&
		n.time <= offer.time && n.life <= offer.life && n.tags&^offer.tags == 0
}

// least returns a size that fits every offer that n or m fits.
func (n size) least(m size) size {
	return size{min(n.cores, m.cores), min(n.memory, m.memory), min(n.disk, m.disk), min(n.time, m.time), min(n.life, m.life), n.tags & m.tags}
}

func tagBits(tags []string) (bits uint64) {
	for _, tag := range tags {
		h := fnv.New64a()
		_, _ = h.Write([]byte(tag)) // a hash never fails
		bits |= 1 << (h.Sum64() % 62)
	}
	return bits
}

// A class is the jobs that need the same cores, memory and tags. Disk and time vary with each job's
// inputs, so they are checked job by job instead of splitting classes.
type class struct {
	classKey
	tags    []string
	bits    uint64
	shapes  []*shape // that it fits
	feeds   []*feed
	reach   reach
	starved float64 // since when narrower jobs have been overtaking it; 0 if they have not
}

type classKey struct {
	cores  int
	memory int64
	tagKey string
}

func tagKey(tags []string) string {
	return strings.Join(slices.Sorted(slices.Values(tags)), "\x00")
}

func (s *grid) class(cores int, memory int64, tags []string) *class {
	key := classKey{max(cores, 1), memory, tagKey(tags)}
	c := s.classes[key]
	if c == nil {
		c = &class{classKey: key, tags: tags, bits: tagBits(tags)}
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
