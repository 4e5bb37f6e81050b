package factory

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/syntax/units"
)

// mockCloud runs each pilot as a process, and has a file for it from before it starts until it has ended.
const mockCloud = `join: '@token'
cycle: 200ms
timeout: 5s
backend: commands
max_pilots: 3
budget: {limit: 1000, pilot_hour: %[2]g}
pilot: {cores: 1, memory: 1GiB, idle: 1s, notice: 500ms, time: 1h, program: %[1]s/tess}
commands:
  start: |
    vm=%[1]s/$TESS_PILOT; cat >$vm.sh; touch $vm.vm
    (sh $vm.sh || :; rm $vm.vm) </dev/null >"$TESS_LOG" 2>&1 &
  list: for vm in %[1]s/*.vm; do test ! -e "$vm" || echo "$(basename "$vm" .vm)" running; done
  stop: "true"
`

func TestFactoriesShareABudgetAndSpendItWhereTheDataIs(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Regions, shape.Pilots, shape.Lease = 2, 0, units.Duration(3*time.Second)
	g := gridtest.Start(t, shape)
	const files = 8
	for i := range 2 * files {
		g.Write(g.Archive, fmt.Sprintf("set%d/%d", i%2, i), []byte(strings.Repeat(fmt.Sprintf("%4d", i), 500_000)))
	}
	apply := func(link, budget string) {
		g.Write(g.Work, "grid.yaml", fmt.Appendf(nil, "settings: {lease: 3s}\nregions:\n- {name: r0, sites: [r0-s0]%[1]s}\n- {name: r1, sites: [r1-s0]%[1]s}\n"+
			"budgets:\n- {name: cloud, sites: [r0-s0, r1-s0], %s}\n", link, budget))
		g.Run("admin", "apply", "grid.yaml")
	}
	apply("", "per_hour: 3")

	prices := []float64{1, 1.5}
	var sites []*site
	for i, price := range prices {
		s := &site{g, t, t.TempDir(), plain}
		s.check(localgrid.Install(gridtest.Build(t), s.dir+"/tess"))
		s.check(localgrid.Install(localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, fmt.Sprintf("r%d-s0", i)), s.dir+"/token"))
		s.check(os.WriteFile(s.dir+"/site.yaml", fmt.Appendf(nil, mockCloud, s.dir, price), 0o644))
		sites = append(sites, s)
	}
	count := func(site int, suffix string) int {
		found, _ := filepath.Glob(sites[site].dir + "/*" + suffix)
		return len(found)
	}
	var most atomic.Int64 // cents an hour
	watched := make(chan struct{})
	defer func() { watched <- struct{}{} }()
	go func() {
		for {
			first, second := count(0, ".vm"), count(1, ".vm")
			most.Store(max(most.Load(), int64(100*(float64(min(first, count(0, ".vm")))*prices[0]+float64(second)*prices[1]))))
			select {
			case <-watched:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	}()
	submit := func(set int, args ...string) string {
		return g.Run(append(append([]string{"submit", "--dataset", fmt.Sprint("set", set), "--files-per-job", "1", "--memory", "100MB"}, args...), "--", "sleep", "1")...)
	}
	finish := func(tasks ...string) {
		for _, task := range tasks {
			g.Run("wait", task, "--timeout", "3m")
		}
		g.Eventually("the pilots to leave", func() bool { return count(0, ".vm")+count(1, ".vm") == 0 })
	}

	// Both sites want all that they may have, while a factory and the leader die. Each region comes to hold one dataset.
	g.Run("dataset", "add", "set0", "set0")
	g.Run("dataset", "add", "set1", "set1")
	both := []string{submit(0, "--site", "r0-s0"), submit(1, "--site", "r1-s0")}
	kill := sites[0].start()
	sites[1].start()
	g.Eventually("progress", func() bool { return sites[0].committed(both[0])+sites[0].committed(both[1]) > 0 })
	kill()
	sites[0].start()
	state, err := g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))
	sites[0].check(err)
	g.Kill(state.GetLeader())
	sites[0].check(g.Start(state.GetLeader()))
	finish(both...)
	if got := most.Load(); got < 200 || got > 300 {
		t.Errorf("the factories spent up to %d cents an hour, and their budget is 300", got)
	}

	apply(", link: 20kB/s", "max_cores: 2")
	for set := range sites {
		here, there := count(set, ".sh"), count(1-set, ".sh")
		finish(submit(set))
		if here, there = count(set, ".sh")-here, count(1-set, ".sh")-there; here < 2 || there > 0 {
			t.Errorf("region r%d holds the data and started %d pilots, and the other %d", set, here, there)
		}
	}
}

func TestThePilotsOfAStoppedFactoryStayWithinASharedBudget(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Regions, shape.Pilots = 1, 0
	g := gridtest.Start(t, shape)
	budget := func(perHour int) {
		g.Write(g.Work, "grid.yaml", fmt.Appendf(nil, "settings: {lease: 3s}\nregions:\n- {name: r0, sites: [r0-s0]}\nbudgets:\n- {name: cloud, sites: [r0-s0], per_hour: %d}\n", perHour))
		g.Run("admin", "apply", "grid.yaml")
	}
	s := &site{g, t, t.TempDir(), plain}
	s.check(localgrid.Install(gridtest.Build(t), s.dir+"/tess"))
	s.check(localgrid.Install(localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0"), s.dir+"/token"))
	s.check(os.WriteFile(s.dir+"/site.yaml", fmt.Appendf(nil, strings.Replace(mockCloud, "idle: 1s", "idle: 20s", 1), s.dir, 9.0), 0o644))
	cfg, err := Load(s.dir+"/site.yaml", nil)
	s.check(err)
	f, err := New(t.Context(), cfg, slog.New(slog.DiscardHandler)) // it makes no offer, as if it had stopped long ago
	s.check(errors.Join(err, os.MkdirAll(f.job.Logs, 0o700)))
	budget(8)
	name := f.newName()
	s.check(f.backend.Start(t.Context(), name))
	g.Eventually("the pilot to leave", func() bool {
		_, err := os.Stat(filepath.Join(s.dir, name+".vm"))
		return err != nil
	})
	if log, _ := os.ReadFile(f.job.Log(name)); !strings.Contains(string(log), "can do without it") {
		t.Errorf("it was not sent away, and says %s", log)
	}
}
