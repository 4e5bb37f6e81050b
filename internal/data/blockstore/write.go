package blockstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
)

// Writer stores one run of blocks. Its segment is not evicted until it is closed.
type Writer struct {
	store    *Store
	file     *file
	seg      *segment // nil if the run passes through memory
	count    int64    // of a run that does, what has yet to come
	from, to int64    // the range of the segment's file that holds the run
	prepared bool
	out      *os.File // nil until its first write, if over mostOpen segments are open
	known    content.File
	buf      *sealed.Buffer // nil if nothing waits for Flush
	records  sealed.Records // what does
}

// mostAhead is the most that is given places at once, if the room is free.
const mostAhead = 32 << 20

// Intend says that all blocks from the next run up to end will be wanted.
func (h *Handle) Intend(end int64) { h.intended = end }

// Place finds room for a run that Missing returned, without touching the disk. No other
// Writer may cover the same blocks.
func (h *Handle) Place(first, count int64, need Need) (*Writer, error) {
	s, f := h.store, h.file
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.replaced {
		return nil, ErrReplaced
	}
	if need == Passing {
		return s.placeInMemory(f, count)
	}
	seg := f.segments[first/s.segmentBlocks]
	if seg == nil {
		seg = s.newSegment(f, first/s.segmentBlocks*s.segmentBlocks, rand.Uint64())
	} else if h.yields && seg.evictionState != kept {
		return nil, ErrEvicting
	}
	s.enqueue(seg) // a reprieve, before its size changes
	seg.writers++
	seg.served = false
	seg.unseen = false // Prepare makes its file if it is missing, perhaps behind the sweep
	w := &Writer{store: s, file: f, seg: seg, from: int64(seg.length)}
	grown, end := seg.padded(), first+count-seg.first()
	// Runs are short, and several readers' alternate. Blocks that got their places one run at a time would cost a hard disk a seek for each.
	ahead := min(h.intended, seg.end(), first+min(s.capacity/256, mostAhead)/content.BlockSize) - first
	if place, _ := seg.place(first); place < 0 && ahead > count && s.used+2*ahead*content.BlockSize <= s.limit()-max(s.awaited, s.withheld()) {
		end += ahead - count
	}
	placed := grown.set(first-seg.first(), end, func(e extent) bool { return !e.void() })
	for at := first - seg.first(); at < end; {
		if next := placed.next(at, end, true); next > at {
			grown = grown.add(newExtent(at, next-at, 0))
		}
		i, place := grown.find(at)
		n := min(end, grown[i].end()) - at
		from, to := seg.span(seg.first()+at, n, place)
		w.from, w.to, at = min(w.from, from), max(w.to, to), at+n
	}
	inMemory := need >= Early && s.passthrough.unused() >= count
	s.placing = placing{f, first, h.intended, inMemory}
	defer func() { s.placing = placing{} }()
	if err := s.makeRoom(seg.charge(max(w.to, int64(seg.length)))-seg.size(), need); err != nil {
		if w.release(); inMemory && !errors.Is(err, ErrEvicting) && slices.ContainsFunc(f.segments, func(seg *segment) bool { return seg != nil && seg.served }) {
			return s.placeInMemory(f, count)
		}
		return nil, err
	}
	s.setLayout(seg, grown)
	return w, nil
}

func (s *Store) placeInMemory(f *file, count int64) (*Writer, error) {
	if !s.admit(count) {
		return nil, ErrNoRoom
	}
	f.passing++
	return &Writer{store: s, file: f, count: count}, nil
}

func (s *Store) newSegment(f *file, first int64, nonce uint64) *segment {
	seg := &segment{file: f, start: uint32(first), nonce: nonce, blocks: int16(min(s.segmentBlocks, content.Blocks(f.Size)-first))}
	f.segments[first/s.segmentBlocks] = seg
	f.stored++
	s.used += seg.charge(0)
	s.enqueue(seg)
	return seg
}

// setLayout changes a segment's layout and everything that is derived from it.
func (s *Store) setLayout(seg *segment, l layout) {
	seg.layout, seg.placed, seg.held = l, 0, 0
	for _, e := range l {
		seg.placed += int16(e.count())
		if e.held() {
			seg.held += int16(e.count())
		}
	}
	if len(l) > 0 {
		_, length := seg.span(seg.first()+l[len(l)-1].end()-1, 1, int64(seg.placed-1))
		grown := seg.charge(length) - seg.size()
		s.used += grown
		s.unbook(seg.file, grown)
		seg.length = int32(length)
	}
}

// Prepare claims the run's space on disk. Call it before fetching, so that a full disk costs no traffic.
func (w *Writer) Prepare() error {
	s := w.store
	s.emptyTrash()
	if w.seg == nil {
		return nil
	}
	if !s.index.listsAll { // files that the index has lost may take up the room
		s.sweeping.Wait()
	} else {
		s.index.reopening.Wait()
	}
	err := w.open()
	if err == nil {
		w.prepared, err = true, s.allocate(w.out, w.from, w.to-w.from)
	}
	if s.opened.Load() > mostOpen {
		w.closeSegment()
	}
	return s.checkFull(err)
}

func (w *Writer) open() (err error) {
	if w.out != nil {
		return nil
	}
	if w.out, err = os.OpenFile(filepath.Join(w.store.segmentDir, w.seg.name()), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		w.store.opened.Add(1)
	}
	return err
}

func (w *Writer) closeSegment() {
	if w.out != nil {
		_ = w.out.Close() // a write that was lost will fail its check
		w.out = nil
		w.store.opened.Add(-1)
	}
}

func allocate(f *os.File, offset, length int64) error {
	err := unix.Fallocate(int(f.Fd()), 0, offset, length)
	if errors.Is(err, unix.EOPNOTSUPP) { // ZFS and NFS: a full disk then shows in Put
		return nil
	}
	return os.NewSyscallError("fallocate", err)
}

// Put takes the run's next block, which has been verified against file. Flush must follow within content.BatchBlocks blocks.
func (w *Writer) Put(file content.File, b content.Block) error {
	if file != w.known {
		s := w.store
		s.mu.Lock()
		if w.file.Hash.IsZero() {
			w.file.Hash = file.Hash
		}
		known := w.file.Hash
		s.mu.Unlock()
		if known != file.Hash {
			return fmt.Errorf("got hash %s for a file known as %s: %w", file.Hash, known, content.ErrCorrupt)
		}
		w.known = file
	}
	if w.buf == nil {
		w.buf = w.store.buffers.Get().(*sealed.Buffer)
		w.records = sealed.Records{First: b.Index, Bytes: w.buf[:0]}
	}
	w.records.Add(file, b)
	return nil
}

// Flush stores the blocks that have been put. Readers see them at once.
func (w *Writer) Flush() error {
	if w.buf == nil {
		return nil
	}
	defer w.store.buffers.Put(w.buf)
	w.buf = nil
	return w.Write(w.records)
}

// write stores as many of r as lie together, and takes them off it.
func (w *Writer) write(r *sealed.Records) error {
	s, seg := w.store, w.seg
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg == nil {
		length := sealed.RecordLen(w.file.Size, r.First)
		s.passthrough.add(w.file, r.First, r.Bytes[:length])
		w.count, r.First, r.Bytes = w.count-1, r.First+1, r.Bytes[length:]
		return nil
	}
	i, place := seg.layout.find(r.First - seg.first())
	count := min(r.End, seg.first()+seg.layout[i].end()) - r.First
	from, to := seg.span(r.First, count, place)
	s.mu.Unlock()
	err := w.open()
	if err == nil {
		_, err = w.out.WriteAt(r.Bytes[:to-from], from)
	}
	err = s.checkFull(err)
	s.mu.Lock()
	if err != nil {
		return err
	} else if seg.dropped {
		return ErrReplaced
	}
	s.setLayout(seg, seg.layout.mark(r.First-seg.first(), count, heldFlag))
	seg.writes++
	r.First, r.Bytes = r.First+count, r.Bytes[to-from:]
	return nil
}

// Passing reports whether the run goes to memory.
func (w *Writer) Passing() bool { return w.seg == nil }

// Close ends the run, whether or not all its blocks came.
func (w *Writer) Close() {
	w.closeSegment()
	w.store.mu.Lock()
	defer w.store.mu.Unlock()
	w.release()
}

func (w *Writer) release() {
	s, seg := w.store, w.seg
	if seg == nil {
		s.passthrough.coming -= w.count
		w.file.passing--
		s.forgetIfEmpty(w.file)
		return
	}
	seg.writers--
	switch {
	case seg.dropped:
		s.trash = append(s.trash, seg.name()) // Prepare may have made the file again
	case seg.held == 0 && seg.writers == 0:
		s.drop(seg)
	case w.prepared:
		seg.layout = slices.Clone(seg.layout) // without the room that it grew into
		s.index.note(seg)
		s.markDirty(seg.file)
	}
}
