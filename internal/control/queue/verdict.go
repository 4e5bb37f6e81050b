package queue

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// A task may need a verdict, which its owner's judge gives once its jobs have ended. Only the judge can tell whether the
// jobs computed what the owner's session would have, and it runs on the owner's machine, so it may never be heard again.
//
// Invariant: such a task is Done only while it has a verdict that allows that, and that is of all its retries.
// All that uses a task's outputs waits for Done, and so needs no rule of its own, but for what also takes an incomplete
// task's: a delivery, and a merge that skips. Those ask Verdict.Allows.
//
// Sessions that send one key share a task, and each builds on it. Any of their judges may refuse it, but it passes only
// once all of them have passed it, or have been silent for as long as makes a verdict lapse.

const (
	// JudgeSilence is how long a judge may be silent before a verdict that is due has lapsed. It can still be given then.
	JudgeSilence = 90 * time.Second
	maxVerdict   = 2000 // bytes of its reason, which ends with the remedy
	maxJudges    = 32   // of one task, of which the longest silent is forgotten
)

// addVerdict lets a task's stored verdict bear on its state.
func (all *Statuses) addVerdict(s *standing, stored *api.Verdict) error {
	if stored == nil {
		return nil
	}
	v := &api.Verdict{State: api.VerdictPending}
	switch {
	case int(stored.GetRetries()) == len(s.GetRetries()) && isFinal(stored):
		v = proto.CloneOf(stored)
		v.Judges = nil
	case HasEnded(s.TaskStatus) && s.GetCommitted() > 0:
		counters := &Counters{}
		if _, err := record.Get(all.r, countersKey(), counters); err != nil {
			return err
		}
		v.State = api.VerdictDue
		if counters.GetNowMs()-max(s.GetEndedMs(), stored.GetAtMs()) > JudgeSilence.Milliseconds() {
			v.State = api.VerdictLapsed
		} else if stored.GetState() == api.VerdictLapsed && int(stored.GetRetries()) == len(s.GetRetries()) {
			v.State, v.Reason = api.VerdictLapsed, stored.GetReason() // its judge is there, and cannot go on for now
		}
	case HasEnded(s.TaskStatus): // it has made nothing that could be wrong
		return nil
	}
	s.Verdict, v.Task, v.Retries = v, s.GetTask(), uint32(len(s.GetRetries()))
	if v.HoldsBack = s.GetState() == Done && !v.Allows(); !v.GetHoldsBack() {
		return nil
	}
	switch s.Reason = v.Describe(); v.GetState() {
	case api.VerdictRefused:
		s.State = Failed
	case api.VerdictLapsed:
		s.State, s.EndedMs = Held, 0
	default:
		s.State, s.EndedMs = Running, 0
	}
	return nil
}

func isFinal(v *api.Verdict) bool { return v.Allows() || v.GetState() == api.VerdictRefused }

// judge stores a verdict. The first for the task's outputs stands, unless its owner waives it.
func (s *step) judge(c *api.Verdict) error {
	p := s.progressOf(c.GetTask())
	if p == nil {
		return notFound(c.GetTask())
	}
	if c.GetState() == api.VerdictPending && p.GetVerdict() != nil {
		v := proto.CloneOf(p.GetVerdict())
		v.Judges = heard(v.GetJudges(), c, s.now)
		s.change(c.GetTask(), func(p *Progress) { p.Verdict = v })
		return nil
	}
	status, err := OwnStatus(s.Batch, c.GetTask(), p)
	s.Check(err)
	was, waives := status.GetVerdict(), c.GetState() == api.VerdictWaived
	switch {
	case was == nil:
		return record.Refuse(record.ErrTooEarly, "task %d needs no verdict", c.GetTask())
	case was.GetState() == api.VerdictPending || was.GetRetries() != c.GetRetries():
		return record.Refuse(record.ErrTooEarly, "the jobs of task %d have not all ended, or it has just been retried", c.GetTask())
	case was.Allows() || isFinal(was) && !waives:
		return nil
	}
	v := &api.Verdict{State: c.GetState(), Reason: c.GetReason(), Retries: c.GetRetries(), AtMs: s.now}
	if v.Judges = heard(p.GetVerdict().GetJudges(), c, s.now); v.GetState() == api.VerdictPassed {
		jobs, err := statusesWithin(s.Batch, 0).sumJobs(c.GetTask(), p)
		s.Check(err)
		v.State, v.Reason = consensus(v, jobs.GetEndedMs())
	}
	if waives {
		v.Reason = "its owner has waived the check"
		if was.GetState() == api.VerdictRefused {
			v.Reason += ", which had found that " + was.GetReason()
		}
	}
	v.Reason = shortReason(v)
	s.change(c.GetTask(), func(p *Progress) { p.Verdict = v })
	if v.Allows() {
		delivering{s}.reopen(c.GetTask())
	}
	news := &s.feed.news
	waiters := slices.Sorted(maps.Keys(s.waiters[c.GetTask()]))
	news.Starts, news.Settled = append(news.Starts, waiters...), append(append(news.Settled, c.GetTask()), waiters...)
	news.noteProgress(c.GetTask(), p)
	return nil
}

func shortReason(v *api.Verdict) string {
	return strings.ToValidUTF8(v.GetReason()[:min(len(v.GetReason()), maxVerdict)], "")
}

// heard returns the judges' last words, with a new one.
func heard(judges []*api.Verdict, c *api.Verdict, now int64) []*api.Verdict {
	if c.GetJudge() == 0 {
		return judges
	}
	others := slices.DeleteFunc(slices.Clone(judges), func(j *api.Verdict) bool { return j.GetJudge() == c.GetJudge() })
	word := &api.Verdict{Judge: c.GetJudge(), State: c.GetState(), Reason: shortReason(c), Retries: c.GetRetries(), AtMs: now}
	return append(others[max(0, len(others)+1-maxJudges):], word)
}

// consensus returns what one judge's pass comes to. A judge is silent only from when the jobs ended.
func consensus(pass *api.Verdict, endedMs int64) (state, reason string) {
	reason = pass.GetReason()
	for _, j := range pass.GetJudges() {
		isCurrent := j.GetRetries() == pass.GetRetries()
		switch {
		case isCurrent && j.GetState() == api.VerdictPassed:
			reason = cmp.Or(reason, j.GetReason())
		case pass.GetAtMs()-max(endedMs, j.GetAtMs()) > JudgeSilence.Milliseconds():
		case isCurrent && j.GetState() == api.VerdictLapsed:
			return api.VerdictLapsed, j.GetReason()
		default:
			return api.VerdictDue, ""
		}
	}
	return api.VerdictPassed, reason
}

// verdictWait is what a task's verdict says to those that await the task. It is zero if that is not what keeps them.
func verdictWait(s *standing, mergeable bool) Wait {
	v := s.GetVerdict()
	if v.Allows() || !v.GetHoldsBack() && !mergeable {
		return Wait{}
	}
	cause := fmt.Sprintf("task %d, and %s", s.GetTask(), v.Describe())
	return Wait{Reason: "it waits for " + cause, Held: v.GetState() != api.VerdictDue, cause: cause}
}
