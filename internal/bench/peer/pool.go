package peer

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/proc"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
)

//go:embed condor_config
var poolConfig string

//go:embed condor_loopback
var loopbackConfig string

// ticks is a time in the whole seconds of HTCondor's clock.
func (n *night) ticks(d time.Duration) int { return max(1, int(d.Seconds()*float64(n.Clock))) }

// configure makes the folder of one machine of the pool, and returns the environment of its programs.
func (n *night) configure(dir, own string) ([]string, error) {
	config := fmt.Sprintf("RELEASE_DIR = %s\nLOCAL_DIR = %s\nCYCLE = %d\nLEASE = %d\n%s%s",
		n.Condor, dir, n.ticks(cycle), n.ticks(scenario.Seconds(n.scenario.LeaseS())), loopbackConfig+poolConfig, own)
	return n.environment(dir), home(config, dir, filepath.Join(dir, "log"), filepath.Join(dir, "spool"), filepath.Join(dir, "execute"))
}

func (n *night) environment(dir string) []string {
	return []string{
		"CONDOR_CONFIG=" + filepath.Join(dir, "config"), "HOME=" + dir,
		"LD_PRELOAD=" + filepath.Join(n.Condor, "lib", "fastclock.so"), fmt.Sprintf("FASTCLOCK=%d %d", n.Clock, n.began.Unix()),
	}
}

// tool runs one of HTCondor's commands at the centre.
func (n *night) tool(ctx context.Context, input, name string, args ...string) (string, error) {
	command := asNobody(append([]string{filepath.Join(n.Condor, "bin", name)}, args...)...)
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	var complaint strings.Builder
	cmd.Dir, cmd.Stdin, cmd.Stderr = n.path("central"), strings.NewReader(input), &complaint
	cmd.Env = n.environment(cmd.Dir)
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s%s", name, err, out, &complaint)
	}
	return string(out), nil
}

// A pilot is a startd with one partitionable slot. Only play touches it.
type pilot struct {
	scenario.Pilot
	region   *region
	settings string
	lives    int
	pid      int
	kill     func() // nil while it is down
	noticed  bool
	pauses   int
	frozen   []int
}

// startPool starts the collector, negotiator and schedd, and prepares the pilots.
func (n *night) startPool(ctx context.Context) error {
	env, err := n.configure(n.path("central"), "DAEMON_LIST = MASTER COLLECTOR NEGOTIATOR SCHEDD\nEVENT_LOG = "+n.path("central", "events")+"\n")
	if err != nil {
		return err
	}
	if err := n.serve(ctx, n.path("central"), env, filepath.Join(n.Condor, "sbin", "condor_master"), "-f"); err != nil {
		return err
	}
	n.pilots = map[string]*pilot{}
	for _, p := range n.scenario.Pilots {
		site := n.scenario.Sites[slices.IndexFunc(n.scenario.Sites, func(s scenario.Site) bool { return s.Name == p.Site })]
		n.network.Attach(shaper.Host{Name: p.Name, Kind: scenario.KindPilot, Region: site.Region, Site: site.Name}, "")
		store := n.store // as if it stood at the pilot's site, where regions have stores
		if len(n.scenario.RegionalStores) == 0 {
			if store, err = n.proxy.Forward(ctx, p.Name, n.store); err != nil {
				return err
			}
		}
		jobEnv := storeVariable + "=http://" + store + "/"
		for origin, url := range n.caches[site.Region] {
			jobEnv += " " + cacheVariable(origin) + "=" + url
		}
		n.pilots[p.Name] = &pilot{Pilot: p, region: n.broker.region(site.Region), settings: fmt.Sprintf(
			"STARTD_NAME = %s\nNUM_CPUS = %d\nMEMORY = %d\nMemoryPerCore = %d\nCards = %d\nRegion = %q\nReclaimable = %t\nSTARTER_JOB_ENVIRONMENT = %q\n",
			p.Name, p.Slots, p.MemoryMB, p.MemoryMB/int64(p.Slots), p.GPUs, site.Region, site.Reclaimable(), jobEnv)}
	}
	for _, name := range n.scenario.Timeline()[0].Nodes {
		n.count(n.pilots[name], true)
	}
	return await(ctx, "the schedd and the negotiator", func() bool {
		out, _ := n.tool(ctx, "", "condor_status", "-any", "-af", "MyType")
		return strings.Contains(out, "Scheduler") && strings.Contains(out, "Negotiator")
	})
}

// count tells the broker whether a pilot is there.
func (n *night) count(p *pilot, up bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	p.region.pilots = slices.DeleteFunc(p.region.pilots, func(o scenario.Pilot) bool { return o.Name == p.Name })
	if up {
		p.region.pilots = append(p.region.pilots, p.Pilot)
	}
}

// resume is the move that ends a pause or a cut.
const resume = "resume"

// moves is the timeline, with each pause and cut followed by its end.
func moves(s *scenario.Scenario) (all []scenario.Move) {
	for _, move := range s.Timeline() {
		if move.Action == scenario.Pause || move.Action == scenario.Partition {
			end := move
			end.Action, end.TimeS = resume, move.TimeS+move.DurationS
			all = append(all, end)
		}
		all = append(all, move)
	}
	slices.SortStableFunc(all, func(a, b scenario.Move) int { return cmp.Compare(a.TimeS, b.TimeS) })
	return all
}

// play carries out the events on time.
func (n *night) play(ctx context.Context) error {
	for _, move := range moves(n.scenario) {
		if err := flow.Sleep(ctx, scenario.Seconds(move.TimeS-n.now())); err != nil {
			return err
		}
		if move.Action == scenario.Throttle {
			n.network.Throttle(move.Kind, move.Target, move.Factor)
		}
		n.log.Add(history.Entry{Fault: &history.Fault{Event: move.Event, Nodes: move.Nodes}})
		for _, name := range move.Nodes {
			if p := n.pilots[name]; p == nil { // a region's cache is up before it joins, and unused
				continue
			} else if err := n.act(ctx, p, move); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *night) act(ctx context.Context, p *pilot, move scenario.Move) error {
	up := p.kill != nil
	switch {
	case move.Action == scenario.Join && (!up || p.noticed):
		n.end(p)
		return n.join(ctx, p)
	case move.Action == scenario.Reclaim && up:
		p.noticed = true
		if family := proc.Family(p.pid); len(family) > 2 {
			_ = syscall.Kill(family[2], syscall.SIGTERM)
		}
	case move.Action == scenario.Pause || move.Action == scenario.Partition:
		if p.pauses++; up {
			p.frozen = proc.Freeze(p.pid)
		}
		if up && p.pauses == 1 && move.Action == scenario.Partition { // HTCondor's connections pass no proxy, so its daemons stop and jobs go on
			proc.Thaw(slices.DeleteFunc(slices.Clone(p.frozen), func(pid int) bool {
				program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
				return program != n.path("bin", "tessbench")
			}))
		}
	case move.Action == resume:
		if p.pauses--; p.pauses == 0 {
			proc.Thaw(p.frozen)
			p.frozen = nil
		}
	case move.Stops() && (p.noticed || !move.AfterNotice): // it may have joined again within its notice
		n.end(p)
	}
	return nil
}

// join starts a pilot on an empty disk.
func (n *night) join(ctx context.Context, p *pilot) error {
	p.lives++
	dir := n.path("pilots", p.Name, strconv.Itoa(p.lives))
	env, err := n.configure(dir, p.settings)
	if err != nil {
		return err
	}
	life, kill := context.WithCancel(ctx)
	p.kill = kill
	cmd, err := start(life, dir, env, filepath.Join(n.Condor, "sbin", "condor_startd"), "-f")
	if err != nil {
		return err
	}
	if p.pid = cmd.Process.Pid; p.Speed > 0 {
		n.witness.SetPace(p.pid, p.Speed)
	}
	n.count(p, true)
	n.running.Go(func() {
		<-life.Done() // until then its id must stay its own
		_ = cmd.Wait()
	})
	return nil
}

func (n *night) end(p *pilot) {
	if p.kill != nil {
		p.kill()
		p.kill, p.noticed, p.frozen = nil, false, nil
		n.count(p, false)
	}
}
