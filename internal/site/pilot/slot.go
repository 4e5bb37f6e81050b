package pilot

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/site/job"
)

type attemptKey = api.AttemptKey

func keyOf(id *api.AttemptID) attemptKey { return id.Key() }

// slot is an attempt that the pilot holds, from its binding until its report is settled.
type slot struct {
	binding  *api.Binding
	attempt  *job.Attempt
	stop     context.CancelFunc
	eviction *eviction
	changed  chan<- struct{}
	began    time.Time
	key      uint32 // the oldest that its capabilities need
	// Every job waits for its data for a moment. A wait shorter than brief is
	// not worth two requests, and usage over less says nothing of the job.
	brief time.Duration

	mu        sync.Mutex
	phase     api.Held_Phase
	report    *api.Report
	lesson    *api.Lesson
	result    *storeclient.Letter // of a success that it is storing
	trimmedTo uint32              // as last asked
	news      *time.Timer         // pending word of a change that may not last

	logsCapability string // set once it has been cancelled; see api.LastLogs
}

func (l *loop) start(ctx context.Context, b *api.Binding) *slot {
	s := &slot{binding: b, changed: l.changed, began: time.Now(), brief: l.uplink.lease() / 100, phase: api.Held_PHASE_RUNNING}
	s.key = auth.KeyNeeded(b.GetOutputCapability())
	life := ctx
	ctx, s.stop = context.WithCancel(ctx)
	s.eviction = newEviction(ctx, l.notice)
	vacate := func() {}
	admit := func() { vacate = sync.OnceFunc(l.room.occupy(s.eviction.given, b.GetNeeds().GetResources())) }
	ended := func() {
		vacate()
		s.enter(api.Held_PHASE_UPLOADING)
	}
	needsStores := func() func() { return l.health.callStores(b.GetId()) }
	s.attempt = l.runner.NewAttempt(b, job.Options{Notice: s.eviction.forJob(), Fetching: s.setFetching, NeedsStores: needsStores, Admit: admit, Ended: ended, Teach: s.teach})
	l.working.Go(func() {
		defer s.attempt.Close()
		if b.GetAwaitStores() {
			s.setFetching(true)
			l.awaitStores(ctx, s.eviction.given, b.GetId())
			s.setFetching(false)
		}
		excuse := l.health.excuseFromNow(api.Duration(b.GetNeeds().GetTimeS()))
		report, result := s.attempt.Run(ctx)
		vacate()
		excuse(report)
		s.eviction.explain(report)
		if err := l.folder.lock.Check(); err != nil { // the program may have run while its files were cleared away
			report, result = explained(report, err), nil
		}
		report.Fit()
		if result != nil && ctx.Err() == nil {
			letter := l.outbox.Letter(result)
			if didItsWork(report) {
				s.noteResult(letter)
			}
			s.enter(api.Held_PHASE_UPLOADING)
			l.store(ctx, b, report, letter)
			l.yieldSaves(ctx, b, report)
		}
		if ctx.Err() != nil {
			l.storeLastLogs(life, s)
			return
		}
		if !didItsWork(report) {
			l.log.Info("attempt ended", "job", fmt.Sprintf("%d.%d", b.GetId().GetTask(), b.GetId().GetJob()),
				"piece", b.GetId().GetPiece(), "attempt", b.GetId().GetAttempt(), "reason", report.GetReason())
		}
		s.finish(report)
	})
	return s
}

func explained(report *api.Report, err error) *api.Report {
	job.Explain(report, err)
	report.Part, report.Skipped = nil, nil
	return report
}

// forget drops an attempt, and kills it if it still runs.
func (l *loop) forget(id *api.AttemptID) {
	if s := l.slots[keyOf(id)]; s != nil {
		s.stop()
		delete(l.slots, keyOf(id))
	}
}

// discardSaves frees the checkpoints of an attempt whose result the log has accepted, or the parts of a merge.
// One that merely succeeded may have been replaced, and its successor needs them.
func (l *loop) discardSaves(ctx context.Context, id *api.AttemptID) {
	s := l.slots[keyOf(id)]
	if s == nil {
		return
	}
	capability, piece := s.binding.GetCheckpointCapability(), s.binding.GetPiece()
	if len(piece.GetParts()) > 0 {
		l.working.Go(func() { l.checkpoints.DiscardParts(ctx, capability, id, piece) })
	} else if u := s.attempt.Usage(); u.GetSaves() > 0 || len(s.binding.GetResume()) > 0 {
		l.working.Go(func() { l.checkpoints.Discard(ctx, capability, id) })
	}
	if forked := s.binding.GetRace().GetForkCapability(); forked != "" {
		l.working.Go(func() { l.checkpoints.Discard(ctx, forked, id.Forked()) })
	}
}

// trim has the attempt give up what it can of its steps from end on.
func (s *slot) trim(end uint32) {
	s.attempt.Trim(end)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.trimmedTo = end
}

func (s *slot) tell() { signal(s.changed) }

func signal(changed chan<- struct{}) {
	select {
	case changed <- struct{}{}:
	default:
	}
}

func (s *slot) enter(phase api.Held_Phase) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.phase = phase
	s.tell()
}

func (s *slot) noteResult(result *storeclient.Letter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.result = result
}

func (s *slot) teach(columns *api.Selection) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lesson = &api.Lesson{Id: s.binding.GetId(), Columns: columns}
	s.tell()
}

func (s *slot) finish(report *api.Report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.report, report.Usage = report, s.dated(report.GetUsage())
	s.tell()
}

// setFetching shows a wait for data once it has lasted for brief.
func (s *slot) setFetching(fetching bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if fetching {
		var news *time.Timer
		news = time.AfterFunc(s.brief, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.news == news {
				s.phase = api.Held_PHASE_FETCHING
				s.tell()
			}
		})
		s.news = news
		return
	}
	s.news.Stop()
	s.news = nil
	if s.phase == api.Held_PHASE_FETCHING {
		s.phase = api.Held_PHASE_RUNNING
		s.tell()
	}
}

// describe adds the slot to a request.
func (s *slot) describe(req *api.SyncRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	req.OldestKey = auth.OlderKey(req.OldestKey, s.key)
	if s.lesson != nil {
		req.Lessons = append(req.Lessons, s.lesson)
	}
	if s.report != nil {
		req.Reports = append(req.Reports, s.report)
		return
	}
	if s.logsCapability != "" { // or the leader would answer at once, again and again
		return
	}
	held := &api.Held{Id: s.binding.GetId(), Phase: s.phase, TrimmedTo: s.trimmedTo, BringsSoftware: s.attempt.BringsSoftware()}
	if s.result != nil {
		held.ResultBytes, held.UnsentBytes = s.result.Parcel.Size, s.result.Unsent()
	}
	if time.Since(s.began) >= s.brief || s.trimmedTo > 0 {
		held.Pace, held.Usage = s.attempt.Pace(), s.attempt.Usage()
		held.Movable = s.attempt.Movable() && s.eviction.given.Err() == nil
	}
	held.Usage = s.dated(held.GetUsage())
	req.Held = append(req.Held, held)
}

// dated adds to the usage of a handout when and from what ticket it started, since no leader saw that.
func (s *slot) dated(u *api.Usage) *api.Usage {
	if s.binding.GetId().GetHandout() != 0 {
		u = cmp.Or(u, &api.Usage{})
		u.StartedMs, u.OfferedNothing = s.began.UnixMilli(), s.binding.GetReuse() != nil && len(s.binding.GetReuse().GetOffers()) == 0
	}
	return u
}
