package split

import (
	"maps"
	"slices"
	"testing"

	"example.org/tess/api"
)

func TestAMergeInheritsOnlyWhatItCanUse(t *testing.T) {
	source := &api.TaskSpec{Needs: &api.Needs{Tags: []string{"gpu"}}, Program: &api.Program{Env: map[string]string{"HOME": "/tmp", "CUT": "1"}}}
	req := &api.MergeRequest{Output: "h", Command: []string{"add", "{output}", "{parts}"}, Needs: &api.Needs{Tags: []string{api.ArchTag + "amd64"}}}
	spec, err := MergeSpec(req, source)
	if err != nil || len(spec.GetProgram().GetEnv()) != 2 || !slices.Contains(spec.GetNeeds().GetTags(), "gpu") {
		t.Errorf("a plain merge is %v, %v", spec, err)
	}
	req.DropsRequired, source.Program.ImagePath = true, "/cvmfs/images/alma9"
	spec, err = MergeSpec(req, source)
	if err != nil || !maps.Equal(spec.GetProgram().GetEnv(), map[string]string{"CUT": "1"}) {
		t.Errorf("in an image it is %v, %v", spec, err)
	}
	if slices.Contains(spec.GetNeeds().GetTags(), "gpu") {
		t.Error("it cannot drop a tag")
	}
}
