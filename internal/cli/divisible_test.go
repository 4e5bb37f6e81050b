package cli

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestASuggestedCommandKeepsItsScriptsLines(t *testing.T) {
	var said strings.Builder
	cmd := newSubmitCommand()
	cmd.SetErr(&said)
	spec := &api.TaskSpec{Program: &api.Program{Command: []string{"sh", "-c", "echo start\nfit\n"}}}
	warnUnsaved(cmd, spec, &api.SubmitResponse{Warnings: []string{api.CannotSave}})
	if want := `sh -c 'echo start'$'\n''fit {slice} {slices}'$'\n''`; !strings.Contains(said.String(), want) || !strings.Contains(said.String(), "--auto-save -- sh") {
		t.Errorf("it said %s", &said)
	}
}
