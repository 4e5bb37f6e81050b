package dispatch

import (
	"context"
	"fmt"

	"example.org/tess/api"
	"example.org/tess/internal/units"
)

// stuckLeases is how long jobs may be due with none computing or committing before that is a problem.
const stuckLeases = 2

// Live returns the regions and sites as they are now, and a problem if nothing commits though jobs are due to.
func (s *Service) Live(ctx context.Context) (*api.GridState, error) {
	return ask(ctx, s, (*reign).live)
}

func (r *reign) live() *api.GridState {
	state := &api.GridState{}
	regions, sites := map[string]*api.RegionState{}, map[string]*api.SiteState{}
	for _, region := range r.dir.GetLayout().GetRegions() {
		regions[region.GetName()] = &api.RegionState{Name: region.GetName(), LinkCapacityBytesPerS: region.GetLinkBytesPerS()}
		state.Regions = append(state.Regions, regions[region.GetName()])
	}
	for _, site := range r.dir.GetLayout().GetSites() {
		sites[site.GetName()] = &api.SiteState{Name: site.GetName(), Region: site.GetRegion(), Problem: r.site(site.GetName()).problem()}
		state.Sites = append(state.Sites, sites[site.GetName()])
	}
	for _, c := range r.caches {
		if region := regions[c.region]; region != nil {
			region.OriginBytes += c.stats.GetOriginBytes()
			region.ServedBytes += c.stats.GetServedBytes()
			region.LinkBytesPerS += c.rate
			if !c.down {
				region.CacheBytes += c.stats.GetCapacityBytes()
				region.CacheUsedBytes += c.stats.GetUsedBytes()
			}
		}
	}
	for _, p := range r.pilots {
		region, site := regions[p.region], sites[p.site.name]
		if p.expired || p.request == nil || region == nil || site == nil || !p.enrolled && len(p.attempts) == 0 && r.now >= p.restUntil {
			continue
		}
		cores := p.request.GetMachine().GetTotal().GetCores()
		region.Pilots, region.Cores = region.Pilots+1, region.Cores+cores
		site.Pilots, site.Cores = site.Pilots+1, site.Cores+cores
		for _, a := range p.attempts {
			switch {
			case a.ending || a.phase == api.Held_PHASE_UPLOADING:
				continue
			case a.stalled:
				region.CoresStalled += a.cores
			default:
				region.CoresComputing += a.cores
			}
			site.CoresBusy += a.cores
		}
	}
	if idle := r.now - r.lastProgress; r.storesFull || idle > stuckLeases*r.lease() {
		if cause := r.stuck(); cause != "" {
			state.Problems = append(state.Problems, fmt.Sprintf("nothing has computed or committed for %s: %s", human(idle), cause))
		}
	}
	return state
}

// stuck says what holds up the jobs that are due, or nothing if none is.
func (r *reign) stuck() string {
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
	case len(r.tasks) == 0 && len(r.attempts) == 0:
		return ""
	case r.storesFull:
		return "the stores are full, so no job starts; free space with `tess rm`, or add a store"
	case uploading > 0:
		return fmt.Sprintf("%d finished jobs cannot store their outputs; check the stores", uploading)
	case !working:
		return "jobs are queued, and no pilot takes work"
	case len(r.attempts) > 0 || r.sched.Runnable():
		return "jobs wait for their inputs; check the origins, caches and links"
	}
	return ""
}

func human(seconds float64) string { return units.Duration(api.Duration(seconds)).Human() }

// WarmBytes returns, for each region that holds any of the files, how many of their bytes it holds.
func (s *Service) WarmBytes(ctx context.Context, files []uint64, sizes []int64) map[string]int64 {
	in := inputs(files, sizes)
	warm, _ := ask(ctx, s, func(r *reign) map[string]int64 { return r.sched.Warmth(in) }) // between leaders nothing is known
	return warm
}
