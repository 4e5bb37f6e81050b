package e2e

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

// startLinked runs a grid whose regions have links of some rate, which can be counted and cut. Users are on none.
func startLinked(t *testing.T, shape localgrid.Shape, bytesPerS float64) (*gridtest.Grid, *shaper.Network) {
	topology := new(scenario.Topology)
	for i := range shape.Regions {
		topology.Regions = append(topology.Regions, scenario.Region{Name: fmt.Sprint("r", i), LinkBytesPerS: bytesPerS})
	}
	network := shaper.New(topology)
	proxy := must(shaper.Listen(t.Context(), network))
	t.Cleanup(func() { _ = proxy.Close() })
	g := gridtest.PrepareBehind(t, shape, proxy.URL)
	for _, p := range g.Processes() {
		network.Attach(shaper.Host{Name: p.Name, Kind: strings.Replace(p.Role, "matchmaker", scenario.KindControl, 1), Region: p.Region}, p.Address)
	}
	if err := g.StartAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	network.Start()
	return g, network
}

func TestOutputsCommitAndAreReadWithinTheirRegion(t *testing.T) {
	t.Parallel()
	const jobs, size = 4, 20_000_000
	shape := gridtest.Small()
	shape.Stores = 2
	g, network := startLinked(t, shape, 1e6)
	layout := must(g.Admin.Admin.GetDirectory(t.Context(), new(api.GetDirectoryRequest))).GetLayout()
	layout.Regions[0].LinkBytesPerS = 1e5 // under which the chain would take a quarter of an hour
	must(g.Admin.Admin.Apply(t.Context(), &api.ApplyRequest{Layout: layout}))

	skim := g.Run("submit", "--count", strconv.Itoa(jobs), "--output", "o", "--", "sh", "-c", fmt.Sprint("head -c ", size, " /dev/urandom >o; sha256sum <o"))
	g.Run("wait", skim, "--timeout", "2m")
	g.Run("dataset", "add", "skim", "--from-task", skim)
	chained := g.Run("submit", "--dataset", "skim", "--", "sh", "-c", "sha256sum <{input}")
	g.Run("wait", chained, "--timeout", "2m")
	for job := range jobs {
		if wrote, read := g.Run("logs", fmt.Sprint(skim, ".", job)), g.Run("logs", fmt.Sprint(chained, ".", job)); wrote != read || wrote == "" {
			t.Errorf("job %d wrote %q, and %q was read", job, wrote, read)
		}
	}
	if link := network.Counts()["r0"]; link.In+link.Out > size/2 {
		t.Errorf("the region's link carried %+v", link)
	}
	for job, err := range g.Admin.Jobs(t.Context(), must(strconv.ParseUint(skim, 10, 64)), "") {
		if regions := outcomes(must(job, err).Job, api.Outcome_OUTCOME_SUCCEEDED)[0].GetStored().GetRegions(); !slices.Equal(regions, []string{"r0"}) {
			t.Errorf("an output is recorded in %q", regions)
		}
	}
}

func TestInABurstWhatHasCrossedTheLinkHasCommitted(t *testing.T) {
	t.Parallel()
	const pilots, slots, size = 3, 8, 1_000_000
	shape := gridtest.Small()
	shape.Pilots, shape.Slots = pilots, slots
	g, network := startLinked(t, shape, size)
	task := g.Run("submit", "--count", strconv.Itoa(pilots*slots), "--memory", "100MB", "--disk", "100MB", "--output", "o", "--",
		"sh", "-c", fmt.Sprint("head -c ", size, " /dev/urandom >o; sleep 2"))
	// The link stops at each mark, so that the commits can catch up however busy the machine is.
	for _, mark := range []int64{5, 8, 14} {
		g.Eventually("outputs cross", func() bool { return network.Counts()["r0"].Out > mark*size })
		network.Throttle(scenario.KindRegion, "r0", 0.01)
		crossed, committed := network.Counts()["r0"].Out/size, int64(0)
		for stopped := time.Now(); committed < crossed-pilots && time.Since(stopped) < 30*time.Second; time.Sleep(50 * time.Millisecond) {
			committed = int64(must(g.Admin.Tasks.Status(t.Context(), &api.StatusRequest{Task: must(strconv.ParseUint(task, 10, 64))})).GetCommitted())
		}
		if t.Logf("%d outputs' worth has crossed, and %d have committed", crossed, committed); committed < crossed-pilots {
			t.FailNow()
		}
		network.Throttle(scenario.KindRegion, "r0", 100)
	}
	network.Lift()
	g.Run("wait", task, "--timeout", "2m")
}

// skims: outputs that are too large to share a pack are read by a chained task, and all are kept.
func (u *physicist) skims() {
	name, want := u.fresh("skim"), map[string]string{}
	for job := range 4 {
		want[fmt.Sprint(job, "/o")] = strings.Repeat(fmt.Sprintln(name, job), 40_000)
	}
	first := u.start("submit", "--count", "4", "--output", "o", "--", "sh", "-c", "yes "+name+" $TESS_JOB | head -n 40000 >o")
	u.finish(first)
	u.do("dataset", "add", name, "--from-task", first)
	second := u.start("submit", "--dataset", name, "--output", "o", "--", "cp", "{input}", "o")
	u.finish(second)
	for _, task := range []string{first, second} {
		u.expect(task, want)
		for _, job := range u.jobs(task) {
			if regions := outcomes(job, api.Outcome_OUTCOME_SUCCEEDED)[0].GetStored().GetRegions(); len(regions) == 1 {
				u.record.see("kept in its region")
			} else {
				u.record.see("sent out of its region")
			}
		}
	}
}

// Each fault may outlast the stores' grace. A site is lost only while the check passes, since the promises cover one at a time.
func TestPromisesHoldWithStoresInRegions(t *testing.T) {
	shape := trialShape()
	shape.Stores = 2
	g, network := startLinked(t, shape, 20e6)
	stories := []func(*physicist){(*physicist).skims, (*physicist).skims, (*physicist).chains, (*physicist).steps, (*physicist).saves, (*physicist).retries}
	sights := []string{"kept in its region", "sent out of its region", "region cut off", "site lost"}
	trial{grid: g, stories: stories, sights: sights}.run(t, func(n *nemesis, goOn func() bool) {
		passes := n.checker()
		for goOn() {
			region := n.pick("r0", "r1")
			away := func() { time.Sleep(time.Duration((1 + 3*n.rand.Float64()) * float64(n.lease))) }
			var inside []string
			for _, p := range g.Processes() {
				if p.Region == region {
					inside = append(inside, p.Name)
				}
			}
			n.record.note("cut off %s", region)
			heal := network.Cut(inside, n.rand.IntN(3) == 0)
			away()
			heal()
			n.record.see("region cut off")

			g.Eventually("the grid is sound", func() bool { n.tend(); return passes() })
			site := []string{n.pick("store-0", region+"-store-0", region+"-store-0", region+"-store-1")}
			if site[0] == region+"-store-0" {
				site = append(site, region+"-pilot-0", region+"-pilot-1")
			}
			n.record.note("lose the site of %v", site)
			for _, name := range site {
				n.Kill(name)
				n.check(errors.Join(os.RemoveAll(n.Process(name).Dir), os.Mkdir(n.Process(name).Dir, 0o700)))
			}
			away()
			for _, name := range site {
				n.check(n.Start(name))
			}
			n.record.see("site lost")
		}
	})
}
