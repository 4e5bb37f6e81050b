package schedule

import (
	"container/heap"
	"slices"
)

// A tally is a file's value to one region, while its readers are being added up.
type tally struct {
	whole, sparse float64 // the gains per byte of readers that need all of it, and of those that could do with a part
	sparseShare   float64 // how many times the latter would fetch it
}

func (t tally) value(f *file) float64 {
	if t.whole > 0 || t.sparseShare > 2 {
		return (t.whole + t.sparse) * float64(f.sample())
	}
	return 0
}

// worth scales the plan's gain of a copy of j's inputs. The plan is indifferent to when bytes cross that must cross anyway,
// but their jobs are not, and least of all the long ones.
func (p *stager) worth(j *job) float64 {
	worth := j.work()
	if j.home == nil {
		worth *= p.w.FirstCopy * (1 + p.w.Late*min(p.pressure(j), 2))
	}
	return worth
}

// tally adds up what a byte of f is worth to some regions, all at once since most of the cost is in visiting the readers.
//
// A reader spreads its gain over all that it lacks there, so a file is worth more the nearer it brings jobs to being
// ready, and staging grows along a dataset.
func (p *stager) tally(f *file, regions []*region) []tally {
	p.tallies = append(p.tallies[:0], make([]tally, len(regions))...)
	step := f.sample()
	for i := 0; i < len(f.readers); i += step {
		j := f.readers[i].job
		if j.streamed != nil || j.nearest == nil {
			continue
		}
		wait := never
		if j.home != nil && j.home.cores > 0 && p.now-j.entered < p.overdue() {
			wait = j.home.queued()
		}
		if wait == 0 {
			continue
		}
		ratio, worth, gains := p.ratio(j), p.worth(j), p.plan.Gains(j.group)
		if in := j.inputs[f.readers[i].input]; ratio < 1 && j.all > 1 { // a piece may have only a part of the file
			ratio *= min(in.overlap(j.next, j.end)/float64(f.size+1), 1)
		}
		var homeHunger float64
		if j.home != nil {
			homeHunger = j.home.hunger
		}
		for k, r := range regions {
			// The gain is 0 where the inputs may not be fetched. If the wait is short, it will have started before a copy could land.
			sp, gain := &j.spots[r.index], float64(gains[r.index])
			lack := float64(sp.lack)
			if gain == 0 || lack == 0 || sp.overflows || wait*r.top() <= lack {
				continue
			}
			t, held := &p.tallies[k], 1-lack/float64(j.bytes)
			gain += p.w.Hunger * max(0, r.hunger-homeHunger)
			if j.home == nil {
				gain *= p.nearness(j, r)
			}
			v := worth * gain * p.thrift(j, r) / lack * (1 + p.w.Finishing*held)
			if ratio < 1 {
				t.sparse, t.sparseShare = t.sparse+v, t.sparseShare+ratio*float64(step)
			} else {
				t.whole += v
			}
		}
	}
	if len(f.held) == 0 && len(f.readers) > 0 && f.readers[0].job.task.user.delayed > 0 {
		for k := range p.tallies { // it is likely to be delayed too, so anything else goes first
			p.tallies[k].whole *= 1e-6
		}
	}
	return p.tallies
}

// value is what a byte of f is worth to r.
func (p *stager) value(f *file, r *region) float64 {
	return p.tally(f, p.regions[r.index:r.index+1])[0].value(f)
}

// appraise offers f to each link that lacks it.
func (p *stager) appraise(f *file) {
	if len(f.readers) == 0 || !p.planned() {
		return
	}
	var few [16]*region
	lacking := few[:0]
	for _, r := range p.regions {
		if r.capacity() > 0 && f.lacks(r) {
			lacking = append(lacking, r)
		}
	}
	p.propose(f, lacking...)
}

func (p *stager) propose(f *file, regions ...*region) {
	if len(regions) == 0 {
		return
	}
	for k, t := range p.tally(f, regions) {
		if v := t.value(f); v > 0 {
			regions[k].path(p.listing(f)).candidates.add(candidate{value: v, file: f})
		}
	}
}

// proposeNeighbours values again the other inputs of f's readers, which are worth more now that r has ordered f.
func (p *stager) proposeNeighbours(f *file, r *region) {
	const most = 24
	p.stamp++
	valued := 0
	for i := 0; i < len(f.readers); i += f.sample() {
		j, at := f.readers[i].job, int(f.readers[i].input)
		for _, in := range j.inputs[max(0, at-most):min(len(j.inputs), at+most)] {
			if next := in.file; next.stamp != p.stamp && valued < most && next.lacks(r) {
				next.stamp = p.stamp
				valued++
				p.propose(next, r)
			}
		}
	}
}

// best returns the list's most valuable file at its present value, and leaves it at the head.
func (p *stager) best(l *candidates, r *region) (candidate, bool) {
	for len(l.files) > 0 {
		w := &l.files[0]
		now := 0.0
		if w.file.lacks(r) && p.orderable(w.file) {
			now = p.value(w.file, r)
		}
		if now >= w.value*0.95 {
			w.value = now
			return *w, true
		}
		w.value = now
		if now > 0 {
			heap.Fix(l, 0)
		} else {
			heap.Pop(l)
		}
	}
	l.floor = 0
	return candidate{}, false
}

// tried is how many of a list's best files are tried for room.
const tried = 6

// bestThatFits returns the best of the list's first few files that r has room for, and the best that it has not.
func (p *stager) bestThatFits(l *candidates, r *region) (fit, unfit candidate) {
	var passed []candidate
	for len(passed) < tried {
		w, ok := p.best(l, r)
		if !ok || p.roomFor(r, []input{{file: w.file}}, w.file.size, 1, p.protected(r)) {
			fit = w
			break
		}
		if !slices.ContainsFunc(passed, func(o candidate) bool { return o.file == w.file }) {
			passed = append(passed, w)
		}
		heap.Pop(l)
	}
	for _, w := range passed {
		heap.Push(l, w)
	}
	if len(passed) > 0 {
		unfit = passed[0]
	}
	return fit, unfit
}
