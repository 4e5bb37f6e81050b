package job

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/dial"
)

// saver sends checkpoints while the job goes on. Each holds all progress, so of
// those that wait only the newest is sent, and slow caches never slow a job.
type saver struct {
	a      *Attempt
	ctx    context.Context
	cancel context.CancelFunc

	mu      sync.Mutex
	waiting *save
	idle    chan struct{} // nil before the first save; closed while nothing is being sent
	serial  uint64
}

func newSaver(ctx context.Context, a *Attempt) *saver {
	s := &saver{a: a}
	s.ctx, s.cancel = context.WithCancel(ctx)
	if a.saves() {
		go a.runner.cfg.Checkpoints.Warm(s.ctx, a.b.GetId())
	}
	return s
}

func (s *saver) offer(next *save) {
	if s.a.runner.cfg.Checkpoints == nil {
		s.a.spool.drop(next.stale)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting != nil {
		next.stale = append(next.stale, s.waiting.stale...)
	}
	s.waiting = next
	if s.idle != nil {
		select {
		case <-s.idle:
		default:
			return
		}
	}
	s.idle = make(chan struct{})
	go s.send()
}

// next returns the save to send: a newer one if there is one, or else unsent.
// With nil the sender must end.
func (s *saver) next(unsent *save) *save {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting != nil {
		unsent, s.waiting = s.waiting, nil
	}
	if unsent == nil || s.ctx.Err() != nil {
		close(s.idle)
		return nil
	}
	s.serial++
	return unsent
}

func (s *saver) send() {
	const mostFailures = 10 // of one save; the next may have better luck
	failures := 0
	for current := s.next(nil); current != nil; current = s.next(current) {
		s.a.spool.drop(current.stale)
		current.stale = nil
		p, err := current.parcel()
		if err == nil {
			err = s.a.runner.cfg.Checkpoints.Save(s.ctx, s.a.b.GetCheckpointCapability(), s.a.b.GetId(), s.serial, p)
		}
		switch failures++; {
		case err == nil:
			s.a.meter.noteSave(current.ran, 1)
			current, failures = nil, 0
		case failures == mostFailures:
			slog.Warn("a checkpoint was not saved", "attempt", s.a.b.GetId(), "error", err)
			current, failures = nil, 0
		default:
			_ = dial.Pause(s.ctx, failures, s.lease()/4) // next sees the end of ctx
		}
	}
}

func (s *saver) lease() time.Duration { return api.Duration(s.a.runner.cfg.Settings().GetLeaseS()) }

// flush waits for the last save, as long as a notice allows and at most a lease.
func (s *saver) flush(notice Notice) {
	if s.idle == nil {
		return
	}
	ctx, cancel := notice.Before(s.ctx, 0.1)
	defer cancel(nil)
	select {
	case <-s.idle:
	case <-ctx.Done():
	case <-time.After(s.lease()):
	}
}

func (s *saver) stop() {
	s.cancel()
	if s.idle != nil {
		<-s.idle
	}
}
