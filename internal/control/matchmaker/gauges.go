package matchmaker

import (
	"github.com/prometheus/client_golang/prometheus"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A scrape takes the leader's figures of the whole grid. All come from running counts.
type scrape chan<- prometheus.Metric

type labels = prometheus.Labels

func (s scrape) gauge(name, help string, value float64, l labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("tess_"+name, help, nil, l), prometheus.GaugeValue, value)
}

func (s scrape) flag(name, help string, set bool, l labels) {
	s.gauge(name, help, map[bool]float64{true: 1}[set], l)
}

func (s scrape) queue(jobs queue.Depth, tasks int) {
	s.gauge("queue_tasks", "Tasks that have not ended.", float64(tasks), nil)
	for state, n := range map[string]uint64{"waiting": jobs.Waiting, "blocked": jobs.Blocked, "running": jobs.Running, "held": jobs.Held} {
		s.gauge("queue_jobs", "Jobs that have not ended. Blocked ones wait for other jobs.", float64(n), labels{"state": state})
	}
}

func (s scrape) site(site *api.SiteState) {
	l := labels{"site": site.GetName(), "region": site.GetRegion()}
	s.gauge("site_pilots", "Pilots that have joined.", float64(site.GetPilots()), l)
	s.gauge("site_cores", "Cores that they lend.", float64(site.GetCores()), l)
	s.gauge("site_busy_cores", "Cores that jobs have taken.", float64(site.GetCoresBusy()), l)
	s.flag("site_problem", "1 while `tess grid` shows a problem of the site's.", site.GetProblem() != "", l)
	s.flag("site_draining", "1 while an admin has the site emptied.", site.GetDraining(), l)
}

func (s scrape) region(r *api.RegionState) {
	l := labels{"region": r.GetName()}
	s.gauge("region_stalled_cores", "Busy cores whose jobs wait for input.", float64(r.GetCoresStalled()), l)
	s.gauge("region_link_bytes_per_second", "What the caches fetch over the link.", r.GetLinkBytesPerS(), l)
	s.gauge("region_link_capacity_bytes_per_second", "The rate that the scheduler plans with.", r.GetLinkCapacityBytesPerS(), l)
}

func (s scrape) grid(state *api.GridState, problems []problem) {
	for _, site := range state.GetSites() {
		s.site(site)
	}
	for _, region := range state.GetRegions() {
		s.region(region)
	}
	for _, slow := range slowServers(state) {
		s.gauge("grid_slow_server", "Servers and pilots that go around a server, as far slower than its peers.",
			float64(len(slow.servers))+float64(slow.pilots), labels{"server": slow.GetName()})
	}
	counts := map[check]float64{}
	for _, p := range problems {
		counts[p.check]++
	}
	for _, c := range checks() {
		s.gauge("grid_problems", "Problems that `tess grid --check` reports, by check.", counts[c], labels{"check": string(c)})
	}
}
