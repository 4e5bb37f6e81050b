package userapi

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestWorkThatWouldGoAnHourUnsavedIsWarnedOf(t *testing.T) {
	perInput := []string{"run", "{input}"}
	for _, c := range []struct {
		program *api.Program
		sizes   []int64
		hours   float64
		want    string
	}{
		{&api.Program{Command: perInput}, []int64{99, 99}, 10, "a step takes up to 5h"},
		{&api.Program{Command: perInput}, []int64{899, 49, 49}, 2, "a step takes up to 1h"},
		{&api.Program{Slices: 2}, nil, 4, "a step takes up to 2h"},
		{&api.Program{Checkpoint: "state", SaveEveryS: 7200}, nil, 10, "goes 2h between saves"},
		{&api.Program{Command: perInput, Slices: 10}, []int64{99, 99}, 10, ""},
		{&api.Program{Command: perInput}, []int64{99, 99}, 0, ""},
		{&api.Program{Slices: 2, Checkpoint: "state"}, nil, 10, ""},
		{&api.Program{Checkpoint: "state", SaveEveryS: 7200}, nil, 0.5, ""},
	} {
		r := &risk{spec: &api.TaskSpec{Program: c.program, Needs: &api.Needs{EstimateS: 3600 * c.hours}}}
		r.add(&queue.Plan{Sizes: c.sizes})
		if got := strings.Join(r.warnings(), "\n"); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%v for %g h: %q, want %q", c.program, c.hours, got, c.want)
		}
	}
}
