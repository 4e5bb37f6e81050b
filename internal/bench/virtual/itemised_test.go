package virtual

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.org/tess/internal/bench/generate"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/platform/seedtest"
)

// Each figure is worked out by hand from ample's 200 files of 10 MB and its 40 slots.
func TestTheModelChargesForWhatRealProcessesPay(t *testing.T) {
	t.Parallel()
	quarter := func(s *night) {
		s.Origins[0].ArchiveBytesPerS, s.Jobs, s.Files = 4e6, s.Jobs[:40], s.Files[:40] // which all fit in the spool
		eachJob(s, func(j *scenario.Job) { j.Fraction = 0.25 })
	}
	sitesLinks := func(s *night) {
		s.Sites[0].LinkBytesPerS, s.Sites[1].LinkBytesPerS = 1e6, 1e6
		eachJob(s, func(j *scenario.Job) { j.Inputs = nil })
	}
	// Forty jobs of 100 s lose their machines at 50 s, with no notice, and get them back at 60 s.
	killed := func(change func(*scenario.Job)) func(*night) {
		return func(s *night) {
			sitesLinks(s)
			s.Jobs = s.Jobs[:40]
			eachJob(s, func(j *scenario.Job) { j.ComputeS, j.EstimateS = 100, 100 })
			eachJob(s, change)
			for _, site := range s.Sites {
				happen(s, 50, scenario.Kill, scenario.KindSite, site.Name, 0, 0)
				happen(s, 60, scenario.Join, scenario.KindSite, site.Name, 0, 0)
			}
		}
	}
	saves := func(bytes int64) func(*night) {
		return func(s *night) {
			killed(func(j *scenario.Job) { j.Checkpoints = true })(s)
			s.CheckpointBytes = bytes
		}
	}
	imaged := killed(func(j *scenario.Job) { j.AutoSave = &scenario.Image{MemoryBytes: 1000, PackedBytes: 100, Changed: 0.5} })
	for name, c := range map[string]struct {
		change func(*night)
		Options
		finishS, deliverS float64
	}{
		"whole files, for a quarter of each": {change: quarter, Options: Options{Policy: schedule.Blind}, finishS: 100},
		"the same with trees made by day":    {change: func(s *night) { quarter(s); s.ArchiveAgeS = 110 }, Options: Options{Policy: schedule.Blind}, finishS: 25},
		// Day work begins eight of the other twenty, and leaves no copy of those.
		"and after half of the day that they need": {change: func(s *night) { quarter(s); s.ArchiveAgeS = 53 }, Options: Options{Policy: schedule.Blind}, finishS: 12.5 + 50 + 5},
		// The turns take 8 s to grow from 8 to 200.
		"as many passes at a time as the archive takes": {change: func(s *night) {
			s.Origins[0].FileBytesPerS = 5e5
			for i := range s.Pilots {
				s.Pilots[i].Slots, s.Pilots[i].MemoryMB = 20, 20
			}
		}, Options: Options{Policy: schedule.Blind}, finishS: 8 + 20 + 2},
		"a pass that dies with its origin": {change: func(s *night) {
			s.Origins[0].FileBytesPerS, s.Jobs = 5e5, s.Jobs[:10]
			happen(s, 15, scenario.Kill, scenario.KindOrigin, "o", 0, 0)
			happen(s, 16, scenario.Join, scenario.KindOrigin, "o", 0, 0)
		}, finishS: 16 + 20 + 2},
		"packets' headers": {change: func(s *night) { s.Regions[0].LinkBytesPerS = 2e7 }, Options: Options{Goodput: 0.8}, finishS: 125},
		// A column takes two blocks, and so do the ends of its file.
		"the descriptions of a replay's small files": {change: func(s *night) {
			s.Regions[0].LinkBytesPerS, s.ColumnSets[0].Columns = 2e5, []string{"0"}
			for i := range s.Layouts[0].Columns {
				s.Layouts[0].Columns[i].Bytes = 200_000
			}
			s.Layouts[0].Columns[0].Bytes = 16 << 10
			eachJob(s, func(j *scenario.Job) { j.Columns = "fifth" })
		}, Options: Options{AsReplayed: true}, finishS: 200 * 4 * 16384 / 2e5},
		"a start for each job": {change: func(s *night) { s.StartS = 6 }, finishS: 5 * 8},
		"and for each step and merge": {change: func(s *night) {
			s.StartS = 6
			eachJob(s, func(j *scenario.Job) { j.Slices = 3 })
		}, Options: Options{Policy: schedule.Blind}, finishS: 5 * 20},
		"software, once for each machine": {change: func(s *night) {
			sitesLinks(s)
			for i := range s.Pilots {
				s.Pilots[i].Slots = 1
			}
			eachJob(s, func(j *scenario.Job) { j.SoftwareBytes = 1e7 })
		}, finishS: 50 + 40},
		"small saves":                    {change: saves(100), finishS: 60 + 50},
		"saves of 40 s, loaded in 20 s":  {change: saves(1e6), finishS: 60 + 20 + 99},
		"a program that cannot be saved": {change: killed(func(*scenario.Job) {}), finishS: 60 + 100},
		"and one that can":               {change: imaged, finishS: 60 + 51},
		"eight deliveries for each store": {change: func(s *night) {
			s.DeliveryBytesPerS, s.RegionalStores = 1e6, []scenario.Store{{Name: "a", Site: "s"}, {Name: "b", Site: "t"}}
			eachJob(s, func(j *scenario.Job) { j.OutputBytes, j.Deliver = 1e7, true })
		}, finishS: 10, deliverS: 2 + 13*10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := ample()
			s.Version = 3
			c.change(s)
			r := play(t, s, c.Options)
			for _, pair := range [][2]float64{{r.FinishS, c.finishS}, {r.Night.DeliverS, max(c.deliverS, c.finishS)}} {
				if pair[0] < pair[1] || pair[0] > 1.06*pair[1]+4 {
					t.Errorf("it took %.1f s, and should take a little over %.1f", pair[0], pair[1])
				}
			}
		})
	}
}

func TestALongPassIsNotBegunAtTheMirrorToo(t *testing.T) {
	t.Parallel()
	s := ample()
	s.Origins[0].FileBytesPerS, s.Origins[1].FileBytesPerS, s.Origins[1].Mirrors, s.Jobs, s.Files = 1e5, 1e5, []string{"o"}, s.Jobs[:10], s.Files[:10]
	var read float64
	play(t, s, Options{Policy: schedule.Blind, oracle: func(w *world) { read = w.origins["o"].pipe.carried + w.origins["m"].pipe.carried }})
	if read < 0.99e8 || read > 1.01e8 {
		t.Errorf("ten files of 10 MB with passes of 100 s cost the archives %.0f bytes", read)
	}
}

func TestStepsOutputsShareALinkWithDeliveries(t *testing.T) {
	t.Parallel()
	for version, wantS := range map[int]float64{2: 1, 3: 10} {
		s := ample()
		s.Version, s.Regions[0].LinkBytesPerS = version, 1e6
		s.Regions = append(s.Regions, scenario.Region{Name: "q", LinkBytesPerS: 1e6})
		w := &world{Scenario: s, archive: s.Archive(), step: 0.01, lease: 2, agenda: agenda{step: 0.01, later: map[int64][]event{}}}
		w.loadData()
		from, home, arrived := w.regions[0], w.regions[1], false
		for range 9 {
			deliver(w, 1e9, from, w.central[0])
		}
		w.carryPart(&attempt{pilot: &pilot{region: from, site: w.sites["s"]}, job: &unit{job: &job{home: home}}}, 1e6, func() { arrived = true })
		for ; !arrived; w.now += w.step {
			w.agenda.run(w.now)
			from.out.run(from.rate * w.step)
			home.in.run(home.rate * w.step)
		}
		if w.now < wantS || w.now > wantS+0.1 {
			t.Errorf("in version %d it took %.2f s, and not %.0f", version, w.now, wantS)
		}
	}
}

func TestUnstatedRatesChangeWhatTheSchedulerDoes(t *testing.T) {
	t.Parallel()
	s, err := generate.Generate("heavy-night", 1, generate.Options{Scale: 0.1})
	if err != nil {
		t.Fatal(err)
	}
	told := play(t, s, Options{}).FinishS
	s.UnstatedRates = true
	untold := play(t, s, Options{}).FinishS
	if told == untold {
		t.Errorf("told or not, the night took %.3f s", told)
	}
}

func TestNoRealNightBeatsItsBoundWhateverIsBuilt(t *testing.T) {
	t.Parallel()
	for seed := range seedtest.Count(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			s, err := generate.Generate("real-night", seed, generate.Options{Scale: 0.04, Regions: 2, Days: 1 + random.IntN(2), Divisible: random.Float64()})
			if err != nil {
				t.Fatal(err)
			}
			if s.LimitS *= 3; random.IntN(3) > 0 {
				roughen(s, random)
			}
			play(t, s, Options{})
			eachJob(s, func(j *scenario.Job) { j.EstimateS = j.ComputeS })
			play(t, s, Options{Latency: 1e-9, Product: Product{BlockBytes: 1}, oracle: foresee()})
		})
	}
}
