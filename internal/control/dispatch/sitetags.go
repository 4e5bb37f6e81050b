package dispatch

import (
	"maps"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A task that is limited to some sites needs a tag that names them. A pilot has that tag if its token is one of those sites'.

// admitSites gives a tag of a runnable task, or of one of its jobs, to its sites.
func (r *reconciler) admitSites(task uint64, needs *api.Needs) {
	for _, tag := range needs.GetTags() {
		for _, name := range api.TagSites(tag) {
			s := r.site(name)
			if s.tags[tag] == nil {
				s.tags[tag] = map[uint64]bool{}
				r.reenrol(s)
			}
			s.tags[tag][task] = true
		}
	}
}

// admitJobSites is for a job that the scheduler is reading, which may name sites of its own.
// It leaves the work to the next turn, since the scheduler cannot hear of pilots meanwhile.
func (r *reconciler) admitJobSites(task uint64, needs *api.Needs) {
	for _, tag := range needs.GetTags() {
		if slices.ContainsFunc(api.TagSites(tag), func(name string) bool { return !r.site(name).tags[tag][task] }) {
			r.post(func() {
				if r.tasks[task] != nil {
					r.admitSites(task, needs)
				}
			})
			return
		}
	}
}

// forgetSites is for a task that has ended. Pilots keep its tags until they next enrol, which does no harm.
func (r *reconciler) forgetSites(t *queue.Task) {
	for _, s := range r.sites {
		for tag, tasks := range s.tags {
			if delete(tasks, t.ID); len(tasks) == 0 {
				delete(s.tags, tag)
			}
		}
	}
}

// vouch returns the tags of one of the site's machines, given those that it claims.
func (s *site) vouch(claimed []string) []string {
	ofSites := func(tag string) bool { return api.TagSites(tag) != nil }
	if len(s.tags) == 0 && !slices.ContainsFunc(claimed, ofSites) {
		return claimed
	}
	tags := slices.DeleteFunc(slices.Clone(claimed), ofSites)
	for tag := range s.tags {
		tags = append(tags, tag)
	}
	slices.Sort(tags)
	return tags
}

// reenrol has the scheduler hear of a site's pilots afresh.
func (r *reconciler) reenrol(s *site) {
	for _, p := range s.pilots {
		if p.request != nil && !p.expired {
			r.disenrol(p)
			p.fresh = true
			r.enqueue(p, urgent)
		}
	}
}

// drainSites stops, or starts again, giving work to the sites that an admin has drained, removed, moved or resumed.
func (r *reconciler) drainSites() {
	for _, name := range slices.Sorted(maps.Keys(r.sites)) {
		if s := r.sites[name]; s.follow(r.dir) {
			r.reenrol(s)
		}
	}
}

// follow takes what the directory says of the site, and reports whether that is news. One that is not listed is draining.
func (s *site) follow(d *api.Directory) (changed bool) {
	listed := d.Site(s.name)
	region, draining := listed.GetRegion(), listed == nil || slices.Contains(d.GetDrainingSites(), s.name)
	changed = region != s.region || draining != s.draining
	s.region, s.draining = region, draining
	return changed
}
