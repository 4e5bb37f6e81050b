package schedule

import "slices"

// The sweep goes round the window and the active files together, a slice at a time, so that no call takes
// long however large they are. Both lists are walked backwards, which tolerates removal by swapping.
type sweep struct {
	jobs, files           int // left in this round
	jobsTotal, filesTotal int
	credit                float64 // visits that are due
	at                    float64
	scarce                map[float64]float64 // planner.scarce, as this round has it so far
	pending               pending             // and planner.pending
}

const (
	// The sweep visits sweepRate jobs or files a second at most, and takes at least sweepPeriod seconds a round.
	// Where jobs are long it goes up to sweepThrift times slower, but still sweepsPerJob times round in a job's time.
	sweepRate    = 20_000
	sweepPeriod  = 0.5
	sweepThrift  = 15
	sweepsPerJob = 8
	// A round takes up to twice sweepPeriod rather than come more often than this in a job's time.
	mostSweepsPerJob = 18
	// sliceSize bounds the visits of one call.
	sliceSize = 256
)

func (p *planner) due() float64 {
	if len(p.window)+len(p.active) == 0 {
		return never
	}
	return p.now + sweepPeriod/5
}

// advanceSweep makes the next visits, and reports whether many more are due.
func (p *planner) advanceSweep() (behind bool) {
	w := &p.sweep
	size := float64(len(p.window) + len(p.active))
	period := max(sweepPeriod, min(p.length/mostSweepsPerJob, 2*sweepPeriod), size/sweepRate, min(p.length/sweepsPerJob, sweepThrift*(size/sweepRate-1)))
	w.credit = min(w.credit+(p.now-w.at)*size/period, size)
	w.at = p.now
	for n := 0; w.credit >= 1 && n < sliceSize; n, w.credit = n+1, w.credit-1 {
		if w.jobs = min(w.jobs, len(p.window)); w.jobs+w.files == 0 {
			p.endRound()
			w.jobs, w.files = len(p.window), len(p.active)
			w.jobsTotal, w.filesTotal = w.jobs, w.files
		}
		if w.jobs > 0 && w.jobs*w.filesTotal >= w.files*w.jobsTotal {
			if w.jobs--; w.jobs%chunk == 0 {
				p.level()
			}
			p.reviewJob(p.window[w.jobs])
		} else if w.files > 0 {
			w.files--
			p.reviewFile(w.files)
		}
	}
	return w.credit >= sliceSize
}

func (p *planner) reviewJob(j *job) {
	p.measure(j)
	var cost float64
	for _, in := range j.inputs {
		cost += float64(in.file.size) / max(float64(in.file.density), j.work()/float64(j.bytes+1))
	}
	j.density = float32(float64(j.bytes) / (cost + 1e-9))
	p.sweep.scarce[p.reach(j.class).cores] += j.work()

	p.unthin(j)
	p.considerEarmark(j)
	p.locate(j)
	p.weigh(j)
	p.considerThin(j)
	p.considerDue(j)
	p.place(j)
	if j.home == nil && j.nearest != nil {
		p.sweep.pending.oldest = max(p.sweep.pending.oldest, p.now-j.entered)
	}
}

func (p *planner) reviewFile(at int) {
	f := p.active[at]
	p.appraise(f)
	p.keep(f, true)
	p.countLacking(f)
	p.countFresh(f)
	f.stakes = slices.DeleteFunc(f.stakes, func(st stake) bool { return st.runs == 0 && st.flight == nil })
	if len(f.readers)+len(f.stakes) == 0 {
		last := len(p.active) - 1
		p.active[at], p.active[last] = p.active[last], nil
		p.active, f.active, f.stakes = p.active[:last], false, nil
		p.forget(f)
	}
}

// endRound puts what the round has counted in place of what the last one had.
func (p *planner) endRound() {
	p.scarce, p.sweep.scarce = p.sweep.scarce, p.scarce
	clear(p.sweep.scarce)
	var claims, users float64
	for _, u := range p.userList {
		if u.tasks > 0 {
			claims, users = claims+u.claim(), users+1
		}
	}
	p.meanClaim = claims / max(users, 1)
	p.timeFetching()
	p.reviewEarmarks()
	p.pending, p.sweep.pending = p.sweep.pending, pending{}
	for _, r := range p.regions {
		r.clogged, r.stranded = float64(r.stranded) > cloggedShare*float64(r.space), 0
		if r.rounds++; r.capacity == 0 {
			r.rounds = 0
		} else {
			p.pending.links++
		}
		for i := range r.wishes {
			l := &r.wishes[i]
			l.floor, l.room, l.taken = 0.8*l.floor, 3*l.taken, 0
		}
	}
}
