package hours_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/hours"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/schedule"
)

const (
	beganMs = 1_800_000_000_000
	lease   = 60
	tick    = 5.0
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A grid is a clerk, its log and a planner that says what it is told to. It has the regions a and b.
type grid struct {
	*hours.Clerk
	db      *pebble.DB
	store   hours.Store
	now     float64
	sites   []hours.Site
	queued  map[uint64]int
	holdups schedule.Holdups
	flows   []schedule.Inflow
	rates   [2]float64      // of the links
	cold    float64         // bytes a second
	waits   *api.FetchWaits // into a, in each tick
	egress  float64         // of the origin o, which sends all but copies
	copied  float64         // bytes a second that come from other regions
	asked   int
}

func (g *grid) Queued(task uint64) int     { return g.queued[task] }
func (g *grid) Inflows() []schedule.Inflow { return g.flows }
func (g *grid) Holdups(_ uint64, _ int, h *schedule.Holdups) {
	*h = g.holdups
	g.asked++
}

func newGrid(t testing.TB) *grid {
	g := &grid{
		db: must(pebble.Open("", &pebble.Options{FS: vfs.NewMem()})), store: hours.Store{Tasks: hours.KeptTasks}, queued: map[uint64]int{},
		sites:   []hours.Site{{Name: "a1", Region: "a", Cores: 10}},
		flows:   []schedule.Inflow{{Region: "a", Top: 100, Caches: 1}, {Region: "b", Top: 100, Caches: 1}},
		holdups: schedule.Holdups{Cores: 1, In: []schedule.Holdup{schedule.NoSlot, schedule.NoSlot}, Awaits: -1},
	}
	t.Cleanup(func() { must(0, g.db.Close()) })
	g.Clerk = hours.NewClerk(g, 1, beganMs)
	return g
}

func (g *grid) nowMs() int64 { return beganMs + int64(1000*g.now) }

func (g *grid) apply(e *hours.Entry) {
	b := g.db.NewIndexedBatch()
	must(g.store.Apply(b, time.Time{}, must(proto.Marshal(e))))
	must(0, b.Commit(pebble.NoSync))
}

func (g *grid) log() {
	for e, _ := g.Seal(); e != nil; e, _ = g.Seal() {
		g.apply(e)
		g.Logged()
	}
}

func (g *grid) look() {
	g.Look(hours.Scene{Now: g.now, NowMs: g.nowMs(), Lease: lease, ColdBytes: tick * g.cold, Sites: g.sites, Regions: []hours.Region{
		{Name: "a", Fetched: tick * g.rates[0], Capped: true, Waits: g.waits}, {Name: "b", Fetched: tick * g.rates[1]},
	}, Origins: map[string]float64{"o": tick * (g.rates[0] + g.rates[1] - g.copied)}, Egress: map[string]float64{"o": g.egress}})
}

func (g *grid) pass(seconds float64) {
	for range int(seconds / tick) {
		g.now += tick
		if g.look(); math.Mod(g.now, lease) == 0 {
			g.log()
		}
	}
}

func (g *grid) queue(task uint64, jobs int) {
	g.queued[task] = jobs
	g.Update(task, beganMs, g.now)
}

func (g *grid) start(task uint64, site int) *hours.Stint {
	s, at := &hours.Stint{}, &g.sites[site]
	at.Busy++
	g.Begin(s, hours.Attempt{Task: task, SubmittedMs: beganMs, Site: at.Name, Region: at.Region, Cores: 1}, g.now)
	return s
}

func (g *grid) end(s *hours.Stint, site int, outcome api.Outcome, u *api.Usage) {
	g.sites[site].Busy--
	g.End(s, nil, &api.Attempt{Outcome: outcome, Usage: u, StartedMs: g.nowMs() - int64(1000*u.GetWallS())}, 1, g.now)
}

func (g *grid) task(task uint64) *api.TaskHours {
	g.Close(task, g.now)
	return must(hours.OfTask(g.db, g.Unlogged(task), task, beganMs, g.nowMs()))
}

func (g *grid) report() *api.Hours { return must(hours.OfPeriod(g.db, g.Unlogged(), 0, g.nowMs())) }

// wantSeconds checks causes to within a second, and that there are no others.
func wantSeconds(t *testing.T, causes []*api.Spent, want map[string]float64) {
	t.Helper()
	got := map[string]float64{}
	for _, c := range causes {
		got[c.GetCause()] = c.GetSeconds()
	}
	for _, names := range []map[string]float64{got, want} {
		for name := range names {
			if math.Abs(got[name]-want[name]) > 1 {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
	}
}

func TestAWaitIsPutDownToItsCause(t *testing.T) {
	t.Parallel()
	type flow struct {
		schedule.Inflow
		rate float64
	}
	noData := func(a, b flow) func(*grid) {
		return func(g *grid) {
			a.Region, b.Region, a.Top, b.Top, a.Caches, b.Caches = "a", "b", 100, 100, 1, 1
			g.flows, g.holdups.In[0] = []schedule.Inflow{a.Inflow, b.Inflow}, schedule.NoData
			g.rates = [2]float64{a.rate, b.rate}
			g.pass(600) // the links are judged by some minutes
		}
	}
	full, slow := flow{schedule.Inflow{Busy: true, Origin: "o"}, 95}, flow{schedule.Inflow{Busy: true, Origin: "o"}, 10}
	nearly := func(rate, capped, queued, egress float64, othersQueued ...float64) func(*grid) {
		return func(g *grid) {
			g.waits, g.egress = &api.FetchWaits{CappedS: capped, OfOrigins: 1, OriginsQueuedS: queued}, egress
			for _, seconds := range othersQueued {
				g.waits.Add(&api.FetchWaits{CappedS: capped, OfOthers: 1, OthersQueuedS: seconds}, 1)
			}
			f := flow{schedule.Inflow{Busy: true, Origin: "o"}, rate}
			noData(f, f)(g)
		}
	}
	for name, c := range map[string]struct {
		plant        func(*grid)
		cause, place string
	}{
		"a full link":                                {noData(full, full), "link", "a"},
		"fetches that wait for the cap":              {nearly(80, 9, 1, 1000), "link", "a"},
		"fetches that wait beyond it":                {nearly(80, 1, 3, 1000), "origin", "o"},
		"a link that is a little slower than stated": {nearly(95, 1, 3, 1000), "link", "a"},
		"a queue that all sources share":             {nearly(80, 1, 3, 1000, 3), "link", "a"},
		"copies that fill the link meanwhile":        {nearly(95, 1, 3, 1000, 0), "origin", "o"},
		"an origin at its stated rate":               {nearly(80, 9, 1, 160), "origin", "o"},
		"an origin that is slow to all":              {noData(slow, slow), "origin", "o"},
		"an origin that is slow to only one":         {noData(slow, full), "link", "a"},
		"only another origin is fast":                {noData(slow, flow{schedule.Inflow{Busy: true, Origin: "p"}, 95}), "origin", "o"},
		"an order that is stuck":                     {noData(flow{Inflow: schedule.Inflow{Stuck: "o"}}, full), "origin", "o"},
		"an idle link and crowded caches":            {noData(flow{Inflow: schedule.Inflow{Crowded: true}}, full), "cache_room", "a"},
		"an idle link":                               {noData(flow{}, full), "scheduler", ""},
		"jammed caches":                              {func(g *grid) { g.holdups.In[0] = schedule.NoReading }, "cache", "a"},
		"a full way out":                             {func(g *grid) { g.holdups.In[0] = schedule.NoWayOut }, "upload", "a"},
		"no pilot fits":                              {func(g *grid) { g.holdups.Unfit = true }, "machine", ""},
		"no pilot at all":                            {func(g *grid) { g.holdups.Unfit, g.sites = true, nil }, "machine", ""},
		"no free slot fits":                          {func(*grid) {}, "machine", ""},
		"its user is capped":                         {func(g *grid) { g.holdups.Capped = true }, "fair_share", ""},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGrid(t)
			c.plant(g)
			g.queue(1, 100)
			g.pass(600)
			g.Close(1, g.now)
			task, h := must(hours.OfTask(g.db, g.Unlogged(1), 1, beganMs, beganMs+600_000)), g.report()
			wantSeconds(t, task.GetCauses(), map[string]float64{c.cause: 600})
			wantSeconds(t, h.GetCauses(), map[string]float64{c.cause: 600})
			if l := h.GetLimit(); l.GetCause() != c.cause || l.GetPlace() != c.place || task.GetCauses()[0].Where() != c.place {
				t.Errorf("the limit is %v, and the task has %v", l, task)
			}
		})
	}
}

func TestBusyCoresAreFairShareToATaskAndTheLimitToTheGrid(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.queue(1, 5)
	var stints []*hours.Stint
	for range 10 {
		stints = append(stints, g.start(2, 0))
	}
	g.pass(600)
	for _, s := range stints {
		g.end(s, 0, api.Outcome_OUTCOME_SUCCEEDED, &api.Usage{WallS: 600})
	}
	wantSeconds(t, g.task(1).GetCauses(), map[string]float64{"fair_share": 600})
	if h := g.report(); h.GetLimit().GetCause() != "running" || math.Abs(h.GetOverBound()-1) > 1e-6 {
		t.Errorf("the limit is %v, at %v times the bound", h.GetLimit(), h.GetOverBound())
	}
}

func TestStallsAndLostWorkAreMovedOutOfRunningWhereTheyWere(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.sites[0].Cores = 1
	s := g.start(1, 0)
	g.pass(6 * 3600)
	g.end(s, 0, api.Outcome_OUTCOME_RECLAIMED, &api.Usage{WallS: 6 * 3600, SavedS: 3600})
	if e, _ := g.Seal(); e != nil {
		t.Fatal("a correction alone makes an entry")
	}
	if n := len(g.Unlogged()[0].GetPeriods()); n > 25 {
		t.Errorf("five lost hours change %d periods", n)
	}
	s = g.start(1, 0)
	g.pass(2 * 3600)
	g.end(s, 0, api.Outcome_OUTCOME_SUCCEEDED, &api.Usage{WallS: 2 * 3600, StalledS: 1800, ReadBytes: 1e9})
	want, h := map[string]float64{"running": 3600 + 5400, "reclaim": 5 * 3600, "cache": 1800}, g.report()
	wantSeconds(t, g.task(1).GetCauses(), want)
	wantSeconds(t, h.GetCauses(), want)
	if early, middle := h.GetColumns()[5].GetCores(), h.GetColumns()[50].GetCores(); early["reclaim"] > 0.01 || middle["reclaim"] < 0.99 {
		t.Errorf("the saved hour has %v, and a lost one %v", early, middle)
	}
	if l := h.GetLimit(); l.GetPlace() != "a1" || math.Abs(h.GetBounds()[0].GetSeconds()-9000) > 1 {
		t.Errorf("the limit is %v, and the bounds %v", l, h.GetBounds())
	}
}

func TestASiteIsBlamedOnlyIfOthersReadTheSameCachesFaster(t *testing.T) {
	t.Parallel()
	for others, want := range map[float64]string{1: "site_link", 50: "cache"} {
		g := newGrid(t)
		g.sites = []hours.Site{{Name: "a1", Region: "a", Cores: 1}, {Name: "a2", Region: "a", Cores: 1}}
		for range 10 {
			slow, other := g.start(1, 0), g.start(2, 1)
			g.pass(60)
			g.end(slow, 0, api.Outcome_OUTCOME_SUCCEEDED, &api.Usage{WallS: 60, StalledS: 50, ReadBytes: 1e9})
			g.end(other, 1, api.Outcome_OUTCOME_SUCCEEDED, &api.Usage{WallS: 60, StalledS: others, ReadBytes: 1e9})
		}
		if got := g.report().GetLimit(); got.GetCause() != want {
			t.Errorf("where the other site waits %v s, the limit is %v", others, got)
		}
	}
}

func TestEmptyCoresWaitForTheLastUploads(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	s, u := g.start(1, 0), &api.Usage{WallS: 60}
	g.pass(60)
	g.Hear(s, nil, u, true, g.now)
	g.sites[0].Busy = 0
	g.pass(540)
	g.End(s, u, &api.Attempt{Outcome: api.Outcome_OUTCOME_SUCCEEDED, Usage: u}, 1, g.now)
	wantSeconds(t, g.task(1).GetCauses(), map[string]float64{"running": 60, "upload": 540})
	g.pass(3600)
	wantSeconds(t, g.report().GetCauses(), map[string]float64{"running": 6, "tail": 54, "upload": 540})
}

func TestAnEntryCountsOnceAndAFailoverLosesOnlyTheOpenOne(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.holdups.Unfit = true
	g.queue(1, 1)
	g.pass(90)
	e, _ := g.Seal()
	for range 3 { // sealed, applied, and applied again
		wantSeconds(t, g.report().GetCauses(), map[string]float64{"machine": 90})
		g.apply(e)
	}
	g.Logged()
	g.pass(20)

	g.Clerk = hours.NewClerk(g, 2, beganMs)
	g.now += 100
	g.look()
	g.queue(1, 1)
	g.pass(90)
	wantSeconds(t, g.report().GetCauses(), map[string]float64{"machine": 180, "unrecorded": 120})
	wantSeconds(t, g.task(1).GetCauses(), map[string]float64{"machine": 180, "unrecorded": 120})
	if other := must(hours.OfTask(g.db, nil, 1, beganMs+1, beganMs+5001)); len(other.GetCauses()) != 1 || other.GetCauses()[0].GetCause() != "unrecorded" {
		t.Errorf("a task that got the same number after a restore has %v", other)
	}
}

func TestRandomTasksAreRecordedInFull(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		g, random := newGrid(t), rand.New(rand.NewPCG(seed, 0))
		g.sites[0].Cores = 200
		began := map[*hours.Stint]float64{g.start(9, 0): 0}
		g.queue(1, 1)
		for range 200 {
			g.holdups.In[0], g.flows[0].Busy = schedule.Holdup(random.IntN(6)), random.IntN(2) == 0
			switch g.pass(tick * float64(random.IntN(4))); random.IntN(3) {
			case 0:
				g.queue(1, random.IntN(3))
			case 1:
				began[g.start(1, 0)] = g.now
			default:
				for s, at := range began {
					if wall := g.now - at; at > 0 && random.IntN(4) == 0 {
						stalled := wall * random.Float64()
						g.end(s, 0, api.Outcome(1+random.IntN(11)), &api.Usage{WallS: wall, StalledS: stalled, SavedS: (wall - stalled) * random.Float64(), ReadBytes: 9, MissedBytes: random.Int64N(2)})
						delete(began, s)
					}
				}
			}
		}
		g.log()
		g.Close(1, g.now)
		g.log()
		for _, causes := range [][]*api.Spent{g.task(1).GetCauses(), g.report().GetCauses()} {
			sum := 0.0
			for _, c := range causes {
				sum += c.GetSeconds()
			}
			if math.Abs(sum-g.now) > 1e-6 || slices.ContainsFunc(causes, func(c *api.Spent) bool { return c.GetCause() == "unrecorded" }) {
				t.Fatalf("seed %d: %v s have the causes %v", seed, g.now, causes)
			}
		}
	}
}

func TestTheRecordIsBoundedAndFoldingLosesNothing(t *testing.T) {
	t.Parallel()
	const minutes = 3 * 24 * 60
	g := newGrid(t)
	g.store.Tasks, g.holdups.Unfit = 100, true
	for task := range uint64(minutes) {
		g.queue(task, 1)
		g.now += 60
		g.look()
		g.Close(task, g.now)
		g.log()
	}
	count := func(prefix string) (n int) {
		must(0, record.Scan(g.db, record.Key(prefix), record.Key(prefix).End(), func(record.Key, []byte) (bool, error) { n++; return true, nil }))
		return n
	}
	if periods, tasks := count("hp"), count("ht"); periods > 1200 || tasks < 100 || tasks > 125 {
		t.Errorf("the record has %d periods and %d tasks", periods, tasks)
	}
	wantSeconds(t, g.report().GetCauses(), map[string]float64{"machine": 60 * minutes})
	wantSeconds(t, must(hours.OfPeriod(g.db, nil, beganMs+100_000, beganMs+1_000_000)).GetCauses(), map[string]float64{"machine": 900})
}

func TestALookVisitsFewTasks(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	for task := range uint64(10_000) {
		g.queue(task, 1000)
	}
	if g.pass(tick); g.asked == 0 || g.asked > 256 {
		t.Errorf("one look asked about %d jobs", g.asked)
	}
}

func TestTheLinksBoundCountsOnlyColdBytesWhileThereIsWork(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.flows[0].Top, g.cold = 1e9, 1e9 // as when the caches were filled, before the links had caps
	g.pass(30)
	g.flows[0].Top, g.flows[0].Busy, g.cold, g.rates = 100, true, 100, [2]float64{100, 100}
	g.holdups.In[0] = schedule.NoData
	g.queue(1, 100)
	g.pass(600)
	if h := g.report(); h.GetBounds()[0].GetResource() != "links" || math.Abs(h.GetOverBound()-2) > 0.05 {
		t.Errorf("two links that fetch the same bytes take %v times the first of %v", h.GetOverBound(), h.GetBounds())
	}
}

func TestTheTrafficOfAllWorkIsCountedThoughItIsHeardOfLate(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.pass(30)
	s := g.start(1, 0)
	g.rates[0] = 100
	g.pass(4 * tick)
	g.end(s, 0, api.Outcome_OUTCOME_SUCCEEDED, &api.Usage{WallS: 4 * tick})
	g.task(1)
	g.pass(2 * tick) // in which the caches tell of the rest
	g.rates[0] = 0
	g.pass(60)
	g.rates[0] = 100 // of no job's
	g.pass(30)
	if r := g.report().GetRegions()[0]; math.Abs(r.GetFetchedBytes()-600*tick) > 1 {
		t.Errorf("%v bytes are counted of %v", r.GetFetchedBytes(), 600*tick)
	}
}

func TestIdleTimeBetweenBurstsOfWorkIsRecorded(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.pass(20)
	for task := range uint64(3) {
		s := g.start(task+1, 0)
		g.pass(10)
		g.end(s, 0, api.Outcome_OUTCOME_SUCCEEDED, &api.Usage{WallS: 10})
		g.Close(task+1, g.now)
		g.pass(100)
	}
	h := g.report()
	wantSeconds(t, h.GetCauses(), map[string]float64{"running": 3, "tail": 27, "no_work": 200})
	if cores := h.GetLentCoreS() / h.GetTakenS(); math.Abs(cores-10) > 0.1 {
		t.Errorf("%v cores were lent", cores)
	}
}
