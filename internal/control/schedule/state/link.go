package state

import (
	"cmp"

	"example.org/tess/internal/control/schedule/spec"
)

// link is what is known of the way into a region.
type link struct {
	Limit     float64 // the operator's cap; 0 is none
	RoundTrip float64
	// The rate is the bytes that arrived over the time that some were awaited. Both fade as that time passes.
	arrived, Awaited float64
	peak             float64 // the highest rate so far
	metered          float64 // when that time was last counted

	Out     *Source // the way out
	Uploads float64 // bytes a second of outputs that take it, lately

	Transfers []*Transfer // that are moving
	Stalled   []*Transfer // that are stuck or delayed, so that the link goes on without them
	RestUntil float64     // it had nothing to order, and does not look again before this
	WatchAt   float64     // when those are next looked at
	Ordered   int64       // bytes still to come, of those that are moving
	Ahead     int64       // and of those that no job has asked for
	Paths     []Path      // by source
	Rounds    int         // of the sweep that have ended since it has had slots to stage for
	Drawing   float64     // the value of its latest order
	Marginal  float64     // the value of what it stages now; 0 while it has nothing to stage

	Due        []*Job
	Completing *Job    // the due job that it last had a file for
	DueCredit  float64 // bytes that they may take before value has its turn again
	Misses     Misses

	Ledger ledger
	Orders spec.Orders
}

// A source is where staged bytes come from: an origin, or a region whose caches hold them. All links share its egress.
type Source struct {
	Name     string
	Region   *Region // nil for an origin
	Mirrored bool    // it is several origins, of which each sends some files
	Misses   Misses
	Index    int // of its path in each link
}

// A path is one source, as one link sees it.
type Path struct {
	Sent, Asked float64 // bytes, lately
	ShunUntil   float64 // an order has been stuck, and nothing has come since
	Stuck       int     // transfers
	Ordered     int64   // bytes still to come, of the transfers that are moving
	Candidates  Candidates
}

// Path returns the way from o to the link.
func (l *link) Path(o *Source) *Path {
	for len(l.Paths) <= o.Index {
		l.Paths = append(l.Paths, Path{})
	}
	return &l.Paths[o.Index]
}

// A transfer is some blocks of a file that are on order.
type Transfer struct {
	File        *File
	Region      *Region
	Cache       *Cache // that it is counted against
	From        *Source
	Want        Want
	Goal        Blocks  // what the region will then hold
	Bytes, Left int64   // that were expected at first, and that still are
	Moved       float64 // when it was ordered, or last made progress
	Stuck       bool    // it has made none for a long time
	Delayed     *User   // its archive has yet to send it, as from tape, and it counts against this reader
}

// unknownRate is assumed of a link with no cap until it has been measured.
const unknownRate = 10e6

// Rate is what the link carries while it is in use.
func (r *Region) Rate() float64 {
	if r.Awaited == 0 {
		return cmp.Or(r.Limit, unknownRate)
	}
	// A link that has carried nothing lately still gets an order or two, by which it is measured again.
	return min(max(r.arrived/r.Awaited, 1000), cmp.Or(r.Limit, Never))
}

// Top is what the link would draw from an origin that did not hold it back.
func (r *Region) Top() float64 {
	if r.Limit > 0 {
		return r.Limit
	}
	return cmp.Or(r.peak, unknownRate)
}

// Backlog is the bytes that readers wait for.
func (r *Region) Backlog() (bytes int64) {
	for _, c := range r.Caches {
		bytes += c.Backlog
	}
	return bytes
}

// Meter counts the time since it was last called, and the bytes that arrived in it.
func (s *Grid) Meter(r *Region, bytes int64) {
	dt := s.Now - r.metered
	r.metered = s.Now
	if r.Ordered+r.Ahead == 0 && r.Backlog() == 0 {
		dt = 0
	}
	memory := max(s.Config.Lease/10, 3)
	if r.Awaited == 0 && dt > 0 { // the first moments say little, so they are weighed against the assumption
		r.arrived, r.Awaited = r.Rate()*memory/10, memory/10
	}
	fade := memory / (memory + dt)
	r.arrived, r.Awaited = r.arrived*fade+float64(bytes), r.Awaited*fade+dt
	if r.Awaited > memory/2 && bytes > 0 {
		r.peak = max(r.peak, r.Rate())
	}
}
