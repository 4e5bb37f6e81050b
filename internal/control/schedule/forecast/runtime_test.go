package forecast

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func finish(m *Model, t *Task, j Job, lengths ...float64) {
	for _, seconds := range lengths {
		m.Note(t, &Sample{}, j, Shown{seconds, 1, Finished})
	}
}

func alike(n int, seconds float64) (lengths []float64) {
	r := rand.New(rand.NewPCG(1, uint64(n)))
	for range n {
		lengths = append(lengths, seconds*math.Exp(0.2*r.NormFloat64()))
	}
	return lengths
}

func TestATaskIsFearedUntilManyOfItsJobsHaveBeenAlike(t *testing.T) {
	for n, want := range map[int][2]float64{4: {1000, 1e5}, 60: {130, 300}} {
		m, task := &Model{Default: 600}, &Task{}
		finish(m, task, Job{}, alike(n, 100)...)
		if got := m.Outlasts(task, Job{}, 0, 0.001); got < want[0] || got > want[1] {
			t.Errorf("after %d jobs of 100 s, one in 1000 is thought to take %.0f s", n, got)
		}
	}
}

func TestJobsThatStillRunLengthenTheForecast(t *testing.T) {
	m, task, running := &Model{Default: 600}, &Task{}, make([]Sample, 10)
	finish(m, task, Job{}, alike(20, 100)...)
	for i := range running {
		m.Note(task, &running[i], Job{}, Shown{2000, 1, AtLeast})
	}
	if mean, tail := m.Length(task, Job{}), m.Outlasts(task, Job{}, 0, 0.1); mean < (20*100+10*2000)/30 || tail < 2000 {
		t.Errorf("the mean is %.0f s, and one in ten takes %.0f", mean, tail)
	}
	if median, _ := task.Usual(Job{}); math.Abs(median/100-1) > 0.2 {
		t.Errorf("the usual job takes %.0f s", median)
	}
	for i := range running {
		task.Drop(&running[i])
	}
	if mean := m.Length(task, Job{}); math.Abs(mean/100-1) > 0.1 {
		t.Errorf("without them the mean is %.0f s", mean)
	}
}

func TestOneJobThatIsCutShortDoesNotMakeTheManyThatRunShort(t *testing.T) {
	m, task := &Model{Default: 600}, &Task{}
	for range 20 {
		m.Note(task, &Sample{}, Job{}, Shown{2000, 1, AtLeast})
	}
	if finish(m, task, Job{}, 100); m.Length(task, Job{}) < 2000 {
		t.Errorf("the mean is %.0f s", m.Length(task, Job{}))
	}
}

func TestTheShortTasksThatFinishFirstDoNotDiscreditEstimates(t *testing.T) {
	m := &Model{Default: 600}
	for i := range 200 { // their estimates are right, but for a few that are far too long
		j, task := Job{Estimate: 100 + 9900*float64(i%2)}, &Task{}
		for range 8 {
			if i%2 == 0 || i%20 == 1 {
				finish(m, task, j, 100)
			} else {
				m.Note(task, &Sample{}, j, Shown{2000, 1, AtLeast})
			}
		}
	}
	if got := m.Length(&Task{}, Job{Estimate: 10_000}); got < 2000 {
		t.Errorf("a job is expected to take %.0f s", got)
	}
}

func TestNoInputMakesAForecastThatIsNoNumber(t *testing.T) {
	r, m := rand.New(rand.NewPCG(2, 2)), &Model{Default: 600}
	wild := func() float64 { return []float64{0, -1, 1e-300, 1, 3600, 1e300, math.Inf(1), math.NaN()}[r.IntN(8)] }
	for range 300 {
		task, runs := &Task{}, make([]Sample, 4)
		m.Recall(task, r.IntN(3), wild())
		for range 12 {
			j, run, stage := Job{wild(), r.Int64N(2) << r.IntN(62)}, &runs[r.IntN(len(runs))], AtLeast+Stage(r.IntN(3))
			if m.Note(task, run, j, Shown{wild(), []float64{1e-9, 0.3, 1}[r.IntN(3)], stage}); stage == Finished {
				task.Drop(run)
			}
			e := m.Evidence(task, j, wild(), stage)
			for _, x := range []float64{m.Length(task, j), m.Outlasts(task, j, wild(), 0.01), math.Exp(e.Own(e.Common(0)))} {
				if !(x > 0 && x <= longest) {
					t.Fatalf("%g, of %+v", x, task)
				}
			}
		}
	}
}

func TestOnlySeveralRunsMakeAMachineSlow(t *testing.T) {
	for name, c := range map[string]struct {
		peers, runs []float64
		stage       Stage
		speed       float64
	}{
		"one of two that waited":    {alike(40, 100), []float64{300, 100}, Finished, 1},
		"one that was cut short":    {alike(40, 100), []float64{10}, Finished, 1},
		"long ones of a mixed task": {append(alike(30, 100), 700, 900, 1200, 1500, 2000, 2400, 3000, 4000, 5000), []float64{1000, 2000, 3000}, Finished, 1},
		"four at half the pace":     {alike(40, 100), []float64{190, 200, 210, 200}, Finished, 0.5},
		"four that still run":       {alike(40, 100), []float64{250, 250, 250, 250}, AtLeast, 0.2},
	} {
		m, task := &Model{Default: 600}, &Task{}
		finish(m, task, Job{}, c.peers...)
		var all Evidence
		for _, seconds := range c.runs {
			all.Add(new(m.Evidence(task, Job{}, seconds, c.stage)), 1)
		}
		if got := math.Exp(all.Own(0)); math.Abs(got-c.speed) > 0.1 {
			t.Errorf("%s: its speed is %.2f", name, got)
		}
	}
}

// BenchmarkATasksLife is the forecasts and lessons of a task of so many jobs, which all start and then finish.
func BenchmarkATasksLife(b *testing.B) {
	for _, jobs := range []int{1, 40, 4000} {
		b.Run(strconv.Itoa(jobs), func(b *testing.B) {
			m, lengths := &Model{Default: 600}, alike(jobs, 100)
			for b.Loop() {
				task, runs := &Task{}, make([]Sample, jobs)
				for i := range runs {
					m.Note(task, &runs[i], Job{}, Shown{50, 1, AtLeast})
				}
				for i := range runs {
					m.Note(task, &runs[i], Job{}, Shown{lengths[i], 1, Finished})
				}
			}
		})
	}
}
