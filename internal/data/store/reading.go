package store

import (
	"context"
	"errors"
	"io"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/platform/dial"
)

// A store is small if its scrub would read it in this many seconds. Every check has a small store read all its copies.
const smallSeconds = 20

// rounds numbers the runs of some work, so that those who ask for it share the next one.
type rounds struct {
	begun, done atomic.Uint64 // done is the last that succeeded
	wanted      chan struct{}
}

func newRounds() *rounds { return &rounds{wanted: make(chan struct{}, 1)} }

// A round is one that had not begun when it was asked for.
type round struct {
	of     *rounds
	number uint64
}

func (r *rounds) next() round { return round{r, r.begun.Load() + 1} }

func (r round) over() bool { return r.of.done.Load() >= r.number }

// request sees to it that r, or one after it, is run.
func (r round) request() {
	if r.of.begun.Load() < r.number {
		select {
		case r.of.wanted <- struct{}{}:
		default:
		}
	}
}

// serve runs work at each request, and after each rest.
func (r *rounds) serve(ctx context.Context, rest func() time.Duration, work func() error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.wanted:
		case <-time.After(rest()):
		}
		if number := r.begun.Add(1); work() == nil {
			r.done.Store(number)
		}
	}
}

// tickets holds the round that each check waits for.
type tickets struct {
	mu     sync.Mutex
	rounds map[string]round
}

// hasRead reports whether the store has read its disk since it first saw a ticket: all its copies if it is small or the check is deep, and otherwise a probe.
func (s *server) hasRead(ticket string, deep bool) (read, all bool) {
	const plenty = 1024
	usage, _ := s.disk.Usage() // status reports a disk that cannot be measured
	s.tickets.mu.Lock()
	defer s.tickets.mu.Unlock()
	r, known := s.tickets.rounds[ticket]
	if !known {
		if len(s.tickets.rounds) >= plenty {
			maps.DeleteFunc(s.tickets.rounds, func(_ string, r round) bool { return r.over() })
		}
		r = s.probes.next()
		if s.isSmall(usage) || deep {
			r = s.readings.next()
		}
		s.tickets.rounds[ticket] = r
	}
	r.request()
	return r.over(), r.of == s.readings
}

func (s *server) isSmall(usage packs.Usage) bool {
	return scrubCost(usage)/smallSeconds <= s.scrubRate(usage)
}

// readOnRequest reads all the copies whenever a check asks, as fast as the disk gives them.
func (s *server) readOnRequest(ctx context.Context) error {
	const never = 1<<63 - 1
	return s.readings.serve(ctx, func() time.Duration { return never }, func() error {
		for failures := 1; ; failures++ {
			err := s.readAll(ctx)
			if err == nil || ctx.Err() != nil {
				return err
			}
			s.repairWarnings.Do(func() { s.Log.Warn("cannot read the copies for a check, and will try again", "error", err) })
			_ = dial.Pause(ctx, failures, s.patience()) // the next try checks ctx
		}
	})
}

func (s *server) readAll(ctx context.Context) error {
	if err := s.disk.Probe(); err != nil {
		return err
	}
	if err := s.tail.Verify(ctx); err != nil {
		return err
	}
	for after := (packs.ID{}); ; {
		objects, err := s.disk.List(after, surveyBatch)
		if err != nil || len(objects) == 0 {
			return err
		}
		for _, o := range objects {
			if err := s.verify(ctx, o.ID); err != nil {
				return err
			}
			after = o.ID
		}
	}
}

// verify returns nil once a copy is known to be whole, or is no longer counted.
func (s *server) verify(ctx context.Context, id packs.ID) error {
	err := s.disk.Check(id, until(ctx))
	if errors.Is(err, packs.ErrNotFound) || errors.Is(err, packs.ErrUnreadable) {
		return nil
	}
	return err
}

// until wraps a reader so that it fails once ctx has ended.
func until(ctx context.Context) func(io.Reader) io.Reader {
	return func(r io.Reader) io.Reader { return pacedReader{ctx, r, rate.NewLimiter(rate.Inf, 0)} }
}
