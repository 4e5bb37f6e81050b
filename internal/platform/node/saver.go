package node

import (
	"sync"
	"sync/atomic"
	"time"
)

// saveWait is how long a running server waits for its disk before it goes on with an identity that is not saved yet.
const saveWait = time.Second

// A saver runs one write at a time, and of those that queue up behind it only the last.
type saver struct {
	failed atomic.Bool   // the last write did
	key    atomic.Uint32 // the newest that is on the disk; 0 before the first write

	mu         sync.Mutex
	next, last func()
	since      time.Time     // when the write under way began
	idle       chan struct{} // closed when no write is left; nil if none is
}

func (s *saver) start(write func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = write
	s.runLast()
}

// retry repeats the last write if it has failed.
func (s *saver) retry() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failed.Load() {
		s.runLast()
	}
}

// runLast needs s.mu.
func (s *saver) runLast() {
	s.next = s.last
	if s.idle == nil {
		s.idle, s.since = make(chan struct{}), time.Now()
		go func() {
			for write := s.take(); write != nil; write = s.take() {
				write()
			}
		}()
	}
}

func (s *saver) take() (write func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	write, s.next, s.since = s.next, nil, time.Now()
	if write == nil {
		close(s.idle)
		s.idle = nil
	}
	return write
}

// wait returns when all is written, or the write under way has lasted for limit.
func (s *saver) wait(limit time.Duration) {
	s.mu.Lock()
	idle, since := s.idle, s.since
	s.mu.Unlock()
	if idle == nil {
		return
	}
	select {
	case <-idle:
	case <-time.After(limit - time.Since(since)):
	}
}

// stalled is for how long the write under way has lasted.
func (s *saver) stalled() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.idle == nil {
		return 0
	}
	return time.Since(s.since)
}
