package api

import "testing"

func TestStepsOfInputsAndSlices(t *testing.T) {
	sizes := []int64{10, 20, 30}
	each := StepsOf(&Program{Command: []string{"run"}, Slices: 2}, []string{"--in={input}"}, sizes)
	if from, to := each.Inputs(1, 4); each.Count() != 6 || from != 0 || to != 2 {
		t.Errorf("%d steps, of which 1 to 3 read inputs %d up to %d", each.Count(), from, to)
	}
	if first, end := each.Reading(2); first != 4 || end != 6 {
		t.Errorf("steps %d up to %d read the last input", first, end)
	}
	if slice, of := each.Slice(3); slice != 1 || of != 2 {
		t.Errorf("step 3 is slice %d of %d", slice, of)
	}
	all := StepsOf(&Program{Command: []string{"run", "{inputs}"}, Slices: 4}, nil, sizes)
	if from, to := all.Inputs(2, 3); all.Count() != 4 || from != 0 || to != 3 {
		t.Errorf("%d steps, of which one reads inputs %d up to %d", all.Count(), from, to)
	}
	if from, to := all.Inputs(4, 4); from != to {
		t.Errorf("a merge reads inputs %d up to %d", from, to)
	}
}
