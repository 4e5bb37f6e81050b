package pilot

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/site/job"
)

type attemptKey struct {
	task         uint64
	job, attempt uint32
}

func keyOf(id *api.AttemptID) attemptKey {
	return attemptKey{id.GetTask(), id.GetJob(), id.GetAttempt()}
}

// slot is an attempt that the pilot holds, from its binding until its report is settled.
type slot struct {
	binding  *api.Binding
	attempt  *job.Attempt
	stop     context.CancelFunc
	eviction *eviction
	changed  chan<- struct{}
	began    time.Time
	// Every job waits for its data for a moment. A wait shorter than brief is
	// not worth two requests, and usage over less says nothing of the job.
	brief time.Duration

	mu     sync.Mutex
	phase  api.Held_Phase
	report *api.Report
	news   *time.Timer // pending word of a change that may not last
}

func (l *loop) start(ctx context.Context, b *api.Binding) *slot {
	s := &slot{binding: b, changed: l.changed, began: time.Now(), brief: l.uplink.lease() / 100, phase: api.Held_PHASE_RUNNING}
	ctx, s.stop = context.WithCancel(ctx)
	s.eviction = newEviction(ctx, l.notice)
	s.attempt = l.runner.NewAttempt(b, job.Options{Notice: s.eviction.forJob(), Fetching: s.setFetching})
	if l.machine.GetOneUser() && l.user == "" {
		l.user = b.GetUser()
	}
	if l.machine.GetOneUser() && l.user != b.GetUser() {
		s.finish(explained(&api.Report{Id: b.GetId()}, job.GridFault(errors.New("this machine cannot isolate jobs, and serves another user"))))
		return s
	}
	l.working.Go(func() {
		defer s.attempt.Close()
		vacate := l.room.occupy(s.eviction.given, b.GetNeeds().GetResources())
		report, result := s.attempt.Run(ctx)
		vacate()
		s.eviction.explain(report)
		if result != nil && ctx.Err() == nil {
			s.enter(api.Held_PHASE_UPLOADING)
			l.store(ctx, b, report, result)
		}
		if ctx.Err() != nil {
			return
		}
		if report.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
			l.log.Info("attempt ended", "job", fmt.Sprintf("%d.%d", b.GetId().GetTask(), b.GetId().GetJob()),
				"attempt", b.GetId().GetAttempt(), "reason", report.GetReason())
		}
		s.finish(report)
	})
	return s
}

// store uploads an attempt's result and notes that in its report. While the stores are away
// or full, outputs are held for as long as a job may wait; a failure's logs only for a lease.
func (p *Pilot) store(ctx context.Context, b *api.Binding, report *api.Report, result *parcel.Parcel) {
	succeeded := report.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED
	ctx, cancel := p.notice.forJobs().Before(ctx, 0.1)
	defer cancel(nil)
	hold := max(p.uplink.lease(), 10*time.Second)
	if succeeded {
		hold = max(hold, api.Duration(p.uplink.directory().GetLayout().GetSettings().GetMaxWaitS()))
	}
	defer time.AfterFunc(hold, func() { cancel(errors.New("no two stores took its outputs within the grid's max_wait")) }).Stop()
	stored, err := p.stores.Put(ctx, b.GetOutputCapability(), api.AttemptObject(b.GetId()), result)
	switch {
	case err == nil:
		report.Stored = stored
	case !succeeded:
	case ctx.Err() != nil:
		explained(report, job.GridFault(context.Cause(ctx)))
	case errors.Is(err, storeclient.ErrTooLarge):
		explained(report, job.GridFault(err)).Outcome = api.Outcome_OUTCOME_FAILED
	default:
		explained(report, job.GridFault(fmt.Errorf("store the outputs: %w", err)))
	}
}

func explained(report *api.Report, err error) *api.Report {
	job.Explain(report, err)
	return report
}

// forget drops an attempt, and kills it if it still runs.
func (l *loop) forget(id *api.AttemptID) {
	if s := l.slots[keyOf(id)]; s != nil {
		s.stop()
		delete(l.slots, keyOf(id))
	}
}

// discardSaves frees the checkpoints of an attempt that has committed. One that
// merely succeeded may have been replaced, and its successor needs them.
func (l *loop) discardSaves(ctx context.Context, id *api.AttemptID) {
	if s := l.slots[keyOf(id)]; s != nil {
		l.working.Go(func() { l.checkpoints.Discard(ctx, s.binding.GetCheckpointCapability(), id) })
	}
}

func (s *slot) tell() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

func (s *slot) enter(phase api.Held_Phase) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.phase = phase
	s.tell()
}

func (s *slot) finish(report *api.Report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.report = report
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
	if s.report != nil {
		req.Reports = append(req.Reports, s.report)
		return
	}
	held := &api.Held{Id: s.binding.GetId(), Phase: s.phase}
	if time.Since(s.began) >= s.brief {
		held.Usage = s.attempt.Usage()
		held.Movable = s.attempt.Movable() && s.eviction.given.Err() == nil
	}
	req.Held = append(req.Held, held)
}
