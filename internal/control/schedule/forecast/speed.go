package forecast

import (
	"math"
	"slices"
)

// Nobody says how fast a machine is. Each of its runs, finished or not, is more likely at some speeds than at others, given its
// task's curve. A job that is long in a task with long jobs therefore says little, and no one run can say much.

// tried are the speeds, in bins from the average: from a twentieth of it to 1.6 times. Near it they are a bin apart.
var tried = [...]float64{-18, -14, -10, -7, -5, -4, -3, -2, -1, 0, 1, 2, 3} //nolint:gochecknoglobals // a constant table

// speeds is their number, and average the place of that one.
const speeds, average = len(tried), 9

// Evidence is how well each speed explains some runs, as a logarithm. That of several runs is their sum.
type Evidence [speeds]float32

// Add adds so many times another.
func (e *Evidence) Add(o *Evidence, times float32) {
	for i := range e {
		e[i] += times * o[i]
	}
}

// Evidence is that of a run which has shown so many seconds of a whole job, on its own machine.
func (m *Model) Evidence(t *Task, j Job, seconds float64, stage Stage) (e Evidence) {
	const fluke = 0.05 // any speed explains a run so well, beside the best
	m.update(t, j)
	var chances [speeds]float64
	best, bin := 1e-300, binOf(plausible(seconds)/t.size(j))
	for i := range chances {
		if at := bin + tried[i]; stage == AtLeast {
			chances[i] = t.curve.chance(at)
		} else {
			chances[i] = t.curve.chance(at-0.5) - t.curve.chance(at+0.5)
		}
		best = max(best, chances[i])
	}
	for i, chance := range chances {
		e[i] = float32(math.Log(chance/best + fluke))
	}
	return e
}

// Common returns the logarithm of the usual speed of many machines, which was expected to be near another.
func (e *Evidence) Common(near float64) float64 {
	const deviation, within = 0.15, 2 // bins
	odds := func(i int) float64 {
		off := (tried[i]*binWidth - near) / deviation
		return float64(e[i]) - off*off/2
	}
	best := average - within
	for i := best + 1; i <= average+within; i++ {
		if odds(i) > odds(best) {
			best = i
		}
	}
	before, after := odds(best-1)-odds(best), odds(best+1)-odds(best)
	return (tried[best] + min(max((before-after)/min(before+after, -1e-9)/2, -0.5), 0.5)) * binWidth
}

// Own returns the logarithm of one machine's speed. It is near that of its site, unless the machine is one of the few that are sick.
func (e *Evidence) Own(site float64) float64 {
	const deviation, sick = 0.1, 0.02
	var weights, sum float64
	best := slices.Max(e[:])
	for i, odds := range e {
		speed := tried[i] * binWidth
		off := (speed - site) / deviation
		weight := math.Exp(float64(odds-best)) * (math.Exp(-off*off/2)*binWidth/deviation/math.Sqrt(2*math.Pi) + sick/max(-tried[i], 4)/2)
		weights, sum = weights+weight, sum+weight*speed
	}
	return sum / weights
}
