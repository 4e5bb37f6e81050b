// Package pace decides when a program is asked to save, and how long it may go on without a stored save.
//
// It has no clock, goroutine or I/O. The caller tells a Run the time and the Facts, and carries out its Orders.
package pace

import (
	"cmp"
	"time"
)

const (
	// A program is blamed for answering SIGTERM with anything but a save once it has done so maxUnsaved times in a row,
	// the last after at least StartTime, or AnswerTime if it has shown that it can save. One that runs on for an
	// interval and AnswerTime is taken to ignore the signal.
	maxUnsaved = 3
	AnswerTime = 30 * time.Second

	// mostLostSaves is how often in a row a program whose saves are lost is asked sooner.
	mostLostSaves = 6
	// BarrenRuns is after how many restarts at a first live save the program's start is timed.
	BarrenRuns = 2
	// exitsPerTiming is after how many saves that of a program which exits to save is timed again. The first time comes sooner if it answers late.
	exitsPerTiming = 8
)

// Job is what an attempt knows of its program's saves, over all its runs.
type Job struct {
	Every     time.Duration // the most work that may go unsaved
	Live      bool          // the program saves without exiting
	StartTime time.Duration // how long it may take to catch its signals
	StopSlack time.Duration // lengthens the stop after which it starts again
	Machine   *Lateness

	Startup   time.Duration // of each run, which is not work that a save could keep; zero until a restart has shown it
	Barren    int           // runs that had to start again at their first live save
	shortened time.Duration // the interval between saves, while lost ones keep it below Every

	// Of a program that exits to save:
	ended   *Run          // the last
	exits   int           // saves since its start was timed
	lastRun time.Duration // from start to exit
	answer  time.Duration // the part of that after the signal
	timed   time.Duration // from start to exit of the run that was signalled at once
}

// TimesStart reports whether the next run is only for timing. The caller counts it as Barren.
//
// A --save-signal program whose saves are slow to send starts again after each. Its start must then not count towards its
// interval, or it would get nowhere. A late first answer shows how long the start is. If there is none, one run is
// signalled at once, only to time the answer. Nothing of that run is kept: it may not have read its state yet.
//
// A program that exits to save always starts again, and may leave a new state though it has done nothing else. So it is timed now and then.
func (j *Job) TimesStart() bool {
	return j.Barren == BarrenRuns && j.Startup == 0 && j.Live || j.exits >= exitsPerTiming
}

// noteExit follows a run that was asked to save and exit. The time to save is no part of the start, and a start counts only
// if it takes half of the interval, since an error in it is work that a reclaim could cost.
func (j *Job) noteExit(r *Run) {
	if r.timing {
		j.timed = r.worked
	} else {
		j.exits, j.lastRun, j.answer = j.exits+1, r.worked, r.afterSignal
		if j.Barren == 0 && r.late(r.afterSignal) {
			j.exits += exitsPerTiming / BarrenRuns
		}
	}
	if j.Startup = j.timed - j.answer; j.Startup < j.Every/2 {
		j.Startup = 0
	}
}

// A Series is the runs that take a program which saves through one step.
type Series struct {
	job           *Job
	interval      time.Duration
	wasted        time.Duration // by the runs since the last save
	unsaved, lost int           // runs in a row
	slowToStart   bool
}

// Begin starts a series.
func (j *Job) Begin() *Series { return &Series{job: j, interval: j.Every} }

// Interval is the work after which the next run is to save.
func (s *Series) Interval() time.Duration { return cmp.Or(s.job.shortened, s.interval) }

// Saved follows a run that has saved.
func (s *Series) Saved() {
	if r := s.job.ended; r != nil && r.terminated && r.listened && !s.job.Live {
		s.job.noteExit(r)
	}
	s.unsaved, s.interval, s.wasted, s.lost = 0, s.job.Every, 0, 0
	s.lengthen(s.job.shortened / 4)
}

// Lost follows a save that a read has spoilt, and reports whether the next is asked for later than the task says.
//
// A program that leaves a held-up read in order to save looks just like one whose timer ended the read, so its save is lost.
// It is then asked sooner, until a save falls between two hold-ups. If none does it is asked ever later, until it ends first.
func (s *Series) Lost() (later bool) {
	if s.lost++; s.lost <= mostLostSaves {
		s.job.shortened = max(s.Interval()/2, s.job.Every>>mostLostSaves)
		return false
	}
	s.job.shortened, s.interval = 0, 2*s.interval
	return true
}

// A Miss is a run that was cut short by a request to save, or said that it had saved, and left no new state.
type Miss struct {
	Ran, AfterSignal time.Duration
	CutShort         bool // it had a signal of ours
	Claimed          bool // it exited as one does that has saved
	Clean            bool // it exited 0
	HasState         bool // an earlier run has saved
}

// Missed reports whether the program is to blame. If not, the signal may have crossed its start or its end, and it runs again.
func (s *Series) Missed(m Miss) (blamed bool) {
	j := s.job
	if j.shortened > 0 { // it was asked too soon
		s.lengthen(j.shortened)
		return false
	}
	enough := j.StartTime
	if m.HasState && !m.Claimed {
		enough = AnswerTime
	}
	s.unsaved++
	if !m.CutShort || s.unsaved >= maxUnsaved && s.interval >= enough || m.AfterSignal > max(j.Every, AnswerTime) {
		return true
	}
	// A longer interval risks more than one save if the next start is quick. So it is only for
	// a program that has failed for longer than a busy machine would explain.
	s.wasted += m.Ran
	s.slowToStart = s.slowToStart || s.wasted >= j.StartTime
	if s.slowToStart && s.unsaved > 1 || m.Clean {
		s.interval *= 2
	}
	return false
}

func (s *Series) lengthen(by time.Duration) {
	if s.job.shortened += by; s.job.shortened >= s.job.Every {
		s.job.shortened = 0
	}
}
