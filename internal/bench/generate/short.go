package generate

import (
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// These scenarios measure what it costs to start and end a program. Each run of one lasts about a
// second and reads at the night's rate, from data that every region holds. Nothing fails.

// shortSteps has jobs of 16 steps.
func (b *builder) shortSteps() {
	b.size.Divisible = 1
	b.CheckpointIntervalS = b.shortRuns(8, 2)
}

// shortJobs has jobs of one file, which save as often in their second as the night's do in their length.
func (b *builder) shortJobs() {
	b.CheckpointIntervalS = ms(b.shortRuns(1, 1) / 15)
}

// shortRuns queues 48 runs for each slot, from 40 users, and returns the length of one.
func (b *builder) shortRuns(files, runsPerFile int) (runS float64) {
	const users, runsPerSlot = 40, 48
	runS, runs := b.size.Length, files*runsPerFile
	b.layOut(slices.Repeat([]float64{1}, b.regions))
	b.OutputBytes = max(128, b.OutputBytes*int64(runs)/baseJobS)
	b.fileBytes = readOverLinks * linkPerSlot * runS * float64(runsPerFile) * b.size.Data
	data := b.addDataset(40 * b.fileBytes)
	for _, r := range b.Regions {
		for _, f := range data.files {
			b.Warm = append(b.Warm, scenario.Warm{Region: r.Name, File: f.Name})
		}
	}
	for user := range users {
		b.addTask(task{data: data, width: files, stride: 1, jobs: max(1, int(b.slots)*runsPerSlot/runs/users), Job: scenario.Job{
			User: userName(user), Fraction: 1, ComputeS: runS * float64(runs), EstimateS: runS * float64(runs), Cores: 1, MemoryMB: 2000, Checkpoints: true,
		}})
	}
	return runS
}
