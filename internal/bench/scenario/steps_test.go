package scenario

import (
	"math"
	"reflect"
	"testing"
)

func twoFiles(a, b int64) *Archive {
	return (&Scenario{Files: []File{{Name: "a", Size: a}, {Name: "b", Size: b}}}).Archive()
}

func TestStepsFollowTheFormat(t *testing.T) {
	j := &Job{Inputs: []string{"a", "b"}, Start: 0.5, Fraction: 0.5, Slices: 2, ComputeS: 16}
	want := []Step{{0, 0, 7, 3, 6}, {0, 1, 10, 4, 8}, {1, 0, 1, 0, 0}, {1, 1, 1, 1, 2}}
	if got := j.Steps(twoFiles(15, 3)); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
	if got := j.LengthS(twoFiles(0, 0)); got != 4 {
		t.Errorf("a step that reads nothing lasts %g s", got)
	}
	for want, topology := range map[int64]Topology{250: {OutputBytes: 1001}, 32: {OutputBytes: 1001, StepOutputBytes: new(int64(0))}, 5000: {StepOutputBytes: new(int64(5000))}} {
		if got := topology.StepOutput(j); got != want {
			t.Errorf("a step's output has %d bytes, want %d", got, want)
		}
	}
}

func TestFluidFairShare(t *testing.T) {
	s := &Scenario{
		Topology: Topology{LimitS: 100, Sites: []Site{{Name: "s"}}, Pilots: []Pilot{{Name: "p", Site: "s", Slots: 4, OnlineAtStart: true}}},
		Files:    []File{{Name: "f", Size: 100}}, Bounds: Bounds{FinishS: 20, WorkSlotS: 3000},
		Jobs: []Job{ // u's tasks have a slot each and v's has two, until it ends at 4 s; w's takes one from 10 to 12 s
			{User: "u", Task: "a", ComputeS: 20, Cores: 1, Inputs: []string{"f"}, Fraction: 1, Slices: 100},
			{User: "u", Task: "b", ComputeS: 30, Cores: 1},
			{User: "v", Task: "c", ComputeS: 8, Cores: 1, Inputs: []string{"f"}, Fraction: 1, Slices: 100},
			{User: "w", Task: "d", ComputeS: 2, Cores: 1, SubmitS: 10, Tag: TagSmall},
			{User: "w", Task: "e", ComputeS: 2, Cores: 1, Tag: TagParked},
		},
	}
	got := s.Turnarounds(s.Archive(), []float64{40, 40, 8, 13, 100})
	for i, want := range []float64{4 + 16.0/3, 30, 4, 2} {
		if math.Abs(got.Tasks[i].IdealS-want) > 0.01 {
			t.Errorf("%+v, want %g", got.Tasks[i], want)
		}
	}
	if got.Small.OverIdeal.P50 < 1.49 || got.Small.OverIdeal.P50 > 1.51 || got.Medium.Tasks != 1 || got.Large.Tasks != 2 {
		t.Errorf("%+v", got)
	}
	if b := got.Bursts; b.Tasks != 1 || b.TookS.P50 != 40 || math.Abs(b.IdealS.P50-30) > 0.01 {
		t.Errorf("u's two tasks are summed up as %+v", b)
	}
}
