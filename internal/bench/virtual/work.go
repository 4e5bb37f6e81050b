package virtual

import (
	"math"
	"slices"

	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/control/schedule"
)

const tries = 3

type task struct {
	scenario.Task
	spec   schedule.Task
	left   int
	endedS float64
}

type job struct {
	*scenario.Job
	inputs    []int32
	units     []*unit
	home      *region // where its parts are kept
	stepsDone int     // in parts
}

// A unit is a whole job, a piece of it, or its merge.
type unit struct {
	*job
	id                 schedule.AttemptID // of the newest attempt, or of the next if it waits
	end                uint32
	waiting            bool
	failed             []schedule.Place
	saved              float64 // seconds of the job's compute that are behind its checkpoint
	savedIn            string
	earlier, preempted int // attempts
}

type pilot struct {
	scenario.Pilot
	region      *region
	reclaimable bool
	id          uint64 // its incarnation; 0 while it is down
	frozen      bool   // it computes nothing
	epoch       int    // counts its stops, so that the end of an older pause does nothing
	attempts    []*attempt
}

type attempt struct {
	job      *unit
	id       schedule.AttemptID
	pilot    *pilot
	steps    steps // if the job is divisible
	state    state
	since    float64 // in that state
	from     float64 // seconds of compute behind it when it started
	done     float64 // and as of since
	goal     float64 // and at its end
	until    float64 // how far it can get without reading more
	fetching int     // the next input to fetch, if it does not stream
	wakes    int     // counts timers, so that an older one does nothing
	missed   float64
}

type state int

const (
	starting state = iota
	stalled
	computing
	over
)

func (w *world) loadWork() {
	index := w.FileIndex()
	w.jobs = make([]job, len(w.Jobs))
	for i, t := range w.Tasks() {
		first := &w.Jobs[t.Jobs[0]]
		spec := schedule.Task{
			ID: uint64(i), User: string(t.User), Jobs: uint32(len(t.Jobs)), Needs: needs(first),
			Submitted: t.SubmitS, Saving: schedule.Saving{ByStep: true},
		}
		for _, at := range t.Jobs {
			src := &w.Jobs[at]
			j := &w.jobs[at]
			*j = job{Job: src, inputs: make([]int32, 0, len(src.Inputs))}
			for _, name := range src.Inputs {
				j.inputs = append(j.inputs, int32(index[name]))
			}
			spec.Streams, spec.Saving.ByStep = spec.Streams || src.Streams(), spec.Saving.ByStep && !src.Checkpoints
			spec.Needs.Cores, spec.Needs.Memory = min(spec.Needs.Cores, src.Cores), min(spec.Needs.Memory, src.MemoryMB<<20)
			if src.Tag != scenario.TagParked {
				w.left++
			}
		}
		w.tasks = append(w.tasks, task{Task: t, spec: spec, left: len(t.Jobs)})
		w.at(t.SubmitS, func() { w.sched.OpenTask(spec) })
	}
	sites := map[string]scenario.Site{}
	for _, s := range w.Sites {
		sites[s.Name] = s
	}
	w.pilots = map[string]*pilot{}
	for _, p := range w.Pilots {
		site := sites[p.Site]
		w.pilots[p.Name] = &pilot{Pilot: p, region: w.byName[site.Region], reclaimable: site.Reclaimable()}
	}
}

func needs(j *scenario.Job) schedule.Needs {
	return schedule.Needs{Resources: schedule.Resources{Cores: j.Cores, Memory: j.MemoryMB << 20}}
}

// unitsOf returns those of a task's job.
func (w *world) unitsOf(id schedule.JobID) []*unit {
	j := &w.jobs[w.tasks[id.Task].Jobs[id.Job]]
	if j.units == nil {
		id.Piece = 0
		j.units = []*unit{{job: j, id: schedule.AttemptID{JobID: id, Attempt: 1}, end: j.steps(), waiting: true}}
	}
	return j.units
}

// Waiting implements schedule.Source.
func (w *world) Waiting(task uint64, from, to uint32) (jobs []schedule.Job) {
	for n := from; n < to; n++ {
		for _, u := range w.unitsOf(schedule.JobID{Task: task, Job: n}) {
			if u.waiting {
				jobs = append(jobs, w.spec(u))
			}
		}
	}
	return jobs
}

// Origin implements schedule.Source.
func (w *world) Origin(file uint64) string { return w.Files[file].Origin }

// spec is all that the scheduler is told of a unit.
func (w *world) spec(u *unit) schedule.Job {
	spec := schedule.Job{
		ID: u.id, Needs: needs(u.Job), Estimate: u.EstimateS, Saves: u.Saves(), Resume: u.savedIn, Done: u.saved, Avoid: u.failed,
		Interrupted: u.earlier, Preempted: u.preempted, End: u.end, Steps: u.steps(), Next: u.id.Piece, CutFrom: u.id.Piece + 1, Share: 1,
	}
	for i, f := range u.inputs {
		in := schedule.Input{File: uint64(f), Size: w.files[f].size, End: 1}
		if u.Divisible() {
			in.First, in.End = uint32(i*u.Slices), uint32((i+1)*u.Slices)
		}
		if in.First < u.end && in.End > u.id.Piece {
			spec.Inputs = append(spec.Inputs, in)
		}
	}
	if u.Divisible() && (u.saved > 0 || !u.whole()) {
		steps := w.stepsOf(u.job)
		begin := steps.begin(int(u.id.Piece))
		spec.Next, spec.Done = max(spec.Next, uint32(steps.at(u.saved))), max(u.saved-begin, 0)
		spec.Share = (steps.begin(int(u.end)) - begin) / max(u.ComputeS, 1e-9)
	}
	return spec
}

func (w *world) bind(b schedule.Binding) {
	j, p := w.cut(b), w.living[b.Pilot]
	j.waiting = false
	a := &attempt{job: j, id: b.ID, pilot: p, from: j.saved, goal: j.ComputeS, since: w.now}
	if j.Divisible() {
		a.steps = w.stepsOf(j.job)
		a.from, a.goal = max(a.from, a.steps.begin(int(b.ID.Piece))), a.steps.begin(int(j.end))
	}
	a.done = a.from
	w.bindings++
	w.attempts[a.id] = a
	p.attempts = append(p.attempts, a)
	w.cores[starting] += j.Cores
	if p.id != b.Pilot { // it has died, which the leader has yet to learn
		w.become(a, over)
		return
	}
	start := w.Latency
	for _, id := range b.Preempts {
		start = w.Latency + w.leaveS()
		w.after(start, func() { w.preempt(p, id) })
	}
	if j.saved > 0 {
		start += w.leaveS()
	}
	if !j.whole() {
		start += w.pieceStartS + w.gather(j, p.region)
	}
	if j.Divisible() {
		w.after(start, func() { w.observe(a) })
	}
	w.after(start, func() { w.advance(a) })
	if j.Checkpoints && !j.Divisible() {
		w.after(start+w.CheckpointIntervalS+w.lease/6, func() {
			if a.state != over {
				w.sched.SetMovable(a.id, 0)
			}
		})
	}
}

// leaveS is the time that a job takes to save and exit, and again to resume. A notice is meant to allow for it.
func (w *world) leaveS() float64 { return w.NoticeS }

// preempt has an attempt save and leave, unless it has ended meanwhile.
func (w *world) preempt(p *pilot, id schedule.AttemptID) {
	at := slices.IndexFunc(p.attempts, func(a *attempt) bool { return a.id == id })
	if at < 0 || p.attempts[at].state == over {
		return
	}
	a := p.attempts[at]
	p.attempts = slices.Delete(p.attempts, at, at+1)
	w.interrupt(a, true)
	w.after(w.Latency, func() {
		w.sched.End(id, nil)
		a.job.preempted++
		w.requeue(a.job)
	})
}

// become settles a's time in its old state.
func (w *world) become(a *attempt, s state) {
	if a.state == computing {
		ran := min(w.now-a.since, a.until-a.done)
		if early := min(ran, w.Bounds.FinishS/2-(w.now-ran)); early > 0 {
			w.userWork[string(a.job.User)] += early * float64(a.job.Cores)
		}
		a.done = min(a.done+w.now-a.since, a.until)
	}
	w.cores[a.state] -= a.job.Cores
	w.cores[s] += a.job.Cores
	a.state, a.since = s, w.now
	a.wakes++
	if s == over {
		delete(w.attempts, a.id)
	}
}

// advance lets a compute as far as the data in its region allows.
func (w *world) advance(a *attempt) {
	if a.state == over {
		return
	}
	if a.pilot.frozen {
		w.become(a, starting)
		return
	}
	w.become(a, computing)
	if a.done >= a.goal {
		w.finish(a)
		return
	}
	a.until = min(w.read(a), a.goal)
	if a.until <= a.done {
		a.until = a.done
		w.become(a, stalled)
		return
	}
	wakes := a.wakes
	w.after(a.until-a.done, func() {
		if a.wakes == wakes {
			a.since = math.Inf(-1)
			w.advance(a)
		}
	})
}

// read returns how far a can compute. If that is no further, a waits for the first file that it lacks.
func (w *world) read(a *attempt) float64 {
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
			if c := r.touch(j.inputs[a.fetching]); c.parts != schedule.Whole && w.files[c.file].size > 0 {
				a.missed += w.ask(r, c, schedule.Whole)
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
				if c := r.touch(id); parts&^c.parts != 0 {
					if step == current {
						a.missed += w.ask(r, c, parts)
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

// finish sends a's output over the link, and then commits it or counts a try.
func (w *world) finish(a *attempt) {
	w.become(a, over)
	j, p := a.job, a.pilot
	p.attempts = slices.DeleteFunc(p.attempts, func(o *attempt) bool { return o == a })
	w.sched.Release(a.id)
	r := p.region
	if !j.whole() && !j.merge() {
		w.storePart(a)
		return
	}
	r.outbound = max(r.outbound, w.now) + float64(w.OutputBytes)/r.rate
	w.at(r.outbound+w.Latency, func() {
		if j.Tag == scenario.TagFails {
			w.sched.End(a.id, nil)
			if j.failed = append(j.failed, p.place()); len(j.failed) < tries {
				w.requeue(j)
				return
			}
		} else {
			w.sched.End(a.id, w.usage(a))
			w.commit(j.job, r)
		}
		w.end(j)
	})
}

// usage is what a finished attempt reports.
func (w *world) usage(a *attempt) *schedule.Usage {
	j := a.job
	usage := &schedule.Usage{Computed: a.goal - a.from, Missed: int64(a.missed)}
	if j.Divisible() {
		for _, step := range a.steps[j.id.Piece:j.end] {
			usage.Read += step.Length
		}
		return usage
	}
	for _, id := range j.inputs {
		_, length := j.Span(w.files[id].size)
		usage.Read += length
	}
	return usage
}

func (w *world) end(j *unit) {
	j.units = []*unit{}
	w.left--
	t := &w.tasks[j.id.Task]
	if t.left--; t.left == 0 {
		w.sched.CloseTask(j.id.Task)
		w.taskEnded(t)
	}
}

func (w *world) requeue(j *unit) {
	j.earlier++
	j.id.Attempt++
	j.waiting = true
	w.sched.Offer(w.spec(j))
}
