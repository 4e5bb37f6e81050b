package blockstore

import (
	"context"
	"errors"
	"time"
)

// Checkpoints share the disk, and cannot wait for a job to end or a leader to return. If blocks took all the room that
// they left, each new save might cost a bound job a segment. So blocks leave free half as much again as was lately reserved.

// peakFor is how long the most that was reserved is remembered.
const peakFor = 10 * time.Minute

// reserving is guarded by Store.mu.
type reserving struct {
	reserved int64 // by Reserve
	peak     int64
	peakAt   time.Time
	most     int64 // by Withhold
}

// Withhold keeps room free for Reserve from now on, as long as that and what is reserved are within most.
func (s *Store) Withhold(most int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.most = most
}

func (r *reserving) withheld() int64 {
	if r.peak > r.reserved && time.Since(r.peakAt) > peakFor {
		r.markPeak()
	}
	return max(min(r.peak+r.peak/2, r.most)-r.reserved, 0)
}

func (r *reserving) markPeak() { r.peak, r.peakAt = r.reserved, time.Now() }

// Reserve evicts blocks to make room for bytes that something else keeps on the same disk.
// It takes those that the leader retains if the rest are too few, and waits for the leader no longer than Consult says.
func (s *Store) Reserve(bytes int64) error {
	defer s.emptyTrash()
	s.mu.Lock()
	defer s.mu.Unlock()
	if bytes > s.limit() {
		return ErrNoRoom
	}
	err := s.makeRoom(bytes, saving)
	for deadline := time.Now().Add(s.patience); errors.Is(err, ErrEvicting) && time.Now().Before(deadline); {
		s.awaited += bytes
		ctx, cancel := context.WithTimeout(context.Background(), s.patience-s.silence())
		s.mu.Unlock()
		s.AwaitAnswer(ctx)
		cancel()
		s.mu.Lock()
		s.awaited -= bytes
		err = s.makeRoom(bytes, saving)
	}
	if err != nil {
		err = s.makeRoom(bytes, forced)
	}
	if err == nil {
		s.used, s.reserved = s.used+bytes, s.reserved+bytes
	}
	if s.reserved >= s.peak {
		s.markPeak()
	}
	return err
}

// Release gives back what Reserve granted.
func (s *Store) Release(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used, s.reserved = s.used-bytes, s.reserved-bytes
}
