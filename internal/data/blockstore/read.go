package blockstore

import (
	"errors"
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
)

// Read fills buf with the checked records of as many blocks of [first, end) as are held,
// lie together and fit; buf must fit one. It returns them and their number, which is 0 if first
// is not held. A block that fails its check is no longer held.
func (h *Handle) Read(first, end int64, buf []byte) (records []byte, blocks int64, err error) {
	s, f := h.store, h.file
	s.mu.Lock()
	seg := f.segments[first/s.segmentBlocks]
	if f.replaced {
		s.mu.Unlock()
		return nil, 0, ErrReplaced
	}
	var place, count int64
	if seg != nil {
		place, count = seg.place(first)
	}
	if count == 0 {
		records, blocks = s.passthrough.read(f, first, end, buf)
		known := f.File
		s.mu.Unlock()
		if blocks > 0 {
			h.deriveKey(known)
		}
		return records, blocks, nil
	}
	count = min(count, end-first, int64(len(buf))/stride(f.Size))
	offset, known, writes := place*stride(f.Size), f.File, seg.writes
	seg.served = seg.served || first+count == seg.end()
	s.enqueue(seg)
	s.mu.Unlock()

	if err := h.openSegment(seg); errors.Is(err, unix.ENOENT) {
		s.discard(seg)
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, fmt.Errorf("open segment %s: %w", seg.name(), err)
	}
	n, err := unix.Pread(h.fd, buf[:(count-1)*stride(f.Size)+recordLen(f.Size, first+count-1)], offset)
	if err != nil {
		// A sector that cannot be read may not take a write either, so start a new file.
		s.log.Warn("dropping a segment that cannot be read", "segment", seg.name(), "error", err)
		h.refused++
		s.discard(seg)
		return nil, 0, nil
	}
	h.deriveKey(known)
	var good int64
	for ; blocks < count; blocks++ {
		end := good + recordLen(f.Size, first+blocks)
		if end > int64(n) || !h.key.Intact(buf[good:end], first+blocks) {
			h.garbled++
			s.dropBlock(seg, first+blocks, writes)
			h.closeSegment() // the name may lead to another file by the next read
			break
		}
		good, h.refused, h.garbled = end, 0, 0
	}
	return buf[:good], blocks, nil
}

// Failures returns how many reads since the last good one the disk has refused, and how many it has answered with wrong bytes.
func (h *Handle) Failures() (refused, garbled int) { return h.refused, h.garbled }

func (h *Handle) deriveKey(known content.File) {
	if h.key == (sealed.Key{}) {
		h.key = sealed.FileKey(h.store.secret, known)
	}
}

// Key opens the records that Read has returned.
func (h *Handle) Key() sealed.Key { return h.key }

func (h *Handle) openSegment(seg *segment) error {
	if h.open == seg {
		return nil
	}
	h.closeSegment()
	fd, err := unix.Open(filepath.Join(h.store.segmentDir, seg.name()), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		h.open, h.fd = seg, fd
	}
	return err
}

func (h *Handle) closeSegment() {
	if h.open != nil {
		_ = unix.Close(h.fd) // nothing was written
		h.open = nil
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
	s.setLayout(seg, seg.layout.mark(block-seg.first(), false))
	s.damaged++
	s.index.note(seg)
	s.loseSelections(seg.file)
	s.markDirty(seg.file)
}
