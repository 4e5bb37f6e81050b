package dispatch

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestAJobOfStepsNeedsTheTimeOfOne(t *testing.T) {
	for _, c := range []struct {
		checkpoint           string
		time, estimate, want float64
	}{{"", 60, 40, 20}, {"state", 60, 40, 0}, {"", 60, 0, 0}, {"", 0, 40, 0}} {
		program := &api.Program{Command: []string{"a", "{slice}"}, Slices: 2, Checkpoint: c.checkpoint}
		info := &queue.Info{Spec: &api.TaskSpec{Program: program, Needs: &api.Needs{TimeS: c.time, EstimateS: c.estimate}}}
		j := queue.NewJob(info, &queue.Plan{}, nil)
		j.Task = &queue.Header{Info: info}
		if got := unit(1, j.Piece(0, 2)).Needs.Time; got != c.want {
			t.Errorf("%+v: it needs %v", c, got)
		}
	}
}

// Bug 6806.
func TestAJobThatItsPilotSavesDoesNotNeedAllItsTimeOfOne(t *testing.T) {
	for autoSave, want := range map[bool]float64{false: 600, true: 0} {
		info := &queue.Info{Spec: &api.TaskSpec{Program: &api.Program{Command: []string{"a"}, AutoSave: autoSave}, Needs: &api.Needs{TimeS: 600}}}
		j := queue.NewJob(info, &queue.Plan{}, nil)
		j.Task = &queue.Header{Info: info}
		if got := unit(1, j.Piece(0, 1)).Needs.Time; got != want {
			t.Errorf("with --auto-save %v it needs %v", autoSave, got)
		}
	}
}
