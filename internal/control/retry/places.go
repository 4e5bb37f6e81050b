package retry

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule/spec"
)

// Place is the scheduler's name for a pilot and its machine.
func Place(site, host, pilot string) spec.Place {
	return spec.Place{Host: site + "/" + host, Pilot: pilot}
}

func placeOf(a *api.Attempt) spec.Place { return Place(a.GetSite(), a.GetHost(), a.GetPilot()) }

// lossesToShun is how often a piece is lost on one host before it keeps away. A loss is no machine's fault, but one whose pilot
// starts and dies again and again always has free slots, and would otherwise use up all the losses that a job may have.
const lossesToShun = 5

// Steer tells the scheduler what follows from the past for u's next attempt, which its ID names.
func (p *Past) Steer(u *spec.Job) {
	var misses []spec.Place
	p.steerToSave(u)
	u.Avoid, u.Outgrew, u.Lost, u.Preempted, u.Starved, u.Interrupted = nil, 0, nil, 0, false, len(p.Own)
	raised, final := false, p.FinalOnReach(u.ID.Attempt)
	for _, a := range p.Avoided() {
		at, late := placeOf(a), CauseOf(a) == api.Cause_CAUSE_OUT_OF_TIME
		switch place := ruleOf(a).place; {
		case CauseOf(a) == api.Cause_CAUSE_REPEATED && slices.Contains(u.Avoid[u.Outgrew:], at): // which says no more of its site
		case place == missed && !final: // or one more miss would give its progress up
			misses = append(misses, at)
		case place == outgrown && (!late || !raised): // one that takes longer than a raised limit may hang its jobs
			u.Avoid, u.Outgrew = slices.Insert(u.Avoid, 0, at), u.Outgrew+1
		default:
			u.Avoid = append(u.Avoid, at)
		}
		raised = raised || late
	}
	losses := map[string]int{}
	for _, a := range p.Own {
		r := ruleOf(a)
		if CauseOf(a) == api.Cause_CAUSE_LOST {
			at := placeOf(a)
			if losses[at.Host]++; losses[at.Host] == lossesToShun {
				u.Avoid = append(u.Avoid, at)
			}
		}
		if r.outcome == api.Outcome_OUTCOME_STOPPED {
			u.Preempted++
			if r.place == missed { // no region is told to fetch software, so only trying shows which can
				misses = append(misses, placeOf(a))
			}
		}
		if !u.Saves && r.job != aTry && !a.GetOutlived() {
			u.Lost = append(u.Lost, max(a.GetUsage().GetWallS()-a.GetUsage().GetStalledS(), 0))
		}
		u.Starved = u.Starved || CauseOf(a) == api.Cause_CAUSE_STARVED
	}
	u.Avoid, u.Missed = slices.Concat(u.Avoid, p.shunnedSites(), misses), len(misses)
	if n := len(p.Own); n > 0 && p.Own[n-1].GetUsage().GetUnsaved() != "" {
		u.Saves = false // it went on with no saves kept, and may again
	}
}

// shunnedSites are those that come after every other: each that has barred the job, and one where it has failed twice and got no further.
// A site that fails jobs at once always has free slots, and would otherwise use up the tries of a job that runs well elsewhere.
func (p *Past) shunnedSites() (sites []spec.Place) {
	failedAfter := map[string]float64{} // the work that was saved at each site's last failure
	for _, a := range p.Avoided() {
		shunned := CauseOf(a) == api.Cause_CAUSE_BARRED
		if saved := a.GetUsage().GetSavedS(); CauseOf(a) == api.Cause_CAUSE_PROGRAM {
			before, again := failedAfter[a.GetSite()]
			shunned, failedAfter[a.GetSite()] = again && saved <= before, saved
		}
		if whole := spec.WholeSite(a.GetSite()); shunned && !slices.Contains(sites, whole) {
			sites = append(sites, whole)
		}
	}
	return sites
}

// failures returns the attempts that failed while they had the piece's first step, as pieces that it was cut from did, oldest first.
func (p *Past) failures() (attempts []*api.Attempt) {
	for _, a := range p.Job {
		first, end := a.GetId().GetPiece(), a.GetEndStep()
		had := first == p.First || first < p.First && (p.First < end || end == 0 && !p.Merges)
		if r := ruleOf(a); had && r.place != anywhere && r.outcome != api.Outcome_OUTCOME_STOPPED {
			attempts = append(attempts, a)
		}
	}
	return attempts
}

// Avoided returns the failures whose machines the piece keeps away from. After one that passed it on, any other will do.
func (p *Past) Avoided() []*api.Attempt {
	failures := p.failures()
	for i, a := range slices.Backward(failures) {
		if passedOn(a) {
			return failures[i:]
		}
	}
	return failures
}

// apartFrom returns a test for attempts on another machine than here: another host, or if the scheduler has found none, another pilot.
func (p *Past) apartFrom(here *api.Attempt) func(*api.Attempt) bool {
	otherHost := func(a *api.Attempt) bool { return a.GetSite() != here.GetSite() || a.GetHost() != here.GetHost() }
	if slices.ContainsFunc(p.Avoided(), otherHost) {
		return otherHost
	}
	return func(a *api.Attempt) bool { return otherHost(a) || a.GetPilot() != here.GetPilot() }
}
