package generate

import (
	"fmt"
	"math"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

type dataset struct {
	files      []scenario.File
	bytes      float64
	popularity float64
	drift      float64 // popularity grows by e to this power over the night
	cold       bool    // new tonight: no region holds it

	// On the heavy grid:
	names  []string // of the files, which jobs share
	layout *scenario.Layout
	pace   float64 // how much longer than most its jobs tend to be, in deviations
}

func (b *builder) addDataset(bytes float64) *dataset {
	name := fmt.Sprintf("ds%03d", b.named)
	b.named++
	origin := pick(b, b.Origins...).Name
	d := &dataset{}
	for d.bytes < bytes || len(d.files) < 4 {
		f := scenario.File{
			Name: fmt.Sprintf("%s/f%04d.root", name, len(d.files)), Dataset: scenario.Label(name), Origin: origin,
			Size:        int64(b.fileBytes * b.between(0.67, 1.33)),
			ContentSeed: scenario.Label(fmt.Sprintf("%d-%d", b.seed, len(b.Files))),
		}
		d.files, d.bytes, b.Files = append(d.files, f), d.bytes+float64(f.Size), append(b.Files, f)
	}
	b.datasets = append(b.datasets, d)
	return d
}

// fillArchive makes datasets with Zipf popularity, to half the size of all caches.
// A share of their bytes is new tonight, starting with the second most popular.
func (b *builder) fillArchive(coldShare float64) {
	total := 0.5 * b.cacheBytes * float64(b.regions)
	typical := min(b.cacheBytes/10, total/12)
	for made := 0.0; made < total; {
		d := b.addDataset(typical * min(2.5, max(0.3, b.spread(0.5))))
		d.popularity, d.drift = 1/float64(len(b.datasets)), b.rng.NormFloat64()
		made += d.bytes
	}
	cold := 0.0
	for _, d := range append([]*dataset{b.datasets[1]}, shuffled(b, b.datasets[2:])...) {
		if cold == 0 || cold+d.bytes < coldShare*total {
			d.cold, cold = true, cold+d.bytes
		}
	}
}

// warmUp fills four fifths of the given regions' caches as yesterday's night might
// have: one copy of everything that is not new, in runs of neighbouring files,
// then more copies of what was popular then, which is not what is popular now.
func (b *builder) warmUp(regions []int, runBytes float64) {
	type run struct {
		files []scenario.File
		bytes float64
		held  []int
	}
	var runs []*run
	var yesterday []float64
	for _, d := range b.datasets {
		if d.cold {
			continue
		}
		parts := math.Ceil(d.bytes / runBytes)
		popularity := math.Sqrt(d.popularity) * b.spread(1.2)
		for files := range slices.Chunk(d.files, int(math.Ceil(float64(len(d.files))/parts))) {
			r := &run{files: files}
			for _, f := range files {
				r.bytes += float64(f.Size)
			}
			runs, yesterday = append(runs, r), append(yesterday, popularity)
		}
	}
	room := make([]float64, b.regions)
	for _, i := range regions {
		room[i] = 0.8 * float64(b.region(i).CacheBytes())
	}
	place := func(r *run) {
		weights := slices.Clone(room)
		for i := range weights {
			if room[i] < r.bytes || slices.Contains(r.held, i) {
				weights[i] = 0
			}
		}
		if sum(weights) == 0 {
			return
		}
		i := b.weighted(weights)
		room[i], r.held = room[i]-r.bytes, append(r.held, i)
		for _, f := range r.files {
			b.Warm = append(b.Warm, scenario.Warm{Region: b.region(i).Name, File: f.Name})
		}
	}
	for _, r := range shuffled(b, runs) {
		place(r)
	}
	for range 2 * len(runs) {
		place(runs[b.weighted(yesterday)])
	}
}

// warmAll warms the regions that are online at the start, mostly with whole datasets.
func (b *builder) warmAll() {
	var online []int
	for i, r := range b.Regions {
		if r.OnlineAtStart {
			online = append(online, i)
		}
	}
	b.warmUp(online, b.cacheBytes/8)
}
