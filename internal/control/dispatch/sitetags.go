package dispatch

import (
	"maps"
	"slices"
	"sync"

	"example.org/tess/api"
)

// A task that is limited to some sites needs a tag that names them. Each pilot has the tag of its token's site alone, which meets
// every such list (api.HasTag). So no task changes what the scheduler knows of a pilot.

// admit notes the sites to which a runnable task, or one of its jobs, is limited.
func (ss *sites) admit(task uint64, needs *api.Needs) {
	for _, tag := range needs.GetTags() {
		if !api.IsSitesTag(tag) {
			continue
		}
		if ss.limited[task] == nil {
			ss.limited[task] = map[string]bool{}
		}
		ss.limited[task][tag] = true
	}
}

// dismiss is for a task that has stopped or ended.
func (ss *sites) dismiss(task uint64) { delete(ss.limited, task) }

// vouch returns the tags of one of the site's machines, given those that it claims. Machines that are alike share them.
func (s *site) vouch(claimed []string) []string {
	if s.vouched == nil || !slices.Equal(claimed, s.claimed) {
		s.claimed = claimed
		s.vouched = slices.Clip(append(slices.DeleteFunc(slices.Clone(claimed), api.IsSitesTag), api.SitesTag([]string{s.name})))
	}
	return s.vouched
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
	unfit, confined := sync.OnceValue(ss.unfit), sync.OnceValue(ss.confined)
	changed := map[*site]bool{}
	for _, s := range ss.byName {
		changed[s] = s.follow(ss.generation)
	}
	for _, name := range slices.Sorted(maps.Keys(ss.byName)) {
		s := ss.byName[name]
		was := s.finishing
		if s.finishing = ss.stranded(s, unfit, confined); changed[s] || !slices.Equal(was, s.finishing) {
			ss.reenrol(s)
		}
	}
}

// stranded lists the tasks with jobs that have begun in pieces, and that may run only at s and other sites that are being drained.
func (ss *sites) stranded(s *site, unfit, confined func() map[string][]uint64) (tasks []uint64) {
	if !s.draining || s.region == "" {
		return nil
	}
	if len(s.pilots) > 0 {
		tasks = slices.Concat(unfit()[s.name], unfit()[anySite])
	}
	tasks = append(tasks, confined()[s.name]...)
	slices.Sort(tasks)
	return slices.DeleteFunc(slices.Compact(tasks), func(task uint64) bool { return !ss.sched.HasPieces(task) })
}

// confined lists for each site the tasks that are limited to it and other sites, if all of those are being drained.
func (ss *sites) confined() map[string][]uint64 {
	tasks := map[string][]uint64{}
	for task, tags := range ss.limited {
		for tag := range tags {
			names := api.TagSites(tag)
			if slices.ContainsFunc(names, func(name string) bool { return !ss.get(name).draining }) {
				continue
			}
			for _, name := range names {
				tasks[name] = append(tasks[name], task)
			}
		}
	}
	return tasks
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
