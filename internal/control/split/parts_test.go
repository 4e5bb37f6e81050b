package split

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestAMergeOfTooManyPartsIsRefusedBeforeTheWork(t *testing.T) {
	sliced, ranged := []string{"run", "{input}", "{slice}"}, []string{"run", "{input}", "{first}", "{last}"}
	merge, one := []string{"hadd", "{output}", "{parts}"}, []string{"out.root"}
	for name, c := range map[string]struct {
		program *api.Program
		inputs  int
		refused bool
	}{
		"too many":          {&api.Program{Command: sliced, Slices: 10_000, Outputs: one, Merge: merge}, 7, true},
		"at the limit":      {&api.Program{Command: sliced, Slices: 10_000, Outputs: one, Merge: merge}, 5, false},
		"names that differ": {&api.Program{Command: sliced, Slices: 10_000, Outputs: []string{"*.root"}, Merge: merge}, 7, false},
		"no merge":          {&api.Program{Command: sliced, Slices: 10_000, Outputs: one, KeepSteps: true}, 7, false},
		"ranges are fewer":  {&api.Program{Command: ranged, Entries: "Events", Outputs: one, Merge: merge}, 7, false},
	} {
		if err := checkJob(&api.TaskSpec{Program: c.program}, nil, c.inputs); (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "at most 50000 parts") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
