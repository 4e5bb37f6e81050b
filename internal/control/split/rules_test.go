package split

import (
	"slices"
	"testing"

	"example.org/tess/api"
)

func TestAScriptWithBracesIsToldFromOneThatRelease04Stored(t *testing.T) {
	for name, c := range map[string]struct {
		spec *api.TaskSpec
		want bool
	}{
		"no script":        {&api.TaskSpec{Count: 1, Program: &api.Program{Command: []string{"prog", "{job}"}}}, false},
		"a script":         {&api.TaskSpec{Count: 1, Program: &api.Program{Command: []string{"sh", "-c", "job=1; echo ${job}"}}}, true},
		"one job's script": {&api.TaskSpec{Jobs: []*api.JobSpec{{Args: []string{"-c", "echo {job}"}}}, Program: &api.Program{Command: []string{"sh"}}}, true},
	} {
		frozen, err := Freeze(c.spec)
		if err != nil || slices.ContainsFunc(frozen.GetNeeds().GetTags(), api.IsBuildTag) != c.want {
			t.Errorf("%s: needs %v: %v", name, frozen.GetNeeds(), err)
		}
	}
}
