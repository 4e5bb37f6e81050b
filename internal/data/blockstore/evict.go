package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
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
			s.requeue(id, false)
		}
	}
	for _, r := range ranks {
		pinned := r.GetRank() == api.Rank_RANK_PINNED
		reprieve := pinned || needed(r.GetRank()) && !needed(s.ranks[r.GetFile()])
		if !pinned && s.ranks[r.GetFile()] == api.Rank_RANK_PINNED {
			delete(s.retained, r.GetFile())
		}
		if rank := r.GetRank(); rank <= api.Rank_RANK_UNSPECIFIED || int(rank) >= len(s.queues) || rank == api.Rank_RANK_ORDINARY {
			delete(s.ranks, r.GetFile())
		} else {
			s.ranks[r.GetFile()] = rank
		}
		s.requeue(r.GetFile(), reprieve)
	}
}

// needed reports whether a rank is of files that jobs wait for, or read.
func needed(rank api.Rank) bool { return rank > api.Rank_RANK_ORDINARY }

// Unpin gives the files whose pins have outlasted a reset their present ranks.
func (s *Store) Unpin() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range s.heldOver {
		delete(s.heldOver, id)
		s.requeue(id, false)
	}
}

// Pinned lists the files that are pinned, stored or not.
func (s *Store) Pinned() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	files := slices.Collect(maps.Keys(s.heldOver))
	for id, rank := range s.ranks {
		if rank == api.Rank_RANK_PINNED {
			files = append(files, id)
		}
	}
	return files
}

// requeue moves a file to its rank. Not every rank reprieves: the leader answers an eviction with a lower one, which may come first.
func (s *Store) requeue(id uint64, reprieve bool) {
	if f := s.files[id]; f != nil {
		for _, seg := range f.segments {
			if seg != nil && (seg.evictionState == kept || reprieve) {
				s.enqueue(seg)
			}
		}
	}
}

// heldOverRank is the queue of the files that only an earlier leader has pinned.
const heldOverRank = api.Rank_RANK_UNSPECIFIED

// enqueue makes seg the most recently used of its rank, and so reprieves it if it was condemned.
func (s *Store) enqueue(seg *segment) {
	rank, ok := s.ranks[seg.file.id]
	if _, held := s.heldOver[seg.file.id]; held && rank != api.Rank_RANK_PINNED {
		rank = heldOverRank
	} else if !ok {
		rank = api.Rank_RANK_ORDINARY
	}
	if seg.evictionState != kept {
		s.uncondemn(seg)
		s.retell(seg.file)
	}
	seg.moveTo(&s.queues[rank])
}

// moveTo puts g at the end of the list that head heads.
func (g *segment) moveTo(head *segment) {
	g.unlink()
	g.prev, g.next = head.prev, head
	head.prev.next, head.prev = g, g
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
func payload(space int64) int64 { return space - space/24 }

// spaceFor is the inverse of payload.
func spaceFor(bytes int64) int64 { return bytes + bytes/23 }

// Room is how many bytes of files fit in a store of the given capacity, beside so many that are reserved.
func Room(capacity, reserved int64) int64 { return payload(usable(capacity) - reserved) }

// Room is how many bytes of files s can hold now.
func (s *Store) Room() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(payload(s.limit()-s.reserved-s.withheld()), 1)
}

// Need says how much may be evicted to make room.
type Need int

const (
	// Modest leaves alone what Patient does, and what is needed soon.
	Modest Need = iota
	// Patient leaves alone what is pinned or open.
	Patient
	// Early is for a reader's blocks before it needs them. It also takes the unpinned segments that open files have been
	// read past, so that a file which is larger than the store passes through in the place of its own blocks.
	Early
	// Urgent also takes, if nothing else will do, those that the reader has yet to come to, and those of files whose readers all wait for room.
	Urgent
	// Passing evicts nothing. Its blocks are held in memory, for as long as it has room for them.
	Passing
	// Overdue takes what Urgent does, without the leave of a leader that has long been silent.
	Overdue
	// saving is for Reserve. It asks for anything that the leader has not just retained, since a pin may be out of date.
	saving
	// forced takes anything, without asking.
	forced
)

// makeRoom evicts, or asks to, until so many more bytes fit.
func (s *Store) makeRoom(bytes int64, need Need) error {
	limit := s.limit() - bytes
	if need < saving {
		limit -= max(s.awaited, s.withheld())
		s.chooseVictims(limit-s.crowdNeeds(need), need)
	} else {
		s.chooseVictims(limit-s.awaited, need)
	}
	if !s.mustAsk(need) {
		s.evictUnasked(limit)
	}
	switch {
	case s.used <= limit:
		return nil
	case s.used-s.leaving <= limit:
		return ErrEvicting
	}
	return ErrNoRoom
}

// crowdNeeds is the room that is asked for at once on behalf of the other readers that wait for some, since each answer of the leader takes a while.
func (s *Store) crowdNeeds(need Need) int64 {
	if need != Urgent {
		return 0
	}
	return min(max(s.yielding-1, 0)*content.WideSize, s.capacity/8)
}

// A placing is the run that room is being made for. Evicting its own file's oldest segments would take
// just those that the next reader needs first, so that a file a little too large would cost all its bytes each time.
type placing struct {
	file       *file
	first, end int64 // its reader has yet to read these
	inMemory   bool  // unused memory could take the run
}

func (p placing) spares(seg *segment) bool {
	return seg.file == p.file && (p.inMemory || p.first < seg.first() && seg.first() < p.end)
}

// evictionOrder begins with so many ranks that are no pins.
const unpinnedRanks = 5

func evictionOrder() [7]api.Rank {
	return [...]api.Rank{
		api.Rank_RANK_SCANNED_ONCE, api.Rank_RANK_HELD_ELSEWHERE, api.Rank_RANK_ORDINARY,
		api.Rank_RANK_WANTED, api.Rank_RANK_NEEDED_SOON, heldOverRank, api.Rank_RANK_PINNED,
	}
}

// chooseVictims condemns segments until the rest fit in limit.
func (s *Store) chooseVictims(limit int64, need Need) {
	ranks := evictionOrder()
	unwanted, unpinned := ranks[:3], ranks[:unpinnedRanks]
	free := func(seg *segment) bool { return s.retained[seg.file.id].IsZero() }
	unused := func(seg *segment) bool {
		f := seg.file
		return (f.handles == 0 || need >= Early && seg.served || need >= Urgent && f.handles == f.yielding) && free(seg)
	}
	spared := false
	idle := func(seg *segment) bool {
		spared = spared || unused(seg) && s.placing.spares(seg)
		return unused(seg) && !s.placing.spares(seg)
	}
	take := func(ranks []api.Rank, may func(*segment) bool) {
		var victims []*file
		defer func() { s.condemnRest(victims) }()
		for seg := range s.candidates(ranks) {
			if s.used-s.leaving <= limit {
				return
			} else if may(seg) {
				s.condemn(seg)
				victims = append(victims, seg.file)
			}
		}
	}
	if need == Modest {
		unpinned = ranks[:4]
	}
	for i := range unpinned {
		if take(unpinned[i:i+1], idle); spared && (need == Early || s.placing.inMemory) {
			break // no file of a higher rank pays for what is spared
		} else if spared {
			take(unpinned[i:i+1], unused)
		}
	}
	if need >= saving {
		take(ranks[:], free)
	}
	if need == forced {
		take(ranks[:], func(*segment) bool { return true })
	}
	// The headroom comes only from what no job waits for, so the planner need not count it.
	for seg := range s.candidates(unwanted) {
		if s.used-s.leaving-seg.size() < limit-max(s.headroom, s.expected) {
			return
		} else if idle(seg) {
			s.condemn(seg)
		}
	}
}

// candidates yields the segments of some ranks that are not being written, in the order of eviction.
func (s *Store) candidates(ranks []api.Rank) iter.Seq[*segment] {
	return func(yield func(*segment) bool) {
		for _, rank := range ranks {
			for seg := range s.queues[rank].list {
				if seg.writers == 0 && !yield(seg) {
					return
				}
			}
		}
	}
}

// list yields the segments of the list that g heads. Each may be moved or dropped in its turn.
func (g *segment) list(yield func(*segment) bool) {
	for seg := g.next; seg != g; {
		next := seg.next
		if !yield(seg) {
			return
		}
		seg = next
	}
}

func (s *Store) drop(seg *segment) {
	s.forget(seg)
	s.trash = append(s.trash, seg.name())
	s.index.note(seg)
	s.loseSelections(seg.file)
	s.markDirty(seg.file)
}

func (s *Store) forget(seg *segment) {
	f := seg.file
	seg.dropped = true
	seg.unlink()
	s.uncondemn(seg)
	s.used -= seg.size()
	f.segments[seg.first()/s.segmentBlocks] = nil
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
	_ = s.makeRoom(0, Urgent) // what may not go yet goes later
	s.mu.Unlock()
	s.emptyTrash()
	return fmt.Errorf("%w: %w", ErrNoRoom, err)
}
