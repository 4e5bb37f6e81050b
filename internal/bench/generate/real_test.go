package generate

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"example.org/tess/internal/bench/scenario"
)

func TestTheRealNightIsTheHeavyOneLessItsAssumptions(t *testing.T) {
	o := Options{Scale: 0.25, Days: 2}
	heavy := generated(t, "heavy-night", 3, o)
	if o.Assume = Assumptions(); !reflect.DeepEqual(generated(t, "real-night", 3, o), heavy) {
		t.Error("with every assumption, it is not the heavy night")
	}
	for i, out := range Assumptions() {
		o.Assume = slices.Delete(Assumptions(), i, i+1)
		s := generated(t, "real-night", 3, o)
		if reflect.DeepEqual(s, heavy) || math.Abs(s.Bounds.WorkSlotS/heavy.Bounds.WorkSlotS-1) > 1e-3 || s.Bounds.LeastOriginBytes != heavy.Bounds.LeastOriginBytes {
			t.Errorf("taking out %s changes nothing, or the work: %+v for %+v", out, s.Bounds, heavy.Bounds)
		}
	}
	for name, assumed := range map[string]string{"heavy-night": checkpoints, "real-night": "luck"} {
		if _, err := Generate(name, 3, Options{Assume: []string{assumed}}); err == nil {
			t.Errorf("%s may assume %s", name, assumed)
		}
	}
}

func shareOfWork(s *scenario.Scenario, picked func(j *scenario.Job) bool) (share float64) {
	for i := range s.Jobs {
		if j := &s.Jobs[i]; j.Commits() && picked(j) {
			share += j.Work() / s.Bounds.WorkSlotS
		}
	}
	return share
}

func near(t *testing.T, within float64, pairs map[string][2]float64) {
	t.Helper()
	for name, pair := range pairs {
		if math.Abs(pair[0]/pair[1]-1) > within {
			t.Errorf("%s: %.4g, want %.4g", name, pair[0], pair[1])
		}
	}
}

func TestTheRealNightKeepsItsTable(t *testing.T) {
	s := generated(t, "real-night", 7, Options{Full: true, Scale: 8})
	var spreads []float64
	for _, task := range s.Tasks() {
		var lengths []float64
		for _, i := range task.Jobs {
			lengths = append(lengths, s.Jobs[i].ComputeS)
		}
		if len(lengths) >= 20 {
			spreads = append(spreads, slices.Max(lengths)/scenario.QuantilesOf(lengths).P50)
		}
	}
	whole := shareOfWork(s, func(j *scenario.Job) bool { return !j.Divisible() })
	near(t, 0.08, map[string][2]float64{
		"bound": {s.Bounds.FinishS, 8.1 * hour}, "longest": {Weigh(s).LongestH, 6},
		"checkpoints": {shareOfWork(s, func(j *scenario.Job) bool { return !j.Divisible() && j.Checkpoints }) / whole, 0.2},
		"auto-save":   {shareOfWork(s, func(j *scenario.Job) bool { return j.AutoSave != nil }) / whole, 0.64},
		"no estimate": {shareOfWork(s, func(j *scenario.Job) bool { return j.EstimateS == 0 }), 1.0 / 3},
		"archive":     {s.Origins[0].ArchiveBytesPerS, s.Origins[0].EgressBytesPerS}, "one file": {s.Origins[0].FileBytesPerS, 200e6},
	})
	// The trace has 2.3 and 15. The limit of six hours takes some of that away.
	if q := scenario.QuantilesOf(spreads); q.P50 < 1.9 || q.P90 < 8 {
		t.Errorf("a task's longest job over its median one: %+v", q)
	}
}

func TestLongJobsHaveTheTracesLengths(t *testing.T) {
	s := generated(t, "long-jobs", 7, Options{Full: true, Scale: 2})
	l := Weigh(s)
	near(t, 0.08, map[string][2]float64{
		"median": {l.MedianH, 36.0 / 60}, "mean": {l.MeanH, 170.0 / 60}, "longest": {l.LongestH, 98},
		"work in jobs of over six hours": {shareOfWork(s, func(j *scenario.Job) bool { return j.ComputeS > 6*hour }), 0.73},
		"the slots' bound":               {s.Bounds.Reasons["slots"], s.Bounds.FinishS},
	})
}
