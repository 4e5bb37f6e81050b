package virtual

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/control/retry"
	"example.org/tess/internal/control/schedule"
)

// Races counts what was done about stragglers.
type Races struct {
	Started int `json:"started"`
	Won     int `json:"won"`      // by the racer
	Yielded int `json:"gave_way"` // to other work
	Moved   int `json:"moved"`
	// LostS is the slot time of the attempts that lost or gave way.
	LostS float64 `json:"lost_slot_s"`
}

// A referee does for races what the dispatcher and the log do.
type referee struct{ *world }

func (r referee) start(races []schedule.Race) {
	for _, race := range races {
		raced := r.attempts[race.Of]
		u := raced.job
		if saved := r.lastSave(raced); saved > raced.from {
			if u.imaged {
				u.savedLag = raced.resumedS - raced.from + (saved-raced.from)*(1/raced.pace-1)
			}
			u.saved, u.savedIn = saved, raced.pilot.region.name
		}
		u.id = race.ID
		r.races.Started++
		r.launch(u, race.Binding).racer = true
	}
}

// remedy carries out the scheduler's remedies.
func (r referee) remedy() {
	all := r.sched.Remedies(r.rival)
	r.start(all.Races)
	for _, id := range all.Moves {
		if a := r.attempts[id]; a != nil {
			r.races.Moved++
			r.after(r.Latency+r.leaveS(), func() { r.preempt(a.pilot, id) })
		}
	}
	for _, id := range all.Stops {
		for _, u := range r.unitsOf(id.JobID) {
			if i := slices.IndexFunc(u.live, func(a *attempt) bool { return a.id == id }); i >= 0 {
				r.races.Yielded++
				r.kill(u.live[i])
				r.retry(u.live[i], api.Cause_CAUSE_OUTRUN)
			}
		}
	}
}

func (r referee) rival(id schedule.AttemptID) (schedule.Job, bool) {
	a := r.attempts[id]
	if a == nil || id.Handout != 0 {
		return schedule.Job{}, false
	}
	spec := r.spec(a.job)
	spec.ID.Attempt++
	if a.job.Divisible() {
		spec.Next = uint32(a.steps.at(r.lastSave(a)))
	}
	return spec, spec.Next < spec.End
}

// lastSave is how much of its job's compute is behind a's newest save.
func (r referee) lastSave(a *attempt) float64 {
	done := a.reached(r.now)
	switch {
	case a.racer:
	case a.job.Divisible():
		return max(a.from, a.steps.begin(a.steps.at(done)))
	case a.job.Checkpoints && a.job.Tag != scenario.TagFails:
		return r.lastCheckpoint(a, done)
	}
	return a.from
}

// forgoesSaves reports whether a would save if it were no racer.
func (a *attempt) forgoesSaves() bool {
	if u := a.job; u.Divisible() {
		return a.racer && a.steps.at(a.from)+1 < int(u.end)
	}
	return a.racer && a.job.Checkpoints && !a.job.imaged
}

// behindImage reports whether a racer has not passed its rival's image, which can still be resumed at that one's site.
// The dispatcher would race the job again from the racer's own image, which the model leaves out.
func (r referee) behindImage(racer, rival *attempt) bool {
	u, site := racer.job, rival.pilot.Site
	if !racer.racer || !u.imaged || u.Divisible() || rival.racer || u.saved == 0 || racer.state == over {
		return false
	}
	used := &api.Usage{WallS: racer.computedS(racer.reached(r.now)), ResumedS: racer.resumedS}
	return !retry.PassesImage(used, &api.Usage{SavedS: u.saved + u.savedLag}) && !r.cutOff(rival.pilot.region) &&
		slices.ContainsFunc(r.Pilots, func(p scenario.Pilot) bool { return p.Site == site && r.pilots[p.Name].id != 0 })
}

// offerLeave has a racer that is alone save and leave once it has taken an image, which is then the job's own.
func (r referee) offerLeave(a *attempt) {
	u := a.job
	if !a.racer || !u.imaged || u.Divisible() {
		return
	}
	r.after(max(a.bound+a.waited(r.now)+r.imageEveryS(a)-r.now, 0)+r.Latency+r.leaveS(), func() {
		if a.state != over && a.job == u && len(u.live) == 1 && a.reached(r.now) > a.from {
			a.racer = false
			r.preempt(a.pilot, a.id)
		}
	})
}

// ends takes the end of a, and reports whether that decides what becomes of its unit: it has finished first, or no other can go on without it.
func (r referee) ends(a *attempt, finished bool) bool {
	u := a.job
	i := slices.Index(u.live, a)
	if i < 0 {
		return false
	}
	u.live = slices.Delete(u.live, i, i+1)
	if !finished && slices.ContainsFunc(u.live, func(other *attempt) bool { return !other.forgoesSaves() && !r.behindImage(other, a) }) {
		r.offerLeave(u.live[0])
		return false
	}
	for _, loser := range u.live {
		r.kill(loser)
		r.sched.End(loser.id, nil)
	}
	if u.live = nil; a.racer && finished {
		r.races.Won++
	}
	return true
}

// kill stops a on its pilot, whether it computes or uploads.
func (r referee) kill(a *attempt) {
	p, is := a.pilot, func(o *attempt) bool { return o == a }
	r.races.LostS += (r.now - a.bound) * float64(a.job.Cores)
	r.interrupt(a, api.Cause_CAUSE_OUTRUN)
	p.attempts = slices.DeleteFunc(p.attempts, is)
	if p.uploads = slices.DeleteFunc(p.uploads, is); len(p.uploads) > 0 {
		r.upload(p.uploads[0])
	}
}

// rival is the number of the attempt that a races, or that races it.
func (a *attempt) rival() uint32 {
	for _, other := range a.job.live {
		if other != a {
			return other.id.Attempt
		}
	}
	return 0
}
