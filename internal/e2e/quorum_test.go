package e2e

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
	"example.org/tess/internal/localgrid/gridtest"
)

// leaderOf returns the leader's name and term, or nothing.
func leaderOf(g *gridtest.Grid) (name, term string) {
	out, _, _ := g.Try("admin", "quorum")
	for line := range strings.Lines(out) {
		if f := strings.Fields(line); len(f) > 3 && f[2] == "leader" {
			return f[0], f[3]
		}
	}
	return "", ""
}

// A submitter keeps the log busy with tasks, and remembers those that were acknowledged.
type submitter struct {
	count atomic.Int64
	told  sync.Map // names by task
	stop  func()
}

func keepSubmitting(t *testing.T, g *gridtest.Grid, callers int) *submitter {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	s := &submitter{stop: func() { cancel(); running.Wait() }}
	t.Cleanup(s.stop)
	for range callers {
		running.Go(func() {
			for noise := make([]byte, 4<<10); ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
				must(rand.Read(noise))
				name := rand.Text()
				spec := &api.TaskSpec{Name: name, Count: 1, Program: &api.Program{Command: []string{"true", hex.EncodeToString(noise)}}}
				if res, err := g.Admin.Tasks.Submit(ctx, &api.SubmitRequest{Key: name, Spec: spec}); err == nil {
					s.told.Store(res.GetTask(), name)
					s.count.Add(1)
				}
			}
		})
	}
	return s
}

func (s *submitter) awaitMore(g *gridtest.Grid, n int64) {
	n += s.count.Load()
	g.Eventually("submissions are acknowledged", func() bool { return s.count.Load() >= n })
}

func (s *submitter) check(t *testing.T, g *gridtest.Grid) {
	s.stop()
	for task, name := range s.told.Range {
		id, _ := task.(uint64)
		if status, err := g.Admin.Tasks.Status(t.Context(), &api.StatusRequest{Task: id}); status.GetName() != name {
			t.Fatalf("task %d was acknowledged as %s, and is now %q: %v", id, name, status.GetName(), err)
		}
	}
}

func TestAfterASiteIsLostMatchmakersRestartWithNoOperator(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 5, 3)
	if err := g.StartAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	load := keepSubmitting(t, g, 4)
	start := func(name string) {
		if err := g.Start(name); err != nil {
			t.Fatal(err)
		}
	}
	says := func(text string, times int) func() bool {
		return func() bool { out, errs, _ := g.Try("grid", "--check"); return strings.Count(out+errs, text) == times }
	}
	load.awaitMore(g, 10)
	lost := []string{"matchmaker-0", "matchmaker-1"}
	for _, name := range lost {
		g.Kill(name)
	}
	for i, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGTERM} {
		g.Eventually("the others vote", says("does not vote", 2))
		name := fmt.Sprint("matchmaker-", 2+i)
		g.Signal(name, signal)
		g.Wait(name)
		start(name)
		load.awaitMore(g, 10)
	}
	for _, name := range lost {
		start(name)
	}
	g.Eventually("they are taken back", func() bool { _, _, code := g.Try("grid", "--check"); return code == 0 })
	load.check(t, g)
}

// startApart gives each matchmaker a link of its own, of 100 MB/s.
func startApart(t *testing.T) (g *gridtest.Grid, throttle func(name string, factor float64)) {
	const rate = 100e6
	members, topology := []string{"matchmaker-0", "matchmaker-1", "matchmaker-2"}, new(scenario.Topology)
	for _, name := range members {
		topology.Regions = append(topology.Regions, scenario.Region{Name: name, LinkBytesPerS: rate})
	}
	network := shaper.New(topology)
	proxy := must(shaper.Listen(t.Context(), network))
	t.Cleanup(func() { _ = proxy.Close() })
	shape := gridtest.Small()
	shape.Pilots = 0
	g = gridtest.PrepareBehind(t, shape, proxy.URL)
	for _, p := range g.Processes() {
		host := shaper.Host{Name: p.Name}
		if slices.Contains(members, p.Name) {
			host.Region = p.Name
		}
		network.Attach(host, p.Address)
	}
	if err := g.StartAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	network.Start()
	return g, func(name string, factor float64) { network.Throttle(scenario.KindRegion, name, factor) }
}

func TestALeaderWithASlowLinkHandsOver(t *testing.T) {
	t.Parallel()
	g, throttle := startApart(t)
	load := keepSubmitting(t, g, 16)
	for range 2 {
		load.awaitMore(g, 50)
		slow, _ := leaderOf(g)
		throttle(slow, 1.0/500)
		g.Eventually("another leads", func() bool { name, _ := leaderOf(g); return name != "" && name != slow })
		named := func() bool {
			out, errs, _ := g.Try("grid", "--check")
			return strings.Contains(out+errs, slow+": its link is far slower")
		}
		g.Eventually("the check names it", named)
		throttle(slow, 500)
		g.Eventually("it is taken back", func() bool { return !named() })
	}
	load.check(t, g)
}

// A leader's load fills any of the links, so each member in turn would find the others quicker.
func TestLeadersDoNotFlapWhenAllLinksAreNarrow(t *testing.T) {
	t.Parallel()
	g, throttle := startApart(t)
	for i := range 3 {
		throttle(fmt.Sprint("matchmaker-", i), 0.01)
	}
	load := keepSubmitting(t, g, 64)
	time.Sleep(30 * time.Second)
	load.check(t, g)
	handOvers := 0
	for i := range 3 {
		handOvers += min(1, strings.Count(string(must(os.ReadFile(g.LogPath(fmt.Sprint("matchmaker-", i))))), "link is far slower"))
	}
	if t.Logf("%d submissions, and %d members handed over", load.count.Load(), handOvers); handOvers > 1 {
		t.Fail()
	}
}
