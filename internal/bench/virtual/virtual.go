// Package virtual runs a scenario against the real schedule package in virtual time.
//
// Everything else is a model: a region is some caches behind one link, control messages take a fixed
// time, and of the faults only those of pilots, of links' rates, and caches' stopping and starting have any effect.
// It ranks policies in seconds and reaches sizes that no replay can; a replay has the last word.
package virtual

import (
	"container/heap"
	"context"
	"math"
	"runtime"
	"time"

	"example.org/tess/internal/bench/scenario"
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

	agenda   agenda
	tasks    []task
	jobs     []job
	origins  []origin
	files    []file
	regions  []*region
	byName   map[string]*region
	caches   map[string]*cache
	sizes    scenario.Sizes
	pilots   map[string]*pilot
	living   map[uint64]*pilot               // by incarnation
	attempts map[schedule.AttemptID]*attempt // that are not over
	born     uint64
	left     int // jobs that have yet to commit or fail

	tally
}

// Run plays s to its end or its limit.
func Run(ctx context.Context, s *scenario.Scenario, o Options) (*Result, error) {
	if o.Latency == 0 {
		o.Latency = 0.05
	}
	w := &world{Scenario: s, Options: o, lease: s.LeaseS(), step: s.MeanComputeS() / stepsPerJob, living: map[uint64]*pilot{}}
	w.userWork, w.leftOut, w.sizes = map[string]float64{}, map[string]int{}, s.Sizes()
	w.attempts, w.pieceStartS = map[schedule.AttemptID]*attempt{}, s.PieceStartS()
	w.loadData()
	w.loadWork()

	before := heapInUse()
	cfg := schedule.Config{Policy: o.Policy, Weights: o.Weights, Pieces: true, Lease: w.lease, Interval: s.CheckpointIntervalS, HalfLife: s.HalfLifeS(), Links: map[string]float64{}, Egress: map[string]float64{}}
	for _, r := range s.Regions {
		cfg.Links[r.Name] = r.LinkBytesPerS
	}
	for _, o := range s.Origins {
		cfg.Egress[o.Name] = o.EgressBytesPerS
	}
	var err error
	if w.sched, err = schedule.New(cfg, w); err != nil {
		return nil, err
	}
	w.warmCaches()
	for _, m := range s.Timeline() {
		w.at(m.TimeS, func() { w.move(m) })
	}
	for nextSample := 0.0; w.left > 0 && w.now < s.LimitS; w.now += w.step {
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

	for len(w.agenda) > 0 && w.agenda[0].at <= w.now {
		heap.Pop(&w.agenda).(event).do()
	}
	w.flow()

	began = time.Now()
	var bound []schedule.Binding
	var orders []schedule.Orders
	for more := true; more; began = time.Now() {
		next, moreJobs := w.sched.Match()
		changes, morePlans := w.sched.Plan()
		bound, orders, more = append(bound, next...), append(orders, changes...), moreJobs || morePlans
		spent := time.Since(began)
		w.planning, w.longestPlan = w.planning+spent, max(w.longestPlan, spent)
	}

	for _, b := range bound {
		w.bind(b)
	}
	for _, t := range w.sched.Trims() {
		w.after(w.Latency/2, func() { w.trim(t) })
	}
	for _, o := range orders {
		w.after(w.Latency/2, func() { w.obey(o) })
	}
	w.account()
}

type event struct {
	at     float64
	serial int
	do     func()
}

func (w *world) at(t float64, do func()) {
	w.events++
	heap.Push(&w.agenda, event{t, w.events, do})
}

func (w *world) after(d float64, do func()) { w.at(w.now+math.Max(d, 0), do) }

type agenda []event

func (a agenda) Len() int { return len(a) }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].serial < a[j].serial
}
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)   { *a = append(*a, x.(event)) }
func (a *agenda) Pop() any {
	e := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return e
}
