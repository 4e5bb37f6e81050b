package virtual

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/control/retry"
	"example.org/tess/internal/control/schedule"
)

type task struct {
	scenario.Task
	spec   schedule.Task
	left   int
	endedS float64
	open   bool
	// Its jobs that ran uncut, and for how long.
	finished int
	ranS     float64
}

type job struct {
	*scenario.Job
	inputs    []int32
	units     []*unit
	home      *region // where its parts are kept
	stepsDone int     // in parts
	data      float64 // see dataBytes
	row       steps   // see stepsOf
	stockedIn string
	imaged    bool     // its checkpoints are images of its memory
	savedOn   string   // the class of machine that made the last
	lastLoss  *float64 // see Losses
	crashed   [scenario.MostCrashes]bool
}

// A unit is a whole job, a piece of it, or its merge.
type unit struct {
	*job
	id       schedule.AttemptID // of the newest attempt, or of the next if it waits
	end      uint32
	waiting  bool
	past     retry.Ledger
	saved    float64 // seconds of the job's compute that are behind its checkpoint
	savedLag float64 // how much longer than that they took
	savedIn  string
	live     []*attempt // as the log has it
	launches int
	awayIn   string // the region that was cut off with its last attempt
	twin     *twin
}

type pilot struct {
	scenario.Pilot
	region      *region
	site        *site
	reclaimable bool
	running     bool    // its process, though it may not be heard
	cuts        int     // silences under way that outlast its lease
	backlog     float64 // bytes of inputs that it is copying
	uploads     []*attempt
	shelf       shelf
	software    map[scenario.Label]bool // by user
	id          uint64                  // its incarnation; 0 while it is down
	frozen      bool                    // it computes nothing
	epoch       int                     // counts its stops, so that the end of an older pause does nothing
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
	fetched  float64 // from caches

	bound, stalledS float64
	began           float64 // when it first computed
	pace            float64 // seconds of compute in a second
	fullPace        float64 // that, if it shares no GPU
	lag             float64 // how much longer than its compute that has taken
	movable, racer  bool
	kept            bool     // it has finished on an island
	reads           []read   // that it has yet to finish
	awaits          *replica // which lacks some of the first
	flow            *flow    // of the first, or of its output
	keeps           bool     // the blocks that it streams
	copies          []*kept  // that its program has
	loads           []load   // that it has yet to begin
	loading, saving *flow
	imaging
	stored float64 // the compute behind the newest checkpoint that it has stored, if the scenario is itemised
}

type state int

const (
	starting state = iota
	stalled        // for a link
	reading        // from a cache
	computing
	over
)

func (w *world) loadWork() {
	w.jobs = make([]job, len(w.Jobs))
	for i, t := range w.Tasks() {
		first := &w.Jobs[t.Jobs[0]]
		spec := schedule.Task{
			ID: uint64(i), User: string(t.User), Jobs: uint32(len(t.Jobs)), Needs: needs(first),
			Submitted: t.SubmitS, Delivered: first.Deliver, Saving: schedule.Saving{ByStep: true},
		}
		for _, at := range t.Jobs {
			src := &w.Jobs[at]
			j := &w.jobs[at]
			*j = job{Job: src, inputs: make([]int32, 0, len(src.Inputs))}
			if j.imaged = w.autoSaves(src) && src.GPUs == 0; j.imaged {
				j.Job = new(*src)
				j.Checkpoints = true
			}
			if w.autoSaves(src) {
				spec.Saving.Images, spec.Saving.Every = true, api.MostImageLeases*60*w.second()
			}
			for _, name := range src.Inputs {
				j.inputs = append(j.inputs, w.archive.Index(name))
			}
			spec.Streams, spec.Saving.ByStep = spec.Streams || src.Streams(), spec.Saving.ByStep && !src.Checkpoints
			spec.Needs.Resources = spec.Needs.Min(needs(src).Resources)
			if src.Tag != scenario.TagParked {
				w.left++
			}
		}
		w.tasks = append(w.tasks, task{Task: t, spec: spec, left: len(t.Jobs)})
		w.at(t.SubmitS, func() {
			w.tasks[i].open = true
			w.sched.OpenTask(spec)
			w.selections.name(&w.tasks[i])
		})
	}
	sites := map[string]scenario.Site{}
	for _, s := range w.Sites {
		sites[s.Name] = s
	}
	w.pilots = map[string]*pilot{}
	keep := float64(w.KeepBytesPerSlot())
	for _, p := range w.Pilots {
		site := sites[p.Site]
		w.pilots[p.Name] = &pilot{Pilot: p, region: w.byName[site.Region], site: w.sites[p.Site], reclaimable: site.Reclaimable(), shelf: shelf{room: keep * float64(p.Slots)}}
	}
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

// spec is all that the scheduler is told of a unit.
func (w *world) spec(u *unit) schedule.Job {
	spec := schedule.Job{
		ID: u.id, Needs: needs(u.Job), Estimate: u.EstimateS, Saves: u.Saves() && !u.imaged, Resume: u.savedIn, Done: u.saved + u.savedLag,
		End: u.end, Steps: u.steps(), Next: u.id.Piece, CutFrom: u.id.Piece + 1, Share: 1, Region: u.awayIn,
	}
	if spec.Untried = u.launches == 0 && u.saved == 0 && u.whole(); spec.Untried {
		spec.Region = u.stockedIn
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
		spec.Next, spec.Done = max(spec.Next, uint32(steps.at(u.saved))), max(u.saved+u.savedLag-begin, 0)
		if spec.Share = (steps.begin(int(u.end)) - begin) / max(u.ComputeS, 1e-9); w.extended { // which would give away its files' costs
			spec.Share = w.shareOf(u)
		}
	}
	if u.past.Steer(&spec); !w.extended {
		spec.Lost = nil
	}
	return spec
}

func (w *world) launch(j *unit, b schedule.Binding) *attempt {
	p := w.living[b.Pilot]
	j.waiting, j.awayIn = false, ""
	j.launches++
	a := &attempt{job: j, id: b.ID, pilot: p, from: j.saved, goal: j.ComputeS, since: w.now, bound: w.now, keeps: w.sched.KeepsBlocks(b.ID)}
	if j.Divisible() {
		a.steps = w.stepsOf(j.job)
		a.from, a.goal = max(a.from, a.steps.begin(int(b.ID.Piece))), a.steps.begin(int(j.end))
	}
	a.done, a.until, a.pace = a.from, a.from, w.startingPace(a)
	a.fullPace = a.pace
	w.bindings++
	w.attempts[a.id], j.live = a, append(j.live, a)
	if j.twin != nil {
		delete(w.attempts, a.id)
	}
	p.attempts = append(p.attempts, a)
	w.cores[starting] += j.Cores
	if p.id != b.Pilot { // it has died, which the leader has yet to learn
		w.become(a, over)
		return a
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
	if w.extended {
		wait, goesOn := w.prepare(a)
		if start += wait; !goesOn {
			w.after(start, func() { w.restart(a) })
			return a
		}
	}
	if !j.Divisible() || j.merge() {
		start += w.StartS
	}
	if w.Itemised() && j.Checkpoints && !j.Divisible() && j.Commits() {
		w.after(start, func() { w.keepSaving(a) })
	}
	if j.Divisible() || w.extended {
		w.after(start, func() { w.observe(a) })
	}
	w.after(start, func() { w.advance(a) })
	if j.Checkpoints && !j.Divisible() && !w.extended { // where observe sees to it
		w.after(start+w.CheckpointIntervalS+w.lease/6, func() {
			if a.movable = a.state != over; a.movable {
				w.sched.SetMovable(a.id, 0)
			}
		})
	}
	return a
}

// prepare readies an attempt of an extended scenario, and returns how long that takes. A merge whose parts are lost does not go on.
func (w *world) prepare(a *attempt) (wait float64, goesOn bool) {
	j, lost := a.job, false
	if j.imaged {
		w.resumeImage(a)
	}
	if j.Divisible() {
		wait, lost = w.recover(a)
	}
	if lost && j.merge() {
		return wait, false
	} else if lost {
		j.saved, j.savedLag, j.savedIn = 0, 0, ""
		a.from = a.steps.begin(int(j.id.Piece))
		a.done, a.until = a.from, a.from
		a.pace = w.startingPace(a) // it has more steps to start
		a.fullPace = a.pace
	}
	if j.GPUs > 0 {
		w.repace(a.pilot)
	}
	a.reads = w.planReads(a)
	w.listLoads(a)
	return wait, true
}

// leaveS is the time that a job takes to save and exit, and again to resume. A notice is meant to allow for it.
func (w *world) leaveS() float64 { return w.NoticeS }

// preempt has an attempt save and leave, unless it has ended meanwhile.
func (w *world) preempt(p *pilot, id schedule.AttemptID) {
	at := slices.IndexFunc(p.attempts, func(a *attempt) bool { return a.id == id })
	if at < 0 || p.attempts[at].state == over {
		return
	}
	w.leave(p.attempts[at], api.Cause_CAUSE_STOPPED)
}

// leave ends an attempt early, on a pilot that lives on.
func (w *world) leave(a *attempt, cause api.Cause) {
	a.pilot.attempts = slices.DeleteFunc(a.pilot.attempts, func(o *attempt) bool { return o == a })
	w.interrupt(a, cause)
	w.after(w.Latency, func() { w.retry(a, cause) })
}

// become settles a's time in its old state.
func (w *world) become(a *attempt, s state) {
	switch a.state {
	case computing:
		ran := min((w.now-a.since)*a.pace, a.until-a.done)
		if early := min(ran, w.ScoredFromS+w.Bounds.FinishS/2-(w.now-ran)); early > 0 && w.now >= w.ScoredFromS {
			w.userWork[string(a.job.User)] += early * float64(a.job.Cores)
		}
		a.done, a.lag = a.reached(w.now), a.lag+ran*(1/a.pace-1)
	case stalled, reading:
		a.stalledS += w.now - a.since
	}
	if s == over {
		w.dropReads(a)
	}
	if s == over && a.state != over {
		a.loading.cancel()
		a.saving.cancel()
		w.saveSteps(a)
		delete(w.attempts, a.id)
		w.charge(string(a.job.User), (w.now-a.bound)*float64(a.job.Cores))
		if a.job.GPUs > 0 {
			w.after(0, func() { w.repace(a.pilot) })
		}
	}
	w.cores[a.state] -= a.job.Cores
	w.cores[s] += a.job.Cores
	a.state, a.since = s, w.now
	a.wakes++
}

// reached is how much of its job's compute is behind a.
func (a *attempt) reached(now float64) float64 {
	if a.state != computing {
		return a.done
	}
	return min(a.done+now*a.pace-a.since*a.pace, a.until)
}

// waited is how long a has waited for its inputs.
func (a *attempt) waited(now float64) float64 {
	if a.state == stalled || a.state == reading {
		return a.stalledS + now - a.since
	}
	return a.stalledS
}

// computedS is how long a has taken to get so far, without its waits.
func (a *attempt) computedS(reached float64) float64 {
	return reached - a.from + a.lag + (reached-a.done)*(1/a.pace-1)
}

// nextCrash returns the first crash that lies ahead of a, and the compute at which it comes.
func (a *attempt) nextCrash() (which int, at float64) {
	for i, share := range a.job.Crashes {
		if at := share * a.job.ComputeS; !a.job.crashed[i] && at >= a.from && at < a.goal {
			return i, at
		}
	}
	return -1, math.Inf(1)
}

// advance lets a compute as far as its data allows.
func (w *world) advance(a *attempt) {
	if a.state == over {
		return
	}
	if a.pilot.frozen {
		w.become(a, starting)
		return
	}
	if !w.fetchLoads(a) {
		w.become(a, reading)
		return
	}
	w.become(a, computing)
	crash, crashAt := a.nextCrash()
	switch {
	case a.done >= crashAt:
		a.job.crashed[crash] = true
		w.meter.Crashes++
		w.leave(a, api.Cause_CAUSE_PROGRAM)
		return
	case a.done >= a.goal:
		w.finish(a)
		return
	case w.extended:
		a.until = min(w.feed(a), a.goal, crashAt)
	default:
		a.until = min(w.readHeld(a), a.goal)
	}
	if a.until <= a.done {
		if a.until = a.done; a.flow != nil {
			w.become(a, reading)
		} else {
			w.become(a, stalled)
		}
		return
	}
	wakes := a.wakes
	a.began = cmp.Or(a.began, w.now)
	w.after((a.until-a.done)/a.pace, func() {
		if a.wakes == wakes {
			a.since = math.Inf(-1)
			w.advance(a)
		}
	})
}

// finish sends a's output over the link, and then reports it.
func (w *world) finish(a *attempt) {
	w.become(a, over)
	w.noteStay(a, api.Cause_CAUSE_UNSPECIFIED, 0)
	j, p, r := a.job, a.pilot, a.pilot.region
	p.attempts = slices.DeleteFunc(p.attempts, func(o *attempt) bool { return o == a })
	if j.twin != nil {
		j.twin.island.ended(a, api.Cause_CAUSE_UNSPECIFIED)
		return
	}
	w.sched.Release(a.id)
	switch {
	case !j.whole() && !j.merge():
		w.storePart(a)
	case w.extended && j.Commits():
		p.uploads = append(p.uploads, a)
		w.sched.Storing(a.id, w.Output(j.Job))
		w.upload(a)
	case w.extended:
		w.after(w.Latency, func() { w.report(a) })
	default:
		r.outbound = max(r.outbound, w.now) + float64(w.OutputBytes)/r.rate
		w.at(r.outbound+w.Latency, func() { w.report(a) })
	}
}

// report commits a finished job, or counts a try.
func (w *world) report(a *attempt) {
	if a.job.Tag == scenario.TagFails {
		w.retry(a, api.Cause_CAUSE_PROGRAM)
		return
	}
	if !(referee{w}).ends(a, true) {
		return
	}
	usage, t := w.usage(a), &w.tasks[a.id.Task]
	usage.Output = w.Output(a.job.Job)
	w.sched.End(a.id, usage)
	if a.job.whole() {
		t.finished, t.ranS = t.finished+1, t.ranS+a.from+a.job.savedLag+usage.Computed
	}
	w.selections.teach(t)
	w.commit(a.job.job, a.pilot.region)
	w.noteCommit(a)
	w.end(a.job)
}

// usage is what a finished attempt reports.
func (w *world) usage(a *attempt) *schedule.Usage {
	j := a.job
	usage := &schedule.Usage{Computed: a.goal - a.from + a.lag, Missed: int64(a.missed), Fetched: int64(a.fetched), Waited: a.stalledS}
	if j.Divisible() {
		for _, step := range a.steps[j.id.Piece:j.end] {
			usage.Read += step.Length
		}
		return usage
	}
	if usage.Read = int64(w.dataBytes(j.job)); w.extended {
		usage.Read = int64(float64(usage.Read) * (1 - a.from/max(j.ComputeS, 1e-9)))
	}
	return usage
}

func (w *world) end(j *unit) {
	j.units, j.row = []*unit{}, nil
	w.left--
	t := &w.tasks[j.id.Task]
	if t.left--; t.left == 0 {
		t.open = false
		w.sched.CloseTask(j.id.Task)
		w.taskEnded(t)
	}
}

// retry is the leader's learning that an attempt has ended unfinished.
func (w *world) retry(a *attempt, cause api.Cause) {
	if t := a.job.twin; t != nil {
		t.island.ended(a, cause)
		return
	}
	w.sched.End(a.id, nil)
	if !(referee{w}).ends(a, false) {
		return
	}
	if j := a.job; w.judge(a, cause) {
		j.id.Attempt++
		j.waiting = true
		w.sched.Offer(w.spec(j))
	} else {
		w.end(j)
	}
}
