package dispatch

import (
	"maps"
	"slices"
	"sync"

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
	unfit := sync.OnceValue(ss.unfit)
	for _, name := range slices.Sorted(maps.Keys(ss.byName)) {
		s := ss.byName[name]
		changed, was := s.follow(ss.generation), s.finishing
		if s.finishing = ss.stranded(s, unfit); changed || !slices.Equal(was, s.finishing) {
			ss.reenrol(s)
		}
	}
}

// stranded lists the tasks with jobs that have begun in pieces, and that may run only at s and other sites that are being drained.
func (ss *sites) stranded(s *site, unfit func() map[string][]uint64) (tasks []uint64) {
	if !s.draining || s.region == "" {
		return nil
	}
	if len(s.pilots) > 0 {
		tasks = slices.Concat(unfit()[s.name], unfit()[anySite])
	}
	for tag, limited := range s.tags {
		if !slices.ContainsFunc(api.TagSites(tag), func(name string) bool { return !ss.get(name).draining }) {
			tasks = slices.AppendSeq(tasks, maps.Keys(limited))
		}
	}
	slices.Sort(tasks)
	return slices.DeleteFunc(slices.Compact(tasks), func(task uint64) bool { return !ss.sched.HasPieces(task) })
}

// anySite stands for the sites of jobs that the scheduler has yet to read.
const anySite = ""

// unfit lists for each site the tasks with jobs that have run there, and whose other pieces fit no machine that takes work.
func (ss *sites) unfit() map[string][]uint64 {
	tasks := map[string][]uint64{}
	if ss.now < ss.graceUntil { // not all pilots have been heard
		return tasks
	}
	pieces, unread := ss.sched.UnfitPieces()
	tasks[anySite] = unread
	for _, id := range pieces[:min(len(pieces), tasksPerSweep)] {
		j := ss.job(id)
		if j == nil {
			continue
		}
		for _, run := range j.Earlier {
			name := run.GetAttempt().GetSite()
			tasks[name] = append(tasks[name], id.Task)
		}
	}
	return tasks
}

// follow takes what the directory says of the site, and reports whether that is news. One that is not listed is draining.
func (s *site) follow(g *generation) (changed bool) {
	d := g.dir
	if g.Logged != nil {
		d = g.Logged()
	}
	listed, was := d.Site(s.name), s.downtimes
	s.downtimes = downtimesOf(d, s.name, g)
	region, draining := listed.GetRegion(), listed == nil || slices.Contains(d.GetDrainingSites(), s.name) || s.stateOf("") >= finishing
	changed = region != s.region || draining != s.draining || !slices.EqualFunc(was, s.downtimes, downtime.same)
	s.region, s.draining = region, draining
	return changed
}
