package virtual

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/origin/pace"
)

// This file is the part of product.go that reads archives. An origin sends no block of a file until some origin has read all of it
// once, to make its tree. Origins do that by day, in the turns that readers leave. A file that is wanted sooner waits for a pass,
// which leaves a copy in the spool if there is room. Passes get what the ranges that are being sent leave of the archive's rate.

const (
	smallFile     = 4 << 20 // needs no turn
	spoolPatience = 2       // save intervals, for which a copy that has yet to be sent whole is kept after its last use
)

// A reader is an origin's reading of an archive whose rate is limited. That of any other archive is nil.
type reader struct {
	rate, left     float64 // in a second, and of this step's bytes
	pipe           *pipe   // of the passes
	gauge          pace.Gauge
	seen           float64 // of the pipe's bytes, at the gauge's last look
	seconds, passS float64 // since then, and those that passes have spent
	wanted, byDay  int     // passes that have a turn
	queue          []*pass // that are wanted, and wait for one
	passOf         map[int32]*pass
	todo           []int32    // by day, from the end
	spool          []*spooled // least recently used first
	room           float64    // in that
	size           float64
}

type pass struct {
	file   int32
	flow   *flow
	over   bool
	misses []miss // which wait off their links
}

type miss struct {
	transfer
	region *region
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
		rate: cmp.Or(o.ArchiveBytesPerS, math.MaxFloat32), pipe: &pipe{each: o.FileBytesPerS},
		passOf: map[int32]*pass{}, room: float64(spool), size: float64(spool),
	}
}

// passTheDay gives trees to as many cold files as their archives can have read since they were added, and lists the others for day work.
func (w *world) passTheDay() {
	spent := map[*origin]float64{}
	for i := range w.files {
		id, f := int32(i), &w.files[i]
		o := content.First(uint64(id), f.origin.holders, func(o *origin) (string, int64) { return o.name, 1 })
		switch added := w.Files[i].AddedS; {
		case o.reader == nil || f.hasTree:
		case added > 0 || w.ArchiveAgeS == 0:
			w.after(added+w.lease, func() { o.todo = append(o.todo, id) })
		default:
			spent[o] += float64(f.size) / min(o.reader.rate, pace.Most*cmp.Or(o.pipe.each, math.Inf(1)))
			if f.hasTree = spent[o] < w.ArchiveAgeS-w.lease; !f.hasTree {
				o.todo = append(o.todo, id)
			}
		}
	}
}

// awaitPass returns the pass that must end before a transfer goes on, which it asks for if need be, or nil.
func (w *world) awaitPass(t *transfer) *pass {
	if !w.limited {
		return nil
	} else if t.pass != nil && !t.pass.over {
		return t.pass
	} else if w.files[t.file].hasTree || w.lender(t) != nil {
		return nil
	}
	o := w.source(t.file)
	if o == nil || o.reader == nil {
		return nil
	}
	if t.pass = o.passOf[t.file]; t.pass == nil {
		t.pass = &pass{file: t.file}
		if o.passOf[t.file] = t.pass; w.files[t.file].size <= smallFile {
			w.read(o.reader, t.pass, new(int), true)
		} else {
			o.queue = append(o.queue, t.pass)
			w.admit(o.reader)
		}
	}
	return t.pass
}

// admit gives the wanted passes their turns.
func (w *world) admit(r *reader) {
	for ; len(r.queue) > 0 && r.wanted < r.gauge.Turns(); r.queue = r.queue[1:] {
		w.read(r, r.queue[0], &r.wanted, true)
	}
}

// read begins a pass, which counts among some turns until it ends.
func (w *world) read(r *reader, p *pass, turns *int, wanted bool) {
	size := float64(w.files[p.file].size)
	kept := wanted && w.reserve(r, size)
	*turns++
	p.flow = pour(max(size, 1), func() {
		if kept {
			r.spool = append(r.spool, &spooled{p.file, size, size, w.now})
		}
		*turns--
		w.meter.Passes += size
		w.files[p.file].hasTree = true
		delete(r.passOf, p.file)
		p.end()
		w.admit(r)
	}, r.pipe)
}

// end puts the misses back at the heads of their links, unless their caches have gone.
func (p *pass) end() {
	for _, m := range slices.Backward(p.misses) {
		if m.region.copyOf(m.file) != nil {
			m.region.demand = slices.Insert(m.region.demand, 0, m.transfer)
		}
	}
	p.over, p.misses = true, nil
}

// workByDay fills so many turns with the origin's own files, and then with those of its mirrors.
func (w *world) workByDay(o *origin, turns int) {
	for _, from := range o.holders {
		for from.reader != nil && len(from.todo) > 0 && o.byDay < turns {
			id := from.todo[len(from.todo)-1]
			holders := w.files[id].origin.holders
			if !slices.Contains(holders, o) {
				break
			}
			from.todo = from.todo[:len(from.todo)-1]
			if !w.files[id].hasTree && !slices.ContainsFunc(holders, func(h *origin) bool { return h.reader != nil && h.passOf[id] != nil }) {
				o.passOf[id] = &pass{file: id}
				w.read(o.reader, o.passOf[id], &o.byDay, false)
			}
		}
	}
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

// ranges takes up to so many bytes of a transfer for sending, and returns how many it got.
func (w *world) ranges(r *reader, t *transfer, bytes float64) float64 {
	if r == nil || bytes == 0 {
		return bytes
	}
	if i := slices.IndexFunc(r.spool, func(c *spooled) bool { return c.file == t.file }); i >= 0 {
		c := r.spool[i]
		c.used, c.unsent, r.spool = w.now, c.unsent-bytes, append(slices.Delete(r.spool, i, i+1), c)
		return bytes
	}
	bytes = min(bytes, r.left)
	r.left, w.meter.Ranges = r.left-bytes, w.meter.Ranges+bytes
	return bytes
}

// runPasses gives them what the ranges have left of this step, and then fills the turns that the gauge allows.
func (w *world) runPasses(o *origin) {
	r := o.reader
	if r == nil || !o.reachable() {
		return
	}
	r.passS += float64(r.pipe.live) * w.step
	// Ranges that fill the archive leave no turn, and others take as many as would give their rate.
	ranges := (r.rate*w.step - r.left) / w.step / min(cmp.Or(r.pipe.each, r.rate), r.rate/pace.Least)
	r.pipe.run(min(r.left, r.pipe.most(w.step)))
	if r.seconds += w.step; r.seconds >= pace.Period.Seconds() {
		r.gauge.Observe(r.pipe.carried-r.seen, r.seconds, r.passS/r.seconds)
		r.seen, r.seconds, r.passS = r.pipe.carried, 0, 0
	}
	r.left = r.rate * w.step
	w.admit(r)
	w.workByDay(o, r.gauge.Turns()-r.wanted-len(r.queue)-int(ranges+0.5))
}

// stop ends the passes of an origin that can no longer be reached, and empties its spool.
func (r *reader) stop() {
	if r == nil {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(r.passOf)) {
		r.passOf[id].flow.cancel()
		r.passOf[id].end()
		r.todo = append(r.todo, id)
	}
	r.queue, r.spool, r.room, r.wanted, r.byDay = nil, nil, r.size, 0, 0
	clear(r.passOf)
}
