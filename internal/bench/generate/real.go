package generate

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// The real night is the heavy night of the same seed, with its kind assumptions taken out. Each is taken out with random
// draws of its own, so that any of them can be left in and nothing else changes. journal/real-night.md has the numbers' sources.
const (
	evenLengths    = "even-lengths"
	checkpoints    = "checkpoints"
	freeArchives   = "free-archives"
	freeOverheads  = "free-overheads"
	statedRates    = "stated-rates"
	rightEstimates = "right-estimates"
)

// Assumptions lists what Options.Assume may name. With all of them, real-night is heavy-night.
func Assumptions() []string {
	return []string{evenLengths, checkpoints, freeArchives, freeOverheads, statedRates, rightEstimates}
}

func (m mix) allows(assumed []string) error {
	for _, name := range assumed {
		if !m.real || !slices.Contains(Assumptions(), name) {
			return fmt.Errorf("cannot assume %q: only real-night and long-jobs take assumptions, and those are %v", name, Assumptions())
		}
	}
	return nil
}

// In real seconds and bytes.
const (
	oneFileRate     = 200e6 // at which an archive reads a file, or the centre writes one
	checkpointBytes = 100e6
	programStartS   = 2
)

// without takes an assumption out, unless it is to be kept.
func (h *heavy) without(assumption string, change func()) {
	if slices.Contains(h.size.Assume, assumption) {
		return
	}
	defer func(rng *rand.Rand) { h.rng = rng }(h.rng)
	h.rng = rand.New(rand.NewPCG(h.seed, uint64(h.tasks)<<8|uint64(1+slices.Index(Assumptions(), assumption))))
	change()
}

func (h *heavy) realGrid() {
	h.without(freeArchives, func() {
		h.ArchiveAgeS = ms(24 * hour * h.second)
		for i := range h.Origins {
			o := &h.Origins[i]
			o.ArchiveBytesPerS, o.FileBytesPerS = o.EgressBytesPerS, h.rate(oneFileRate, 1, 1)
		}
	})
	h.without(freeOverheads, func() {
		h.Version, h.StartS, h.DeliveryBytesPerS = 3, ms(programStartS*h.second), h.rate(oneFileRate, 1, 1)
		h.CheckpointBytes = max(h.CheckpointBytes, int64(checkpointBytes*h.byte))
	})
	h.without(statedRates, func() { h.UnstatedRates = true })
}

// realJobs settles a night's jobs.
func (h *heavy) realJobs() {
	h.without(evenLengths, h.spreadLengths)
	if h.long {
		h.matchTrace()
	}
	h.sortAndDivide()
	h.without(checkpoints, h.unmodify)
	h.without(rightEstimates, h.blurEstimates)
	h.without(freeOverheads, h.addSoftware)
}

// dealTasks deals the tasks whose first job is picked, in random order. Small tasks are dealt by number, and the others by work.
func (h *heavy) dealTasks(picked func(first *scenario.Job, jobs int) bool, give func(jobs []*scenario.Job, place float64)) {
	var small, others [][]*scenario.Job
	for _, t := range shuffled(h.builder, h.Tasks()) {
		jobs := make([]*scenario.Job, len(t.Jobs))
		for k, i := range t.Jobs {
			jobs[k] = &h.Jobs[i]
		}
		switch {
		case !picked(jobs[0], len(jobs)):
		case jobs[0].Tag != "":
			small = append(small, jobs)
		default:
			others = append(others, jobs)
		}
	}
	deal(small, func([]*scenario.Job) float64 { return 1 }, give)
	deal(others, func(jobs []*scenario.Job) float64 { return computeOf(jobs) * float64(jobs[0].Cores) }, give)
}

func computeOf(jobs []*scenario.Job) (seconds float64) {
	for _, j := range jobs {
		seconds += j.ComputeS
	}
	return seconds
}

// spreadLengths gives the jobs of each task the shape of a real one's. The task keeps its work, and the costly files stay the longer jobs.
// A job grows only as far as it could end in time, even if each of its crashes cost it all that it had done.
func (h *heavy) spreadLengths() {
	shapes := tracedSpreads()
	h.dealTasks(func(first *scenario.Job, jobs int) bool { return first.Tag == "" && jobs >= 5 }, func(jobs []*scenario.Job, place float64) {
		slices.SortStableFunc(jobs, func(a, b *scenario.Job) int { return cmp.Compare(a.ComputeS, b.ComputeS) })
		shape, total := shapes[min(int(place*float64(len(shapes))), len(shapes)-1)], computeOf(jobs)
		shares, limits, lengths := make([]float64, len(jobs)), make([]float64, len(jobs)), make([]float64, len(jobs))
		for i, j := range jobs {
			shares[i], limits[i] = shape.at((float64(i)+0.5)/float64(len(jobs))), max(j.ComputeS, (h.longestS-j.SubmitS)/(1+sum(j.Crashes)))
		}
		factor := total / sum(shares)
		for round := 0; round < 200 && sum(lengths) < total*(1-1e-6); round++ {
			for i := range jobs {
				lengths[i] = min(factor*shares[i], limits[i])
			}
			factor *= total / sum(lengths)
		}
		for i, j := range jobs {
			j.ComputeS = max(0.001, ms(lengths[i]))
		}
	})
}

// unmodify leaves checkpoints to one in five of the tasks without steps. Four in five of the others allow their memory to be saved.
func (h *heavy) unmodify() {
	const own, refuse = 0.2, 0.8 * 0.2
	h.dealTasks(func(first *scenario.Job, _ int) bool { return !first.Divisible() }, func(jobs []*scenario.Job, place float64) {
		var image *scenario.Image
		if place >= own+refuse {
			memory := float64(jobs[0].MemoryMB*scenario.MB) * h.between(0.1, 0.9) * h.byte
			image = &scenario.Image{MemoryBytes: int64(memory), PackedBytes: int64(memory * pick(h.builder, 0.2, 0.2, 0.2, 0.2, 0.9)), Changed: ms(math.Pow(0.03, h.rng.Float64()))}
		}
		for _, j := range jobs {
			j.Checkpoints, j.AutoSave = place < own, image
			if !j.Checkpoints && j.ComputeS*(1+sum(j.Crashes)) > h.longestS-j.SubmitS { // as for the heavy night's jobs that cannot save
				j.Crashes = nil
			}
		}
	})
}

// blurEstimates leaves a third of the tasks with none, and has a third off by a factor of five, either way.
func (h *heavy) blurEstimates() {
	h.dealTasks(func(*scenario.Job, int) bool { return true }, func(jobs []*scenario.Job, place float64) {
		for _, j := range jobs {
			j.EstimateS = ms(j.EstimateS * []float64{0, 0, 5, 0.2, 1, 1}[min(int(6*place), 5)])
		}
	})
}

// addSoftware gives half of the users an environment of their own: one with uproot, or one with ROOT. The others use what sites mount.
// The heaviest users come first, so each seed has the same share of each.
func (h *heavy) addSoftware() {
	sizes, of := []float64{114e6, 0, 870e6, 0, 0, 114e6, 0, 870e6, 114e6, 0}, map[scenario.Label]int64{}
	for i := range h.users {
		of[userName(i)] = int64(sizes[i%len(sizes)] * h.byte)
	}
	for i := range h.Jobs {
		h.Jobs[i].SoftwareBytes = of[h.Jobs[i].User]
	}
}
