package state

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

func TestACutDividesNoReusedInputAndLeavesNoPieceWithoutWork(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		each := rapid.SampledFrom([]uint32{1, 7, 10_000}).Draw(t, "steps of an input")
		fresh := rapid.SliceOfN(rapid.SampledFrom([]bool{false, false, false, true}), 1, 400).Draw(t, "fresh")
		all := each * uint32(len(fresh))
		j := &Job{Steps: Steps{End: all, All: all, CutFrom: 1, Share: 1, Sparse: true}}
		for i, isFresh := range fresh {
			if isFresh {
				j.Inputs = append(j.Inputs, Input{File: &File{Size: 1000}, First: uint32(i) * each, End: uint32(i+1) * each})
			}
		}
		part, pieces := rapid.Float64Range(1e-4, 1).Draw(t, "part"), 0
		for first := uint32(0); first < all && !j.Copies(); pieces++ {
			end := j.CutAfter(first, part)
			if j.BytesOf(first, end) == 0 || end%each != 0 && !fresh[end/each] || pieces > MaxCuts {
				t.Fatalf("piece %d is the steps from %d up to %d", pieces, first, end)
			}
			first = end
		}
	})
}

// One that is no number would stay in its region's sum, and so in the plan, which would then stage nothing for anyone.
func TestTheTimeLeftIsANumberWhileAJobTakesReusedSteps(t *testing.T) {
	g, r := NewGrid(nil), &Region{}
	j := &Job{Task: &Task{}, Steps: Steps{End: 5, All: 5, CutFrom: 1, Share: 1, Sparse: true}, Inputs: []Input{{File: &File{Size: 1000}, First: 3, End: 4}}}
	j.Need.Cores, g.Now = 1, 2
	v := &Run{Job: j, Pilot: &Pilot{Shape: &Shape{}}}
	v.Pilot.Shape.Region = r
	for v.Step = 1; v.Step < j.End; v.Step++ {
		if g.Review(v); math.IsNaN(r.running) || math.IsInf(r.running, 0) {
			t.Fatalf("at step %d the region has %v core-seconds left", v.Step, r.running)
		}
	}
}
