package queue

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/retry"
)

// A Verdict is the outcome of one operation of a Batch.
type Verdict uint8

// The verdicts.
const (
	Accepted Verdict = iota // or it repeats a report that was
	Stale                   // the job does not wait, or the attempt is not live; the feed says why
	Outdated                // the job waits, but the attempt number has been used: read the job again
)

func (v Verdict) String() string { return [...]string{"accepted", "stale", "outdated"}[v] }

const (
	// A task is held when this many jobs have failed alike and none has committed or failed otherwise.
	// A small one is left to end: a hold would save little, and whether it came would depend on timing.
	alikeFailures = 5
	smallTask     = 10

	maxRuns   = 64
	maxReason = 1024
)

func (s *step) batch(b *Batch) []Verdict {
	verdicts := make([]Verdict, len(b.GetOps()))
	for i, op := range b.GetOps() {
		switch {
		case op.GetBind() != nil:
			verdicts[i] = s.bind(op.GetBind(), b)
		case op.GetReport() != nil:
			op.Report.Cause = op.GetCause()
			verdicts[i] = s.report(op.GetReport(), true, op.GetRegained())
		case op.GetUndo() != nil:
			verdicts[i] = s.report(&api.Report{Id: op.GetUndo(), Outcome: api.Outcome_OUTCOME_LOST, Reason: "it never started"}, false, false)
		case op.GetTrim() != nil:
			verdicts[i] = s.trim(op.GetTrim())
		case op.GetFail() != nil:
			verdicts[i] = s.fail(op.GetFail())
		case op.GetAdopt() != nil:
			stocking{s}.adopt(op.GetAdopt(), b)
		case op.GetStay() != nil:
			s.stay(op.GetStay())
		case op.GetLent() != nil:
			s.today(s.spender(BySite, op.GetLent().GetSite())).LentS += op.GetLent().GetCoreS()
		}
	}
	return verdicts
}

func (s *step) bind(run *Run, b *Batch) Verdict {
	id := run.GetAttempt().GetId()
	t, at := s.find(id.GetTask(), id.GetJob())
	if at != waiting && at != running {
		return Stale
	}
	h := s.history(t, id.GetJob())
	if !h.covers(run.GetAttempt(), at) || run.Racer() && t.progress.GetHold() != "" {
		return Stale
	}
	if id.GetAttempt() < nextAttempt(t.progress, h.counts(id.GetPiece())) {
		return Outdated
	}
	if reason := (books{s}).overQuota(t, b.GetOutputQuotaBytes()); reason != "" && len(h.GetPieces()) == 0 && !run.Racer() {
		s.holdAll(t, reason)
		return Stale
	}
	run.Attempt.StartedMs = s.now
	if run.GetAttempt().GetEndStep() > 0 {
		s.take(h, run.GetAttempt())
	}
	if len(h.GetRuns()) >= maxRuns+2*len(h.GetPieces()) {
		h.forgetOne(id.GetPiece(), b.GetKeepUntold())
	}
	h.counts(id.GetPiece()).LastAttempt = id.GetAttempt()
	h.Runs, h.LastAttempt, h.Reason = append(h.Runs, run), max(h.GetLastAttempt(), id.GetAttempt()), ""
	if t.progress.GetFirstStartMs() == 0 {
		t.progress.FirstStartMs = s.now
	}
	s.store(t, id.GetJob(), h, running)
	s.feed.add(Change{Kind: AttemptBound, Task: t.Task, Job: id.GetJob(), Run: run})
	return Accepted
}

func nextAttempt(p *Progress, h *History) uint32 {
	return max(h.GetLastAttempt(), p.GetAttemptFloor()) + 1
}

func (h *History) index(id *api.AttemptID) int {
	return slices.IndexFunc(h.GetRuns(), func(r *Run) bool {
		other := r.GetAttempt().GetId()
		return other.GetAttempt() == id.GetAttempt() && other.GetPiece() == id.GetPiece() && other.GetHandout() == id.GetHandout()
	})
}

// forgetOne drops an attempt of a piece that left nothing in a store: the oldest of those least likely to hold the newest save.
// Without keepUntold it chooses as the first releases did, since every member must choose alike.
func (h *History) forgetOne(piece uint32, keepUntold bool) {
	runs, lastSaver := h.GetRuns(), -1
	own := func(i int) bool { return runs[i].GetAttempt().GetId().GetPiece() == piece }
	saved := func(i int) bool { return runs[i].GetAttempt().GetUsage().GetSaves() > 0 }
	for i := range runs {
		if own(i) && saved(i) {
			lastSaver = i
		}
	}
	const fewest = 8 // of its own, since the other pieces' attempts fill the list too
	if len(h.GetPieces()) > 0 && len(h.runsOf(piece)) < fewest {
		return
	}
	for _, needless := range []func(int) bool{
		func(i int) bool { return keepUntold && !saved(i) && !runs[i].Untold() },
		func(i int) bool { return keepUntold && i < lastSaver },
		func(i int) bool { return !saved(i) },
		func(int) bool { return true },
	} {
		for i, run := range runs {
			if own(i) && !run.Live() && !run.Handout() && run.GetAttempt().GetStored() == nil && needless(i) {
				h.Runs = slices.Delete(runs, i, i+1)
				return
			}
		}
	}
}

// Untold reports whether the attempt may have saved more than its record says, since its pilot has had no last word.
func (r *Run) Untold() bool {
	outcome := r.GetAttempt().GetOutcome()
	return !r.Racer() && (r.Live() || outcome == api.Outcome_OUTCOME_LOST || outcome == api.Outcome_OUTCOME_STOPPED)
}

// runsOf returns the attempts of a piece, oldest first.
func (h *History) runsOf(piece uint32) (runs []*Run) {
	if len(h.GetPieces()) == 0 && piece == 0 {
		return h.GetRuns()
	}
	for _, run := range h.GetRuns() {
		if run.GetAttempt().GetId().GetPiece() == piece {
			runs = append(runs, run)
		}
	}
	return runs
}

// liveRun finds a live attempt. Its index is negative if there is none.
func (s *step) liveRun(id *api.AttemptID) (*task, *History, int) {
	t, at := s.find(id.GetTask(), id.GetJob())
	if at != running {
		return nil, nil, -1
	}
	h := s.history(t, id.GetJob())
	if i := h.index(id); i >= 0 && h.GetRuns()[i].Live() {
		return t, h, i
	}
	return nil, nil, -1
}

// report ends a live attempt. This is the fence: nothing else commits a job or finishes a piece, and an attempt ends only once.
func (s *step) report(r *api.Report, started, regained bool) Verdict {
	id := r.GetId()
	t, h, i := s.liveRun(id)
	if i < 0 {
		return s.repeated(r)
	}
	job, counts := id.GetJob(), h.counts(id.GetPiece())
	if r.GetStored().GetObject() != api.AttemptObject(id) {
		r.Stored = nil
	}
	if reason := flaw(r, h.GetRuns()[i].GetAttempt()); reason != "" {
		r.Outcome, r.Reason = api.Outcome_OUTCOME_SYSTEM_FAULT, reason
	}
	final := s.finalFailure(t, h, r)
	lostParts := len(r.GetLostParts()) > 0 && r.GetOutcome() == api.Outcome_OUTCOME_SYSTEM_FAULT && len(h.GetPieces()) > 0 && id.GetPiece() == h.steps()
	if lostParts {
		r.Outcome = api.Outcome_OUTCOME_LOST // its machine is not to blame
	}
	progressed := (regained || r.GetUsage().GetSavedS() > counts.GetSavedS()) && !h.Runs[i].Racer()
	a := s.end(t, h, i, r)
	if Finished(a.GetOutcome()) {
		outrun(s, t, h, a)
	} else if a.Outlived = len(h.rivals(id.GetPiece())) > 0; a.GetOutlived() {
		s.store(t, job, h, running)
		return Accepted
	}
	reason := final
	switch {
	case a.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED:
		t.progress.CommittedWallS += wallSeconds(a) + h.partsRan()
		s.settle(t, job, h, committed)
		return Accepted
	case a.GetOutcome() == api.Outcome_OUTCOME_PIECE_DONE:
		h.keepPart(r)
		counts.Losses, counts.LostPilots = 0, 0
		if h.GetReleased() {
			defer t.liftHold()()
		}
		s.goOn(t, h, id)
		return Accepted
	case progressed && !lostParts:
		counts.Losses, counts.LostPilots = 0, 0
	}
	if started && final == "" {
		runs := h.runsOf(id.GetPiece())
		reason = counts.count(runs[:slices.Index(runs, h.Runs[i])+1], progressed && !lostParts)
	}
	if len(h.GetPieces()) > 0 {
		h.absorb(counts)
	}
	if reason != "" {
		s.failJob(t, job, h, &Cause{Outcome: a.GetOutcome(), ExitCode: a.GetExitCode()}, reason)
		return Accepted
	}
	if lostParts {
		s.redo(t, job, h, r.GetLostParts())
	}
	s.goOn(t, h, id)
	return Accepted
}

// repeated judges a report about an attempt that is not live.
func (s *step) repeated(r *api.Report) Verdict {
	h := &History{}
	s.Get(jobsKey(r.GetId().GetTask()).U32(r.GetId().GetJob()), h)
	if i := h.index(r.GetId()); i >= 0 {
		a := h.GetRuns()[i].GetAttempt()
		if a.GetOutcome() == r.GetOutcome() && bytes.Equal(a.GetStored().GetManifestHash(), r.GetStored().GetManifestHash()) {
			return Accepted
		}
	}
	return Stale
}

// Finished reports whether an outcome is that of an attempt which did all that it was bound for.
func Finished(o api.Outcome) bool {
	return o == api.Outcome_OUTCOME_SUCCEEDED || o == api.Outcome_OUTCOME_PIECE_DONE
}

// count charges a job or a piece for the end of the last of its runs, and says why the job must fail, if it must.
func (h *History) count(runs []*Run, progressed bool) (reason string) {
	i := len(runs) - 1
	c := retry.Counts{
		Tries: h.GetTries(), Losses: h.GetLosses(), LostPilots: h.GetLostPilots(),
		MemoryRaises: h.GetMemoryRaises(), TimeRaises: h.GetTimeRaises(), DiskRaises: h.GetDiskRaises(),
	}
	reason = c.Charge(runs[i].GetAttempt(), progressed, i == 0 || runs[i-1].GetIncarnation() != runs[i].GetIncarnation())
	h.Tries, h.Losses, h.LostPilots, h.MemoryRaises, h.TimeRaises, h.DiskRaises = c.Tries, c.Losses, c.LostPilots, c.MemoryRaises, c.TimeRaises, c.DiskRaises
	return reason
}

// charged is what an attempt's object counts against its owner's quota.
func charged(stored *api.Stored) int64 { return stored.GetSize() + stored.GetListBytes() }

// end gives a live attempt its outcome. Its object is either recorded or tombstoned, in the same step, so clean-up
// cannot race a commit. The Run is replaced, since the feed has shared the old one.
func (s *step) end(t *task, h *History, i int, r *api.Report) *api.Attempt {
	old := h.GetRuns()[i]
	bound := old.GetAttempt()
	a := &api.Attempt{
		Id: bound.GetId(), Region: bound.GetRegion(), Site: bound.GetSite(), Pilot: bound.GetPilot(), Host: bound.GetHost(),
		StartedMs: bound.GetStartedMs(), EndedMs: max(s.now, bound.GetStartedMs()), EndStep: bound.GetEndStep(), Steps: bound.GetSteps(),
		Outcome: r.GetOutcome(), ExitCode: r.GetExitCode(), Reason: clip(r.GetReason()), Usage: r.GetUsage(),
		Races: bound.GetRaces(), RacesFrom: bound.GetRacesFrom(),
	}
	if r.GetCause() != api.Cause_CAUSE_UNSPECIFIED {
		a.Cause = retry.CauseOf(r) // its outcome may have been changed
	}
	switch stored := r.GetStored(); {
	case a.GetOutcome() == api.Outcome_OUTCOME_PIECE_DONE: // any object is its part, and is tombstoned with that
	case stored != nil:
		a.Stored = &api.Stored{Object: stored.GetObject(), ManifestHash: stored.GetManifestHash(), Size: stored.GetSize(), ListBytes: stored.GetListBytes(), Regions: stored.GetRegions()}
		books{s}.add(t, charged(stored))
	case !old.GetRetained():
		s.tombstone(api.AttemptObject(a.GetId()))
	}
	run := &Run{Attempt: a, Incarnation: old.GetIncarnation(), Resources: old.GetResources(), Token: old.GetToken(), Personal: old.GetPersonal(), Seals: old.GetSeals()}
	h.Runs[i] = run
	piece := a.GetId().GetPiece()
	counts := h.counts(piece)
	if run.Racer() {
		s.account(t, run, a.GetUsage().GetSavedS())
	} else {
		s.account(t, run, counts.GetSavedS())
		counts.SavedS = max(counts.GetSavedS(), a.GetUsage().GetSavedS())
	}
	if len(h.GetPieces()) > 0 {
		h.Pieces[h.pieceAt(piece)].Live = len(h.rivals(piece)) > 0
	}
	change := Change{Kind: AttemptEnded, Task: t.Task, Job: a.GetId().GetJob(), Run: run}
	for _, earlier := range h.runsOf(piece) {
		if Finished(a.GetOutcome()) && retry.Disproves(a, r.GetSkipped(), earlier.GetAttempt()) {
			change.Blamed = append(change.Blamed, earlier)
		}
	}
	s.feed.add(change)
	return a
}

func clip(reason string) string {
	if len(reason) <= maxReason {
		return reason
	}
	return strings.ToValidUTF8(reason[:maxReason], "") + "…"
}

// stopRun makes a job's live attempts stale.
func (s *step) stopRun(t *task, h *History, reason string) {
	for i, run := range h.GetRuns() {
		if run.Live() {
			s.end(t, h, i, &api.Report{Outcome: api.Outcome_OUTCOME_STOPPED, Reason: reason})
		}
	}
}

func (s *step) fail(f *Fail) Verdict {
	t, at := s.find(f.GetTask(), f.GetJob())
	if at.ended() {
		return Stale
	}
	s.failJob(t, f.GetJob(), s.history(t, f.GetJob()), &Cause{Outcome: api.Outcome_OUTCOME_INPUT_UNAVAILABLE}, clip(f.GetReason()))
	return Accepted
}

func (s *step) failJob(t *task, job uint32, h *History, cause *Cause, reason string) {
	s.stopRun(t, h, reason)
	h.Cause, h.Reason = cause, reason
	s.settle(t, job, h, failed)
	p := t.progress
	p.FirstCause = cmp.Or(p.GetFirstCause(), cause)
	if proto.Equal(p.GetFirstCause(), cause) {
		p.Alike++
	}
	// Bad files fail long before good ones commit, so those that the task may skip prove nothing.
	if p.GetAlike() == p.GetFailed() && uint64(p.GetFailed()) == alikeFailures+uint64(p.GetMaySkip()) && p.GetCommitted() == 0 && p.GetWaiting() > 0 &&
		p.total() > smallTask && !p.GetTrusted() && retry.CostsTry(cause.GetOutcome()) {
		s.holdAll(t, fmt.Sprintf("its first %d jobs all failed alike: %s; see `tess logs %d.%d`, then cancel or release it",
			p.GetFailed(), reason, cmp.Or(p.GetRetryOf(), t.ID), job))
	}
}

func (s *step) unblock(u *Unblock) {
	t, at := s.find(u.GetTask(), u.GetJob())
	if at != blocked {
		return
	}
	h := s.history(t, u.GetJob())
	if u.GetFailure() != "" {
		s.failJob(t, u.GetJob(), h, &Cause{Outcome: api.Outcome_OUTCOME_INPUT_UNAVAILABLE}, clip(u.GetFailure()))
		return
	}
	h.Files = s.register(u.GetFiles()...)
	for _, f := range u.GetFiles() {
		h.Sizes = append(h.Sizes, f.GetSize())
	}
	to := waiting
	if ByHand(h.GetReason()) {
		to = held
	}
	s.settle(t, u.GetJob(), h, to)
}
