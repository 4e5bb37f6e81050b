package state

import (
	"math"
	"testing"
)

func TestSecondInputsDoNotMoveAJobsCuts(t *testing.T) {
	j := &Job{Steps: Steps{End: 40, All: 40, CutFrom: 1}}
	for first := uint32(0); first < 40; first += 10 {
		j.Inputs = append(j.Inputs, Input{File: &File{Size: 1e9}, First: first, End: first + 10}, Input{File: &File{Size: 5e8}, First: first, End: first + 10})
	}
	j.Inputs = append(j.Inputs, Input{File: &File{Size: 4e9}, End: 40})
	for want := uint32(1); want <= 40; want++ {
		if at := j.CutAfter(0, float64(want)/40); at != want {
			t.Errorf("a piece of %d steps ends at %d", want, at)
		}
	}
	if share := j.LongestStep(); math.Abs(share-1.0/40) > 1e-6 {
		t.Errorf("the longest step is %f of the job", share)
	}
}
