package frontend

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// userLines lets one request of each user at a time wait for something that all share, so that
// a newcomer waits for one of each. The zero value is ready.
type userLines struct {
	mu    sync.Mutex
	lines map[string]*userLine
	more  int // than one, that may be at the head of a line together
}

type userLine struct {
	waiting int
	head    *semaphore.Weighted
}

// acquire takes one of shared, in the user's turn.
func (u *userLines) acquire(ctx context.Context, user string, shared *semaphore.Weighted) error {
	return u.inTurn(ctx, user, func() error { return shared.Acquire(ctx, 1) })
}

func (u *userLines) inTurn(ctx context.Context, name string, do func() error) error {
	line := u.count(name, 1)
	defer u.count(name, -1)
	if err := line.head.Acquire(ctx, 1); err != nil {
		return err
	}
	defer line.head.Release(1)
	return do()
}

func (u *userLines) count(user string, more int) *userLine {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.lines == nil {
		u.lines = map[string]*userLine{}
	}
	line := u.lines[user]
	if line == nil {
		line = &userLine{head: semaphore.NewWeighted(int64(1 + u.more))}
		u.lines[user] = line
	}
	line.waiting += more
	if line.waiting == 0 {
		delete(u.lines, user)
	}
	return line
}

// sharedTurns bounds how much work of a kind runs at once. One turn is beyond any single user, so nobody can keep the others waiting alone.
type sharedTurns struct {
	all              *semaphore.Weighted
	holding, waiting userLines
}

func newSharedTurns(perUser int) *sharedTurns {
	return &sharedTurns{all: semaphore.NewWeighted(int64(perUser + 1)), holding: userLines{more: perUser - 1}}
}

func (s *sharedTurns) do(ctx context.Context, user string, work func() error) error {
	return s.holding.inTurn(ctx, user, func() error {
		if err := s.waiting.acquire(ctx, user, s.all); err != nil {
			return err
		}
		defer s.all.Release(1)
		return work()
	})
}
