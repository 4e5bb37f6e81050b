package generate

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"example.org/tess/internal/bench/scenario"
)

func TestMainScenariosKeepTheRatios(t *testing.T) {
	for _, name := range []string{"night", "stampede", "reclaim-wave", "deep-queue", "faults"} {
		s, err := Generate(name, 7, Options{})
		if err != nil {
			t.Fatal(err)
		}
		r := Measure(s)
		for _, pair := range [][2]float64{
			{r.ReadOverLinks, 40}, {r.DistinctOverRegion, 6}, {r.DistinctOverCaches, 0.5}, {r.JobOverNotice, 150}, {r.JobOverInterval, 15}, {r.NightOverJob, 8},
		} {
			if math.Abs(pair[0]/pair[1]-1) > 0.2 {
				t.Errorf("%s: %v", name, r)
			}
		}
		if name != "faults" && math.Abs(r.FillOverNight/11-1) > 0.2 {
			t.Errorf("%s: %v", name, r)
		}
		if s.LimitS < 7*s.Bounds.FinishS || len(s.Regions) != 12 || len(s.Sites) != 40 {
			t.Errorf("%s: limit %g for bound %g, %d regions, %d sites", name, s.LimitS, s.Bounds.FinishS, len(s.Regions), len(s.Sites))
		}
	}
}

func TestEveryScenarioIsRepeatableAndSurvivesItsFolder(t *testing.T) {
	for _, name := range Names() {
		o := Options{Scale: 0.03, Length: 0.15, Divisible: 0.5, FullStepOutputs: true}
		s, err := Generate(name, 3, o)
		if err != nil {
			t.Fatal(name, err)
		}
		dir := t.TempDir()
		if err := s.Save(dir); err != nil {
			t.Fatal(err)
		}
		loaded, err := scenario.Load(dir)
		again, _ := Generate(name, 3, o)
		if err != nil || !reflect.DeepEqual(loaded, again) {
			t.Errorf("%s differs from itself: %v", name, err)
		}
		presence := s.Presence()
		for i := range s.Jobs {
			fits := false
			for _, p := range s.Pilots {
				fits = fits || len(presence[p.Name]) > 0 && p.Fits(&s.Jobs[i])
			}
			if fits == (s.Jobs[i].Tag == scenario.TagParked) {
				t.Fatalf("%s: does a pilot fit %+v? %v", name, s.Jobs[i], fits)
			}
		}
	}
}

func TestDivisibleTakesSaversFirstAndChangesNothingElse(t *testing.T) {
	whole, _ := Generate("faults", 5, Options{})
	for _, share := range []float64{0.3, 0.7, 1} {
		s, err := Generate("faults", 5, Options{Divisible: share})
		if err != nil {
			t.Fatal(err)
		}
		var work, computeS, steps float64
		for i := range s.Jobs {
			if j := &s.Jobs[i]; j.Divisible() {
				work, computeS, steps = work+j.Work(), computeS+j.ComputeS, steps+float64(j.StepCount())
				if share < 1 && !j.Checkpoints {
					t.Fatalf("at %g, %s is divisible though it does not save", share, j.Name)
				}
				j.Slices = 0
			}
		}
		if got := work / s.Bounds.WorkSlotS; math.Abs(got-share) > 0.02 || math.Abs(computeS/steps/s.CheckpointIntervalS-1) > 0.15 {
			t.Errorf("at %g, %g is divisible, in steps of %g s", share, got, computeS/steps)
		}
		if !reflect.DeepEqual(s, whole) {
			t.Errorf("at %g, more than the slices changed", share)
		}
	}
}

func TestOrdealReclaimsAndCutsOffPilotsOfALargeSite(t *testing.T) {
	for seed := range uint64(5) {
		s, _ := Generate("ordeal", seed, Options{Scale: 0.5, Regions: 7})
		site := s.Members(scenario.KindSite, s.Sites[0].Name)
		cut := slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Action == scenario.Partition && slices.Contains(site, e.Target) })
		if 5*len(site) < len(s.Pilots) || !cut {
			t.Errorf("the site has %d of %d pilots; is one cut off? %v", len(site), len(s.Pilots), cut)
		}
	}
}
