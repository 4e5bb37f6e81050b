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
	miss := math.Log(seconds / s.whole(j))
	if n := float64(t.finished); n == 0 {
		s.firstMiss.add(miss * miss)
	} else {
		s.laterMiss.add(miss * miss / (1 + 1/n))
		t.misses += miss * miss / (1 + 1/n)
	}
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

// expected returns how long j has left to run. Having run for its expected time, it still has some.
func (s *Scheduler) expected(j *job) float64 {
	whole := s.whole(j)
	if j.done == 0 {
		return whole
	}
	return max((whole-j.done+math.Hypot(whole-j.done, whole/3))/2, whole/8)
}

// worst returns how long j has left after running for done, should it prove one of the longest of its kind. Run
// times are taken to be log-normal, with the spread that its task has shown. The result is scaled so that a
// fresh job of a usual, well-known task gets its expected time.
func (s *Scheduler) worst(j *job, done float64) float64 {
	usual := s.laterMiss.or(0.1)
	variance := max(s.firstMiss.or(0.25), 2*usual)
	if n := float64(j.task.finished); n > 0 {
		variance = (j.task.misses + spreadPrior*usual) / (n - 1 + spreadPrior) * (1 + 1/n)
	}
	whole := s.whole(j)
	over := math.Log(max(done/whole, 1))
	end := whole * math.Exp(math.Sqrt(deviations*deviations*variance+overrun*over*over+1e-3))
	return (end - done) / math.Exp(deviations*math.Sqrt(usual))
}

// RecallRuns tells a new Scheduler that so many of an open task's jobs have finished, in so many seconds.
func (s *Scheduler) RecallRuns(task uint64, finished int, seconds float64) {
	if t := s.tasks[task]; t != nil && t.finished == 0 && finished > 0 && seconds > 0 {
		// They count as few, since their spread is not known, and nor is what their estimates said.
		t.finished = min(finished, teachers)
		t.ran, t.begun = seconds/float64(finished)*float64(t.finished), t.finished
		s.typical.add(seconds / float64(finished))
	}
}

// whole returns j's expected time from start to end. Its task's finished jobs say so if there are any, and else the forecast.
func (s *Scheduler) whole(j *job) float64 {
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
	return max(whole, 1e-2)
}

func (s *Scheduler) typicalRun() float64 { return s.typical.or(10 * s.cfg.Lease) }
