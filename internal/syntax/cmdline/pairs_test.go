package cmdline

import (
	"slices"
	"testing"
)

func TestTwoListsInAWordAreTakenSideBySide(t *testing.T) {
	known := []Value{{Name: "{nn}", Items: []string{"x", "y"}, List: true, Paired: true}, {Name: "{inputs}", Items: []string{"a", "b"}, List: true, Paired: true}}
	got, err := Fill([]string{"--pair={inputs},{nn}", "{nn}"}, known)
	if err != nil || !slices.Equal(got, []string{"--pair=a,x", "--pair=b,y", "x", "y"}) {
		t.Errorf("got %q, %v", got, err)
	}
	for script, sound := range map[string]bool{"fit --pair={inputs},{nn}": false, "fit {inputs} --nn {nn}": true, "cat {inputs};cat {nn}": true} {
		if got, err := Fill([]string{"sh", "-c", script}, known); (err == nil) != sound {
			t.Errorf("%s gives %q, %v", script, got, err)
		}
	}
}
