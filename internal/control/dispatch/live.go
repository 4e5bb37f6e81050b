package dispatch

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/syntax/units"
)

// stuckLeases is how long jobs may be due with none computing or committing before that is a problem.
const stuckLeases = 2

// Live returns the regions and sites as they are now, and a problem if nothing commits though jobs are due to.
func (s *Service) Live(ctx context.Context) (*api.GridState, error) {
	state, err := ask(ctx, s, (*reconciler).live)
	c := s.crash.Load()
	if c == nil || time.Since(c.at) > stuckLeases*s.cfg.Node.Directory().Lease()+2*dial.MatchmakerSilence {
		return state, err
	}
	state = cmp.Or(state, &api.GridState{})
	state.Problems = append(state.Problems, fmt.Sprintf("the leader's dispatcher has crashed and starts again (%.200s); see its log. If a task is the cause, it will be held", c.cause))
	return state, nil
}

func (r *reconciler) live() *api.GridState {
	state := &api.GridState{Problems: r.health.Problems()}
	maps.DeleteFunc(r.oversized, func(a *attempt, _ bool) bool { return r.health.Stores.TooLarge(a.resultBytes) == "" })
	if n := len(r.oversized); n > 0 {
		state.Problems = slices.Insert(state.Problems, 0, fmt.Sprintf("%d finished jobs have outputs of over %s, which fit no two stores", n, units.Size(r.health.Stores.Largest).Human()))
	}
	regions := map[string]*api.RegionState{}
	for _, region := range r.dir.GetLayout().GetRegions() {
		regions[region.GetName()] = &api.RegionState{
			Name: region.GetName(), Caches: map[string]*api.Traffic{},
			LinkBytesPerS: r.caches.useLink(region.GetName(), 0), LinkCapacityBytesPerS: r.caches.sched.LinkRate(region.GetName()),
			ReadLimitBytesPerS: r.caches.sched.ReadLimit(region.GetName(), ""),
		}
		state.Regions = append(state.Regions, regions[region.GetName()])
	}
	for _, site := range r.dir.GetLayout().GetSites() {
		problem := cmp.Or(r.sites.get(site.GetName()).problem(), r.health.SiteProblem(site.GetName()))
		state.Sites = append(state.Sites, &api.SiteState{Name: site.GetName(), Region: site.GetRegion(), Problem: problem})
	}
	for _, name := range slices.Sorted(maps.Keys(r.sites.byName)) {
		if s := r.sites.get(name); s.region == "" && s.tally.pilots > 0 {
			state.Sites = append(state.Sites, &api.SiteState{Name: name})
		}
	}
	for _, c := range r.caches.byName {
		if region := regions[c.region]; region != nil {
			region.OriginBytes += fetched(c.stats)
			region.ServedBytes += c.stats.GetServedBytes()
			if c.stats != nil {
				region.Caches[c.name] = &api.Traffic{OriginBytes: fetched(c.stats), ServedBytes: c.stats.GetServedBytes()}
			}
			if !c.down {
				region.CacheBytes += c.stats.GetCapacityBytes()
				region.CacheUsedBytes += c.stats.GetUsedBytes()
			}
		}
	}
	for _, site := range state.Sites {
		at := r.sites.get(site.GetName())
		t := at.tally
		site.ReadLimitBytesPerS = r.caches.sched.ReadLimit(site.GetRegion(), site.GetName())
		for _, down := range at.downtimes {
			site.Downtimes = append(site.Downtimes, down.Downtime)
		}
		site.Lost = at.absent.lost(r.generation)
		site.Draining, site.Unisolated, site.Versions = at.draining, t.unisolated, maps.Clone(at.versions)
		site.Pilots, site.Cores, site.CoresBusy, site.BusyPilots = t.pilots, t.cores, t.computing+t.stalled, maps.Clone(at.busy)
		if region := regions[site.GetRegion()]; region != nil {
			region.Pilots, region.Cores = region.Pilots+t.pilots, region.Cores+t.cores
			region.CoresComputing, region.CoresStalled = region.CoresComputing+t.computing, region.CoresStalled+t.stalled
		}
	}
	state.Problems = append(state.Problems, r.lapses.problems(r.generation, state.GetRegions())...)
	state.SlowForPilots = r.health.Slow()
	state.Warnings = append(state.Warnings, slowCaches(state.GetRegions(), r.caches.byName)...)
	if held := r.rations.held(); held != "" {
		state.Warnings = append(state.Warnings, held)
	}
	if idle := r.now - r.lastProgress; r.health.Stores.Full || idle > stuckLeases*r.lease() {
		cause, sound := r.stuck()
		if text := fmt.Sprintf("nothing has computed or committed for %s: %s", human(idle), cause); sound {
			state.Warnings = append(state.Warnings, text)
		} else if cause != "" {
			state.Problems = append(state.Problems, text)
		}
	}
	return state
}

// A tally counts pilots and their cores. Sites keep a running one, so that a look at the grid scans nothing.
type tally struct {
	pilots, busy, unisolated, cores, computing, stalled uint32
	reclaimable, gpus                                   uint32
	withheld                                            uint32 // the empty cores of drained machines
	memory                                              int64
	perHour                                             float64 // as they say themselves
}

// recount brings p's part of its site's tally up to date.
func (r *reconciler) recount(p *pilot) {
	var now tally
	if !p.expired && p.request != nil && (p.enrolled || !r.health.Fit(&p.health) || len(p.attempts) > 0 || (p.site.draining || p.isDown()) && !p.request.GetLeaving() && p.hungUp == 0) {
		now.pilots, now.cores = 1, p.request.GetMachine().GetTotal().GetCores()
		now.perHour, _ = p.price()
		now.memory, now.gpus = p.request.GetMachine().GetTotal().GetMemoryBytes(), p.request.GetMachine().GetTotal().GetGpus()
		if p.request.GetMachine().GetReclaimable() {
			now.reclaimable = 1
		}
		if p.request.GetMachine().GetUnisolated() {
			now.unisolated = 1
		}
		for _, a := range p.attempts {
			now.busy = 1
			switch {
			case a.ending || a.phase == api.Held_PHASE_UPLOADING:
			case a.stalled:
				now.stalled += a.cores
			default:
				now.computing += a.cores
			}
		}
		if p.site.draining || p.isDown() {
			now.withheld = now.cores - min(now.computing+now.stalled, now.cores)
		}
	}
	sum, was := &p.site.tally, p.tally
	sum.pilots, sum.cores = sum.pilots+now.pilots-was.pilots, sum.cores+now.cores-was.cores
	sum.computing, sum.stalled = sum.computing+now.computing-was.computing, sum.stalled+now.stalled-was.stalled
	sum.withheld += now.withheld - was.withheld
	sum.perHour += now.perHour - was.perHour
	sum.reclaimable, sum.gpus, sum.memory = sum.reclaimable+now.reclaimable-was.reclaimable, sum.gpus+now.gpus-was.gpus, sum.memory+now.memory-was.memory
	sum.unisolated, p.tally = sum.unisolated+now.unisolated-was.unisolated, now
	if now.busy != was.busy {
		if p.site.busy[p.region] += now.busy - was.busy; p.site.busy[p.region] == 0 {
			delete(p.site.busy, p.region)
		}
	}
	if now.pilots != was.pilots {
		if was.pilots == 0 {
			p.version = fmt.Sprintf("%.40s", cmp.Or(p.request.GetMachine().GetVersion(), "unknown"))
		} else {
			p.site.absent.add(p)
		}
		p.site.versions[p.version] += now.pilots - was.pilots
		if p.site.versions[p.version] == 0 {
			delete(p.site.versions, p.version)
		}
	}
}

// stuck says what holds up the jobs that are due, or nothing if none is. A sound cause needs no operator.
func (r *reconciler) stuck() (cause string, sound bool) {
	uploading, working := 0, false
	for _, a := range r.attempts {
		if a.phase == api.Held_PHASE_UPLOADING {
			uploading++
		}
	}
	for _, p := range r.pilots {
		working = working || p.enrolled
	}
	switch {
	case len(r.backlog.tasks) == 0 && len(r.attempts) == 0:
		return "", false
	case r.health.Stores.Full:
		return "the stores are full, so no job starts; free space with `tess rm`, or add a store", false
	case uploading > 0:
		return fmt.Sprintf("%d finished jobs cannot store their outputs; check the stores", uploading), false
	case len(r.attempts) == 0 && r.rations.held() != "":
		return r.rations.held(), false
	case r.now < r.tapeUntil && r.now >= r.stalledUntil && (working || r.sites.offered()) && !r.caches.failing():
		return "jobs wait for files that are being recalled from tape", true
	case !working:
		return "jobs are queued, and no pilot takes work", false
	case len(r.attempts) == 0 && len(r.sites.steadyLenders()) > 0 && r.sched.AwaitsSteadyPilots():
		return fmt.Sprintf("long jobs wait for a factory at %s to start machines that are never reclaimed; check its pilots", strings.Join(r.sites.steadyLenders(), ", ")), false
	case len(r.attempts) == 0 && r.sched.Runnable() && r.hours.NothingFits():
		return "the queued jobs fit no pilot; `tess why` says what they need", true
	case len(r.attempts) > 0 || r.sched.Runnable():
		return "jobs wait for their inputs; check the origins, caches and links", false
	}
	return "", false
}

// noteFetches keeps what stuck needs to tell a wait for tape from one that needs an operator.
func (r *reconciler) noteFetches(nodes []*api.NodeState, lasts float64) {
	if slices.ContainsFunc(nodes, func(n *api.NodeState) bool { return n.GetUp() && n.GetStatus().GetRecalling() > 0 }) {
		r.tapeUntil = r.now + lasts // the files have yet to cross a link
	}
	if r.caches.sched.FetchStalled() {
		r.stalledUntil = r.now + lasts // an order that is given again takes a while to stall
	}
}

// offered reports whether any factory is there to start pilots.
func (ss *sites) offered() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(ss.byName)), func(s *site) bool { return len(s.factories) > 0 })
}

func (cs *caches) failing() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(cs.byName)), func(c *cache) bool { return !c.down && len(c.failing) > 0 })
}

func human(seconds float64) string { return units.Duration(api.Duration(seconds)).Human() }

// WarmBytes returns, for each region that holds any of the files, how many of their bytes it holds.
func (s *Service) WarmBytes(ctx context.Context, files []uint64, sizes []int64) map[string]int64 {
	in := inputs(files, sizes)
	warm, _ := ask(ctx, s, func(r *reconciler) map[string]int64 { return r.caches.sched.Warmth(in) }) // between leaders nothing is known
	return warm
}
