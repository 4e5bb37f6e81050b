package virtual

import (
	"math"

	"example.org/tess/api"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/control/schedule"
)

// A read is some of a file, which must be in the region and then come from its cache over the site's link.
// An attempt has one under way at a time.
type read struct {
	file int32
	portion
	bytes   float64
	from    float64 // the job's compute from which it may begin
	needed  float64 // and past which the job cannot go without it
	copies  bool    // to the pilot's disk
	fetches float64 // of the bytes, those that the pilot lacked
	kept    *kept   // where they stay, if they do
}

// programReads lists what the program reads, each part when it comes to it. Columns are
// taken a file at a time, and not in 16 steps: the same bytes and waits in a third of the events.
func (w *world) programReads(a *attempt) (reads []read) {
	j := a.job
	add := func(input int, offset, length, extent int64, at float64) {
		id := j.inputs[input]
		f, columns := &w.files[id], w.archive.Selection(j.Job, &w.Files[id])
		r := read{file: id, portion: portion{columns, f.parts(offset, length)}, bytes: float64(length), from: at, needed: at}
		if columns != nil && length > 0 {
			r.parts = slice(float64(offset)/float64(extent), float64(offset+length)/float64(extent))
			r.bytes = 64 * w.blocks.part(f, columns) * float64(length) / float64(extent)
		}
		if length > 0 {
			reads = append(reads, r)
		}
	}
	switch {
	case j.Tag == scenario.TagFails:
	case j.Divisible():
		for i := a.steps.at(a.from); i < int(j.end); i++ {
			step, last := a.steps[i], a.steps[(a.steps[i].Input+1)*j.Slices-1]
			add(step.Input, step.Offset, step.Length, last.Offset+last.Length, a.steps.begin(i))
		}
	default:
		total, before := w.dataBytes(j.job), 0.0
		most := math.Ceil(total / scenario.Steps)
		if j.Columns != "" {
			most = total
		}
		for i, id := range j.inputs {
			offset, length := w.archive.Extent(j.Job, &w.Files[id])
			for at := max(0, int64(total*a.from/max(j.ComputeS, 1e-9)-before)); at < length; at += int64(most) {
				add(i, offset+at, min(int64(most), length-at), length, j.ComputeS*(before+float64(at))/total)
			}
			before += float64(length)
		}
	}
	return reads
}

// dataBytes is what a job reads in all.
func (w *world) dataBytes(j *job) float64 {
	switch {
	case j.data > 0:
	case j.Divisible():
		for _, step := range w.stepsOf(j) {
			j.data += float64(step.Length)
		}
	default:
		for _, id := range j.inputs {
			_, length := w.archive.Extent(j.Job, &w.Files[id])
			j.data += float64(length)
		}
	}
	return j.data
}

// feed begins a's next read if it may, and returns how far a can compute before it must be asked again.
func (w *world) feed(a *attempt) float64 {
	for ; len(a.reads) > 0; a.reads = a.reads[1:] {
		r, region := &a.reads[0], a.pilot.region
		switch {
		case r.needed >= a.goal && a.goal > 0: // it has given up that step
			w.dropReads(a)
			return a.goal
		case a.flow != nil || a.awaits != nil:
			return r.needed
		case r.from > a.done:
			return r.from
		}
		c := region.touch(r.file)
		if w.blocks.lacking(&w.files[r.file], &c.held, r.portion) > 0 {
			a.missed += w.ask(region, c, r.portion)
			a.awaits, c.waiting = c, append(c.waiting, a)
			w.watchStall(a, r.file)
			return r.needed
		}
		if !w.spare(a, r) {
			return r.needed
		}
		w.meter.Served += r.fetches
		if a.flow = pour(r.fetches, func() { w.arrive(a) }, c.cache.serving, a.pilot.site.in); a.flow != nil {
			a.flow.reader = a
			w.queueCopy(a, 1)
			return r.needed
		}
		w.keep(a, r, true)
	}
	return a.job.ComputeS
}

func (w *world) arrive(a *attempt) {
	w.queueCopy(a, -1)
	w.keep(a, &a.reads[0], true)
	a.fetched += a.reads[0].fetches
	a.flow, a.reads = nil, a.reads[1:]
	w.advance(a)
}

// queueCopy counts a's read in its pilot's backlog, or with a sign of -1 takes it off.
func (w *world) queueCopy(a *attempt, sign float64) {
	if p, r := a.pilot, a.reads[0]; r.copies {
		p.backlog += sign * r.fetches
		w.sched.SetCongested(p.id, p.backlog > congestedBytes)
	}
}

// abandon stops the read that a has under way, if any.
func (w *world) abandon(a *attempt) {
	if a.flow != nil && len(a.reads) > 0 {
		w.queueCopy(a, -1)
		w.keep(a, &a.reads[0], false)
	}
	a.flow.cancel()
	a.flow, a.awaits = nil, nil
}

func (w *world) dropReads(a *attempt) {
	w.abandon(a)
	a.reads = nil
	a.releaseCopies()
}

// wake has the attempts that waited for c look again.
func (w *world) wake(c *replica, waiting []*attempt) {
	for _, a := range waiting {
		if a.awaits == c {
			a.awaits = nil
		}
		w.advance(a)
	}
}

// watchStall has a give up its slot if no origin can send the file, and that lasts.
func (w *world) watchStall(a *attempt, file int32) {
	c := a.awaits
	if c == nil || w.source(file) != nil {
		return
	}
	unsaved := a.done - a.from
	if a.job.Saves() {
		unsaved = min(unsaved, w.CheckpointIntervalS)
	}
	w.after(max(readPatience*w.lease, unsaved), func() {
		if a.state == stalled && a.awaits == c && w.source(file) == nil {
			w.leave(a, api.Cause_CAUSE_STARVED)
		} else if a.awaits == c {
			w.watchStall(a, file)
		}
	})
}

// readHeld is feed for a scenario of the first version, where what a region holds costs nothing to read.
// If a can get no further, it waits for the first file that it lacks.
func (w *world) readHeld(a *attempt) float64 {
	j, r := a.job, a.pilot.region
	streams := w.tasks[a.id.Task].spec.Streams
	if j.Tag == scenario.TagFails && streams {
		return j.ComputeS
	}
	if j.Divisible() {
		return w.readSteps(a, streams)
	}
	if !streams {
		for ; a.fetching < len(j.inputs); a.fetching++ {
			if c := r.touch(j.inputs[a.fetching]); c.held.parts != schedule.Whole && w.files[c.file].size > 0 {
				a.missed += w.ask(r, c, portion{parts: schedule.Whole})
				c.waiting = append(c.waiting, a)
				return 0
			}
		}
		return j.ComputeS
	}

	var total int64
	for _, f := range j.inputs {
		_, length := j.Span(w.files[f].size)
		total += length
	}
	stepS, stepBytes := j.ComputeS/scenario.Steps, total/scenario.Steps
	current := int64(a.done/stepS + 1e-9)
	for step := current; step < scenario.Steps; step++ {
		skip, want := step*stepBytes, stepBytes
		for _, id := range j.inputs {
			f := &w.files[id]
			offset, length := j.Span(f.size)
			if n := min(want, length-skip); n > 0 {
				parts := f.parts(offset+skip, n)
				if c := r.touch(id); parts&^c.held.parts != 0 {
					if step == current {
						a.missed += w.ask(r, c, portion{parts: parts})
						c.waiting = append(c.waiting, a)
					}
					return float64(step) * stepS
				}
				want -= n
			}
			skip = max(0, skip-length)
		}
	}
	return j.ComputeS
}
