package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
)

// mostOpen bounds the segments that stay open while they are not in use. A crowd's readers and runs spend their time waiting, and would hold a file each.
const mostOpen = 64

// Read fills buf with the checked records of as many blocks of [first, end) as are held,
// lie together and fit. There are none if first is not held. A block that fails its check is no longer held.
func (h *Handle) Read(first, end int64, buf *sealed.Buffer) (sealed.Records, error) {
	s, f, none := h.store, h.file, sealed.Records{First: first, End: first}
	end = min(end, first-first%content.WideBlocks+content.BatchBlocks)
	s.mu.Lock()
	seg := f.segments[first/s.segmentBlocks]
	if f.replaced {
		s.mu.Unlock()
		return none, ErrReplaced
	}
	var place, count int64
	if seg != nil {
		place, count = seg.place(first)
	}
	if count == 0 {
		defer s.mu.Unlock()
		return s.passthrough.read(f, first, end, buf), nil
	}
	count = min(count, end-first)
	from, to := seg.span(first, count, place)
	known, writes, wide := f.File, seg.writes, place < int64(seg.wide)
	seg.served = seg.served || first+count == seg.end()
	s.enqueue(seg)
	s.mu.Unlock()

	var n int
	err := h.openSegment(seg)
	if err == nil {
		n, err = unix.Pread(h.fd, buf[:to-from], from)
	}
	if s.opened.Load() > mostOpen {
		h.closeSegment()
	}
	switch {
	case errors.Is(err, unix.ENOENT):
		s.discard(seg)
		return none, nil
	case errors.Is(err, unix.EMFILE), errors.Is(err, unix.ENFILE), errors.Is(err, unix.ENOMEM), errors.Is(err, unix.EINTR): // no fault of the disk's
		return none, fmt.Errorf("read segment %s: %w", seg.name(), err)
	case err != nil:
		// A sector that cannot be read may not take a write either, so start a new file.
		s.log.Warn("dropping a segment that cannot be read", "segment", seg.name(), "error", err)
		h.refused++
		s.discard(seg)
		return none, nil
	}
	if h.stored.File.Hash.IsZero() {
		h.stored = sealed.Stored{File: known, Secret: s.secret}
	}
	intact := h.stored.Intact
	if wide {
		intact = h.stored.IntactWide
	}
	good := intact(first, first+count, buf[:n])
	if good.End > first {
		h.refused, h.garbled = 0, 0
	}
	if good.End < first+count {
		h.garbled++
		s.dropBlock(seg, good.End, writes)
		h.closeSegment() // the name may lead to another file by the next read
	}
	return good, nil
}

// Preload asks the kernel for the held blocks of [first, end) that are in first's segment, in the order in which they lie.
// It returns where it stopped, and a function that waits for them. Whatever goes wrong is left for Read to find.
func (h *Handle) Preload(first, end int64) (until int64, wait func()) {
	s := h.store
	var spans [][2]int64
	s.mu.Lock()
	seg := h.file.segments[first/s.segmentBlocks]
	if until = first; seg != nil {
		until, _ = seg.lacks(first, min(end, seg.end()))
	}
	for at := first; at < until; {
		place, count := seg.place(at)
		from, to := seg.span(at, min(count, until-at), place)
		spans, at = append(spans, [2]int64{from, to}), at+count
	}
	s.mu.Unlock()
	if len(spans) == 0 || h.openSegment(seg) != nil {
		return until, func() {}
	}
	slices.SortFunc(spans, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
	const piece = 128 << 10 // the kernel cuts a wish to the disk's largest request or its read-ahead, which may be this small
	for _, span := range spans {
		for at := span[0]; at < span[1]; at += piece {
			_ = unix.Fadvise(h.fd, at, min(piece, span[1]-at), unix.FADV_WILLNEED)
		}
	}
	return until, func() { _, _ = unix.Pread(h.fd, make([]byte, 1), spans[len(spans)-1][1]-1) }
}

// Failures returns how many reads since the last good one the disk has refused, and how many it has answered with wrong bytes.
func (h *Handle) Failures() (refused, garbled int) { return h.refused, h.garbled }

func (h *Handle) openSegment(seg *segment) error {
	if h.open == seg {
		return nil
	}
	h.closeSegment()
	fd, err := unix.Open(filepath.Join(h.store.segmentDir, seg.name()), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		h.open, h.fd = seg, fd
		h.store.opened.Add(1)
	}
	return err
}

func (h *Handle) closeSegment() {
	if h.open != nil {
		_ = unix.Close(h.fd) // nothing was written
		h.open = nil
		h.store.opened.Add(-1)
	}
}

// Discard drops the segment of a block that is not held, so that the block gets another place on disk.
func (h *Handle) Discard(block int64) {
	s := h.store
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg := h.file.segments[block/s.segmentBlocks]; seg != nil && seg.writers == 0 && !seg.holds(block) {
		s.drop(seg)
	}
}

func (s *Store) discard(seg *segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !seg.dropped {
		s.damaged += int64(seg.held)
		s.drop(seg)
	}
}

// dropBlock forgets a block that failed its check, unless the segment has been written
// since the read began: another reader may have found the damage and had it mended.
func (s *Store) dropBlock(seg *segment, block int64, writes uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg.dropped || seg.writes != writes || !seg.holds(block) {
		return
	}
	s.setLayout(seg, seg.without(block))
	s.damaged++
	s.index.note(seg)
	s.loseSelections(seg.file)
	s.markDirty(seg.file)
}
