package diskturns

import (
	"context"
	"sync"
	"time"
)

// Shares bounds the calls that are out to a tree of folders, each of which holds a thread for as long as its disk hangs.
//
// Any folder may be a mount, a link to one or a file on tape, and asking would hang too. So the bound is by path: each folder and
// file may have seven eighths of what its siblings leave of their parent's share. Whatever hangs thus leaves turns for all beside it.
type Shares struct {
	total, each int

	mu     sync.Mutex
	byPath map[string]*share // "" is the whole tree's; a path that holds none is absent
}

type share struct {
	held  int
	freed chan struct{} // nil until somebody waits
}

// NewShares returns so many turns, of which one name may have each, however often its callers come again.
func NewShares(total, each int) *Shares {
	return &Shares{total: total, each: each, byPath: map[string]*share{}}
}

// downTo yields the whole tree, the folders above a name, and the name.
func downTo(name string) func(yield func(string) bool) {
	return func(yield func(string) bool) {
		for i := range len(name) + 1 {
			if (i == 0 || i == len(name) || name[i] == '/') && !yield(name[:i]) {
				return
			}
		}
	}
}

// Take waits for a turn at a name. Give must follow, unless it fails.
func (s *Shares) Take(ctx context.Context, name string) error {
	for {
		freed := s.try(name)
		if freed == nil {
			return nil
		}
		select {
		case <-freed:
		case <-time.After(time.Second): // siblings may have made room
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// TryTake takes a turn at a name if one is free.
func (s *Shares) TryTake(name string) bool { return s.try(name) == nil }

// try takes a turn, or returns what tells of one's end in the share that is full.
func (s *Shares) try(name string) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	free := s.total
	for path := range downTo(name) {
		own := s.byPath[path]
		if own == nil {
			break
		} else if path == "" {
			free -= own.held
		} else {
			free -= (free + own.held) / 8
		}
		if free <= 0 || path == name && own.held >= s.each {
			if own.freed == nil {
				own.freed = make(chan struct{}, 1)
			}
			return own.freed
		}
	}
	for path := range downTo(name) {
		if s.byPath[path] == nil {
			s.byPath[path] = new(share)
		}
		s.byPath[path].held++
	}
	return nil
}

// Give ends a turn.
func (s *Shares) Give(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for path := range downTo(name) {
		own := s.byPath[path]
		if own.held--; own.held == 0 {
			if delete(s.byPath, path); own.freed != nil {
				close(own.freed)
			}
			continue
		}
		select {
		case own.freed <- struct{}{}:
		default:
		}
	}
}
