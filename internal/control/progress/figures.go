package progress

import (
	"cmp"
	"math"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// Figures are those of api.TaskStatus, as of one moment.
type Figures struct {
	at                            time.Time
	progress, perS                float64
	etaS                          float64 // below 0 if it is not known
	stepsDone, steps, entriesDone uint64
	retrying                      uint32
	byJobs                        bool // each job is one step
}

// Fill puts the figures in a status, which may be a little newer. The zero Figures go by its counts alone.
func (f Figures) Fill(s *api.TaskStatus, now time.Time) {
	const nearlyAll = 0.999
	s.StepsDone, s.Steps, s.EntriesDone, s.PerS, s.Retrying = f.stepsDone, f.steps, f.entriesDone, f.perS, f.retrying
	if f.byJobs || f.at.IsZero() {
		f.progress, s.StepsDone, s.Steps = float64(s.GetCommitted())/float64(max(s.GetTotal(), 1)), 0, 0
	}
	s.Progress = min(f.progress, nearlyAll)
	if s.GetState() == queue.Done {
		s.Progress, s.EtaS = 1, new(0.0)
	} else if !f.at.IsZero() && f.etaS >= 0 && s.GetState() == queue.Running {
		s.EtaS = new(max(f.etaS-now.Sub(f.at).Seconds(), f.etaS/10))
	}
}

// A slot is a piece that runs.
type slot struct {
	stands  float64
	rest    float64 // its work that is not finished
	sinceS  float64 // for how long it has been at that
	cost    float64 // its own seconds for each unit of work; 0 if it has not shown that
	guess   float64 // the same, by its user's estimate
	perWork float64 // steps
}

// A tally adds up a survey.
type tally struct {
	*Survey
	held func(*api.Attempt) *api.Held
	now  time.Time

	all, done, waiting        float64 // work
	longest                   float64 // the most work that waits and cannot be cut
	timed, timedS             float64 // work whose time is known, and that time
	entries, stepsDone, steps float64
	slots                     []slot
}

// Sum works out the figures. held gives what the pilot of one of Stepping has last said, with its wall time as of now, or nil.
func (s *Survey) Sum(held func(*api.Attempt) *api.Held, now time.Time) Figures {
	t := &tally{Survey: s, held: held, now: now, timedS: s.status.GetCommittedWallS()}
	f := Figures{at: now, byJobs: true, retrying: uint32(len(s.Retrying()))}
	for _, j := range s.jobs {
		t.addJob(j)
		f.byJobs = f.byJobs && j.Steps.Count() <= 1
	}
	if total := float64(s.status.GetTotal()); !s.exact {
		t.all, t.steps = total, t.steps*total/float64(max(len(s.jobs), 1))
		t.waiting += float64(s.status.GetQueued() - min(s.status.GetQueued(), othersRead))
	}
	f.progress = t.done / max(t.all, 1)
	if s.byEntries {
		f.entriesDone = uint64(math.Round(t.entries))
	} else {
		f.stepsDone, f.steps = uint64(math.Round(t.stepsDone)), uint64(math.Round(t.steps))
	}
	f.etaS, f.perS = t.forecast()
	return f
}

func (t *tally) addJob(j job) {
	steps := uint32(j.Steps.Count())
	t.all, t.steps = t.all+t.work(j, 0, steps), t.steps+float64(steps)
	if j.State == queue.Committed {
		t.finish(j, 0, steps, finishedEntries(j.Earlier, api.Outcome_OUTCOME_SUCCEEDED))
		t.timed += j.stands * t.work(j, 0, steps)
	}
	if j.Ended() {
		return
	}
	parts := j.Parts()
	for _, p := range j.Pieces() {
		if len(parts) == 0 || parts[0].GetPiece() != p.First {
			t.addUnfinished(j, p)
			continue
		}
		t.finish(j, p.First, p.End, finishedEntries(p.Earlier, api.Outcome_OUTCOME_PIECE_DONE))
		// A few short ranges are mostly the program's start.
		if work, ranS := t.work(j, p.First, p.End), parts[0].GetRanS(); !t.byEntries || p.End-p.First >= api.EntrySteps/2 || ranS > 60 {
			t.timed, t.timedS = t.timed+j.stands*work, t.timedS+j.stands*ranS
		}
		parts = parts[1:]
	}
}

func finishedEntries(runs []*queue.Run, outcome api.Outcome) (entries uint64) {
	for _, run := range runs {
		if run.GetAttempt().GetOutcome() == outcome {
			entries = run.GetAttempt().GetUsage().GetEntries()
		}
	}
	return entries
}

func (t *tally) finish(j job, first, end uint32, entries uint64) {
	t.done += j.stands * t.work(j, first, end)
	t.stepsDone, t.entries = t.stepsDone+j.stands*float64(end-first), t.entries+j.stands*float64(entries)
}

// addUnfinished counts a piece as far as the furthest of its attempts has got.
func (t *tally) addUnfinished(j job, p *queue.Piece) {
	next, _ := p.Progress()
	var entries uint64
	var ahead *api.Attempt // of those that are live
	for _, run := range p.Earlier {
		a := run.GetAttempt()
		if a.GetUsage().GetNextStep() == next {
			entries = a.GetUsage().GetEntries()
		}
		if run.Live() && (ahead == nil || t.held(a).GetUsage().GetNextStep() > t.held(ahead).GetUsage().GetNextStep()) {
			ahead = a
		}
	}
	if ahead == nil {
		t.finish(j, p.First, next, entries)
		if j.State != queue.Held {
			t.waiting, t.longest = t.waiting+j.stands*t.work(j, next, p.End), max(t.longest, t.work(j, next, min(next+1, p.End)))
		}
		return
	}
	used, pace := t.held(ahead).GetUsage(), t.held(ahead).GetPace()
	if used.GetNextStep() > next {
		next, entries = min(used.GetNextStep(), p.End), used.GetEntries()
	}
	t.finish(j, p.First, next, entries)
	whole := t.work(j, 0, uint32(j.Steps.Count()))
	s := slot{
		stands: j.stands, rest: t.work(j, next, p.End), sinceS: max(t.now.Sub(time.UnixMilli(ahead.GetStartedMs())).Seconds(), 0),
		guess: j.Needs.GetEstimateS() / whole, perWork: float64(j.Steps.Count()) / whole,
	}
	if took, since := pace.GetTookS(), used.GetWallS()-pace.GetEndedS(); plausible(took) && plausible(since+1) && pace.GetFirstStep() < next {
		paced := t.work(j, pace.GetFirstStep(), next)
		s.cost, s.sinceS = took/paced, max(since, 0)
		t.timed, t.timedS = t.timed+j.stands*paced, t.timedS+j.stands*took
	}
	t.slots = append(t.slots, s)
}

// plausible is false for a time that no sound pilot would report, such as NaN.
func plausible(seconds float64) bool { return seconds > 1e-9 && seconds < 1e9 }

// forecast supposes that the task keeps its slots. A piece goes on at its own pace, or else at that of all the work so far.
// Once most have outlasted that by half, nothing is known.
func (t *tally) forecast() (etaS, perS float64) {
	const graceS = 2
	var slots, overdue, busyS, firstS, lastS, cost float64
	for i, s := range t.slots {
		if cost = s.guess; t.timed > 0 {
			cost = t.timedS / t.timed
		}
		own := cmp.Or(s.cost, cost)
		if !plausible(own * t.all) {
			return -1, 0
		}
		needS := own * s.rest
		leftS := max(needS-s.sinceS, needS/20)
		if s.sinceS > 1.5*needS+graceS {
			overdue += s.stands
		}
		if i == 0 || leftS < firstS {
			firstS = leftS
		}
		if t.byEntries {
			s.perWork = t.entries / max(t.done, 1e-9)
		}
		slots, busyS, lastS, perS = slots+s.stands, busyS+s.stands*leftS, max(lastS, leftS), perS+s.stands*s.perWork/own
	}
	if slots == 0 || overdue > slots/2 {
		return -1, 0
	}
	return max(lastS, (busyS+t.waiting*cost)/slots, firstS+t.longest*cost), perS
}
