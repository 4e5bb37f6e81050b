// Package forecast learns how long jobs take, and how often machines are taken back.
package forecast

import "math"

// Job is what is known of a whole job before it runs.
type Job struct {
	Estimate float64 // its user's; 0 is none
	Bytes    int64
	Cores    int
}

// Task is what a task's finished jobs have shown.
type Task struct {
	Finished int
	ran      float64 // their total run time
	foretold float64 // their total basis
	misses   float64 // squares of the logarithms of their run times over what was expected
}

// Model is what all tasks' finished jobs have shown. The zero Model trusts estimates.
type Model struct {
	Default     float64       // the run time assumed while nothing is known
	regressions [4]regression // by whether a job has an estimate, and inputs
	typical     mean
	// The squared logarithm of a run time over what was expected, for a task's first job and for its later ones.
	firstMiss, laterMiss mean
}

// samples is how many of a task's jobs teach the regression, so that one large task does not outvote the rest.
// The usual spread of run times likewise counts as so many of a task's own jobs.
const samples = 3

// Run times and estimates are taken to lie between these, in seconds, so that no ratio or sum of them overflows.
const shortest, longest = 1e-2, 1e8

func plausible(seconds float64) float64 {
	if seconds > shortest {
		return min(seconds, longest)
	}
	return shortest
}

// Basis is what a job's run time is taken to be proportional to, within its task.
func (j Job) Basis() float64 {
	if j.Estimate > 0 {
		return plausible(j.Estimate)
	}
	return float64(j.Bytes + 1)
}

func (m *Model) regression(j Job) *regression {
	kind := min(j.Bytes, 1)
	if j.Estimate > 0 {
		kind += 2
	}
	return &m.regressions[kind]
}

// Learn takes the run time of a job from start to end.
func (m *Model) Learn(t *Task, j Job, seconds float64) {
	seconds = min(seconds, longest)
	m.typical.add(seconds)
	miss := math.Log(seconds / m.Length(t, j))
	if n := float64(t.Finished); n == 0 {
		m.firstMiss.add(miss * miss)
	} else {
		m.laterMiss.add(miss * miss / (1 + 1/n))
		t.misses += miss * miss / (1 + 1/n)
	}
	t.ran, t.foretold = t.ran+seconds, t.foretold+j.Basis()
	t.Finished++
	if t.Finished <= samples {
		m.regression(j).learn(j.features(), math.Log(seconds))
	}
}

// Recall takes word that so many of a task's jobs finished, in so many seconds, before the model was made.
// They count as few, since their spread is not known.
func (m *Model) Recall(t *Task, finished int, seconds float64) {
	if t.Finished == 0 && finished > 0 && seconds > 0 {
		t.Finished = min(finished, samples)
		t.ran = seconds / float64(finished) * float64(t.Finished)
		m.typical.add(seconds / float64(finished))
	}
}

// Length returns a job's expected time from start to end. Its task's finished jobs say so if there are any.
func (m *Model) Length(t *Task, j Job) float64 {
	length := m.Typical()
	switch r := m.regression(j); {
	case t.Finished > 0:
		if t.foretold == 0 { // they were recalled, and are taken to have been like this one
			t.foretold = float64(t.Finished) * j.Basis()
		}
		length = j.Basis() * t.ran / t.foretold
	case r.started:
		length = math.Exp(min(max(r.predict(j.features()), -10), 17))
	case j.Estimate > 0:
		length = j.Estimate
	}
	return plausible(length)
}

// Typical is the mean run time of recent jobs.
func (m *Model) Typical() float64 { return m.typical.or(m.Default) }

// Left returns how long a job of an expected length has left after running for done. One that has overrun still has some.
func Left(length, done float64) float64 {
	if done == 0 {
		return length
	}
	return max((length-done+math.Hypot(length-done, length/3))/2, length/8)
}

// Variance is that of the logarithm of a job's run time over its Length.
func (m *Model) Variance(t *Task) float64 {
	usual := m.laterMiss.or(0.1)
	if n := float64(t.Finished); n > 0 {
		return (t.misses + samples*usual) / (n - 1 + samples) * (1 + 1/n)
	}
	return max(m.firstMiss.or(0.25), 2*usual)
}

// Worst is like Left, should the job prove one of the longest few of its task's so many: at least two deviations above the mean,
// and more once it has overrun that. Run times are taken to be log-normal.
func (m *Model) Worst(t *Task, jobs uint32, length, done float64) float64 {
	const few = 32
	variance := m.Variance(t)
	var over float64
	if done > length {
		over = math.Log(done / length)
	}
	squares := 4.0 // of the deviations
	if t.Finished > 0 && jobs > few {
		squares = max(squares, 2*math.Log(float64(jobs)/few))
	}
	return length*math.Exp(math.Sqrt(squares*variance+3*over*over+1e-3)) - done
}

// mean is an average that forgets: it weighs the last hundred or so samples.
type mean struct{ sum, n float64 }

func (m *mean) add(x float64) { m.sum, m.n = m.sum*0.99+x, m.n*0.99+1 }

func (m *mean) or(fallback float64) float64 {
	if m.n == 0 {
		return fallback
	}
	return m.sum / m.n
}
