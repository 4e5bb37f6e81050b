package replay

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"

	"example.org/tess/api"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
	"example.org/tess/internal/localgrid"
)

// matchmakers is as in production, so that a scenario may have two down at once.
const matchmakers = 5

func matchmakerName(i int) string { return fmt.Sprintf("matchmaker-%d", i) }

// A node is one process of a scenario's grid, wherever it runs.
type node struct {
	shaper.Host
	args, env []string
}

// workDir is the layout of a machine's scratch folder.
type workDir string

func (w workDir) path(parts ...string) string {
	return filepath.Join(string(w), filepath.Join(parts...))
}
func (w workDir) grid() string                 { return w.path("grid") }
func (w workDir) archive(origin string) string { return w.path("archive", origin) }
func (w workDir) snapshot(node string) string  { return w.path("time-0", node) }

// accessLog lies with the records and not with the disks, which a power cut may take.
func accessLog(out, node string) string { return filepath.Join(out, node+".access.jsonl") }

// nodes lists the scenario's processes. Jobs are shown the program at jobProgram.
func nodes(s *scenario.Scenario, work workDir, out, jobProgram string) (all []node) {
	t, keep := &s.Topology, s.KeepBytesPerSlot()
	add := func(kind, name, region, site string, args ...string) {
		all = append(all, node{shaper.Host{Name: name, Kind: kind, Region: region, Site: site}, args, nil})
	}
	for i := range matchmakers {
		add(scenario.KindControl, matchmakerName(i), "", "")
	}
	for _, o := range t.Origins {
		add(scenario.KindOrigin, o.Name, "", "", "--archive", work.archive(o.Name), "--access-log", accessLog(out, o.Name))
	}
	for i := range scenario.Stores {
		add(scenario.KindStore, scenario.StoreName(i), "", fmt.Sprintf("central-%d", i))
	}
	for _, s := range t.RegionalStores {
		add(scenario.KindStore, s.Name, t.SiteRegions()[s.Site], s.Site)
	}
	for _, r := range t.Regions {
		for _, c := range r.CacheNodes {
			add(scenario.KindCache, c.Name, r.Name, "", "--size", strconv.FormatInt(c.Bytes, 10)+"B", "--access-log", accessLog(out, c.Name))
		}
		for i := range scenario.RelaysPerRegion {
			add(scenario.KindRelay, scenario.RelayName(r.Name, i), r.Name, "")
		}
	}
	sites := map[string]scenario.Site{}
	for _, s := range t.Sites {
		sites[s.Name] = s
	}
	for _, p := range t.Pilots {
		args := []string{
			"--slots", strconv.Itoa(p.Slots), "--memory", strconv.FormatInt(p.MemoryMB*scenario.MB, 10) + "B",
			"--notice", scenario.Seconds(t.NoticeS).String(), "--mount", filepath.Dir(jobProgram),
			"--reclaimable=" + strconv.FormatBool(sites[p.Site].Reclaimable()),
		}
		if p.GPUs > 0 {
			args = append(args, "--tag", scenario.GPUTag)
		}
		add(scenario.KindPilot, p.Name, sites[p.Site].Region, p.Site, args...)
		env := fmt.Sprintf("TESS_KEEP_DISK=%dB", keep*int64(p.Slots)) // an older tess would refuse the option
		if keep == 0 {
			env = "TESS_KEEP_INPUTS=0"
		}
		all[len(all)-1].env = []string{env}
	}
	return all
}

// layout is what the scenario's operator would write in grid.yaml, less the caps,
// which would make warming the caches take as long as several nights.
func layout(t *scenario.Topology, policy string) *api.Layout {
	l := &api.Layout{Settings: &api.Settings{LeaseS: t.LeaseS(), HalfLifeS: t.HalfLifeS(), Policy: policy}}
	for _, r := range t.Regions {
		l.Regions = append(l.Regions, &api.Region{Name: r.Name})
	}
	for _, s := range t.Sites {
		l.Sites = append(l.Sites, &api.Site{Name: s.Name, Region: s.Region})
	}
	return l
}

// applyCaps tells the grid the rates of its links and origins.
func (m *machine) applyCaps(ctx context.Context, policy string, maxQueued uint64) error {
	l := layout(&m.scenario.Topology, policy)
	l.Settings.MaxQueued, l.Destinations = maxQueued, m.destinations
	for i, r := range m.scenario.Regions {
		l.Regions[i].LinkBytesPerS = r.LinkBytesPerS
	}
	for _, o := range m.scenario.Origins {
		l.Origins = append(l.Origins, &api.OriginLimit{Name: o.Name, EgressBytesPerS: o.EgressBytesPerS})
	}
	_, err := m.admin.Admin.Apply(ctx, &api.ApplyRequest{Layout: l})
	return err
}

func (n node) spec() localgrid.Node {
	role := n.Kind
	if n.Kind == scenario.KindControl {
		role = api.Role_ROLE_MATCHMAKER.Word()
	}
	return localgrid.Node{Name: n.Name, Role: role, Region: n.Region, Site: n.Site, Args: n.args, Env: n.env}
}
