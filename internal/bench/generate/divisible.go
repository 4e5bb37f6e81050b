package generate

import (
	"math"
	"math/rand/v2"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// divide makes whole tasks divisible, up to the chosen share of the work: tasks that
// save first, in random order. Parked work gets the same share. It has draws
// of its own and changes only Slices, so the share leaves the rest of a scenario as it is.
func (b *builder) divide() {
	if b.size.FullStepOutputs {
		b.StepOutputBytes = new(b.OutputBytes)
	}
	defer func(rng *rand.Rand) { b.rng = rng }(b.rng)
	b.rng = rand.New(rand.NewPCG(b.seed, 0))
	var savers, others, parked []scenario.Task
	for _, t := range shuffled(b, b.Tasks()) {
		switch j := &b.Jobs[t.Jobs[0]]; {
		case j.Tag == scenario.TagFails:
		case j.Tag == scenario.TagParked:
			parked = append(parked, t)
		case j.Checkpoints:
			savers = append(savers, t)
		default:
			others = append(others, t)
		}
	}
	b.divideFirst(slices.Concat(savers, others))
	b.divideFirst(parked)
}

// divideFirst divides as many of the first tasks as come closest to the share of their work.
func (b *builder) divideFirst(tasks []scenario.Task) {
	work := make([]float64, len(tasks))
	for i, t := range tasks {
		work[i] = b.TaskWork(t)
	}
	owed := b.size.Divisible * sum(work)
	for i, t := range tasks {
		if owed <= work[i]/2 {
			return
		}
		owed -= work[i]
		b.slice(t)
	}
}

// slice gives a task's jobs the slices that make a step last about one checkpoint interval.
func (b *builder) slice(t scenario.Task) {
	var computeS, inputs float64
	for _, i := range t.Jobs {
		computeS, inputs = computeS+b.Jobs[i].ComputeS, inputs+float64(len(b.Jobs[i].Inputs))
	}
	for _, i := range t.Jobs {
		b.Jobs[i].Slices = max(1, int(math.Round(computeS/inputs/b.CheckpointIntervalS)))
	}
}
