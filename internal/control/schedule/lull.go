package schedule

import "slices"

// A task that asks for what every region has had and evicted costs a refetch that no plan can avoid. While such tasks keep
// arriving, each file that the links bring pushes out one that the next may ask for. So once they have used up what the
// regions can afford, the links wait for a lull: whatever is in the queue by then shares one fetch of each file.

type lull struct {
	owed, owing int64   // bytes that must be fetched again, as of the last round and so far in this one
	until       float64 // when no such task will have come for long enough
	waited      float64 // lately, in all
	checked     float64
}

// spentEverywhere reports whether f is in no cache, and each region that has slots has had it from an origin.
func (p *planner) spentEverywhere(f *file) bool {
	return p.evicting && !f.copied() &&
		!slices.ContainsFunc(p.regions, func(r *region) bool { return r.capacity > 0 && len(r.caches) > 0 && r.ledger.had(f)&^f.parts(r) == 0 })
}

// noteLate takes word that j has entered the window. Waiting gains nothing for a user who sends one task at a time.
func (p *planner) noteLate(j *job) {
	if j.id.Attempt == 1 && j.bytes > 0 && len(p.window) > len(j.task.jobs) && p.now-j.task.Submitted < p.length {
		p.lull.until = p.now + lullRuns*p.length
	}
}

// awaitsLull reports whether the links should carry only what is in a hurry. They do for a bounded part of a ledger's page.
func (p *planner) awaitsLull() bool {
	l := &p.lull
	first, again := int64(0), l.owed
	for _, r := range p.regions {
		for _, page := range r.ledger.pages {
			first, again = first+page.first, again+page.again
		}
	}
	dt := p.now - l.checked
	l.checked, l.waited = p.now, l.waited/(1+dt/(pageLeases*p.cfg.Lease))
	if p.now >= l.until || float64(again) <= lullShare*float64(first) || l.waited > lullLeases*p.cfg.Lease {
		return false
	}
	l.waited += dt
	return true
}
