// Package blockstore keeps verified blocks on one disk, within a size limit.
//
// A file is cut into segments of up to 64 MiB. A segment is one file on disk and the
// unit of eviction. Its blocks lie in the order in which they were asked for, so a file of
// which a tenth was read takes a tenth of the room.
//
// No block is ever synced. Each is stored as a record, whose checksum also covers
// its file and its own number, and is checked on every read; so whatever a crash or a
// bad disk leaves behind costs a fetch, never a wrong byte. The index is only a hint.
package blockstore

import (
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
)

// MinCapacity is the smallest size limit that a store can work within.
const MinCapacity = 4 << 20

const (
	maxSegmentBlocks = 64 << 20 / content.BlockSize
	minSegments      = 16 // so that eviction frees a small share of a small store
	diskPage         = 4096
)

// ErrNoRoom says that nothing more can be evicted for now.
var ErrNoRoom = errors.New("cache has no room")

// ErrEvicting is the ErrNoRoom that will end when the leader allows the evictions that have been asked for.
var ErrEvicting = fmt.Errorf("%w until the leader answers", ErrNoRoom)

// ErrReplaced ends the reads and writes of a file that turned out to have the wrong hash.
var ErrReplaced = errors.New("cached copy was replaced")

// Store is safe for concurrent use.
type Store struct {
	segmentDir    string
	segmentBlocks int64
	capacity      int64
	secret        []byte
	log           *slog.Logger
	// allocate claims disk space for a range of a file. Tests replace it to fill the disk.
	allocate func(f *os.File, offset, length int64) error

	buffers  sync.Pool // of sealed.Buffer
	index    *index
	changed  chan struct{}
	stop     chan struct{}
	running  sync.WaitGroup
	sweeping sync.WaitGroup
	swept    atomic.Bool
	opened   atomic.Int64 // segments, by Handles and Writers
	// emptying is held while evicted segments are removed, so that no write uses their room too soon.
	emptying sync.Mutex

	mu    sync.Mutex
	files map[uint64]*file
	ranks map[uint64]api.Rank
	// heldOver are the files that were pinned before a reset, and stay so until Unpin.
	heldOver map[uint64]struct{}
	// queues holds each rank's segments, least recently used first.
	queues [api.Rank_RANK_WANTED + 1]segment
	// used bounds the bytes on disk: every segment's charge, and what Reserve granted.
	used int64
	// After the disk refused a write, used is kept under shrunk until shrunkUntil.
	shrunk      int64
	shrunkUntil time.Time
	trash       []string            // evicted and not yet removed
	dirty       map[uint64]struct{} // files whose blocks changed since the last Changes
	damaged     int64
	booked      int64                 // by its files
	yielding    int64                 // handles
	liesWhole   func(size int64) bool // nil if s has no siblings
	placing     placing
	passthrough passthrough
	reserving
	asking
}

// file is in Store.files while it has a segment, a Handle or anything in the passthrough.
type file struct {
	id uint64
	content.File
	segments []*segment // by number; nil where nothing is stored
	stored   int32      // segments that are not nil
	handles  int32
	yielding int32 // of those, the ones that wait for room
	// booked is the room that it has yet to take, on a disk that was chosen for it. It lasts while the file is open.
	booked   int64
	passing  int32   // its blocks in the passthrough, and the Writers that bring more
	told     uint64  // the parts that Changes last returned
	sparse   *sparse // nil unless it has been ordered by column
	replaced bool
}

// Open loads the store in dir, or makes an empty one. It reads the index and no segment.
func Open(dir string, capacity int64, log *slog.Logger) (*Store, error) {
	s, err := load(dir, capacity, log)
	if err != nil {
		return nil, err
	}
	s.openPassthrough()
	_ = s.makeRoom(0, forced) // the limit may have been lowered; nothing is being written, so all can go
	s.index.reopening.Add(1)
	s.running.Go(s.index.run)
	s.sweeping.Go(s.sweep)
	return s, nil
}

func load(dir string, capacity int64, log *slog.Logger) (*Store, error) {
	if capacity < MinCapacity {
		return nil, fmt.Errorf("a cache of %d bytes is too small: give it at least 4MiB", capacity)
	}
	s := &Store{
		segmentDir:    filepath.Join(dir, "segments"),
		segmentBlocks: min(int64(1)<<(bits.Len64(uint64(capacity/minSegments/content.BlockSize))-1), maxSegmentBlocks),
		capacity:      capacity,
		log:           log,
		allocate:      allocate,
		buffers:       sync.Pool{New: func() any { return new(sealed.Buffer) }},
		changed:       make(chan struct{}, 1),
		stop:          make(chan struct{}),
		files:         map[uint64]*file{},
		ranks:         map[uint64]api.Rank{},
		heldOver:      map[uint64]struct{}{},
		dirty:         map[uint64]struct{}{},
		asking:        asking{retained: map[uint64]time.Time{}, answered: make(chan struct{})},
	}
	s.condemned.prev, s.condemned.next = &s.condemned, &s.condemned
	for i := range s.queues {
		s.queues[i].prev, s.queues[i].next = &s.queues[i], &s.queues[i]
	}
	if err := os.MkdirAll(s.segmentDir, 0o700); err != nil {
		return nil, err
	}
	s.index = &index{store: s, path: filepath.Join(dir, "index"), wake: make(chan struct{}, 1)}
	var err error
	if s.secret, err = loadSecret(dir); err != nil {
		return nil, err
	}
	return s, s.index.load()
}

// Close writes what remains of the index. Every Handle must have been closed.
func (s *Store) Close() {
	s.passthrough.idle.Stop()
	close(s.stop)
	s.sweeping.Wait()
	s.running.Wait()
}

// Usage returns the bytes in use, and how many blocks have failed their check.
func (s *Store) Usage() (used, damaged int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used, s.damaged
}

// Handle gives access to one file, which is evicted last while it is open.
// It may be used by one goroutine at a time.
type Handle struct {
	store *Store
	file  *file
	// The segment read last stays open, which keeps the kernel's read-ahead going, unless over mostOpen are.
	open   *segment
	fd     int
	stored sealed.Stored // set by the first read
	// These count the reads since the last good one that the disk refused, or answered with wrong bytes.
	refused, garbled int
	intended         int64 // by Intend
	yields           bool
}

// File opens catalogue entry id, stored or not. want must come from the catalogue: a copy
// that disagrees with it is dropped.
func (s *Store) File(id uint64, want content.File) *Handle {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.fileFor(id, want)
	f.handles++
	return &Handle{store: s, file: f}
}

// Held opens entry id only if some of it is stored and agrees with want, and otherwise returns
// nil. Unlike File, it drops nothing, so want may be anybody's word.
func (s *Store) Held(id uint64, want content.File) *Handle {
	h := s.Stored(id)
	if h != nil && want.Admits(h.Content()) != nil {
		h.Close()
		return nil
	}
	return h
}

// Stored is Held for whatever is stored under id.
func (s *Store) Stored(id uint64) *Handle {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.files[id]
	if f == nil || f.stored == 0 {
		return nil
	}
	f.handles++
	return &Handle{store: s, file: f}
}

func (s *Store) fileFor(id uint64, want content.File) *file {
	f := s.files[id]
	var told uint64
	if f != nil && (f.Size != want.Size || !f.Hash.IsZero() && !want.Hash.IsZero() && f.Hash != want.Hash) {
		s.replace(f)
		told, f = f.told, nil
	}
	if f == nil {
		segments := (content.Blocks(want.Size) + s.segmentBlocks - 1) / s.segmentBlocks
		f = &file{id: id, File: want, segments: make([]*segment, segments), told: told}
		s.files[id] = f
	}
	if f.Hash.IsZero() {
		f.Hash = want.Hash
	}
	return f
}

func (s *Store) replace(f *file) {
	for _, seg := range f.segments {
		if seg != nil {
			s.drop(seg)
		}
	}
	f.replaced = true
}

func (s *Store) segmentAt(id, first uint64) *segment {
	if f, n := s.files[id], first/uint64(s.segmentBlocks); f != nil && n < uint64(len(f.segments)) {
		return f.segments[n]
	}
	return nil
}

// eachFile visits every file under the lock, and calls pause without it every so often.
// Files that come or go meanwhile may or may not be visited.
func (s *Store) eachFile(visit func(*file), pause func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	visited := 0
	for _, f := range s.files {
		visit(f)
		s.yield(&visited, f, pause)
	}
}

// yield counts the work of visiting f, which may be nil, and calls pause without the lock once that has come to about a millisecond.
func (s *Store) yield(work *int, f *file, pause func()) {
	*work += 4
	if f != nil {
		*work += len(f.segments)
	}
	if *work >= 2048 {
		*work = 0
		s.mu.Unlock()
		pause()
		s.mu.Lock()
	}
}

// Close releases the file.
func (h *Handle) Close() {
	h.closeSegment()
	h.Yield(false)
	s := h.store
	s.mu.Lock()
	defer s.mu.Unlock()
	if h.file.handles--; h.file.handles == 0 {
		s.unbook(h.file, h.file.booked)
	}
	s.forgetIfEmpty(h.file)
}

// Yield says whether h's reader waits for room. Meanwhile it keeps nothing from eviction, or a crowd's readers would all wait for each other.
func (h *Handle) Yield(yields bool) {
	if yields == h.yields {
		return
	}
	h.store.mu.Lock()
	defer h.store.mu.Unlock()
	change := int32(1)
	if h.yields = yields; !yields {
		change = -1
	}
	h.file.yielding += change
	h.store.yielding += int64(change)
}

func (s *Store) forgetIfEmpty(f *file) {
	if f.stored == 0 && f.handles == 0 && f.passing == 0 && !f.replaced {
		delete(s.files, f.id)
	}
}

// Content is the file's size and hash. The hash is known once any block is held.
func (h *Handle) Content() content.File {
	h.store.mu.Lock()
	defer h.store.mu.Unlock()
	return h.file.File
}

// Missing returns the first run of blocks in [from, end) that are not held, cut at the end
// of its segment. If all are held it returns (end, 0). The caller will count on the blocks that it passes, so they are reprieved.
func (h *Handle) Missing(from, end int64) (first, count int64) {
	s := h.store
	s.mu.Lock()
	defer s.mu.Unlock()
	for from < end {
		first, count = s.unstored(h.file, from, end)
		from, count = s.passthrough.lacks(h.file, first, first+count)
		if count > 0 {
			return from, count
		}
	}
	return end, 0
}

// Unstored is Missing for a caller that wants the blocks on disk: those that are only passing through do not count.
func (h *Handle) Unstored(from, end int64) (first, count int64) {
	h.store.mu.Lock()
	defer h.store.mu.Unlock()
	return h.store.unstored(h.file, from, end)
}

func (s *Store) unstored(f *file, from, end int64) (first, count int64) {
	for from < end {
		seg, segmentEnd := f.segments[from/s.segmentBlocks], min(s.segmentEnd(from), end)
		if seg == nil {
			return from, segmentEnd - from
		}
		first, count := seg.lacks(from, segmentEnd)
		if passes := first > from; passes && seg.evictionState != kept {
			s.enqueue(seg)
		}
		if count > 0 {
			return first, count
		}
		from = segmentEnd
	}
	return end, 0
}

// segmentEnd is the first block of the segment after block's.
func (s *Store) segmentEnd(block int64) int64 { return (block/s.segmentBlocks + 1) * s.segmentBlocks }
