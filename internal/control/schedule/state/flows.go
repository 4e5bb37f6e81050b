package state

import (
	"example.org/tess/internal/control/schedule/balance"
	"example.org/tess/internal/control/schedule/forecast"
)

// A Band is a range of levels for each flow: a job's own, or those that a pilot takes. It has each top less TopLevel, and
// then each bottom negated. So it compares as any other resource does, and the zero Band takes every job.
type Band [2 * balance.Flows]balance.Level

// AtMost narrows b to a level of a flow, and those below.
func (b Band) AtMost(f balance.Flow, l balance.Level) Band {
	b[f] = min(b[f], l-balance.TopLevel)
	return b
}

// AtLeast narrows b to a level of a flow, and those above.
func (b Band) AtLeast(f balance.Flow, l balance.Level) Band {
	b[balance.Flows+f] = min(b[balance.Flows+f], -l)
	return b
}

// Levels returns those of a job's band.
func (b Band) Levels() (levels balance.Levels) {
	for f := range balance.Flows {
		levels[f] = -b[balance.Flows+f]
	}
	return levels
}

// Within reports whether an offer covers b.
func (b Band) Within(offer Band) bool {
	for i := range b {
		if b[i] > offer[i] {
			return false
		}
	}
	return true
}

// Least returns the band that two offers both take. Of two jobs' bands, it is within every offer that either is.
func (b Band) Least(o Band) Band {
	for i := range b {
		b[i] = min(b[i], o[i])
	}
	return b
}

// taskFlows is what a task has shown of its flows.
type taskFlows struct {
	Outputs forecast.Outputs
	reads   float64 // the bytes that one of its whole jobs is expected to read
	blind   []int   // by region, its jobs that began there before any had shown its size
	homes   homes
}

// gridFlows is what is known of all regions' flows together.
type gridFlows struct {
	thinnest    [balance.Flows]float64 // the least that a pipe has lately carried for each core behind it; 0 if none has a limit
	perCore     float64                // what all caches can send, for each core
	faded       float64                // when that was last let rise
	lastStored  float64                // when the latest upload that has ended began
	wrote, read float64                // by the first jobs of recent tasks
	cut         []*Task                // that have homes
	drains      []float64              // by region, while a job is judged
}

// IsPiece reports whether j leaves its steps' outputs for a merge.
func (j *Job) IsPiece() bool { return !j.Merge() && (j.ID.Piece > 0 || j.End < j.All) }

// LearnOutput takes the size of the output of one of t's jobs.
func (s *Grid) LearnOutput(t *Task, bytes int64) {
	if !t.Outputs.Known() && t.reads > 0 {
		s.wrote, s.read = 0.99*s.wrote+min(float64(bytes), t.reads), 0.99*s.read+t.reads
	}
	t.Outputs.Learn(bytes)
}

// outputOf is what one of t's jobs is expected to write. Until one has, it is taken to write as much of what it reads as others have.
func (s *Grid) outputOf(t *Task) float64 {
	if size := t.Outputs.Size(); size > 0 {
		return size
	}
	wrote, read := s.wrote, s.read+1
	if t.Delivered { // which hints at large outputs, as four tasks that wrote a tenth would
		wrote, read = wrote+4*t.reads/10, read+4*t.reads
	}
	return t.reads * wrote / read
}

// flowsOf is the bytes that j is expected to move.
func (s *Grid) flowsOf(j *Job) (bytes [balance.Flows]float64) {
	t := j.Task
	bytes[balance.Read] = float64(j.Bytes)
	switch {
	case !t.Streams:
	case j.Columns != nil && j.Wants > 0:
		bytes[balance.Read] = j.ExpectedBytes() * min(float64(j.Wants)/float64(j.Bytes+1), 1)
	default:
		const unseen = 0.3
		bytes[balance.Read] = j.ExpectedBytes() * (t.Appetite.Read + unseen) / (t.Appetite.Of + 1)
	}
	if j.Share == 1 {
		t.reads = bytes[balance.Read]
	}
	bytes[balance.Written] = s.outputOf(t)
	if !j.Merge() {
		bytes[balance.Written] *= float64(j.Share)
	}
	if t.Delivered {
		bytes[balance.Delivered] = bytes[balance.Written]
	}
	return bytes
}

// readTime is how long j may wait for busy caches, which then give each reader a few cores' share.
func (s *Grid) readTime(j *Job) float64 {
	if s.perCore == 0 {
		return 0
	}
	return 2 * queueing * s.flowsOf(j)[balance.Read] / s.perCore
}

// negligible is the part of the thinnest pipe that jobs may need, if all are alike, and not count.
const negligible = 1.0 / 8

// BandOf works out j's levels.
func (s *Grid) BandOf(j *Job) (b Band) {
	flows := s.flowsOf(j)
	if j.IsPiece() { // its job's home has been counted for it
		flows[balance.Written], flows[balance.Delivered] = 0, 0
	}
	for f, bytes := range flows {
		var l balance.Level
		if use := bytes / j.Work(); !j.Merge() && s.thinnest[f] > 0 && use > negligible*s.thinnest[f] {
			l = balance.LevelOf(use)
		}
		b = b.AtMost(balance.Flow(f), l).AtLeast(balance.Flow(f), l)
	}
	return b
}

// traffic is what some runs are expected to move, by flow.
type traffic struct {
	bytes, rates [balance.Flows]float64
	stalled      float64 // how many of them have lately been waiting, and not computing
}

// runFlows is what a run is counted for.
type runFlows struct {
	bytes   [balance.Flows]float32
	seconds [balance.Flows]float32 // over which it moves them
	stalled float32                // the part of its time between its pilot's last two words
	fetched int64                  // these two are as in its last spec.Usage
	waited  float64
	Output  int64 // the bytes that it is storing, once its program has ended
}

func (s *Grid) listFlows(v *Run) {
	j, r := v.Job, v.Pilot.Shape.Region
	if j.IsPiece() && j.Task.homes.byJob[j.ID.Job] == nil {
		r.owe(j.Task, s.outputOf(j.Task))
	}
	s.noteHome(j, r)
	s.startFlows(v)
}

// queueing is the part of their time for which jobs wait for caches that they just fill. A job is counted at the rate at which it
// would then read, so one that does little else counts for a few cores' share, and not for hundreds.
const queueing = 0.15

func (s *Grid) startFlows(v *Run) {
	for f, bytes := range s.flowsOf(v.Job) {
		v.bytes[f] = float32(bytes)
	}
	if j := v.Job; j.IsPiece() { // its part leaves only for its job's home, which is counted for the whole output
		if j.Task.homes.byJob[j.ID.Job] == v.Pilot.Shape.Region {
			v.bytes[balance.Written] = 0
		}
		v.bytes[balance.Delivered] = v.bytes[balance.Written]
	}
	seconds := float32(max(s.Whole(v.Job)*float64(v.Job.Share), 1e-3))
	if v.Job.Merge() { // which takes next to no time, and is no measure of a rate
		seconds = float32(s.Length)
	}
	v.seconds = [balance.Flows]float32{seconds, seconds, seconds}
	if in := v.Pilot.Shape.Region.servingPipe(); in.rate > 0 {
		v.seconds[balance.Read] += v.bytes[balance.Read] * float32(queueing*in.cores/in.rate)
	}
	v.countFlows(1)
}

func (v *Run) countFlows(sign float64) {
	v.Pilot.Shape.Region.traffic.add(v, sign)
	v.Pilot.site.add(v, sign)
	v.Job.Task.homes.running += int(sign)
}

func (t *traffic) add(v *Run, sign float64) {
	t.stalled += sign * float64(v.stalled)
	for f, bytes := range v.bytes {
		t.bytes[f] += sign * float64(bytes)
		t.rates[f] += sign * float64(bytes/v.seconds[f])
	}
}

// ReviewFlows counts a listed run for what its task has shown since it started.
func (s *Grid) ReviewFlows(v *Run) {
	v.countFlows(-1)
	s.startFlows(v)
}
