package virtual

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/tess/internal/bench/bound"
	"example.org/tess/internal/bench/generate"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/platform/seedtest"
)

type night = scenario.Scenario

// ample is a night of 10 s that nothing but its slots holds back. Each of 200 jobs reads a cold file of its own, of 10 MB.
func ample() *night {
	s := &night{
		Topology: scenario.Topology{
			Version: 2, LimitS: 2000, NoticeS: 0.1, CheckpointIntervalS: 1, OutputBytes: 100, ControlAt: "o",
			Origins: []scenario.Origin{{Name: "o", EgressBytesPerS: 1e10}, {Name: "m", EgressBytesPerS: 1e10}},
			Regions: []scenario.Region{{Name: "r", OnlineAtStart: true, LinkBytesPerS: 1e10, CacheNodes: []scenario.CacheNode{{Name: "c", Bytes: 1e11}}}},
			Sites:   []scenario.Site{{Name: "s", Region: "r", Kind: scenario.University}, {Name: "t", Region: "r", Kind: scenario.University}},
		},
		Layouts:    []scenario.Layout{{Name: "l"}},
		ColumnSets: []scenario.ColumnSet{{Name: "fifth"}, {Name: "other"}},
	}
	for i := range 50 {
		name := fmt.Sprint(i)
		if s.Layouts[0].Columns = append(s.Layouts[0].Columns, scenario.Column{Name: name, Bytes: 50_000}); i%5 < 2 {
			s.ColumnSets[i%5].Columns = append(s.ColumnSets[i%5].Columns, name)
		}
	}
	for i := range 10 {
		s.Pilots = append(s.Pilots, scenario.Pilot{Name: fmt.Sprint("p", i), Site: s.Sites[i%2].Name, Slots: 4, MemoryMB: 4, OnlineAtStart: true})
	}
	for i := range 200 {
		name := fmt.Sprint("f", i)
		s.Files = append(s.Files, scenario.File{Name: name, Size: 1e7, Origin: "o", Layout: "l"})
		s.Jobs = append(s.Jobs, scenario.Job{Name: scenario.Label(name), User: "u", Task: "t", Inputs: []string{name}, Fraction: 1, ComputeS: 2, EstimateS: 2, Cores: 1, MemoryMB: 1})
	}
	return s
}

func eachJob(s *night, change func(*scenario.Job)) {
	for i := range s.Jobs {
		change(&s.Jobs[i])
	}
}

func happen(s *night, at float64, action, kind, target string, duration, factor float64) {
	s.Events = append(s.Events, scenario.Event{TimeS: at, Action: action, Kind: kind, Target: target, DurationS: duration, Factor: factor})
}

func play(t *testing.T, s *night, o Options) *Result {
	t.Helper()
	s.SortEvents()
	if err := s.Validate(); err != nil {
		t.Fatal(err)
	}
	s.Bounds = bound.Of(s)
	r, err := Run(t.Context(), s, o)
	if err != nil {
		t.Fatal(err)
	}
	if !r.Finished || r.OverBound < 1 || r.Night.DeliverOverBound < 1 {
		t.Errorf("%d jobs committed, at %.3f times the bound, and were delivered at %.3f times theirs: %v", r.Committed, r.OverBound, r.Night.DeliverOverBound, s.Bounds.Reasons)
	}
	return r
}

// Otherwise the scheduler would order the file for ever, and the cache would have nothing to fetch or to tell.
func TestColumnsThatFillEveryBlockAreToldOfAsAWholeFile(t *testing.T) {
	t.Parallel()
	s := ample()
	s.ColumnSets[0].Columns = nil
	for i := 0; i < 50; i += 2 {
		s.ColumnSets[0].Columns = append(s.ColumnSets[0].Columns, fmt.Sprint(i))
	}
	s.Jobs = s.Jobs[:2]
	s.Jobs[0].Columns = "fifth"
	s.Jobs[1].Task, s.Jobs[1].Inputs, s.Jobs[1].SubmitS = "later", s.Jobs[0].Inputs, 10
	play(t, s, Options{})
}

// Region q has half of the slots and no data, and could draw on r's cache a hundred times as fast as that serves.
func TestALenderSharesItsRateWithItsReaders(t *testing.T) {
	t.Parallel()
	s := ample()
	s.Regions[0].CacheNodes[0].ServeBytesPerS, s.Origins[0].EgressBytesPerS = 1e8, 1
	s.Regions = append(s.Regions, scenario.Region{Name: "q", OnlineAtStart: true, LinkBytesPerS: 1e10, CacheNodes: []scenario.CacheNode{{Name: "d", Bytes: 1e11}}})
	s.Sites[1].Region = "q"
	for _, f := range s.Files {
		s.Warm = append(s.Warm, scenario.Warm{Region: "r", File: f.Name})
	}
	var lent float64
	r := play(t, s, Options{oracle: func(w *world) { lent = max(lent, w.meter.Lent/(w.now+w.step)) }})
	if lent == 0 || lent > 1e8 || r.FinishS < 20 {
		t.Errorf("it lent up to %.3g bytes a second, and the night took %.1f s", lent, r.FinishS)
	}
}

func TestOneRegionsPilotsCanBeHeardFirst(t *testing.T) {
	t.Parallel()
	s, present := ample(), map[int]bool{}
	s.Regions, s.Sites[1].Region = append(s.Regions, scenario.Region{Name: "q", OnlineAtStart: true, LinkBytesPerS: 1e10, CacheNodes: []scenario.CacheNode{{Name: "d", Bytes: 1e11}}}), "q"
	play(t, s, Options{First: "q", Sample: func(at Sample) { present[at.Present] = at.Idle[0] == 0 }})
	if len(present) != 2 || !present[20] {
		t.Errorf("these many cores were present: %v", present)
	}
}

// foresee is an oracle: idle links fetch exactly what jobs will read, as soon as it exists.
func foresee() func(*world) {
	next := 0
	return func(w *world) {
		for _, r := range w.regions {
			for len(r.up) > 0 && len(r.staging) < 4 && next < len(w.jobs) {
				j := &w.jobs[next]
				if slices.ContainsFunc(j.inputs, func(id int32) bool { return w.Files[id].AddedS > w.now }) {
					return
				}
				for _, id := range j.inputs {
					if !slices.ContainsFunc(w.regions, func(o *region) bool { return o != r && o.copyOf(id) != nil }) {
						r.staging = append(r.staging, transfer{file: id, portion: portion{w.archive.Selection(j.Job, &w.Files[id]), schedule.Whole}})
					}
				}
				next++
			}
		}
	}
}

// The bound and the model are written apart, so each is the other's test: where one thing is scarce,
// a night must take as long as that thing needs, and little more.
func TestOneScarceThingSetsTheNight(t *testing.T) {
	t.Parallel()
	columns := func(s *night) {
		s.Regions[0].LinkBytesPerS = 4e6
		eachJob(s, func(j *scenario.Job) { j.Columns = "fifth" })
	}
	slowLink := func(s *night) { s.Regions[0].LinkBytesPerS = 2e7 }
	skims := func(s *night) {
		slowLink(s)
		s.RegionalStores = []scenario.Store{{Name: "a", Site: "s"}, {Name: "b", Site: "s"}}
		eachJob(s, func(j *scenario.Job) { j.Inputs, j.OutputBytes, j.Deliver = nil, 1e7, true })
	}
	for name, c := range map[string]struct {
		change func(*night)
		Options
		finishS, deliverS float64
	}{
		"nothing":           {change: func(*night) {}, finishS: 10},
		"columns, by block": {change: columns, finishS: 100 * (50_000 + 16_383) / 50_000},
		"columns, by byte":  {change: columns, Options: Options{Product: Product{BlockBytes: 1}}, finishS: 100},
		"columns that share blocks": {change: func(s *night) {
			columns(s)
			for _, j := range s.Jobs {
				j.Name, j.Task, j.Columns = j.Name+"b", "b", "other"
				s.Jobs = append(s.Jobs, j)
			}
		}, finishS: 100 * (100_000 + 16_383) / 50_000},
		"a day's work for the link": {change: func(s *night) {
			columns(s)
			s.ScoredFromS = 40
			eachJob(s, func(j *scenario.Job) { j.SubmitS = 40 })
		}, Options: Options{Product: Product{BlockBytes: 1}, oracle: foresee()}, finishS: 60},
		"a cache": {change: func(s *night) { s.Regions[0].CacheNodes[0].ServeBytesPerS = 2e7 }, finishS: 100},
		"a slow cache": {change: func(s *night) {
			s.Regions[0].CacheNodes[0].ServeBytesPerS = 2e7
			happen(s, 10, scenario.Throttle, scenario.KindCache, "c", 100, 0.5)
		}, finishS: 150},
		"sites' links": {change: func(s *night) { s.Sites[0].LinkBytesPerS, s.Sites[1].LinkBytesPerS = 1e7, 1e7 }, finishS: 100},
		"a dead origin": {change: func(s *night) {
			slowLink(s)
			happen(s, 10, scenario.Kill, scenario.KindOrigin, "o", 0, 0)
			happen(s, 70, scenario.Join, scenario.KindOrigin, "o", 0, 0)
		}, finishS: 160},
		"with a mirror": {change: func(s *night) {
			slowLink(s)
			s.Origins[1].Mirrors = []string{"o"}
			happen(s, 10, scenario.Kill, scenario.KindOrigin, "o", 0, 0)
		}, finishS: 100},
		"a long cut": {change: func(s *night) {
			slowLink(s)
			happen(s, 10, scenario.Partition, scenario.KindRegion, "r", 60, 0)
		}, finishS: 160},
		"a lost leader": {change: func(s *night) {
			slowLink(s)
			happen(s, 10, scenario.Kill, scenario.KindControl, scenario.Leader, 0, 0)
		}, finishS: 101},
		"outputs": {change: skims, finishS: 100},
		"outputs kept nearby": {change: func(s *night) {
			skims(s)
			s.RegionalStores[1].Site = "t"
		}, finishS: 10, deliverS: 100},
		"two dead stores": {change: func(s *night) {
			happen(s, 0, scenario.Pause, scenario.KindStore, scenario.StoreName(0), 50, 0)
			happen(s, 0, scenario.Kill, scenario.KindStore, scenario.StoreName(1), 0, 0)
		}, finishS: 50},
		"outputs that die with their pilots": {change: func(s *night) {
			skims(s)
			s.Jobs = s.Jobs[:len(s.Pilots)]
			eachJob(s, func(j *scenario.Job) { j.Cores, j.OutputBytes = 4, 2e8 })
			happen(s, 50, scenario.Kill, scenario.KindSite, "s", 0, 0)
		}, finishS: 125}, // a quarter of the bytes had crossed in vain
		"slow machines": {change: func(s *night) {
			for i := range s.Pilots {
				s.Pilots[i].Speed = 0.25
			}
		}, finishS: 40},
		"shared GPUs": {change: func(s *night) {
			s.Pilots[0].GPUs, s.Pilots[1].GPUs = 1, 1
			eachJob(s, func(j *scenario.Job) { j.GPUs = 1 })
		}, finishS: 200},
		"crashes": {change: func(s *night) { eachJob(s, func(j *scenario.Job) { j.Crashes = []float64{0.5, 0.75} }) }, finishS: 22.5},
		"crashes after saves": {change: func(s *night) {
			eachJob(s, func(j *scenario.Job) { j.ComputeS, j.Crashes, j.Checkpoints = 8, []float64{0.5, 0.75}, true })
		}, finishS: 40},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := ample()
			c.change(s)
			if s.Jobs[0].Columns != "" { // the planner does not fill a link with these
				c.Policy = schedule.Blind
			}
			r := play(t, s, c.Options)
			for _, pair := range [][2]float64{{r.FinishS, c.finishS}, {r.Night.DeliverS, max(c.deliverS, c.finishS)}} {
				if pair[0] < pair[1] || pair[0] > 1.06*pair[1]+4 {
					t.Errorf("it took %.1f s, and should take a little over %.1f", pair[0], pair[1])
				}
			}
		})
	}
}

// roughen draws faults of every kind, over one another, into a night.
func roughen(s *night, random *rand.Rand) {
	any := func(from ...string) string { return from[random.IntN(len(from))] }
	for range 25 {
		r := s.Regions[random.IntN(len(s.Regions))]
		targets := map[string]string{
			scenario.KindPilot: s.Pilots[random.IntN(len(s.Pilots))].Name, scenario.KindSite: s.Sites[random.IntN(len(s.Sites))].Name,
			scenario.KindCache: r.CacheNodes[0].Name, scenario.KindRegion: r.Name, scenario.KindOrigin: s.Origins[random.IntN(2)].Name,
			scenario.KindStore: scenario.StoreName(random.IntN(scenario.Stores)), scenario.KindControl: scenario.Leader,
		}
		kind := any(scenario.KindPilot, scenario.KindSite, scenario.KindCache, scenario.KindRegion, scenario.KindOrigin, scenario.KindStore, scenario.KindControl)
		at, away := s.ScoredFromS+random.Float64()*s.Bounds.FinishS, s.Bounds.FinishS*math.Pow(random.Float64(), 3)/3
		switch action := any(scenario.Kill, scenario.Reclaim, scenario.Wipe, scenario.Pause, scenario.Partition, scenario.Throttle); action {
		case scenario.Pause, scenario.Partition, scenario.Throttle:
			happen(s, at, action, kind, targets[kind], away, 0.3)
		default:
			happen(s, at, action, kind, targets[kind], 0, 0)
			happen(s, at+away+2*s.NoticeS, scenario.Join, kind, targets[kind], 0, 0)
		}
	}
}

func TestNoNightBeatsItsBoundEvenWithOracles(t *testing.T) {
	t.Parallel()
	for seed := range seedtest.Count(16) {
		name := []string{"heavy-night", "columns", "skims", "night"}[seed%4]
		t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			s, err := generate.Generate(name, seed, generate.Options{Scale: 0.04, Regions: 2, Days: 1 + random.IntN(2), Divisible: random.Float64()})
			if err != nil {
				t.Fatal(err)
			}
			s.Version, s.LimitS = 2, 3*s.LimitS
			if random.IntN(3) > 0 {
				roughen(s, random)
			}
			play(t, s, Options{Policy: schedule.Policies()[random.IntN(3)]})
			eachJob(s, func(j *scenario.Job) { j.EstimateS = j.ComputeS })
			r := play(t, s, Options{Latency: 1e-9, Product: Product{BlockBytes: 1}, oracle: foresee()})
			if tight, err := bound.Tight(s); err != nil || r.FinishS < tight {
				t.Errorf("it took %.1f s, and the tight bound is %.1f: %v", r.FinishS, tight, err)
			}
		})
	}
}

func TestTheSchedulerIsNotToldWhatAGridCouldNotKnow(t *testing.T) {
	t.Parallel()
	told := func(change func(*night)) string {
		s := ample()
		eachJob(s, func(j *scenario.Job) { j.Inputs, j.Slices = []string{"f0", "f1"}, 2 })
		change(s)
		w := &world{Scenario: s, archive: s.Archive(), extended: true}
		w.loadData()
		w.loadWork()
		whole := w.unitsOf(schedule.JobID{})[0]
		return fmt.Sprint(w.tasks[0].spec, w.spec(whole), w.spec(whole.split(1)), w.pilots["p0"].machine())
	}
	if plain, other := told(func(*night) {}), told(func(s *night) {
		s.Files[0].Cost, s.Pilots[0].Speed = 5, 0.5
		eachJob(s, func(j *scenario.Job) {
			j.ComputeS, j.Crashes, j.OutputBytes, j.Tag = 7, []float64{0.5}, 1e9, scenario.TagSmall
		})
	}); plain != other {
		t.Errorf("it was told\n%s, and not\n%s", other, plain)
	}
}
