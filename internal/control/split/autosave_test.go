package split

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestAutoSaveExcludesACheckpoint(t *testing.T) {
	spec := &api.TaskSpec{Count: 1, Program: &api.Program{Command: []string{"fit"}, AutoSave: true}}
	_, err := Freeze(spec)
	check(t, err)
	spec.Program.Checkpoint = "state"
	if _, err := Freeze(spec); err == nil || !strings.Contains(err.Error(), "exclude each other") {
		t.Errorf("with --checkpoint: %v", err)
	}
}
