package split

import (
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestAutoSaveIsNeverLeftToARelease08ThatIgnoresIt(t *testing.T) {
	spec := &api.TaskSpec{Count: 1, Program: &api.Program{Command: []string{"fit"}, AutoSave: true}}
	frozen, err := Freeze(spec)
	check(t, err)
	if !frozen.Past08() || !slices.Contains(frozen.GetNeeds().GetTags(), api.RuledTag) {
		t.Errorf("an older leader or pilot could take %v", frozen)
	}
	spec.Program.Checkpoint = "state"
	if _, err := Freeze(spec); err == nil || !strings.Contains(err.Error(), "exclude each other") {
		t.Errorf("with --checkpoint: %v", err)
	}
}
