package virtual

import (
	"cmp"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule"
)

func (j *job) steps() uint32 { return uint32(max(j.StepCount(), 1)) }

func (u *unit) whole() bool { return u.id.Piece == 0 && u.end == u.steps() }

func (u *unit) merge() bool { return u.id.Piece == u.steps() }

// split ends u at a step, and returns the rest as a unit that waits.
func (u *unit) split(at uint32) *unit {
	rest := &unit{job: u.job, id: u.id, end: u.end, waiting: true, past: u.past}
	rest.id.Piece, u.end, u.units = at, at, append(u.units, rest)
	return rest
}

// cut returns the unit that a binding names, which it may have to cut out of a larger one.
func (w *world) cut(b schedule.Binding) *unit {
	units := w.unitsOf(b.ID.JobID)
	u := units[slices.IndexFunc(units, func(u *unit) bool {
		return u.waiting && u.id.Piece <= b.ID.Piece && (b.ID.Piece < u.end || u.id.Piece == b.ID.Piece) && b.End <= u.end
	})]
	if u.id.Piece < b.ID.Piece {
		u = u.split(b.ID.Piece)
	}
	if b.End < u.end {
		u.split(b.End)
	}
	if !u.whole() {
		u.home = cmp.Or(u.home, w.living[b.Pilot].region)
	}
	return u
}

// observe reports a's progress now and then.
func (w *world) observe(a *attempt) {
	w.after(max(w.lease/3, w.step*stepsPerJob/10), func() {
		if a.state == over {
			return
		}
		if a.job.twin != nil {
			w.observe(a)
			return
		}
		reached := a.reached(w.now)
		usage := schedule.Usage{Computed: a.computedS(reached), Fetched: int64(a.fetched), Waited: a.waited(w.now)}
		if a.job.Divisible() {
			step := a.steps.at(reached)
			usage.Next = uint32(step)
			for _, done := range a.steps[min(a.steps.at(a.from), step):step] {
				usage.Read += done.Length
			}
		} else {
			usage.Read = int64(w.dataBytes(a.job.job) * (reached - a.from) / max(a.job.ComputeS, 1e-9))
		}
		usage.Unsaved = (reached - max(a.from, a.stored)) / a.pace
		w.sched.Observe(a.id, usage)
		if a.movable = a.job.Checkpoints && !a.job.Divisible() && w.hasSaved(a, usage.Computed); a.movable {
			w.sched.SetMovable(a.id, a.waited(w.now))
		}
		if reached > a.from {
			w.selections.teach(&w.tasks[a.id.Task])
		}
		w.observe(a)
	})
}

// shareOf is a unit's part of its job, as the sizes of their inputs have it.
func (w *world) shareOf(u *unit) float64 {
	var own, all float64
	for i, id := range u.inputs {
		size := float64(w.files[id].size) + 1
		own += size * float64(max(0, min(int(u.end), (i+1)*u.Slices)-max(int(u.id.Piece), i*u.Slices)))
		all += size * float64(u.Slices)
	}
	return own / all
}

// restart has a job run again from its first step, since its merge could not get the parts.
func (w *world) restart(a *attempt) {
	if a.state == over {
		return
	}
	w.leave(a, api.Cause_CAUSE_GRID)
	u := a.job
	u.id.Piece, u.savedIn, u.home, u.stepsDone = 0, "", nil, 0
}

// trim has an attempt give up steps that it has not started, unless it has ended meanwhile.
func (w *world) trim(t schedule.Trim) {
	a := w.attempts[t.ID]
	if a == nil {
		return
	}
	u, end := a.job, min(max(t.End, uint32(a.steps.at(a.reached(w.now)))+1), a.job.end)
	var rest *unit
	if end < u.end {
		w.trims++
		rest, u.home, a.goal = u.split(end), cmp.Or(u.home, a.pilot.region), a.steps.begin(int(end))
		if a.state == computing {
			w.advance(a)
		}
	}
	w.after(w.Latency/2, func() {
		w.sched.Trimmed(t.ID, end)
		if rest != nil {
			w.after(w.Latency/2, func() {
				if rest.waiting { // or a handout has committed the job
					w.sched.Offer(w.spec(rest))
				}
			})
		}
	})
}

// sendPart has bytes of steps' outputs cross two regions' links, and returns when they will have.
func (w *world) sendPart(bytes int64, from, to *region) float64 {
	if from == to || w.cutOff(to) { // a part that cannot go home stays where it was made
		return w.now
	}
	return w.cross(bytes, from, to)
}

func (w *world) cross(bytes int64, from, to *region) float64 {
	from.outbound = max(from.outbound, w.now) + float64(bytes)/from.rate
	to.parts += float64(bytes)
	w.countPart(float64(bytes))
	return max(from.outbound, w.now+to.parts/to.rate)
}

func (w *world) countPart(bytes float64) {
	w.partBytes, w.meter.Parts = w.partBytes+bytes, w.meter.Parts+bytes
}

// storePart sends a finished piece's outputs to its job's home. After the last, the merge waits.
func (w *world) storePart(a *attempt) {
	u := a.job
	steps := int(u.end - u.id.Piece)
	w.carryPart(a, int64(steps)*w.StepOutput(u.Job), func() {
		if !(referee{w}).ends(a, true) {
			return
		}
		w.selections.teach(&w.tasks[a.id.Task])
		usage := w.usage(a)
		usage.Part, usage.PartLeft = int64(steps)*w.StepOutput(u.Job), a.pilot.region != u.home
		w.sched.End(a.id, usage)
		u.stepsDone += steps
		if u.stepsDone == u.StepCount() {
			merge := &unit{job: u.job, id: schedule.AttemptID{JobID: u.id.JobID, Attempt: 1}, end: u.steps(), waiting: true, savedIn: u.home.name}
			merge.id.Piece, u.units = merge.end, []*unit{merge}
			w.sched.Offer(w.spec(merge))
		}
	})
}

// gather returns how long u waits for its job's parts, if it is a merge in r.
func (w *world) gather(u *unit, r *region) float64 {
	if !u.merge() || w.extended { // see recover
		return 0
	}
	return w.sendPart(int64(u.StepCount())*w.StepOutput(u.Job), u.home, r) - w.now
}
