package state

import (
	"hash/fnv"
	"math"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/api/resource"
	"example.org/tess/internal/control/schedule/spec"
)

// Size is a demand or an offer in a form that is quick to compare.
type Size struct {
	spec.Resources
	MachineDisk int64 // that the pilot lends in all
	Time        float64
	Life        float32 // the mean time until the machine is reclaimed
	Tags        uint64  // a Bloom filter, good for ruling out; the class has the tags themselves
	Band        Band
}

// NarrowBit marks jobs that fit any slot; an offer without it asks for a more demanding one. No tag hashes to it.
const NarrowBit = 1 << 62

// PiecesTag is on every machine, and gives pieces classes of their own. Nights were no shorter without it (journal/steady-cores.md).
const PiecesTag = "\x01pieces"

// nothing returns the size that fits no offer, which is the identity of least.
func nothing() Size {
	var most [resource.Kinds]int64
	for kind := range most {
		most[kind] = math.MaxInt64
	}
	return Size{resource.FromEntries(most), math.MaxInt64, Never, math.MaxFloat32, math.MaxUint64, Band{}}
}

// Fits reports whether an offer covers n.
func (n Size) Fits(offer Size) bool {
	return n.Within(offer.Resources) && n.MachineDisk <= offer.MachineDisk && n.Time <= offer.Time && n.Life <= offer.Life && n.Tags&^offer.Tags == 0 && n.Band.Within(offer.Band)
}

// Least returns a size that fits every offer that n or m fits.
func (n Size) Least(m Size) Size {
	return Size{n.Min(m.Resources), min(n.MachineDisk, m.MachineDisk), min(n.Time, m.Time), min(n.Life, m.Life), n.Tags & m.Tags, n.Band.Least(m.Band)}
}

func tagBits(tags []string) (bits uint64) {
	for _, tag := range tags {
		if len(api.TagSites(tag)) > 1 { // machines with different tags meet it
			continue
		}
		h := fnv.New64a()
		_, _ = h.Write([]byte(tag)) // a hash never fails
		bits |= 1 << (h.Sum64() % 62)
	}
	return bits
}

// A class is the jobs that need the same slot and tags. Disk and time vary with each job's
// inputs, so they are checked job by job instead of splitting classes.
type Class struct {
	classKey
	Tags   []string
	Bits   uint64
	Shapes []*Shape // that it fits
	feeds  []*feed
	reach  reach
	rare   uint8 // its market, if few machines can run it
}

type classKey struct {
	Slot   spec.Resources
	tagKey string
}

func tagKey(tags []string) string {
	sorted := append(make([]string, 0, 16), tags...) // which mostly stays on the stack
	slices.Sort(sorted)
	return strings.Join(sorted, "\x00")
}

func keyOf(n spec.Needs) classKey {
	n.Cores = max(n.Cores, 1)
	return classKey{n.Slot(), tagKey(n.Tags)}
}

func (s *Grid) class(n spec.Needs) *Class {
	key := keyOf(n)
	c := s.classes[key]
	if c == nil {
		c = &Class{classKey: key, Tags: n.Tags, Bits: tagBits(n.Tags)}
		s.classes[key] = c
		s.classList = append(s.classList, c)
		for _, r := range s.Regions {
			for _, sh := range r.shapes {
				if c.Fits(sh) {
					c.Shapes = append(c.Shapes, sh)
				}
			}
		}
	}
	return c
}

// Fits reports whether an empty pilot of a shape could run the class.
func (c *Class) Fits(sh *Shape) bool {
	return c.Slot.Within(sh.Slot) && c.Bits&^sh.Bits == 0 && c.TaggedBy(sh)
}

// TaggedBy reports whether a shape has all the class's tags.
func (c *Class) TaggedBy(sh *Shape) bool {
	for _, tag := range c.Tags {
		if !api.HasTag(sh.tags, tag) {
			return false
		}
	}
	return true
}

// FitsIn reports whether some pilot of r could run the class.
func (c *Class) FitsIn(r *Region) bool {
	return c.AnyShape(r, func(sh *Shape) bool { return sh.Pilots > 0 })
}

// AnyShape reports whether one of the shapes that the class fits in r, or anywhere if r is nil, passes a test.
func (c *Class) AnyShape(r *Region, test func(*Shape) bool) bool {
	if r == nil {
		return slices.ContainsFunc(c.Shapes, test)
	}
	return slices.ContainsFunc(r.shapes, func(sh *Shape) bool { return c.Fits(sh) && test(sh) })
}
