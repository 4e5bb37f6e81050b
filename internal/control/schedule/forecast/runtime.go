// Package forecast learns how long jobs take, how fast machines are, and how often they are taken back.
//
// Within a real task most jobs are alike, but in one task of five the longest takes over seven times the median, and the
// short ones finish first. So a forecast is a distribution and not a number. A task is taken to have a median and one of
// a few spreads. Each finished job says how likely each pair is, and so does each running one, by how long it has lasted.
// The grid's other tasks give the odds beforehand (prior.go), and the result is the task's curve (curve.go).
// journal/long-jobs-first.md has the trials.
package forecast

import (
	"cmp"
	"math"
	"slices"
)

// Job is what is known of a whole job before it runs.
type Job struct {
	Estimate float64 // its user's; 0 is none
	Bytes    int64
}

// Run times and estimates are taken to lie between these, in seconds, so that no ratio or sum of them overflows.
const shortest, longest = 1e-2, 1e8

func plausible(seconds float64) float64 {
	if seconds > shortest {
		return min(seconds, longest)
	}
	return shortest
}

// size is how long j is taken to be beside t's first job: in proportion to their estimates, or else their bytes. Those are believed only so far.
func (t *Task) size(j Job) float64 {
	const most = 16
	if j.Estimate > 0 && t.first.Estimate > 0 {
		return plausible(j.Estimate) / plausible(t.first.Estimate)
	}
	return min(max(float64(j.Bytes+1)/float64(t.first.Bytes+1), 1.0/most), most)
}

// Task is what a task's jobs have shown. Its times are those of whole jobs like its first, on an average machine.
type Task struct {
	Finished float64 // jobs, of which a piece is its share
	ran      float64 // their total run time
	foretold float64 // their total size
	tallies  []tally // in the order of their bins
	samples  int     // in those
	news     int     // changes to them since the curve was fitted

	first  Job     // that was asked about
	mean   float64 // 0 until there is a curve
	centre float64 // of the prior that it was fitted to
	asked  int     // how many tasks had taught that, when it was last looked at
	curve  curve
	lesson lesson
}

// A Stage says how much is known of a job's length.
type Stage uint8

// The stages.
const (
	none     Stage = iota
	AtLeast        // it has run for so long
	Heading        // its finished steps say that it will take so long
	Finished       // it took so long
)

// Shown is what a run says of its job's length. It counts for as much of the job as it rests on, since a small part is mostly its start.
type Shown struct {
	Seconds float64 // of the whole job
	Part    float64 // of the job, that this was worked out from
	Stage   Stage
}

// LeastPart is the least of a job that shows how long all of it takes.
const LeastPart = 1.0 / 64

// grains is how many parts of a job are told apart. Sums of those are exact, so a sample can be taken back.
const grains = 1 << 16

// A tally sums the parts of one bin's samples, by their stages.
type tally struct {
	bin int32
	n   [Finished + 1]float64
}

// A Sample is what one run has added to its task. The zero Sample is nothing.
type Sample struct {
	bin   int32
	part  float32
	stage Stage
}

func (t *Task) count(s Sample, n int) {
	if s.stage == none {
		return
	}
	at, found := slices.BinarySearchFunc(t.tallies, s.bin, func(c tally, bin int32) int { return cmp.Compare(c.bin, bin) })
	if !found {
		t.tallies = slices.Insert(t.tallies, at, tally{bin: s.bin})
	}
	if t.news++; !found && at == len(t.tallies)-1 { // the longest says most
		t.news += t.samples / refits
	}
	t.tallies[at].n[s.stage] += float64(n) * float64(s.part)
	if t.samples += n; t.tallies[at].n == [Finished + 1]float64{} {
		t.tallies = slices.Delete(t.tallies, at, at+1)
	}
}

// refits is how often a curve is fitted while as many samples change as it has.
const refits = 4

// Model is what all tasks' jobs have shown. The zero Model trusts estimates.
type Model struct {
	Default float64 // the run time assumed while nothing is known
	prior
	typical  mean
	blanks   map[int]curve // see blank
	blanksAt int
}

// Typical is the mean run time of recent jobs.
func (m *Model) Typical() float64 { return m.typical.or(m.Default) }

// Note replaces a run's sample with what it has shown now. It reports whether that is news.
func (m *Model) Note(t *Task, s *Sample, j Job, shown Shown) bool {
	m.update(t, j)
	seconds, part, stage := plausible(shown.Seconds), shown.Part, shown.Stage
	now := Sample{int32(math.Round(binOf(seconds / t.size(j)))), float32(math.Ceil(part*grains) / grains), stage}
	if stage == Finished {
		m.typical.add(seconds, part)
		t.Finished, t.ran, t.foretold = t.Finished+part, t.ran+part*seconds, t.foretold+part*t.size(j)
	}
	if now == *s {
		return false
	}
	t.Drop(s)
	t.count(now, 1)
	if *s = now; stage == Finished { // it may be the last
		m.update(t, j)
	}
	return true
}

// Drop takes back the sample of a run that has ended, unless it has finished.
func (t *Task) Drop(s *Sample) {
	if s.stage != Finished {
		t.count(*s, -1)
	}
	*s = Sample{}
}

// Recall takes word that so many of a task's jobs finished, in so many seconds, before the model was made.
func (m *Model) Recall(t *Task, finished int, seconds float64) {
	if t.Finished == 0 && finished > 0 && seconds > 0 {
		mean := plausible(seconds / float64(finished))
		t.Finished, t.ran = float64(finished), mean*float64(finished)
		m.typical.add(mean, 1)
	}
}

// Peers is how many finished jobs make a comparison.
const Peers = 3

// update fits t's curve again if enough has changed.
func (m *Model) update(t *Task, j Job) {
	if t.mean == 0 {
		t.first = j
	}
	if t.Finished > 0 && t.foretold == 0 { // they were recalled, and are taken to have been like this one
		t.foretold = t.Finished * t.size(j)
		for i := range int32(min(t.Finished, 15)) { // their spread is not known, so they count as few, and lie a little apart
			t.count(Sample{int32(math.Round(binOf(t.ran/t.foretold))) + (i+2)%5 - 2, 1, Finished}, 1)
		}
	}
	fresh := t.mean > 0 && t.news <= t.samples/refits
	if fresh && (t.Finished > 0 || t.asked == m.taught) {
		return
	}
	centre, variance := m.expect(t.first)
	if t.asked = m.taught; fresh && math.Abs(centre-t.centre) < 0.5 {
		return
	}
	t.news, t.centre = 0, centre
	if t.samples > 0 {
		m.teach(t, m.fit(t, variance))
	} else {
		t.curve = m.blank(centre, variance)
	}

	// The first jobs to finish are the shortest, so those that run count too.
	if t.mean = timeOf(t.centre); t.Finished > 0 {
		t.mean = Extend(t.ran/t.foretold, t.Finished, t.mean)
	}
	sum, n := t.mean*t.Finished, t.Finished
	for _, c := range t.tallies {
		imputed := timeOf(t.curve.outlasted(float64(c.bin), 0.5))
		if imputed < t.mean*timeOf(1) { // the curve cannot tell them apart
			imputed = t.mean
		}
		sum += c.n[AtLeast] * imputed
		sum, n = sum+c.n[Heading]*timeOf(float64(c.bin)), n+c.n[AtLeast]+c.n[Heading]
	}
	if n > 0 {
		t.mean = Extend(sum/n, n, t.mean)
	}
}

// Extend returns the length of a job, of which a part has shown so many seconds for the whole. What it lacks of LeastPart is taken to be as expected.
func Extend(seconds, part, expected float64) float64 {
	return expected + (seconds-expected)*min(part/LeastPart, 1)
}

// Length returns a job's expected time from start to end.
func (m *Model) Length(t *Task, j Job) float64 {
	if m.update(t, j); t.Finished == 0 && j.Estimate == 0 { // until one has, its bytes say little
		return plausible(t.mean)
	}
	return plausible(t.mean * t.size(j))
}

// Outlasts returns the length that a job exceeds with some chance, given that it has lasted so long.
func (m *Model) Outlasts(t *Task, j Job, lasted, chance float64) float64 {
	m.update(t, j)
	return plausible(t.size(j) * timeOf(t.curve.outlasted(binOf(plausible(lasted)/t.size(j)), chance)))
}

// Chance returns how likely a job is to outlast a length, given that it has lasted so long.
func (m *Model) Chance(t *Task, j Job, lasted, length float64) float64 {
	m.update(t, j)
	log := func(seconds float64) float64 { return t.curve.log(binOf(plausible(seconds) / t.size(j))) }
	return math.Exp(min(log(length)-log(lasted), 0))
}

// Usual returns the median length of t's finished jobs, if they were like j, and the deviation of their logarithms as the
// lower half has it. Unlike the curve, neither is moved by jobs that hang. If none has finished, it is what other tasks suggest.
func (t *Task) Usual(j Job) (median, deviation float64) {
	var all, below float64
	for _, c := range t.tallies {
		all += c.n[Finished]
	}
	var quartile float64
	for _, c := range t.tallies {
		if below <= all/4 {
			quartile = float64(c.bin)
		}
		if below += c.n[Finished]; below > all/2 {
			return t.size(j) * timeOf(float64(c.bin)), (float64(c.bin) - quartile) * binWidth / 0.67
		}
	}
	return t.size(j) * timeOf(t.centre), 0
}

// mean is an average that forgets: it weighs the last hundred or so samples.
type mean struct{ sum, n float64 }

func (m *mean) add(x, weight float64) {
	kept := 1 - weight/100
	m.sum, m.n = m.sum*kept+weight*x, m.n*kept+weight
}

func (m *mean) or(fallback float64) float64 {
	if m.n == 0 {
		return fallback
	}
	return Extend(m.sum/m.n, m.n, fallback)
}
