package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
)

// shrinkFor is how long the store stays smaller after the disk has filled.
const shrinkFor = time.Minute

// Rank sets the order of eviction of files, stored or not. With reset, all others become ordinary.
func (s *Store) Rank(ranks []*api.Ranked, reset bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.ranks
	if reset {
		s.ranks = map[uint64]api.Rank{}
		for id := range before {
			s.requeue(id)
		}
	}
	for _, r := range ranks {
		if rank := r.GetRank(); rank <= api.Rank_RANK_UNSPECIFIED || rank > api.Rank_RANK_PINNED || rank == api.Rank_RANK_ORDINARY {
			delete(s.ranks, r.GetFile())
		} else {
			s.ranks[r.GetFile()] = rank
		}
		s.requeue(r.GetFile())
	}
}

func (s *Store) requeue(id uint64) {
	if f := s.files[id]; f != nil {
		for _, seg := range f.segments {
			if seg != nil {
				s.enqueue(seg)
			}
		}
	}
}

// enqueue makes seg the most recently used of its rank.
func (s *Store) enqueue(seg *segment) {
	rank, ok := s.ranks[seg.file.id]
	if !ok {
		rank = api.Rank_RANK_ORDINARY
	}
	seg.unlink()
	head := &s.queues[rank]
	seg.prev, seg.next = head.prev, head
	head.prev.next, head.prev = seg, seg
}

func (g *segment) unlink() {
	if g.next != nil {
		g.prev.next, g.next.prev = g.next, g.prev
		g.prev, g.next = nil, nil
	}
}

// limit leaves room for what no segment is charged for: the node's own small files, the
// least size of the index, and the file system's bookkeeping.
func (s *Store) limit() int64 {
	if s.shrunk > 0 && time.Now().Before(s.shrunkUntil) {
		return s.shrunk
	}
	return s.capacity - s.capacity/256 - 512<<10
}

// makeRoom evicts until need more bytes fit. What is pinned or open goes only when nothing
// else can and a reader is waiting: refusing then would stall its job for good.
func (s *Store) makeRoom(need int64, urgent bool) bool {
	limit := s.limit()
	evict := func(highest api.Rank, evenOpen bool) {
		for rank := range highest + 1 {
			head := &s.queues[rank]
			for seg := head.next; seg != head && s.used+need > limit; {
				next := seg.next
				if seg.writers == 0 && (evenOpen || seg.file.handles == 0) {
					s.drop(seg)
				}
				seg = next
			}
		}
	}
	evict(api.Rank_RANK_NEEDED_SOON, false)
	if urgent {
		evict(api.Rank_RANK_PINNED, true)
	}
	return s.used+need <= limit
}

func (s *Store) drop(seg *segment) {
	s.forget(seg)
	s.trash = append(s.trash, seg.name())
	s.index.note(seg, seg.first, 0)
	s.markDirty(seg.file)
}

func (s *Store) forget(seg *segment) {
	f := seg.file
	seg.dropped = true
	seg.unlink()
	s.used -= seg.charge(int64(seg.length))
	f.segments[seg.first/s.segmentBlocks] = nil
	f.stored--
	s.forgetIfEmpty(f)
}

func (s *Store) emptyTrash() {
	s.emptying.Lock()
	defer s.emptying.Unlock()
	s.mu.Lock()
	trash := s.trash
	s.trash = nil
	s.mu.Unlock()
	for _, name := range trash {
		if err := os.Remove(filepath.Join(s.segmentDir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.log.Warn("cannot remove an evicted segment", "error", err)
		}
	}
}

// checkFull answers a disk that is smaller than the limit by living with less for a while.
func (s *Store) checkFull(err error) error {
	if !errors.Is(err, unix.ENOSPC) && !errors.Is(err, unix.EDQUOT) {
		return err
	}
	s.mu.Lock()
	s.shrunk, s.shrunkUntil = max(min(s.used, s.limit())*7/8, MinCapacity/2), time.Now().Add(shrinkFor)
	s.makeRoom(0, true)
	s.mu.Unlock()
	s.emptyTrash()
	return fmt.Errorf("%w: %w", ErrNoRoom, err)
}

// Reserve evicts blocks to make room for bytes that something else keeps on the same disk.
func (s *Store) Reserve(bytes int64) error {
	s.mu.Lock()
	fits := bytes <= s.limit() && s.makeRoom(bytes, true)
	if fits {
		s.used += bytes
	}
	s.mu.Unlock()
	s.emptyTrash()
	if !fits {
		return ErrNoRoom
	}
	return nil
}

// Release gives back what Reserve granted.
func (s *Store) Release(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used -= bytes
}
