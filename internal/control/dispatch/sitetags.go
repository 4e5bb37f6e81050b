package dispatch

import (
	"maps"
	"slices"

	"example.org/tess/api"
)

// A task that is limited to some sites needs a tag that names them. A pilot has that tag if its token is one of those sites'.

// admit gives a tag of a runnable task, or of one of its jobs, to its sites.
func (ss *sites) admit(task uint64, needs *api.Needs) {
	for _, tag := range needs.GetTags() {
		for _, name := range api.TagSites(tag) {
			s := ss.get(name)
			if s.tags[tag] == nil {
				s.tags[tag] = map[uint64]bool{}
				ss.reenrol(s)
			}
			s.tags[tag][task] = true
		}
	}
}

// dismiss is for a task that has ended. Pilots keep its tags until they next enrol, which does no harm.
func (ss *sites) dismiss(task uint64) {
	for _, s := range ss.byName {
		for tag, tasks := range s.tags {
			if delete(tasks, task); len(tasks) == 0 {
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
	for _, p := range slices.AppendSeq(slices.Collect(maps.Values(s.pilots)), maps.Keys(s.namesakes)) {
		if p.request != nil && !p.expired {
			r.disenrol(p)
			p.fresh = true
			r.enqueue(p, urgent)
		}
	}
}

// drain stops, or starts again, giving work to the sites that an admin has drained, removed, moved or resumed.
func (ss *sites) drain() {
	for _, name := range slices.Sorted(maps.Keys(ss.byName)) {
		s := ss.byName[name]
		changed, was := s.follow(ss.dir), s.finishing
		if s.finishing = ss.stranded(s); changed || !slices.Equal(was, s.finishing) {
			ss.reenrol(s)
		}
	}
}

// stranded lists the tasks with jobs that have begun in pieces, and that may run only at s and other sites that are being drained.
func (ss *sites) stranded(s *site) (tasks []uint64) {
	if !s.draining || s.region == "" {
		return nil
	}
	for tag, limited := range s.tags {
		if !slices.ContainsFunc(api.TagSites(tag), func(name string) bool { return !ss.get(name).draining }) {
			tasks = slices.AppendSeq(tasks, maps.Keys(limited))
		}
	}
	slices.Sort(tasks)
	return slices.DeleteFunc(tasks, func(task uint64) bool { return !ss.sched.HasPieces(task) })
}

// follow takes what the directory says of the site, and reports whether that is news. One that is not listed is draining.
func (s *site) follow(d *api.Directory) (changed bool) {
	listed := d.Site(s.name)
	region, draining := listed.GetRegion(), listed == nil || slices.Contains(d.GetDrainingSites(), s.name)
	changed = region != s.region || draining != s.draining
	s.region, s.draining = region, draining
	return changed
}
