// Package generate writes scenarios from a name and a seed. The same arguments
// always give the same folder.
package generate

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"example.org/tess/internal/bench/bound"
	"example.org/tess/internal/bench/scenario"
)

// Options size a scenario. Zero fields take the defaults.
type Options struct {
	Scale   float64 // of slots, and with them links, caches and jobs; 1 is 1,000 slots
	Length  float64 // of all times, and with them all sizes; 1 is a night of 144 s
	Data    float64 // of all sizes and link rates, but not times
	Regions int     // by default 12, or 20 on the heavy grid, or fewer at a small scale
	Days    int     // nights, a day apart, of which the last is scored

	Divisible       float64 // the share of the work that is in divisible jobs; by default 0.7 on the heavy grid, and otherwise none
	Undivided       bool    // a share of 0 means none there too
	FullStepOutputs bool    // each step's output is as large as its job's

	// Assume lists those of Assumptions that real-night and long-jobs keep from the heavy night, to measure what each costs.
	Assume []string

	// Full has the real night's times and sizes, for simulation: 75-minute jobs, files of about 2 GB
	// and, at its default Scale of 250, 10 Gb/s links and 0.5 PB of cache a region. On the heavy grid the default Scale is 500.
	Full bool
}

// At scale and length 1, these keep the ratios of the real night.
const (
	baseSlots     = 1000
	baseJobS      = 18
	jobsPerNight  = 8
	linkPerSlot   = 12e6 / baseSlots // bytes a second
	readOverLinks = 40
	cacheOverLink = 1600 // a region's cache holds this many seconds of its link: 11 nights
	baseFileBytes = 1.5e6
)

// tightCacheOverLink stands for cacheOverLink in the scenarios that test promises and
// are not timed, and in the one that is about small caches.
const tightCacheOverLink = 500

// A builder holds a scenario while it is being drawn.
type builder struct {
	*scenario.Scenario
	size    Options
	regions int
	rng     *rand.Rand
	seed    uint64

	slots      float64 // online at the same time
	jobS       float64 // the mean job's length
	nightS     float64
	lifeS      float64 // of a machine that can be reclaimed
	link       float64 // one region's rate
	cacheBytes float64 // one region's
	fileBytes  float64 // the mean file's

	datasets []*dataset
	users    []float64 // each one's weight
	tasks    int
	named    int // datasets

	// For earlier nights:
	usualNight func()
	newDataset func(bytes float64) *dataset
	settle     func() // ends the drawing of a night's jobs
}

func recipes() map[string]func(*builder) {
	return map[string]func(*builder){
		"night":        (*builder).night,
		"stampede":     (*builder).stampede,
		"reclaim-wave": (*builder).reclaimWave,
		"deep-queue":   (*builder).deepQueue,
		"faults":       (*builder).faults,
		"ordeal":       (*builder).ordeal,
		"storm":        (*builder).storm,

		"regional-faults": (*builder).regionalFaults,
		"long-cuts":       (*builder).longCuts,
		"slow-parts":      (*builder).slowParts,

		"small-caches":    (*builder).smallCaches,
		"cold-work":       (*builder).coldWork,
		"split-inputs":    (*builder).splitInputs,
		"rare-shape":      (*builder).rareShape,
		"slow-links":      (*builder).slowLinks,
		"wrong-estimates": (*builder).wrongEstimates,
		"equal-users":     (*builder).equalUsers,

		"short-steps": (*builder).shortSteps,
		"short-jobs":  (*builder).shortJobs,
	}
}

// Names lists the scenarios that Generate knows.
func Names() []string {
	return slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(recipes())), maps.Keys(mixes()))))
}

// complete fills in the defaults, and checks the rest.
func (o Options) complete(heavy bool) (Options, error) {
	switch {
	case o.Full && heavy:
		o.Scale, o.Length = cmp.Or(o.Scale, heavySlots/baseSlots), heavyTimeScale
	case o.Full:
		o.Scale, o.Length = cmp.Or(o.Scale, 250), 250
	}
	o.Scale, o.Length, o.Data, o.Days = cmp.Or(o.Scale, 1), cmp.Or(o.Length, 1), cmp.Or(o.Data, 1), cmp.Or(o.Days, 1)
	if heavy {
		o.Regions = cmp.Or(o.Regions, min(20, max(3, int(math.Round(10*math.Sqrt(o.Scale))))))
		if !o.Undivided {
			o.Divisible = cmp.Or(o.Divisible, 0.7)
		}
	}
	o.Regions = cmp.Or(o.Regions, min(12, max(3, int(math.Round(12*o.Scale)))))
	switch {
	case !(o.Divisible >= 0 && o.Divisible <= 1):
		return o, fmt.Errorf("the divisible share %g must be from 0 to 1", o.Divisible)
	case o.Data < 0.001 || o.Data > 100:
		return o, fmt.Errorf("data %g must be from 0.001 to 100", o.Data)
	case o.Days < 1 || o.Days > 30:
		return o, fmt.Errorf("days %d must be from 1 to 30", o.Days)
	case o.Scale < 0.02 || !o.Full && (o.Scale > 20 || o.Length < 0.05 || o.Length > 20) || o.Regions < 2 || o.Regions > 100:
		return o, fmt.Errorf("scale %g must be from 0.02 to 20, length %g from 0.05 to 20, and regions %d from 2 to 100", o.Scale, o.Length, o.Regions)
	}
	return o, nil
}

// Generate draws the named scenario.
func Generate(name string, seed uint64, o Options) (*scenario.Scenario, error) {
	m, heavy := mixes()[name]
	if !heavy && recipes()[name] == nil {
		return nil, fmt.Errorf("no scenario is called %q; there are %v", name, Names())
	}
	if m.long && o.Days > 1 {
		return nil, fmt.Errorf("%s lasts four days, so it can have no earlier nights", name)
	}
	o, err := o.complete(heavy)
	if err = cmp.Or(err, m.allows(o.Assume)); err != nil {
		return nil, err
	}
	stream := fnv.New64a()
	_, _ = stream.Write([]byte(cmp.Or(m.drawnAs, name)))
	b := &builder{Scenario: &scenario.Scenario{}, size: o, regions: o.Regions, seed: seed, rng: rand.New(rand.NewPCG(seed, stream.Sum64()))}
	b.settle = b.sortAndDivide
	if b.slots = baseSlots * o.Scale; heavy {
		b.heavyNight(m)
	} else {
		b.briefNight(name)
	}
	b.settle()
	if o.Days > 1 {
		if err := b.addEarlierNights(); err != nil {
			return nil, err
		}
	}
	b.SortEvents()
	b.Bounds = bound.Of(b.Scenario)
	nights := 7.0
	if heavy { // a planner that ignores outputs needs over six
		nights = 10
	}
	b.LimitS = math.Ceil(b.ScoredFromS + nights*b.Bounds.FinishS)
	b.Events = slices.DeleteFunc(b.Events, func(e scenario.Event) bool { return e.TimeS > b.LimitS })
	return b.Scenario, b.Validate()
}

// briefNight draws a scenario on the grid of 12 equal regions.
func (b *builder) briefNight(name string) {
	o := b.size
	b.jobS = baseJobS * o.Length
	b.nightS, b.lifeS = jobsPerNight*b.jobS, jobsPerNight*b.jobS
	b.link = math.Round(o.Data * linkPerSlot * b.slots / float64(o.Regions))
	b.cacheBytes = b.link * cacheOverLink * o.Length
	if !o.Full && slices.Contains([]string{"faults", "regional-faults", "long-cuts", "slow-parts", "storm", "ordeal", "small-caches"}, name) {
		b.cacheBytes = b.link * tightCacheOverLink * o.Length
	}
	b.fileBytes = baseFileBytes * o.Length * o.Data
	if o.Full { // a real job reads five times as fast
		b.link, b.fileBytes, b.cacheBytes = 5*b.link, 5*b.fileBytes, 5*b.cacheBytes
	}
	b.LimitS = 12 * b.nightS // events are drawn this far, and cut once the bound is known
	b.usualNight, b.newDataset = b.plainNight, b.addDataset
	recipes()[name](b)
}

// sortAndDivide puts a night's jobs in order, and divides them.
func (b *builder) sortAndDivide() {
	slices.SortStableFunc(b.Jobs, func(x, y scenario.Job) int { return cmp.Compare(x.SubmitS, y.SubmitS) })
	b.divide()
}

func (b *builder) between(lo, hi float64) float64 { return lo + (hi-lo)*b.rng.Float64() }

func (b *builder) chance(p float64) bool { return b.rng.Float64() < p }

// spread draws a log-normal factor whose mean is 1.
func (b *builder) spread(sigma float64) float64 {
	return math.Exp(sigma*b.rng.NormFloat64() - sigma*sigma/2)
}

// weighted draws an index in proportion to its weight.
func (b *builder) weighted(weights []float64) int {
	at := b.rng.Float64() * sum(weights)
	for i, w := range weights {
		at -= w
		if at < 0 {
			return i
		}
	}
	return len(weights) - 1
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

func pick[T any](b *builder, from ...T) T { return from[b.rng.IntN(len(from))] }

func shuffled[T any](b *builder, from []T) []T {
	out := slices.Clone(from)
	b.rng.Shuffle(len(out), func(i, j int) { out[i], out[j] = out[j], out[i] })
	return out
}

// ms rounds to three places, which keeps the files short.
func ms(v float64) float64 { return math.Round(v*1000) / 1000 }
