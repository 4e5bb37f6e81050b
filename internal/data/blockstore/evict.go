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

// Rank sets the order of eviction of files, stored or not. With reset, all others become ordinary,
// except that those which are pinned stay so until Unpin.
func (s *Store) Rank(ranks []*api.Ranked, reset bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.ranks
	if reset {
		s.ranks = map[uint64]api.Rank{}
		for id, rank := range before {
			if rank == api.Rank_RANK_PINNED {
				s.heldOver[id] = struct{}{}
			}
			s.requeue(id)
		}
	}
	for _, r := range ranks {
		if rank := r.GetRank(); rank <= api.Rank_RANK_UNSPECIFIED || int(rank) >= len(s.queues) || rank == api.Rank_RANK_ORDINARY {
			delete(s.ranks, r.GetFile())
		} else {
			s.ranks[r.GetFile()] = rank
		}
		s.requeue(r.GetFile())
	}
}

// Unpin gives the files whose pins have outlasted a reset their present ranks.
func (s *Store) Unpin() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range s.heldOver {
		delete(s.heldOver, id)
		s.requeue(id)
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
	if _, pinned := s.heldOver[seg.file.id]; pinned {
		rank = api.Rank_RANK_PINNED
	} else if !ok {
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

// usable leaves out of a capacity what no segment is charged for: the node's own small files, the
// least size of the index, and the file system's bookkeeping.
func usable(capacity int64) int64 { return capacity - capacity/256 - 512<<10 }

func (s *Store) limit() int64 {
	if s.shrunk > 0 && time.Now().Before(s.shrunkUntil) {
		return s.shrunk
	}
	return usable(s.capacity)
}

// payload is how many bytes of files fit in some space, beside their proofs and the segments' own charges.
func payload(space int64) int64 { return space - space/32 }

// Room is how many bytes of files fit in a store of the given capacity, beside so many that are reserved.
func Room(capacity, reserved int64) int64 { return payload(usable(capacity) - reserved) }

// Room is how many bytes of files s can hold now.
func (s *Store) Room() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(payload(s.limit()-s.reserved), 1)
}

// Need says how much may be evicted to make room.
type Need int

const (
	// Patient leaves alone what is pinned or open.
	Patient Need = iota
	// Urgent also takes the unpinned segments that open files have been read past, so that a file
	// which is larger than the store passes through in the place of its own blocks.
	Urgent
	// Desperate takes anything.
	Desperate
)

// makeRoom evicts until so many more bytes fit.
func (s *Store) makeRoom(bytes int64, need Need) bool {
	limit := s.limit()
	evict := func(may func(*segment) bool, ranks ...api.Rank) {
		for _, rank := range ranks {
			head := &s.queues[rank]
			for seg := head.next; seg != head && s.used+bytes > limit; {
				next := seg.next
				if seg.writers == 0 && may(seg) {
					s.drop(seg)
				}
				seg = next
			}
		}
	}
	unused := func(seg *segment) bool { return seg.file.handles == 0 || need >= Urgent && seg.served }
	unpinned := []api.Rank{api.Rank_RANK_SCANNED_ONCE, api.Rank_RANK_HELD_ELSEWHERE, api.Rank_RANK_ORDINARY, api.Rank_RANK_WANTED, api.Rank_RANK_NEEDED_SOON}
	evict(unused, unpinned...)
	if need == Desperate {
		evict(func(*segment) bool { return true }, append(unpinned, api.Rank_RANK_PINNED)...)
	}
	return s.used+bytes <= limit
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
	s.makeRoom(0, Desperate)
	s.mu.Unlock()
	s.emptyTrash()
	return fmt.Errorf("%w: %w", ErrNoRoom, err)
}

// Reserve evicts blocks to make room for bytes that something else keeps on the same disk.
func (s *Store) Reserve(bytes int64) error {
	s.mu.Lock()
	fits := bytes <= s.limit() && s.makeRoom(bytes, Desperate)
	if fits {
		s.used, s.reserved = s.used+bytes, s.reserved+bytes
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
	s.used, s.reserved = s.used-bytes, s.reserved-bytes
}
