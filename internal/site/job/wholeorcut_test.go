package job

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// leftOutSteps counts the steps that a report leaves out. The leader fails a job that has no others.
func leftOutSteps(r *api.Report) (steps uint32) {
	for _, run := range r.GetSkipped() {
		steps += run.GetEndStep() - run.GetStep()
	}
	return steps
}

func TestRangesGiveOneOutcomeWholeOrCut(t *testing.T) {
	const steps = 2 * api.EntrySteps
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			j, rng := newCutJob(t, ""), rand.New(rand.NewPCG(seed, 1))
			// Each of four ranges fails, writes nothing or writes its name. In some jobs all fail.
			allFail, script, want, kept := seed%4 == 0, "case ${1##*/}$2 in ", map[string]string{}, seed%2 == 1
			for i, name := range []string{"a0", "a60", "b0", "b60"} {
				switch fate := rng.IntN(3); {
				case allFail, fate == 0 && i > 0:
					script += name + ") exit 3;; "
				case fate == 1 && kept:
					script += name + ") exit 0;; "
				case kept:
					want[fmt.Sprintf("step-%d/out", i)] = name + "\n"
				default:
					want["out"] += name + "\n"
				}
			}
			b := ranged(j.machine, script+"esac; echo ${1##*/}$2 >out; exit")
			b.Program.EntriesPerStep, b.MaySkip, b.Tries = 60, steps, lastTry
			if kept {
				b.Program.Outputs, b.Program.Merge, b.Program.KeepSteps = nil, nil, true
			}
			cut := func(first, end uint32) *api.Binding {
				p, input := proto.CloneOf(b), first/api.EntrySteps
				p.Id.Piece, p.Inputs = first, p.GetInputs()[input:(end+api.EntrySteps-1)/api.EntrySteps]
				p.Piece = &api.Piece{EndStep: end, Steps: steps, FirstInput: input, FirstInputStep: input * api.EntrySteps}
				return p
			}
			ends := map[uint32]bool{steps: true}
			for range 6 {
				ends[1+rng.Uint32N(steps)] = true
			}
			var first uint32
			for _, end := range slices.Sorted(maps.Keys(ends)) {
				j.finish(cut(first, end), 0)
				first = end
			}
			merge := cut(steps, steps)
			merge.Piece.Parts = j.parts
			whole, joined := j.run(b), j.run(merge)
			for _, o := range []outcome{whole, joined} {
				o.gives(want)
				if (leftOutSteps(o.Report) == steps) != allFail || len(o.GetSkipped()) != len(whole.GetSkipped()) {
					t.Errorf("%s\nleft out %v", script, o.GetSkipped())
				}
			}
		})
	}
}
