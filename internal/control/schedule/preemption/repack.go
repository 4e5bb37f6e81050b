package preemption

import (
	"cmp"
	"slices"

	"example.org/tess/internal/control/schedule/spec"
	"example.org/tess/internal/control/schedule/state"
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
	*state.Pilot
	room   state.Size
	left   float64 // until its last run is expected to end
	guests int
}

// Repack returns the pilots of a region whose jobs all fit in other pilots' free parts. patience says how
// long a pilot may have cores to spare before it is chosen; 0 is for ever, as for one that nobody would replace.
func (p *Preempter) Repack(r *state.Region, patience func(pilot uint64) float64) (dismissals []spec.Dismissal) {
	// Until the last call's jobs have moved, the room that was meant for them still looks free.
	r.Moving = slices.DeleteFunc(r.Moving, func(v *state.Run) bool { return v.Ended })
	if len(r.Moving) > 0 {
		return nil
	}
	for open := p.vacancies(r); len(open) > 1 && len(dismissals) < dismissalsPerCall; {
		v := open[0]
		open = open[1:]
		wait := patience(v.ID)
		if wait == 0 || p.Now-v.SpareSince < wait || v.guests > 0 || len(v.Runs) > 0 && v.left < leastLeft*p.Forecast.Typical() || !p.lodge(v.Runs, open) {
			continue
		}
		d := spec.Dismissal{Pilot: v.ID}
		for _, run := range v.Runs {
			d.Moves, r.Moving = append(d.Moves, run.Job.ID), append(r.Moving, run)
		}
		dismissals = append(dismissals, d)
		for len(open) > 0 && open[len(open)-1].room.Cores == 0 {
			open = open[:len(open)-1]
		}
	}
	return dismissals
}

// vacancies lists r's pilots that wait for work, the emptiest first. Of equals, the one
// whose work ends last comes last, so that the job that ends the night is not held up.
func (p *Preempter) vacancies(r *state.Region) (open []*vacancy) {
	for _, o := range r.Offers {
		for _, pl := range o.Pilots {
			v := &vacancy{Pilot: pl, room: pl.Free}
			v.room.Time, v.room.Life = p.TimeLeft(pl), p.Life(pl.Shape)
			for _, run := range pl.Runs {
				v.left = max(v.left, run.Started+float64(run.Job.Length)-p.Now, float64(run.Job.Length)/8)
			}
			open = append(open, v)
		}
	}
	slices.SortFunc(open, func(a, b *vacancy) int {
		return cmp.Or(cmp.Compare(a.Machine.Cores-a.Free.Cores, b.Machine.Cores-b.Free.Cores),
			cmp.Compare(b.Machine.Cores, a.Machine.Cores), cmp.Compare(a.left, b.left), cmp.Compare(a.ID, b.ID))
	})
	return open
}

// lodge sets room aside for every one of runs, among the last of hosts, or else for none.
func (p *Preempter) lodge(runs []*state.Run, hosts []*vacancy) bool {
	hosts = hosts[max(len(hosts)-hostsTried-len(runs), 0):]
	taken := make([]*vacancy, 0, len(runs))
	for _, run := range runs {
		j := run.Job
		for _, h := range slices.Backward(hosts) {
			// A job that is fed over the link would have to win its share of it again.
			leaves := run.Movable && j.Streamed == nil && run.Rival == nil
			if leaves && j.Need.Fits(h.room) && p.Welcomes(h.Pilot, j) {
				h.admit(j, 1)
				taken = append(taken, h)
				break
			}
		}
		if len(taken) == 0 || runs[len(taken)-1] != run {
			for i, h := range taken {
				h.admit(runs[i].Job, -1)
			}
			return false
		}
	}
	return true
}

func (v *vacancy) admit(j *state.Job, times int) {
	v.guests += times
	v.room.Resources = v.room.Plus(-times, j.Need.Resources)
}
