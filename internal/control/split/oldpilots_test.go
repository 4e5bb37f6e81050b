package split

import (
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestTasksThatRelease05WouldMisreadAskForNewerPilots(t *testing.T) {
	for name, want := range map[string]bool{"": true, "out.root": false} {
		frozen, err := Freeze(&api.TaskSpec{Count: 1, Program: &api.Program{Command: []string{"prog"}, Checkpoint: "state", Outputs: strings.Fields(name)}})
		if err != nil || slices.Contains(frozen.GetNeeds().GetTags(), api.SafeguardsTag) != want {
			t.Errorf("with a checkpoint and the output %q it needs %v: %v", name, frozen.GetNeeds(), err)
		}
	}
}

func TestTasksThatRelease04WouldMisreadAskForNewerPilots(t *testing.T) {
	plain, named := []string{"prog", "{job}"}, []string{"out.root"}
	for name, c := range map[string]struct {
		spec *api.TaskSpec
		want bool
	}{
		"named outputs":    {&api.TaskSpec{Count: 1, Program: &api.Program{Command: plain, Outputs: named}}, false},
		"no files":         {&api.TaskSpec{Count: 1, Program: &api.Program{Command: plain, DiscardFiles: true}}, false},
		"every new file":   {&api.TaskSpec{Count: 1, Program: &api.Program{Command: plain}}, true},
		"any depth":        {&api.TaskSpec{Count: 1, Program: &api.Program{Command: plain, Outputs: []string{"plots/**/*.png"}}}, true},
		"a script":         {&api.TaskSpec{Count: 1, Program: &api.Program{Command: []string{"sh", "-c", "job=1; echo ${job}"}, Outputs: named}}, true},
		"one job's script": {&api.TaskSpec{Jobs: []*api.JobSpec{{Args: []string{"-c", "echo {job}"}}}, Program: &api.Program{Command: []string{"sh"}, Outputs: named}}, true},
	} {
		frozen, err := Freeze(c.spec)
		if err != nil || slices.Contains(frozen.GetNeeds().GetTags(), api.PacksTag) != c.want {
			t.Errorf("%s: needs %v: %v", name, frozen.GetNeeds(), err)
		}
	}
}
