package virtual

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"

	"example.org/tess/internal/bench/generate"
	"example.org/tess/internal/bench/scenario"
)

func run(t *testing.T, name string, o generate.Options, policy string) *Result {
	t.Helper()
	s, err := generate.Generate(name, 1, o)
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(t.Context(), s, Options{Policy: policy})
	if err != nil {
		t.Fatal(err)
	}
	if r.Finished && (r.OverBound < 1 || !slices.Contains([]string{"heavy-night", "real-night", "long-jobs"}, name) && math.Abs(r.SlotS.Computing/s.Bounds.WorkSlotS-1) > 0.02) {
		t.Errorf("%s finished at %.2f times its bound, after %.0f slot-seconds of %.0f", name, r.OverBound, r.SlotS.Computing, s.Bounds.WorkSlotS)
	}
	r.PlannerCPUS, r.LongestPlanS = 0, 0
	return r
}

func TestPlanningBeatsWarmFirstAndRepeatsExactly(t *testing.T) {
	t.Parallel()
	planned, warm := run(t, "stampede", generate.Options{Scale: 0.25}, "planned"), run(t, "stampede", generate.Options{Scale: 0.25}, "warm-first")
	if planned.FinishS > warm.FinishS/1.5 || planned.StalledShare > 0.02 || warm.StalledShare < 0.1 {
		t.Errorf("planned took %.0f s, stalled %.3f; warm-first %.0f s, stalled %.3f", planned.FinishS, planned.StalledShare, warm.FinishS, warm.StalledShare)
	}
	if again := run(t, "stampede", generate.Options{Scale: 0.25}, "planned"); !reflect.DeepEqual(planned, again) {
		t.Errorf("a second run gave %+v, not %+v", again, planned)
	}
}

func TestARegionWhoseCachesJoinOneByOneDoesItsShare(t *testing.T) {
	t.Parallel()
	s, err := generate.Generate("stampede", 1, generate.Options{Scale: 0.1, Divisible: 0.5})
	if err != nil {
		t.Fatal(err)
	}
	at := slices.IndexFunc(s.Events, func(e scenario.Event) bool { return e.Kind == scenario.KindRegion })
	join := s.Events[at]
	s.Events[at].Kind, s.Events[at].Target = scenario.KindRelay, scenario.RelayName(join.Target, 0)
	for i, c := range s.Regions[0].CacheNodes {
		s.Events = append(s.Events, scenario.Event{TimeS: join.TimeS + float64(i), Action: scenario.Join, Kind: scenario.KindCache, Target: c.Name})
	}
	s.Events = append(s.Events, scenario.Event{TimeS: 50, Action: scenario.Kill, Kind: scenario.KindStore, Target: scenario.StoreName(0)})
	s.SortEvents()
	r, err := Run(t.Context(), s, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if !r.Finished || r.WorkShare[join.Target] < 0.1 || !maps.Equal(r.LeftOut, map[string]int{"kill store": 1}) {
		t.Errorf("%+v", r)
	}
}
