package virtual

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// This file is the part of product.go that reads archives. An origin sends no block of a file until it has read all of it once, to
// make its tree. That pass takes one of a few turns, and shares the archive's rate with the ranges that are being sent. It leaves a copy
// in the spool if there is room, and otherwise the ranges are read again. Each mirror makes its own trees, and keeps them when it stops.

const (
	passTurns     = 64
	smallFile     = 4 << 20 // needs no turn
	spoolPatience = 2       // save intervals, for which a copy that has yet to be sent whole is kept after its last use
)

// A reader is an origin's reading of an archive whose rate is limited. That of any other archive is nil.
type reader struct {
	rate, left float64 // in a second, and of this step's bytes
	pipe       *pipe   // of the passes
	turns      turns
	hashed     map[int32]bool
	passes     []*pass // that are under way or wait for a turn, in order
	passOf     map[int32]*pass
	spool      []*spooled // least recently used first
	room       float64    // in that
	size       float64
}

type pass struct {
	flow  *flow
	over  bool
	waits []*wait
}

type spooled struct {
	file               int32
	size, unsent, used float64
}

func newReader(o scenario.Origin, spool int64) *reader {
	if !o.Limited() {
		return nil
	}
	return &reader{
		rate: cmp.Or(o.ArchiveBytesPerS, math.MaxFloat32), pipe: &pipe{each: o.FileBytesPerS}, turns: turns{free: passTurns},
		hashed: map[int32]bool{}, passOf: map[int32]*pass{}, room: float64(spool), size: float64(spool),
	}
}

// passFor returns the pass that must end before o sends a file, which it starts if need be, or nil.
func (w *world) passFor(o *origin, id int32) *pass {
	if o == nil || o.reader == nil || o.hashed[id] || w.TreesByDay && w.hashedByDay(id) {
		return nil
	}
	if o.passOf[id] == nil {
		w.beginPass(o.reader, id)
	}
	return o.passOf[id]
}

// hashedByDay reports whether a file has been in the catalogue for half a day.
func (w *world) hashedByDay(id int32) bool {
	return w.Hours(w.now-cmp.Or(w.Files[id].AddedS, -w.ArchiveAgeS)) >= 12
}

func (w *world) beginPass(r *reader, id int32) {
	p, size := &pass{}, float64(w.files[id].size)
	r.passOf[id], r.passes = p, append(r.passes, p)
	read := func(endTurn func()) {
		kept := w.reserve(r, size)
		p.flow = pour(max(size, 1), func() {
			if kept {
				r.spool = append(r.spool, &spooled{id, size, size, w.now})
			}
			w.meter.Passes += size
			r.hashed[id] = true
			delete(r.passOf, id)
			for p.end(); len(r.passes) > 0 && r.passes[0].over; {
				r.passes = r.passes[1:]
			}
			endTurn()
		}, r.pipe)
	}
	if size <= smallFile {
		read(func() {})
	} else {
		r.turns.take(read)
	}
}

func (p *pass) end() {
	for _, wt := range slices.Backward(p.waits) {
		wt.end()
	}
	p.over, p.waits = true, nil
}

// reserve makes room in the spool, if it can.
func (w *world) reserve(r *reader, size float64) bool {
	patience := spoolPatience * w.CheckpointIntervalS
	if w.AsReplayed { // whose origins wait ten real minutes
		patience = 600
	}
	r.spool = slices.DeleteFunc(r.spool, func(c *spooled) bool {
		goes := r.room < size && (c.unsent <= 0 || w.now-c.used > patience)
		if goes {
			r.room += c.size
		}
		return goes
	})
	if r.room < size {
		return false
	}
	r.room -= size
	return true
}

// ranges takes up to so many bytes of a file for sending, and returns how many it got.
func (w *world) ranges(r *reader, id int32, bytes float64) float64 {
	if r == nil || bytes == 0 {
		return bytes
	}
	if i := slices.IndexFunc(r.spool, func(c *spooled) bool { return c.file == id }); i >= 0 {
		c := r.spool[i]
		c.used, c.unsent, r.spool = w.now, c.unsent-bytes, append(slices.Delete(r.spool, i, i+1), c)
		return bytes
	}
	bytes = min(bytes, r.left)
	r.left, w.meter.Ranges = r.left-bytes, w.meter.Ranges+bytes
	return bytes
}

// runPasses gives them what the ranges have left of this step.
func (r *reader) runPasses(step float64) {
	if r != nil {
		r.pipe.run(min(r.left, r.pipe.most(step)))
		r.left = r.rate * step
	}
}

// stop ends the passes of an origin that can no longer be reached, and empties its spool.
func (r *reader) stop() {
	if r == nil {
		return
	}
	for _, p := range r.passes {
		p.flow.cancel()
		p.end()
	}
	r.passes, r.spool, r.room, r.turns = nil, nil, r.size, turns{free: passTurns}
	clear(r.passOf)
}
