package virtual

import (
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/spent"
	"example.org/tess/internal/control/schedule"
)

// This file fills the sheet of Options.Table. It only looks, so a night is the same with and without it.

// mostSurveyed is about how many jobs a census looks at. Beyond that, each stands for several.
const mostSurveyed = 20_000

// surveyed is how things stood at the last census.
type surveyed struct {
	at   float64
	busy map[*region]float64
}

// survey counts every slot as having done, since the last census, what it does now.
func (w *world) survey() {
	if w.sheet == nil || w.now < w.surveyed.at+w.sheet.StepS() {
		return
	}
	last, during := w.surveyed, scenario.Span{From: w.surveyed.at, To: w.now}
	w.surveyed = surveyed{w.now, map[*region]float64{}}
	onLink := map[*replica]bool{}
	for _, r := range w.regions {
		w.surveyed.busy[r] = r.busy
		for _, t := range r.demand {
			onLink[r.copyOf(t.file)] = true
		}
	}
	miss := func(name string) spent.Use {
		r := w.byName[name]
		return spent.Miss((r.busy-last.busy[r])/(w.now-last.at), w.cutOff(r))
	}
	var census spent.Census
	slots := map[spent.Use]int{}
	for _, listed := range w.Pilots {
		p := w.pilots[listed.Name]
		if p.id == 0 || p.frozen {
			continue
		}
		free := spent.RoomOf(p.Pilot, p.reclaimable)
		for _, a := range p.attempts {
			use := [over + 1]spent.Use{starting: spent.Starting, reading: spent.Cache, computing: spent.Computing, over: spent.Starting}[a.state]
			if r := p.region; a.state == stalled && (a.awaits == nil || onLink[a.awaits] || w.cutOff(r)) {
				use = miss(r.name)
			} else if a.state == stalled {
				use = spent.Origin
			}
			free = free.Take(1, w.room(a.job.Job))
			slots[use] += a.job.Cores
		}
		census.Free(p.region.name, free)
	}
	for use, n := range slots {
		w.sheet.Spend(use, float64(n), during)
	}
	w.surveyQueue(&census)
	w.sheet.Idle(&census, miss, during)
}

func (w *world) room(j *scenario.Job) spent.Room {
	if w.AsReplayed {
		return spent.Needs(j, 60*w.lease)
	}
	return spent.Needs(j, 12*w.CheckpointIntervalS)
}

func (w *world) surveyQueue(census *spent.Census) {
	every, seen := 1+w.left/mostSurveyed, 0
	for i := range w.tasks {
		for n := 0; w.tasks[i].open && n < len(w.tasks[i].Jobs); n++ {
			j := &w.jobs[w.tasks[i].Jobs[n]]
			if j.Tag == scenario.TagParked || j.units != nil && !slices.ContainsFunc(j.units, func(u *unit) bool { return u.waiting }) {
				continue
			}
			if seen++; seen%every == 0 {
				census.Queued(every, w.room(j.Job), w.warmIn(j))
			}
		}
	}
}

// warmIn names the regions that hold all that a job reads.
func (w *world) warmIn(j *job) (names []string) {
	for _, r := range w.regions {
		if !slices.ContainsFunc(j.inputs, func(id int32) bool {
			c := r.copyOf(id)
			if c == nil {
				return true
			}
			p := portion{w.archive.Selection(j.Job, &w.Files[id]), schedule.Whole}
			if p.columns == nil {
				p.parts = w.files[id].parts(j.Span(w.files[id].size))
			}
			return w.blocks.lacking(&w.files[id], &c.held, p) > 0
		}) {
			names = append(names, r.name)
		}
	}
	return names
}

// noteStay takes an attempt that has just ended, with a cause if it is unfinished, and how much of its compute is lost.
func (w *world) noteStay(a *attempt, cause api.Cause, lostS float64) {
	if w.sheet == nil {
		return
	}
	stay := spent.Stay{
		Job: a.job.Job, Pilot: a.pilot.Name, Region: a.pilot.region.name, Piece: int(a.id.Piece), BoundS: a.bound, BeganS: a.began, EndS: w.now,
		FromS: a.from, ToS: a.done, ComputedS: a.computedS(a.done), Pace: a.pilot.Pace(), Racer: a.racer,
	}
	if cause != api.Cause_CAUSE_UNSPECIFIED {
		stay.Fault = strings.ToLower(strings.TrimPrefix(cause.String(), "CAUSE_"))
	}
	w.sheet.Stay(stay)
	w.sheet.Discard(float64(a.job.Cores), scenario.Span{From: w.now - lostS/a.pace, To: w.now})
}

func (w *world) noteCommit(a *attempt) {
	if w.sheet != nil {
		w.sheet.Commit(a.job.Job, a.bound, w.now)
	}
}

func (w *world) noteLanding(r *region, file int32, bytes float64) {
	if w.sheet != nil {
		w.sheet.Land(r.name, w.Files[file].Name, bytes, w.now)
	}
}

func (w *world) noteDelivery(from *region, bytes float64) {
	if w.sheet != nil {
		w.sheet.Finish(spent.Deliveries, from.name, bytes, w.now)
	}
}
