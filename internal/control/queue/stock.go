package queue

import (
	"cmp"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/retry"
)

// A job in a region's stock waits like any other, and the log has only a bit for it. A relay that hears no leader may start it any
// number of times. Each such handout has a name of its own, and counts for nothing until it is adopted into the job's history.
// That happens once, so one that has been refused, and its object tombstoned, can never commit.

const (
	stockPage = 1024 // jobs
	// MaxHandouts is how many a job's history takes. It forgets none.
	MaxHandouts = 32
)

func stockKeys(task uint64) record.Key { return append(changingKeys(task), 'k') } // + page: StockPage

func (p *StockPage) has(region string, job uint32) bool {
	i := slices.Index(p.GetRegions(), region)
	return i >= 0 && Bits(p.Jobs[i]).has(job%stockPage)
}

func (p *StockPage) add(region string, job uint32) {
	if !slices.Contains(p.GetRegions(), region) {
		p.Regions, p.Jobs = append(p.Regions, region), append(p.Jobs, nil)
	}
	(*Bits)(&p.Jobs[slices.Index(p.Regions, region)]).Add(job % stockPage)
}

// StockedIn returns the regions whose relays may have a ticket for a job.
func (v *View) StockedIn(job uint32) (regions []string, err error) {
	if !v.Progress.GetStocked() {
		return nil, nil
	}
	if v.stock == nil || v.stockPage != job/stockPage {
		v.stock, v.stockPage = &StockPage{}, job/stockPage
		_, err = record.Get(v.r, stockKeys(v.ID).U32(v.stockPage), v.stock)
	}
	for _, region := range v.stock.GetRegions() {
		if v.stock.has(region, job) {
			regions = append(regions, region)
		}
	}
	return regions, err
}

// Untried reports whether a job waits, and has never had an attempt.
func (v *View) Untried(job uint32) (bool, error) {
	st, err := v.state(job)
	if err != nil || st.phase() != waiting {
		return false, err
	}
	h, err := v.history(job, st)
	return len(h.GetRuns()) == 0, err
}

// Handout reports whether a relay started the attempt.
func (r *Run) Handout() bool { return r.GetAttempt().GetId().GetHandout() != 0 }

// LeftNothing reports whether the attempt is a handout whose job does not go on from its saves.
func (r *Run) LeftNothing() bool { return r.Handout() && r.GetAttempt().GetOutlived() }

// WasOfferedRevoked reports whether some of the work that the job was planned to reuse was made with one of the tokens.
func (j *Job) WasOfferedRevoked(revoked []string) bool {
	return slices.ContainsFunc(j.Plan.GetReusedTokens(), func(token string) bool { return slices.Contains(revoked, token) })
}

type stocking struct{ *step }

func (s stocking) add(c *AddStock) {
	for _, some := range c.GetTasks() {
		pages := map[uint32]*StockPage{}
		for _, job := range some.GetJobs() {
			t, at := s.find(some.GetTask(), job)
			if at != waiting {
				continue
			}
			if pages[job/stockPage] == nil {
				pages[job/stockPage] = s.page(t.ID, job)
			}
			pages[job/stockPage].add(c.GetRegion(), job)
			t.progress.Stocked = true
			s.touch(t)
		}
		for n, page := range pages {
			s.Put(stockKeys(some.GetTask()).U32(n), page)
		}
	}
}

func (s stocking) page(task uint64, job uint32) *StockPage {
	page := &StockPage{}
	s.Get(stockKeys(task).U32(job/stockPage), page)
	return page
}

// adopt leaves no trace of a handout that no stock allows. That may be of a history which a restore dropped, and have committed there.
func (s stocking) adopt(c *Adopt, b *Batch) {
	run, r := c.GetRun(), cmp.Or(c.GetReport(), &api.Report{})
	a := run.GetAttempt()
	id, job := a.GetId(), a.GetId().GetJob()
	if !run.Handout() || id.GetPiece() != 0 || !s.page(id.GetTask(), job).has(a.GetRegion(), job) {
		return
	}
	t, at := s.find(id.GetTask(), job)
	h := &History{}
	if t != nil {
		h = s.history(t, job)
	} else {
		t = s.endedTask(id.GetTask())
		s.Get(jobsKey(t.ID).U32(job), h)
	}
	if h.index(id) >= 0 || uint32(id.GetHandout()) != t.progress.GetAttemptFloor()+1 {
		return
	}
	if h.handouts() >= MaxHandouts {
		s.tombstone(api.AttemptObject(id))
		return
	}
	r.Id, a.StartedMs = id, min(max(cmp.Or(a.GetStartedMs(), s.now), t.progress.GetSubmittedMs()), s.now)
	h.LastAttempt = max(h.GetLastAttempt(), uint32(id.GetHandout()))
	goesOn := r.GetOutcome() == api.Outcome_OUTCOME_UNSPECIFIED
	commits := r.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED && r.GetStored().GetObject() == api.AttemptObject(id) && flaw(r, a) == ""
	if goesOn || Finished(r.GetOutcome()) {
		cause, reason := s.refusal(c, t, at, h, commits, b.GetOutputQuotaBytes())
		if reason == "" {
			s.admit(t, h, run, r)
			return
		}
		r = &api.Report{Outcome: api.Outcome_OUTCOME_STOPPED, Cause: cause, Reason: reason, Usage: r.GetUsage()}
	}
	s.record(t, h, run, r)
}

func (h *History) handouts() (n int) {
	for _, run := range h.GetRuns() {
		if run.Handout() {
			n++
		}
	}
	return n
}

// endedTask has as much of a task as the books need.
func (s stocking) endedTask(id uint64) *task {
	info := &Info{}
	s.Get(infoKey(id), info)
	return &task{Task: &Task{ID: id, User: info.GetUser(), Group: cmp.Or(info.GetGroups()...)}, owner: s.user(info.GetUser()), progress: s.progressOf(id)}
}

// refusal says why a handout may neither commit nor go on, if it may not. Of two that have yet to finish, the one that is further on does.
func (s stocking) refusal(c *Adopt, t *task, at phase, h *History, commits bool, quota int64) (api.Cause, string) {
	age := func(r *Run) float64 { return float64(s.now-r.GetAttempt().GetStartedMs()) / 1000 }
	ahead := func(other *Run) bool {
		return other.Live() && h.GetSavedS()+age(other) >= max(age(c.GetRun()), c.GetReport().GetUsage().GetSavedS())
	}
	younger := len(h.GetPieces()) > 0 || !c.GetFinished() && slices.ContainsFunc(h.GetRuns(), ahead)
	switch {
	case h.output() != nil:
		return api.Cause_CAUSE_OUTRUN, "another attempt committed first"
	case at.ended():
		return api.Cause_CAUSE_STOPPED, "its job had ended when the leader heard of it"
	case at != waiting && at != running && (!c.GetBegun() || at != held || !heldByTheGrid(t, h)):
		return api.Cause_CAUSE_STOPPED, "its job was held when the leader heard of it"
	case c.GetRefusal() != "":
		return api.Cause_CAUSE_STOPPED, c.GetRefusal()
	case !commits && c.GetReport().GetOutcome() != api.Outcome_OUTCOME_UNSPECIFIED:
		return api.Cause_CAUSE_STOPPED, "its pilot reported no stored output of the whole job"
	case !commits && c.GetMeasured() && (c.GetBehind() || !c.GetFinished() && len(h.GetPieces()) > 0):
		return api.Cause_CAUSE_OUTRUN, "another attempt had got further when the leader heard of it"
	case !commits && !c.GetMeasured() && younger:
		return api.Cause_CAUSE_OUTRUN, "another attempt was under way when the leader heard of it"
	}
	if reason := books(s).overQuota(t, quota); reason != "" && at == waiting && !c.GetBegun() {
		s.holdAll(t, reason)
		return api.Cause_CAUSE_STOPPED, reason
	}
	return 0, ""
}

func heldByTheGrid(t *task, h *History) bool {
	return t.progress.GetHold() != "" && !ByHand(t.progress.GetHold()) && !ByHand(h.GetReason())
}

// admit makes a handout its job's only live attempt, and commits it if it has a report. Only one that has finished may meet pieces.
func (s stocking) admit(t *task, h *History, run *Run, r *api.Report) {
	a, job := run.GetAttempt(), r.GetId().GetJob()
	for i, other := range h.GetRuns() {
		if other.Live() {
			lose(s.step, t, h, i, &api.Attempt{Host: a.GetHost(), Site: a.GetSite(), Outcome: r.GetOutcome()})
		}
	}
	s.forgetPieces(t, job, h)
	h.Runs, h.Reason = append(h.Runs, run), ""
	t.progress.FirstStartMs = min(cmp.Or(t.progress.GetFirstStartMs(), s.now), a.GetStartedMs())
	s.store(t, job, h, running)
	s.feed.add(Change{Kind: JobWithdrawn, Task: t.Task, Job: job})
	s.feed.add(Change{Kind: AttemptBound, Task: t.Task, Job: job, Run: run})
	if r.GetOutcome() != api.Outcome_OUTCOME_UNSPECIFIED {
		s.report(r, true, false)
	}
}

// record enters a handout that has come to nothing. It costs its job no try, since no leader chose its machine.
// The job goes on from its saves if it waits whole and has none better.
func (s stocking) record(t *task, h *History, run *Run, r *api.Report) {
	a, job := run.GetAttempt(), run.GetAttempt().GetId().GetJob()
	_, at := s.find(t.ID, job)
	if flaw(r, a) != "" {
		r.Outcome = api.Outcome_OUTCOME_SYSTEM_FAULT
	}
	a.Outcome, a.Cause, a.ExitCode, a.Reason, a.Usage = r.GetOutcome(), retry.CauseOf(r), r.GetExitCode(), clip(r.GetReason()), r.GetUsage()
	a.EndedMs = a.GetStartedMs()
	a.EndedMs = min(a.GetStartedMs()+int64(wallSeconds(a)*1000), s.now)
	better := a.GetUsage().GetSavedS() > h.GetSavedS() || h.GetSavedS() == 0 && a.GetOutcome() == api.Outcome_OUTCOME_LOST // which may have saved untold
	a.Outlived = at != waiting && at != held || len(h.GetPieces()) > 0 || !better || retry.CostsTry(a.GetOutcome())
	savedBefore := a.GetUsage().GetSavedS()
	if !a.GetOutlived() {
		savedBefore, h.SavedS = h.GetSavedS(), savedBefore
	}
	s.account(t, run, savedBefore)
	s.tombstone(api.AttemptObject(a.GetId()))
	h.Runs = append(h.Runs, run)
	s.amend(t.ID, job, h)
	s.noteHistory(t, job)
	if at == waiting && len(h.GetPieces()) == 0 {
		s.feed.add(Change{Kind: JobWaiting, Task: t.Task, Job: job})
	}
}

// noteHistory marks a job as having one, whatever its phase and its task's.
func (s stocking) noteHistory(t *task, job uint32) {
	if s.open[t.ID] != nil {
		t.states.set(job, t.states.of(job)|hasHistory)
		t.markDirty(job)
		s.touch(t)
		return
	}
	key, states := statesKey(t.ID).U32(job/statePage), make([]byte, job%statePage+1)
	s.Check(record.Scan(s.Batch, key, key.End(), func(_ record.Key, stored []byte) (bool, error) {
		states = slices.Concat(stored, states[min(len(stored), len(states)):])
		return false, nil
	}))
	states[job%statePage] |= byte(hasHistory)
	s.Set(key, states)
}
