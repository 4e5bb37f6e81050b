package generate

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// newShare is the part of the cold bytes that is in new datasets. The rest is old, and read once.
const newShare = 0.25

// longestJobS is the real limit of a job, which also has it fit in three quarters of the night.
const longestJobS = 6 * hour

// A draft is a task whose jobs are yet to be listed. Its ComputeS is that of a job of average files.
type draft struct {
	task
	share   float64 // of each input that it reads
	written float64 // over read
	crashes float64 // the chance that an attempt does
}

func (d *draft) named() float64 {
	return d.data.bytes / float64(len(d.data.files)) * float64(d.width*d.jobs)
}
func (d *draft) read() float64    { return d.named() * d.share }
func (d *draft) count() float64   { return float64(d.jobs) }
func (d *draft) seconds() float64 { return d.count() * d.ComputeS }

// deal goes through the drafts in their order, and gives each its middle's place, from 0 to 1, in the sum of their weights.
// A property that is drawn by that place has its share in every seed, however few the tasks are.
func deal[T any](drafts []T, weight func(T) float64, give func(d T, place float64)) {
	var total, before float64
	for _, d := range drafts {
		total += weight(d)
	}
	for _, d := range drafts {
		w := weight(d)
		give(d, (before+w/2)/total)
		before += w
	}
}

// addNight lists one night's jobs.
func (h *heavy) addNight() {
	drafts := h.drawData()
	h.drawLengths(drafts)
	mixed := func() []*draft { return shuffled(h.builder, drafts) }
	deal(mixed(), (*draft).seconds, func(d *draft, place float64) {
		d.Cores = 1 << min(2, int(place/0.92)+int(place/0.98))
		d.MemoryMB = int64(d.Cores * pick(h.builder, 1000, 2000, 2000, 2500, 3000))
		if d.Cores == 1 && h.chance(0.04) {
			d.MemoryMB = 5000
		}
	})
	bursts := []float64{h.between(0.08, 0.2), h.between(0.2, 0.3), h.between(0.3, 0.42), h.between(0.42, 0.52)}
	deal(mixed(), (*draft).seconds, func(d *draft, place float64) {
		if place > 0.5 {
			at := (bursts[int((place-0.5)*8)] + h.between(0, 0.02)) * h.nightS
			d.SubmitS = ms(max(0, min(at, h.longestS-1.5*d.ComputeS)))
		}
		d.Checkpoints = d.ComputeS > 2*hour*h.second || h.chance(0.8)
	})
	h.drawOutputs(mixed())
	gpuS := 0.5 * float64(h.gpus) * h.nightS
	for _, d := range mixed() {
		if d.Cores == 1 && d.ComputeS < 2*hour*h.second && d.seconds() < gpuS {
			d.GPUs, gpuS = 1, gpuS-d.seconds()
		}
		if h.rough {
			d.crashes = min(0.6, 0.13*h.spread(0.8))
		}
		h.addJobs(d)
	}
	h.addSmallAndBroken()
}

// drawData draws tasks until they name the night's bytes, and need its cold ones.
func (h *heavy) drawData() (drafts []*draft) {
	var named, whole float64
	add := func(data *dataset, passes int) *draft {
		d := &draft{task: task{data: data, Job: scenario.Job{User: userName(h.weighted(h.users)), Fraction: 1}}, share: 1}
		d.width = min(len(data.files), 16, max(1, int(math.Round(6.6*h.spread(0.5))))) // narrow tasks have more jobs, so a job has 5
		d.jobs = min(passes*((len(data.files)+d.width-1)/d.width), max(10, int(h.slots/10)))
		if named += d.named(); whole+d.named()/2 < h.whole*named {
			whole += d.named()
		} else {
			d.Columns, d.share = h.addColumnSet(data.layout, 0.04+0.36*math.Pow(h.rng.Float64(), 1.25))
		}
		drafts = append(drafts, d)
		return d
	}
	for _, data := range h.datasets {
		if data.cold {
			add(data, 1)
		}
	}
	for old := h.cold * (1 - newShare) / (h.whole + (1-h.whole)*columnsShare); named < h.amount(h.named-old); {
		add(h.popular(h.between(0, 0.5)*h.nightS), pick(h.builder, 1, 1, 1, 2, 4))
	}
	inUse := h.datasets
	for owed := h.amount(h.cold) - h.newBytes(drafts); owed > 2*h.fileBytes; {
		d := add(h.addDataset(min(h.datasetBytes(), 2*owed)), 1)
		owed -= min(d.read(), d.data.bytes*d.share)
	}
	h.datasets = inUse // the old ones are never read again
	return drafts
}

// newBytes is about what the tasks read of the new datasets.
func (h *heavy) newBytes(drafts []*draft) (bytes float64) {
	archive := (&scenario.Scenario{Layouts: h.Layouts, ColumnSets: h.ColumnSets}).Archive()
	for _, data := range h.datasets {
		if !data.cold {
			continue
		}
		var columns *scenario.Selection
		var whole float64
		for _, d := range drafts {
			if d.data == data && d.Columns == "" {
				whole = 1
			} else if d.data == data {
				columns = columns.Union(archive.Selection(&d.Job, &data.files[0]))
			}
		}
		bytes += data.bytes * max(whole, columns.Cover(1))
	}
	return bytes
}

// drawLengths gives jobs log-normal lengths. Tasks that read more, or read a costly dataset, tend to be the longer.
func (h *heavy) drawLengths(drafts []*draft) {
	sigma, most := 0.55, 2*hour*h.second
	if h.rough {
		sigma, most = 1.36, h.longestS
	}
	rank := map[*draft]float64{}
	for _, d := range drafts {
		rank[d] = math.Log(d.read()/d.count())/2 + d.data.pace/2 + h.rng.NormFloat64()
	}
	byRank := slices.SortedStableFunc(slices.Values(drafts), func(a, b *draft) int { return cmp.Compare(rank[a], rank[b]) })
	if h.long {
		lengths := tracedLengths()
		deal(byRank, (*draft).count, func(d *draft, place float64) { d.ComputeS = max(1, lengths.at(place)) * h.second })
		return
	}
	median := h.jobS
	for range 12 { // until the mean is right in spite of the limit
		var seconds, jobs float64
		deal(byRank, (*draft).count, func(d *draft, place float64) {
			d.ComputeS = min(0.9*most, median*math.Exp(sigma*math.Sqrt2*math.Erfinv(2*place-1)))
			seconds, jobs = seconds+d.seconds(), jobs+d.count()
		})
		median *= h.jobS * jobs / seconds
	}
}

func (h *heavy) drawOutputs(drafts []*draft) {
	if h.written == 0 {
		return
	}
	var read, written float64
	deal(drafts, (*draft).read, func(d *draft, place float64) {
		if d.written = 0.005 * h.spread(0.8); place < h.skims {
			d.written = h.written / h.skims * h.between(0.4, 1.6)
		}
		read, written = read+d.read(), written+d.read()*d.written
	})
	deal(shuffled(h.builder, drafts), func(d *draft) float64 { return d.read() * d.written }, func(d *draft, place float64) {
		d.Deliver = place < h.deliver
	})
	for _, d := range drafts {
		d.written *= h.written * read / written
	}
}

// addJobs lists a task's jobs. Those past the dataset's end go over it again. A job's length and its output go with its files' costs.
func (h *heavy) addJobs(d *draft) {
	d.Task, d.EstimateS = scenario.Label(fmt.Sprint("t", h.tasks)), ms(d.ComputeS*h.spread(0.5))
	h.tasks++
	files := d.data.files
	starts := (len(files) + d.width - 1) / d.width
	first, limit := h.rng.IntN(starts), h.longestS-d.SubmitS
	for i := range d.jobs {
		j, from, cost := d.Job, min((first+i)%starts*d.width, len(files)-d.width), 0.0
		j.Name, j.Inputs = scenario.Label(fmt.Sprintf("%s-j%d", d.Task, i)), d.data.names[from:from+d.width:from+d.width]
		for k := range d.width {
			cost += float64(files[from+k].Size) * files[from+k].Weight()
		}
		j.ComputeS = max(0.001, ms(min(limit, d.ComputeS*cost/h.fileBytes/float64(d.width)*h.spread(0.1))))
		if d.written > 0 {
			j.OutputBytes = max(128, int64(cost*d.share*d.written*h.spread(0.2)))
		}
		for len(j.Crashes) < scenario.MostCrashes && h.chance(d.crashes) {
			j.Crashes = append(j.Crashes, ms(h.between(0.02, 0.98)))
		}
		if slices.Sort(j.Crashes); j.ComputeS+j.WastedS() > limit {
			j.Crashes = nil
		}
		h.Jobs = append(h.Jobs, j)
	}
}

// addSmallAndBroken adds the small tasks of occasional users, all night long, and a few programs that always fail.
func (h *heavy) addSmallAndBroken() {
	tasks := max(4, int(120*math.Pow(h.size.Scale, 0.75)))
	for i := range tasks + tasks/15 + 1 {
		at := h.between(0.02, 0.65) * h.nightS
		d := &draft{share: 1, task: task{data: h.popular(at), jobs: pick(h.builder, 1, 1, 2, 3), width: pick(h.builder, 1, 1, 2)}}
		d.Job = scenario.Job{
			SubmitS: ms(at), User: userName(len(h.users)/4 + h.rng.IntN(len(h.users)*3/4)), Tag: scenario.TagSmall, Fraction: 1,
			ComputeS: h.between(0.1, 0.5) * h.jobS, Cores: 1, MemoryMB: 2000, Checkpoints: h.chance(0.8),
		}
		if i >= tasks {
			d.Tag, d.jobs, d.ComputeS = scenario.TagFails, 6, d.ComputeS/5
		} else if !h.chance(h.whole) {
			d.Columns, d.share = h.addColumnSet(d.data.layout, h.between(0.04, 0.2))
		}
		h.addJobs(d)
	}
}
