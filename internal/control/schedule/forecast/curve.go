package forecast

import (
	"math"
	"sort"
	"sync"
)

// Times are counted in bins of their logarithms, each 18% longer than the last.
const binWidth = 1.0 / 6

func binOf(t float64) float64    { return math.Log(t) / binWidth }
func timeOf(bin float64) float64 { return math.Exp(bin * binWidth) }

// spreads is the number of shapes, and reach how many bins they are known for on either side of the median.
const spreads, reach = 5, 64

// A shape is one way in which a task's jobs may lie around their median.
type shape struct {
	usual             float64              // the share of tasks that have it, until the grid has shown its own
	beyond            [2*reach + 1]float64 // the chance that a job outlasts the middle of a bin
	logBeyond, logsIn [2*reach + 1]float64 // its logarithm, and that of the chance that it ends in the bin
}

// shapes span those of a trace of ATLAS's analysis jobs. Each is log-normal, but for some jobs that are cut short and very few that run away.
// In the last, a third of the jobs are of another kind, and far longer: a dozen like ones do not show that a task has none.
var shapes = sync.OnceValue(func() *[spreads]shape { //nolint:gochecknoglobals // a constant table, which most processes never need
	all := new([spreads]shape)
	const short, runaway = 0.1, 0.0005
	normal := func(x, deviation float64) float64 { return math.Erfc(x/deviation/math.Sqrt2) / 2 }
	for k, s := range [spreads]struct{ usual, deviation, long float64 }{{0.15, 0.12, 0}, {0.35, 0.25, 0}, {0.3, 0.5, 0}, {0.1, 1, 0}, {0.1, 0.5, 0.3}} {
		beyond := func(bin float64) float64 {
			x := bin * binWidth
			return (1-short-runaway-s.long)*normal(x, s.deviation) + s.long*normal(x-2.7, 1) + short*max(1-math.Exp(x/1.5), 0) + runaway*min(math.Exp(-x/0.7), 1)
		}
		all[k].usual = s.usual
		for i := range all[k].beyond {
			bin := float64(i - reach)
			all[k].beyond[i], all[k].logBeyond[i], all[k].logsIn[i] = beyond(bin), math.Log(beyond(bin)), math.Log(beyond(bin-0.5)-beyond(bin+0.5))
		}
	}
	return all
})

// offset is where a bin lies in the tables of a shape whose median is another.
func offset(bin, median int32) int32 { return min(max(bin-median, -reach), reach) + reach }

// A curve is the chance that a task's next job outlasts each bin, as a logarithm. It goes on falling past its end.
type curve struct {
	first int32
	logs  []float32
}

// rarest is the logarithm of the least chance that a curve holds.
const rarest = -12

func (c *curve) log(bin float64) float64 {
	x := max(bin-float64(c.first), 0)
	i := min(int(x), len(c.logs)-2)
	return float64(c.logs[i]) + (x-float64(i))*float64(min(c.logs[i+1]-c.logs[i], -1e-6))
}

func (c *curve) chance(bin float64) float64 { return math.Exp(c.log(bin)) }

// outlasted returns the bin that a job outlasts with some chance, given that it has outlasted another.
func (c *curve) outlasted(bin, chance float64) float64 {
	want := c.log(bin) + math.Log(chance)
	i := sort.Search(len(c.logs)-2, func(i int) bool { return float64(c.logs[i+1]) < want })
	return float64(c.first) + float64(i) + (want-float64(c.logs[i]))/float64(min(c.logs[i+1]-c.logs[i], -1e-6))
}

// fit weighs each pair of a median and a shape by the prior and t's samples. It gives t their mixture, and returns what t has shown.
func (m *Model) fit(t *Task, variance float64) (shown lesson) {
	const medians, margin = 2 * reach, 24
	low, high := int32(t.centre)-margin, int32(t.centre)+margin
	settled := t.Finished > 0.5 // none runs, so it goes by what was measured alone, and passes no wrong prior on
	for _, c := range t.tallies {
		settled = settled && c.n[AtLeast] == 0
		if high = max(high, c.bin+margin/2); c.n[Heading]+c.n[Finished] > 0 {
			low = min(low, c.bin-margin/4)
		}
	}
	high = min(high, low+medians-1)

	var odds [medians][spreads]float64
	best, usual, shapes := math.Inf(-1), m.logShares(), shapes()
	for median := low; median <= high; median++ {
		off := float64(median) - t.centre
		plain := -3 * math.Log1p(off*off/variance/3) // Student's, since an estimate may be off by any factor
		if settled {
			plain = 0
		}
		for k := range shapes {
			sh, sum := &shapes[k], plain+usual[k]
			for _, c := range t.tallies {
				i := offset(c.bin, median)
				sum += c.n[AtLeast]*sh.logBeyond[i] + (c.n[Heading]+c.n[Finished])*sh.logsIn[i]
			}
			odds[median-low][k], best = sum, max(best, sum)
		}
	}

	var chances [medians + reach]float64
	first := low - margin/2
	for median := low; median <= high; median++ {
		for k, odds := range odds[median-low] {
			if odds < best+rarest {
				continue
			}
			weight := math.Exp(odds - best)
			shown.add(weight, float64(median), k)
			for i := range high - first + reach/2 {
				chances[i] += weight * shapes[k].beyond[offset(first+i, median)]
			}
		}
	}
	t.curve = curve{first, make([]float32, 1, high-first+reach/2)}
	for _, chance := range chances[1 : high-first+reach/2] {
		if t.curve.logs = append(t.curve.logs, float32(math.Log(chance/shown.weight))); t.curve.logs[len(t.curve.logs)-1] < rarest {
			break
		}
	}
	return shown
}

// blank returns the curve of a task that has shown nothing. There may be a million of those, so they share a few.
func (m *Model) blank(centre, variance float64) curve {
	if m.blanks == nil || m.taught > m.blanksAt+min(m.blanksAt/8, memory/8) {
		m.blanks, m.blanksAt = map[int]curve{}, m.taught
	}
	key := int(math.Round(math.Sqrt(variance)))
	c, known := m.blanks[key]
	if !known {
		var t Task
		m.fit(&t, float64(key*key))
		c, m.blanks[key] = t.curve, t.curve
	}
	c.first += int32(math.Round(centre))
	return c
}
