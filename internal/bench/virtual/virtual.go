// Package virtual runs a scenario against the real schedule package in virtual time.
//
// Everything else is a model: a region is some caches behind one link, and control messages take a fixed time.
// It ranks policies in seconds and reaches sizes that no replay can; a replay has the last word.
//
// In a scenario of the format's first version, only the faults of pilots, of links' rates, and caches' stopping
// and starting have any effect, and bytes move at once within a region. Its results must not change, since
// planners are compared by them. An extended one has the rest. What tess itself chooses to do there is in product.go.
package virtual

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/spent"
	"example.org/tess/internal/control/schedule"
)

// Options say how to run a scenario. Zero fields take the defaults.
type Options struct {
	Policy  string
	Weights schedule.Weights
	// Latency is the time from a decision to its effect at a pilot or cache; 50 ms.
	Latency float64
	// Sample, if set, is called about a hundred times per lower bound.
	Sample func(Sample)
	// First, if set, names a region whose pilots are heard a quarter of a lease before the others, as some always are on a real grid.
	// What the planner decides in that moment can double a night. It is off so that older results stand; try
	// each region when a replay is slower than its model. See journal/model-check.md.
	First string
	// AsReplayed counts the hour for which a job may go unsaved as 60 leases, as a replay's grid does, and not as twelve save intervals,
	// which it stands for, and tells the leader no rate of a cache or a site. It is off because that keeps far fewer jobs on steady machines than a real night would. Turn it on to compare with a replay;
	// see journal/model-check.md.
	AsReplayed bool
	// Goodput, if set, is the share of the rates of links and caches that files' bytes get, where packets have headers and are lost. A replay then also keeps three copies.
	// It is off because a scenario's rates, and so its bound, are those of files' bytes. Set it to what plain TCP gets, to compare with a replay on many machines;
	// see journal/links-while-caches-serve.md.
	Goodput float64
	// UnnamedColumns has no user name any columns, so that a task's are known only once one of its jobs has read a file and reported.
	UnnamedColumns bool
	// Factories has the clouds' machines started by factories that share a budget, and so where the plan wants them. It is off because
	// scenarios say where their machines are. Turn it on to see what a budget gains; see journal/shared-budget.md.
	Factories bool
	// Table fills Result.Table. It is off because it costs about a fifth more CPU; turn it on to see why a night took so long. See journal/where-the-time-goes.md.
	Table bool
	// Traced does the same, and has that table follow so many of the last jobs to their causes. See journal/the-tail.md.
	Traced int
	Product

	oracle func(*world) // called at each step, by tests that try to beat the bound
}

// stepsPerJob sets the clock's step. Events take effect at the end of the step in which they fall.
const stepsPerJob = 900

type world struct {
	*scenario.Scenario
	Options
	sched       *schedule.Scheduler
	now         float64
	step        float64
	lease       float64
	pieceStartS float64
	extended    bool
	limited     bool // some archive is
	blocks      blocks
	selections  selections
	elections   int // under way
	accounts    map[string]account

	clouds      *clouds
	agenda      agenda
	tasks       []task
	jobs        []job
	origins     map[string]*origin
	sites       map[string]*site
	stores      map[string]*store
	central     []*store
	pipes       []*pipe
	files       []file
	regions     []*region
	byName      map[string]*region
	caches      map[string]*cache
	archive     *scenario.Archive
	pilots      map[string]*pilot
	living      map[uint64]*pilot               // by incarnation
	attempts    map[schedule.AttemptID]*attempt // that are not over
	born        uint64
	left        int // jobs that have yet to commit or fail
	undelivered int // outputs that are committed, and on their way to the centre

	tally
}

// Run plays s to its end or its limit.
func Run(ctx context.Context, s *scenario.Scenario, o Options) (*Result, error) {
	if o.Latency == 0 {
		o.Latency = 0.05
	}
	w := &world{Scenario: s, Options: o, lease: s.LeaseS(), step: s.MeanComputeS() / stepsPerJob, living: map[uint64]*pilot{}}
	w.userWork, w.leftOut, w.archive = map[string]float64{}, map[string]int{}, s.Archive()
	w.extended, w.blocks, w.accounts = s.Extended(), o.blocks(), map[string]account{}
	w.attempts, w.pieceStartS = map[schedule.AttemptID]*attempt{}, s.PieceStartS()
	w.selections = selections{w, map[uint64]*scenario.Job{}, map[*task]*schedule.Scheduler{}}
	w.agenda = agenda{step: w.step, later: map[int64][]event{}}
	if o.Table || o.Traced > 0 {
		w.sheet = spent.NewSheet(s)
		w.sheet.Traced = o.Traced
	}
	w.loadData()
	w.loadWork()

	before := heapInUse()
	if err := w.newScheduler(); err != nil {
		return nil, err
	}
	w.warmCaches()
	eachNewDataset(w, w.at)
	w.clouds = newClouds(w)
	listStocks(w)
	moves := s.Timeline()
	if o.First != "" {
		if w.byName[o.First] == nil {
			return nil, fmt.Errorf("the scenario has no region called %q", o.First)
		}
		late := moves[0]
		moves[0].Nodes = slices.DeleteFunc(slices.Clone(late.Nodes), func(p string) bool { return w.pilots[p].region.name != o.First })
		late.TimeS = w.lease / 4
		moves = append(moves, late)
	}
	w.listNotices(moves)
	for _, m := range moves {
		w.at(m.TimeS, func() { w.move(w.clouds.steer(m)) })
	}
	if s.ScoredFromS > 0 {
		w.at(s.ScoredFromS, w.beginScoring)
	}
	for nextSample := 0.0; w.left+w.undelivered > 0 && w.now < s.LimitS; w.now += w.step {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		w.tick()
		if w.now >= nextSample {
			nextSample += s.Bounds.FinishS / 100
			w.sample()
			if w.samples%25 == 1 && len(w.jobs) > 100_000 {
				w.peakHeap = max(w.peakHeap, heapInUse()-before)
			}
		}
	}
	return w.result(), nil
}

func heapInUse() int64 {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func (w *world) tick() {
	began := time.Now()
	w.sched.Advance(w.now)
	w.planning += time.Since(began)

	w.agenda.run(w.now)
	if w.oracle != nil {
		w.oracle(w)
	}
	w.flow()
	if w.elections == 0 {
		w.decide()
	}
	w.account()
}

func (w *world) decide() {
	referee{w}.start(w.sched.Claims(referee{w}.rival))
	began := time.Now()
	var bound []schedule.Binding
	var orders []schedule.Orders
	for more := true; more; began = time.Now() {
		next, moreJobs := w.sched.Match()
		changes, morePlans := w.sched.Plan()
		orders = append(orders, changes...)
		bound, more = append(bound, next...), moreJobs || morePlans
		spent := time.Since(began)
		w.planning, w.longestPlan = w.planning+spent, max(w.longestPlan, spent)
	}

	for _, b := range bound {
		w.launch(w.cut(b), b)
	}
	referee{w}.remedy()
	for _, t := range w.sched.Trims() {
		w.after(w.Latency/2, func() { w.trim(t) })
	}
	for _, o := range orders {
		w.after(w.Latency/2, func() { w.obey(o) })
	}
}

func (w *world) at(t float64, do func()) { w.agenda.add(t, do) }

func (w *world) after(d float64, do func()) { w.at(w.now+math.Max(d, 0), do) }
