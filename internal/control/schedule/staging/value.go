package staging

import (
	"container/heap"
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// outrankedBy is how many times less a job counts while its user has a waiting one of higher priority.
const outrankedBy = 8

// worth scales the plan's gain of a copy of j's inputs. The plan has no time in it: it is indifferent to when bytes cross,
// but jobs are not, and least of all those that are long or ready nowhere.
func (p *Stager) worth(j *state.Job) float64 {
	worth := j.Work() * (1 + p.Weights.Late*min(p.Pressure(j), 2))
	if j.Home == nil {
		worth *= p.Weights.FirstCopy
	}
	if j.Outranked() {
		worth /= outrankedBy
	}
	return worth
}

// impatience is the gain that any region has from completing j, which is ready nowhere, once j can no longer end with the night.
// The plan may mean its files for a link that will come to them last, and then gives the other links no reason to help.
func (p *Stager) impatience(j *state.Job) float64 {
	if j.Divisible() {
		return 0
	}
	late := min(max(p.Pressure(j)-p.Weights.Preempt, 0), 1)
	return p.Weights.Impatience * late * p.Plan.UsualToll * float64(j.Spots[j.Nearest.Index].Lack) / j.Work()
}

// leastGain is that of a second copy in a region that would run a hundredth of such jobs. Any less is not worth the bytes.
const leastGain = 0.01

// tally adds up what a byte of f is worth to some regions, all at once since most of the cost is in visiting the readers.
//
// A reader spreads its gain over all that it lacks there, so a file is worth more the nearer it brings jobs to being
// ready, and staging grows along a dataset.
func (p *Stager) tally(f *state.File, regions []*state.Region) []tally {
	p.tallies = slices.Grow(p.tallies[:0], len(regions))[:len(regions)]
	step := f.Sample()
	for k := range p.tallies {
		t := &p.tallies[k]
		t.whole, t.sparse, t.sparseShare, t.claims, t.scale = 0, 0, 0, t.claims[:0], float64(step)
	}
	for i := 0; i < len(f.Readers); i += step {
		j := f.Readers[i].Job
		if j.Streamed != nil || j.Nearest == nil {
			continue
		}
		wait := state.Never
		if j.Home != nil && j.Home.Cores > 0 && p.Now-j.Entered < p.Overdue() && !j.Stranded {
			wait = p.WaitAtHome(j)
		}
		if wait == 0 {
			continue
		}
		ratio, worth, gains := p.Ratio(j), p.worth(j), p.Plan.Gains(j.Group)
		if in := j.Inputs[f.Readers[i].Input]; ratio < 1 && j.All > 1 { // a piece may have only a part of the file
			ratio *= min(in.Overlap(j.Next, j.End)/float64(f.Size+1), 1)
		}
		var homeHunger float64
		if j.Home != nil {
			homeHunger = j.Home.Hunger
		}
		haste := p.hasteOf(j, f)
		for k, r := range regions {
			// The gain is 0 where the inputs may not be fetched. If the wait is short, it will have started before a copy could land.
			sp, gain := &j.Spots[r.Index], float64(gains[r.Index])
			lack := float64(sp.Lack)
			if gain == 0 || lack == 0 || sp.Overflows || wait*r.Top() <= lack || dueElsewhere(j, r) {
				continue
			}
			hunger := p.Weights.Hunger * max(0, r.Hunger-homeHunger)
			switch {
			case j.Home == nil:
				gain = p.firstCopy(haste, r, gain, hunger)
			case gain+hunger < leastGain && wait < state.Never && !p.keptWaiting(j):
				gain = 0
			default:
				gain = (p.secondCopy(haste, r, gain) + hunger) * unraced(j, r, gains)
			}
			if gain == 0 {
				continue
			}
			t, held := &p.tallies[k], 1-lack/float64(j.Wants)
			v := worth * gain * p.thrift(j, r) / lack * (1 + p.Weights.Finishing*held)
			t.add(j.Columns, v, ratio, step)
		}
	}
	if len(f.Held) == 0 && len(f.Readers) > 0 && f.Readers[0].Job.Task.Owner.Delayed > 0 {
		for k := range p.tallies { // it is likely to be delayed too, so anything else goes first
			p.tallies[k].scale *= 1e-6
		}
	}
	return p.tallies
}

func (p *Stager) only(r *state.Region) []*state.Region { return p.Regions[r.Index : r.Index+1] }

// choose returns the order for f that is worth most to r for each byte.
func (p *Stager) choose(f *state.File, r *state.Region) choice {
	c := p.tally(f, p.only(r))[0].choose(f, r)
	c.want = slices.Clone(c.want)
	return c
}

// appraise offers f to each link that lacks it.
func (p *Stager) appraise(f *state.File) {
	if len(f.Readers) == 0 || !p.Planned() {
		return
	}
	p.lacking = p.lacking[:0]
	for _, r := range p.Regions {
		if r.Capacity() > 0 && f.Lacks(r, nil) {
			p.lacking = append(p.lacking, r)
		}
	}
	p.propose(f, p.lacking)
}

func (p *Stager) propose(f *state.File, regions []*state.Region) {
	if len(regions) == 0 {
		return
	}
	tallies := p.tally(f, regions)
	for k, r := range regions {
		if t := &tallies[k]; !t.empty() {
			if c := t.choose(f, r); c.Value > 0 {
				r.Path(p.listing(f, c.want)).Candidates.Add(c.Candidate)
			}
		}
	}
}

// proposeNeighbours values again the other inputs of f's readers, which are worth more now that r has ordered f.
func (p *Stager) proposeNeighbours(f *state.File, r *state.Region) {
	const most = 24
	p.stamp++
	valued := 0
	for i := 0; i < len(f.Readers); i += f.Sample() {
		j, at := f.Readers[i].Job, int(f.Readers[i].Input)
		for _, in := range j.Inputs[max(0, at-most):min(len(j.Inputs), at+most)] {
			if next := in.File; next.Stamp != p.stamp && valued < most && next.Lacks(r, j.Columns) {
				next.Stamp = p.stamp
				valued++
				p.propose(next, p.only(r))
			}
		}
	}
}

// best returns the list's most valuable file at its present value, and leaves it at the head.
func (p *Stager) best(l *state.Candidates, r *state.Region) (choice, bool) {
	for len(l.Files) > 0 {
		w := &l.Files[0]
		var c choice
		if w.File.Lacks(r, nil) {
			c = p.choose(w.File, r)
		}
		now := c.Value
		if !p.orderable(w.File, c.want) {
			now = 0
		}
		if now >= w.Value*0.95 {
			// The files that set the floor may have been ordered since, and the next best must be able to get in.
			w.Value, l.Floor = now, min(l.Floor, now/3)
			return c, true
		}
		w.Value = now
		if now > 0 {
			heap.Fix(l, 0)
		} else {
			heap.Pop(l)
		}
	}
	l.Floor = 0
	return choice{}, false
}

// tried is how many of a list's best files are tried for room.
const tried = 6

// bestThatFits returns the best of the list's first few files that r has room for, and the best that it has not.
func (p *Stager) bestThatFits(l *state.Candidates, r *state.Region) (fit, unfit choice) {
	var passed []choice
	for len(passed) < tried {
		w, ok := p.best(l, r)
		if !ok || p.roomFor(r, load{[]state.Input{{File: w.File}}, w.File.Size, w.want, 1}, p.protected(r)) {
			fit = w
			break
		}
		if !slices.ContainsFunc(passed, func(o choice) bool { return o.File == w.File }) {
			passed = append(passed, w)
		}
		heap.Pop(l)
	}
	for _, w := range passed {
		heap.Push(l, w.Candidate)
	}
	if len(passed) > 0 {
		unfit = passed[0]
	}
	return fit, unfit
}
