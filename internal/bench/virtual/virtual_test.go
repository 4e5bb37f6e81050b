package virtual

import (
	"math"
	"reflect"
	"testing"

	"example.org/tess/internal/bench/generate"
)

func run(t *testing.T, name, policy string) *Result {
	t.Helper()
	s, err := generate.Generate(name, 1, generate.Options{Scale: 0.25})
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(t.Context(), s, Options{Policy: policy})
	if err != nil {
		t.Fatal(err)
	}
	if r.Finished && (r.OverBound < 1 || math.Abs(r.SlotS.Computing/s.Bounds.WorkSlotS-1) > 0.02) {
		t.Errorf("%s finished at %.2f times its bound, after %.0f slot-seconds of %.0f", name, r.OverBound, r.SlotS.Computing, s.Bounds.WorkSlotS)
	}
	r.PlannerCPUS, r.LongestPlanS = 0, 0
	return r
}

func TestEveryScenarioFinishesWithAllItsWorkDone(t *testing.T) {
	for _, name := range generate.Names() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := run(t, name, ""); !r.Finished {
				t.Errorf("only %d jobs committed", r.Committed)
			}
		})
	}
}

func TestPlanningBeatsWarmFirstAndRepeatsExactly(t *testing.T) {
	t.Parallel()
	planned, warm := run(t, "stampede", "planned"), run(t, "stampede", "warm-first")
	if planned.FinishS > warm.FinishS/1.5 || planned.StalledShare > 0.02 || warm.StalledShare < 0.1 {
		t.Errorf("planned took %.0f s, stalled %.3f; warm-first %.0f s, stalled %.3f", planned.FinishS, planned.StalledShare, warm.FinishS, warm.StalledShare)
	}
	if again := run(t, "stampede", "planned"); !reflect.DeepEqual(planned, again) {
		t.Errorf("a second run gave %+v, not %+v", again, planned)
	}
}
