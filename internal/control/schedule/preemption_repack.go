package schedule

import (
	"cmp"
	"slices"
)

// A pilot cannot give back some of its cores, so after a burst of work, and at the night's end, a few jobs
// would hold many machines. Jobs that save are gathered on the fullest, and the rest go back to their sites.

const (
	// hostsTried bounds the search for one job's new place, and dismissalsPerCall the saves that start at once.
	hostsTried        = 32
	dismissalsPerCall = 256
	// leastLeft is the part of a typical job's time that a pilot's work must have left for moving it to pay.
	leastLeft = 0.1
)

// A vacancy is a pilot with free cores, as a repacking would leave it.
type vacancy struct {
	*pilot
	room   size
	left   float64 // until its last run is expected to end
	guests int
}

// repack returns the pilots of a region whose jobs all fit in other pilots' free parts. patience says how
// long a pilot may have cores to spare before it is chosen; 0 is for ever, as for one that nobody would replace.
func (p *preempter) repack(r *region, patience func(pilot uint64) float64) (dismissals []Dismissal) {
	// Until the last call's jobs have moved, the room that was meant for them still looks free.
	r.moving = slices.DeleteFunc(r.moving, func(v *run) bool { return v.ended })
	if len(r.moving) > 0 {
		return nil
	}
	for open := p.vacancies(r); len(open) > 1 && len(dismissals) < dismissalsPerCall; {
		v := open[0]
		open = open[1:]
		wait := patience(v.id)
		if wait == 0 || p.now-v.spareSince < wait || v.guests > 0 || len(v.runs) > 0 && v.left < leastLeft*p.forecast.Typical() || !lodge(v.runs, open) {
			continue
		}
		d := Dismissal{Pilot: v.id}
		for _, run := range v.runs {
			d.Moves, r.moving = append(d.Moves, run.job.id), append(r.moving, run)
		}
		dismissals = append(dismissals, d)
		for len(open) > 0 && open[len(open)-1].room.cores == 0 {
			open = open[:len(open)-1]
		}
	}
	return dismissals
}

// vacancies lists r's pilots that wait for work, the emptiest first. Of equals, the one
// whose work ends last comes last, so that the job that ends the night is not held up.
func (p *preempter) vacancies(r *region) (open []*vacancy) {
	for _, o := range r.offers {
		for _, pl := range o.pilots {
			v := &vacancy{pilot: pl, room: pl.free}
			v.room.time, v.room.life = p.timeLeft(pl), p.life(pl.shape)
			for _, run := range pl.runs {
				v.left = max(v.left, run.started+float64(run.job.length)-p.now, float64(run.job.length)/8)
			}
			open = append(open, v)
		}
	}
	slices.SortFunc(open, func(a, b *vacancy) int {
		return cmp.Or(cmp.Compare(a.machine.Cores-a.free.cores, b.machine.Cores-b.free.cores),
			cmp.Compare(b.machine.Cores, a.machine.Cores), cmp.Compare(a.left, b.left), cmp.Compare(a.id, b.id))
	})
	return open
}

// lodge sets room aside for every one of runs, among the last of hosts, or else for none.
func lodge(runs []*run, hosts []*vacancy) bool {
	hosts = hosts[max(len(hosts)-hostsTried-len(runs), 0):]
	taken := make([]*vacancy, 0, len(runs))
	for _, run := range runs {
		j := run.job
		for _, h := range slices.Backward(hosts) {
			// A job that is fed over the link would have to win its share of it again.
			if run.movable && j.streamed == nil && j.need.fits(h.room) && j.class.fits(h.shape) && (h.only == nil || h.only == j.task.user) {
				h.admit(j, 1)
				taken = append(taken, h)
				break
			}
		}
		if len(taken) == 0 || runs[len(taken)-1] != run {
			for i, h := range taken {
				h.admit(runs[i].job, -1)
			}
			return false
		}
	}
	return true
}

func (v *vacancy) admit(j *job, times int) {
	v.guests += times
	v.room.cores -= times * j.need.cores
	v.room.memory -= int64(times) * j.need.memory
	v.room.disk -= int64(times) * j.need.disk
}
