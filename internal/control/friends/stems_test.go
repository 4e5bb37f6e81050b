package friends

import (
	"testing"

	"example.org/tess/api"
)

func TestOutputsAreTracedToInputsWithSeveralExtensions(t *testing.T) {
	stems := Stems{}
	for _, input := range []string{"d/DAOD.7._01.pool.root.1", "d/DAOD.7._02.pool.root.1"} {
		stems.Add(input)
	}
	for friend, want := range map[string]bool{"DAOD.7._02.score": true, "DAOD.7._01.pool.root.score": false, "DAOD.7.score": false} {
		if stems.separate(&api.File{Path: "DAOD.7._01.skim"}, &api.File{Path: friend}) != want {
			t.Errorf("%s is of another input: %t", friend, !want)
		}
	}
}
