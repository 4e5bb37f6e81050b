package forecast

import "math"

// The first of a task's jobs to finish are its shortest, and until one does there is only its user's estimate. So the jobs that
// still run correct the forecast: each is shown to the model now and then, and Revise takes one Newton step toward the likeliest mean.

// unfinished is what a task's running jobs have shown.
type unfinished struct {
	correction   float64 // the logarithm of the factor by which they raise or lower the forecast
	pull, weight float64 // the slope and the curvature of their log-likelihood since the last Revise, in units of one job's variance
	heard        bool    // they counted for something then
}

// Lasts takes word that a job has run for so many times its forecast, and has not finished.
func (m *Model) Lasts(t *Task, ratio float64) {
	own, _ := m.variances(t)
	deviation := math.Sqrt(own)
	z := min((math.Log(ratio)+own/2)/deviation, 20)
	if z < -5 {
		return
	}
	hazard := math.Exp(-z*z/2) / math.Erfc(z/math.Sqrt2) * math.Sqrt(2/math.Pi)
	t.pull, t.weight = t.pull+hazard*deviation, t.weight+hazard*(hazard-z)
}

// Paces takes word that a running job has done a part of its steps, in so many times what was forecast for them.
func (t *Task) Paces(part, ratio float64) {
	t.pull, t.weight = t.pull+part*math.Log(ratio), t.weight+part
}

// Revise corrects t's forecast by the jobs that have been shown since the last call.
func (m *Model) Revise(t *Task) (any bool) {
	own, mean := m.variances(t)
	step := (t.pull - t.correction*own/mean) / (t.weight + own/mean)
	if t.weight > 0 { // from above, the likelihood looks flat
		step = max(step, -math.Sqrt(own))
	}
	t.correction += step
	any = t.weight > 0
	t.pull, t.weight, t.heard = 0, 0, t.weight > 0.1
	return any
}
