package queue

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// stopMs is about how long an order to stop takes to reach a pilot that is in touch.
const stopMs = 2000

// stay files a second, longer visit for an attempt that went on after it was ended here, as one does whose pilot is cut off.
func (s *step) stay(c *Stay) {
	id, h, info := c.GetId(), &History{}, &Info{}
	t, at := s.find(id.GetTask(), id.GetJob())
	if at != absent {
		h = s.history(t, id.GetJob())
	} else {
		s.Get(jobsKey(id.GetTask()).U32(id.GetJob()), h)
	}
	i := slices.IndexFunc(h.GetRuns(), func(r *Run) bool {
		return r.GetIncarnation() == c.GetIncarnation() && proto.Equal(r.GetAttempt().GetId(), id)
	})
	if i < 0 {
		return
	}
	if (at == absent || at.ended()) && h.Runs[i].LacksLogs() {
		s.keepLastLogs(h, i, c.GetLogs())
	}
	if at != absent {
		s.creditSaved(t, h, i, c.GetSavedS())
	}
	if run := h.GetRuns()[i]; c.GetTells() && at != absent && !at.ended() && !run.Live() && c.GetSavedS() > run.MostSavedS() {
		h.Runs[i] = proto.CloneOf(run) // the feed has shared the old one
		h.Runs[i].ToldS = c.GetSavedS()
		s.Put(jobsKey(t.ID).U32(id.GetJob()), h)
	}
	a, end := proto.CloneOf(h.GetRuns()[i].GetAttempt()), s.now
	v := s.visit("", a)
	if cpu := h.GetRuns()[i].credible(c.GetCpuS()); cpu > 0 && a.GetUsage() == nil && s.Get(infoKey(id.GetTask()), info) {
		payer := &task{Task: &Task{}, owner: s.user(info.GetUser())} // its own has left memory if it was cancelled
		if groups := info.GetGroups(); len(groups) > 0 {
			payer.Group = groups[0]
		}
		s.book(payer, a, &Account{CpuS: cpu})
		if v.Spent != nil {
			v.User, v.Spent.Group, v.Spent.CpuS = info.GetUser(), payer.Group, cpu
		}
	}
	if ran := c.GetWallS() * 1000; ran > 0 && ran < float64(end-a.GetStartedMs()) {
		end = a.GetStartedMs() + int64(ran)
	}
	givenUp := a.GetOutcome() == api.Outcome_OUTCOME_LOST || a.GetOutcome() == api.Outcome_OUTCOME_STOPPED
	if (v.Unheard || givenUp && end > v.EndedMs+stopMs) && s.Get(infoKey(id.GetTask()), info) {
		v.User, v.EndedMs, v.Unheard = info.GetUser(), max(end, v.EndedMs), false
		s.refileVisit(a, v)
	} else if v.GetSpent().GetCpuS() > 0 {
		s.refileVisit(a, v)
	}
}

// MostSavedS is the most run time that the attempt is known to have saved, before its end or since.
func (r *Run) MostSavedS() float64 { return max(r.GetToldS(), r.GetAttempt().GetUsage().GetSavedS()) }

// creditSaved moves what a stopped attempt had saved from lost to useful time, once. The stop came before its pilot's word.
func (s *step) creditSaved(t *task, h *History, i int, saved float64) {
	run := proto.CloneOf(h.GetRuns()[i]) // the feed has shared the old one
	a, before := run.GetAttempt(), 0.0
	for _, other := range h.GetRuns()[:i] {
		if other.GetAttempt().GetId().GetPiece() == a.GetId().GetPiece() {
			before = max(before, other.GetSavedS(), other.GetAttempt().GetUsage().GetSavedS())
		}
	}
	if a.GetOutcome() != api.Outcome_OUTCOME_STOPPED || a.GetUsage() != nil || run.Racer() || run.GetSavedS() > 0 || !(saved > before) || day(a.GetEndedMs()) != day(s.now) {
		return
	}
	run.SavedS, h.Runs[i] = saved, run
	s.Put(jobsKey(t.ID).U32(a.GetId().GetJob()), h)
	useful := float64(min(wallSeconds(a), saved-before) * float64(max(run.GetResources().GetCores(), 1)))
	s.book(t, a, &Account{UsefulS: useful, LostS: -useful})
}

// LacksLogs reports whether an attempt was stopped before it could store its logs.
func (r *Run) LacksLogs() bool {
	return r.GetAttempt().GetOutcome() == api.Outcome_OUTCOME_STOPPED && r.GetAttempt().GetStored() == nil
}

// keepLastLogs gives an attempt of an ended job its logs, once. Whatever removes the job tombstones them too, sooner or later.
func (s *step) keepLastLogs(h *History, i int, logs *api.Stored) {
	id := h.Runs[i].GetAttempt().GetId()
	if logs.GetObject() != api.LastLogsObject(id) || h.Runs[i].GetAttempt().GetStored() != nil || h.GetRemoved() {
		return
	}
	run := proto.CloneOf(h.Runs[i]) // the feed has shared the old one
	run.Attempt.Stored, h.Runs[i] = logs, run
	s.amend(id.GetTask(), id.GetJob(), h)
	books{s}.free(id.GetTask(), -charged(logs))
}
