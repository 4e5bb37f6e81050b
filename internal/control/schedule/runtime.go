package schedule

import "math"

// A forecast predicts the logarithm of a job's run time from those of its estimate, its inputs' size and its cores.
// It is fitted by recursive least squares to each task's first finished jobs, so the grid learns how far
// estimates are to be trusted and how much the bytes say. It starts by trusting the estimate.
type forecast struct {
	weights [features]float64
	doubt   [features][features]float64 // the weights' covariance, over that of a sample
	centre  [features]float64           // the first job's features, from which the others' are measured
	started bool
}

const features = 4

// forecastWeight is what the forecast counts for beside one finished job of the same task.
const forecastWeight = 0.3

// teachers is how many of a task's jobs teach the forecast, so that one large task does not outvote the rest.
const teachers = 3

func (j *job) features() [features]float64 {
	x := [features]float64{0: 1, 3: math.Log(float64(j.need.cores))}
	if j.estimate > 0 {
		x[1] = math.Log(j.estimate)
	}
	if j.bytes > 0 {
		x[2] = math.Log(float64(j.bytes))
	}
	return x
}

// forecast returns the one for jobs that have the same features as j.
func (s *Scheduler) forecast(j *job) *forecast {
	kind := min(int(j.bytes), 1)
	if j.estimate > 0 {
		kind += 2
	}
	return &s.forecasts[kind]
}

func (f *forecast) predict(x [features]float64) float64 {
	y := x[1] + f.weights[0]
	for i := 1; i < len(x); i++ {
		y += f.weights[i] * (x[i] - f.centre[i])
	}
	return y
}

func (f *forecast) seconds(j *job) float64 {
	return math.Exp(min(max(f.predict(j.features()), -10), 17))
}

func (f *forecast) learn(x [features]float64, y float64) {
	const prior, drift = 0.2, 1e-5
	if !f.started {
		f.started, f.centre = true, x
		f.centre[0] = 0
		f.doubt = [features][features]float64{{prior}, {1: prior}, {2: prior}, {3: prior}}
		if x[1] == 0 { // there is no estimate to start from
			f.weights[0], f.doubt[0][0] = y, 1
		}
	}
	miss := y - f.predict(x)
	var gain [features]float64
	scale := 1.0
	for i := range x {
		for k := range x {
			gain[i] += f.doubt[i][k] * (x[k] - f.centre[k])
		}
		scale += gain[i] * (x[i] - f.centre[i])
	}
	for i := range x {
		f.weights[i] += gain[i] / scale * miss
		for k := range x {
			f.doubt[i][k] -= gain[i] * gain[k] / scale
		}
		f.doubt[i][i] += drift
	}
}

// learnRun takes the run time of a job that ran from start to end.
func (s *Scheduler) learnRun(j *job, seconds float64) {
	t := j.task
	s.typical.add(seconds)
	t.ran, t.foretold = t.ran+seconds, t.foretold+j.basis()
	if t.finished++; t.finished <= teachers {
		s.forecast(j).learn(j.features(), math.Log(seconds))
	}
}

// basis is what a job's run time is taken to be proportional to, within its task.
func (j *job) basis() float64 {
	if j.estimate > 0 {
		return j.estimate
	}
	return float64(j.bytes + 1)
}

// expected returns how long j has left to run. Its task's finished jobs say so if there are any, and else the forecast.
func (s *Scheduler) expected(j *job) float64 {
	var whole float64
	switch t, f := j.task, s.forecast(j); {
	case t.finished > 0:
		whole = j.basis() * t.ran / t.foretold
		if f.started { // one job may be unlike the rest
			whole *= math.Pow(f.seconds(j)/whole, forecastWeight/(forecastWeight+float64(t.finished)))
		}
	case f.started:
		whole = f.seconds(j)
	case j.estimate > 0:
		whole = j.estimate
	default:
		whole = s.typicalRun()
	}
	return max(whole-j.done, whole/16, 1e-3)
}

func (s *Scheduler) typicalRun() float64 { return s.typical.or(10 * s.cfg.Lease) }
