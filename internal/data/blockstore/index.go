package blockstore

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"sync"
	"time"

	"example.org/tess/internal/data/content"
)

// The index is a log of entries, each giving the layout of one segment:
//
//	version (2 bytes), blocks in a segment (2), half the body's length (2), first block (4), file (8), size (8),
//	nonce (8), hash (32), the body, CRC-32 (4)
//
// The body is the number of wide places (4), and the extents (4 each).
// An entry without one drops the segment. Every entry stands alone, so damage loses only
// the entries that it touches. A store that closes with nothing on disk but what it lists ends the log by dropping a segment of file 0.
const (
	indexVersion = 0x7e03
	entryHeader  = 66
	minLogBytes  = 64 << 10
)

func entryLen(extents int) int { return entryHeader + 4*extents + 4 }

type index struct {
	store *Store
	path  string
	wake  chan struct{}
	// pending holds entries not yet written. It is guarded by Store.mu.
	pending []byte
	// listsAll says that the log was whole when it was loaded, and ended as a closed store's does.
	listsAll bool
	// reopening lasts until the log has been written anew, and so no longer says that, or until that has failed.
	reopening sync.WaitGroup

	out       *os.File
	length    int64
	rewriteAt int64
}

// note logs seg's layout, or that it was dropped. Store.mu must be held.
func (x *index) note(seg *segment) {
	x.pending = x.appendEntry(x.pending, seg)
	signal(x.wake)
}

func (x *index) appendEntry(b []byte, seg *segment) []byte {
	le, start := binary.LittleEndian, len(b)
	b = le.AppendUint16(b, indexVersion)
	b = le.AppendUint16(b, uint16(x.store.segmentBlocks))
	b = le.AppendUint16(b, 0)
	b = le.AppendUint32(b, seg.start)
	b = le.AppendUint64(b, seg.file.id)
	b = le.AppendUint64(b, uint64(seg.file.Size))
	b = le.AppendUint64(b, seg.nonce)
	b = append(b, seg.file.Hash[:]...)
	if !seg.dropped && len(seg.layout) > 0 {
		b = le.AppendUint32(b, uint32(seg.wide))
		for _, e := range seg.layout {
			b = le.AppendUint32(b, uint32(e))
		}
		le.PutUint16(b[start+4:], uint16((len(b)-start-entryHeader)/2))
	}
	return le.AppendUint32(b, crc32.ChecksumIEEE(b[start:]))
}

func (x *index) load() error {
	in, err := os.Open(x.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("load the cache's index: %w", err)
	}
	defer in.Close()
	le, r := binary.LittleEndian, bufio.NewReaderSize(in, 1<<20)
	var skipped int64
	for {
		b, _ := r.Peek(entryLen(2 * maxSegmentBlocks)) // an error ends the log as its end does
		if len(b) < entryLen(0) {
			break
		}
		n := entryLen(0) + 2*int(le.Uint16(b[4:]))
		if version := le.Uint16(b); version != indexVersion && version != wideVersion && version != slotsVersion && version != selectionsVersion || n > len(b) || le.Uint32(b[n-4:]) != crc32.ChecksumIEEE(b[:n-4]) || !x.apply(b[:n-4]) {
			n = 1
			skipped++
		}
		x.listsAll = skipped == 0 && n == entryLen(0) && le.Uint64(b[10:]) == 0
		_, _ = r.Discard(n) // they are in the buffer
	}
	if skipped > 0 {
		x.store.log.Warn("part of the index is damaged, or of another version or cache size; its blocks will be fetched again", "bytes", skipped)
	}
	return nil
}

// apply replays an entry, and reports whether it could be used.
func (x *index) apply(b []byte) bool {
	s, le := x.store, binary.LittleEndian
	segmentBlocks, first := int64(le.Uint16(b[2:])), int64(le.Uint32(b[6:]))
	id, nonce, body := le.Uint64(b[10:]), le.Uint64(b[26:]), b[entryHeader:]
	if id == 0 && len(body) == 0 { // the end of a closed store's log
		return true
	}
	if le.Uint16(b) == selectionsVersion {
		s.applySelections(id, nonce, body)
		return true
	}
	version := le.Uint16(b)
	if version != indexVersion {
		segmentBlocks, first = segmentBlocks*content.WideBlocks, first*content.WideBlocks
	}
	// A store that has been resized keeps the segments that it began with, while they are small enough.
	if len(s.files) == 0 && segmentBlocks > 0 && segmentBlocks <= min(2*s.segmentBlocks, maxSegmentBlocks) {
		s.segmentBlocks = segmentBlocks
	}
	if segmentBlocks != s.segmentBlocks {
		return false
	}
	seg := s.segmentAt(id, uint64(first))
	if seg != nil && (seg.nonce == nonce) == (len(body) == 0) {
		s.forget(seg) // dropped, or succeeded by another
		seg = nil
	}
	if len(body) == 0 {
		return true
	}
	known := content.File{Size: int64(le.Uint64(b[18:])), Hash: content.Hash(b[34:])}
	start := first / segmentBlocks * segmentBlocks
	blocks := min(segmentBlocks, content.Blocks(known.Size)-start)
	var l layout
	var wide int64
	if version != indexVersion {
		if seg != nil {
			l = seg.layout
		}
		l, wide = wideLayout(version, l, blocks, first-start, body)
	} else {
		wide, l = int64(le.Uint32(body)), make(layout, len(body)/4-1)
		for i := range l {
			l[i] = extent(le.Uint32(body[4+4*i:]))
		}
	}
	if l == nil || !l.fits(blocks) {
		return false
	}
	f := s.fileFor(id, known)
	if seg == nil || seg.dropped {
		seg = s.newSegment(f, start, nonce)
		seg.unseen = true
	}
	seg.wide = int16(wide)
	s.setLayout(seg, l)
	return true
}

// run writes entries as they come. A failure loses only hints, and the next rewrite restores them.
func (x *index) run() {
	reopened := sync.OnceFunc(x.reopening.Done)
	for stopping := false; ; {
		var retry <-chan time.Time
		if err := x.flush(); err != nil {
			x.store.log.Warn("cannot write the cache's index", "error", err)
			x.rewriteAt, retry = 0, time.After(time.Second)
		}
		reopened()
		x.store.emptyTrash()
		if stopping {
			if retry == nil && x.store.swept.Load() {
				_, _ = x.out.Write(x.appendEntry(nil, &segment{file: &file{}})) // without it, the next start only waits for its sweep
			}
			_ = x.out.Close() // nil if it was never written
			return
		}
		wake := x.wake
		if retry != nil {
			wake = nil
		}
		select {
		case <-wake:
		case <-retry:
		case <-x.store.stop:
			stopping = true
		}
	}
}

func (x *index) takePending() []byte {
	x.store.mu.Lock()
	defer x.store.mu.Unlock()
	pending := x.pending
	x.pending = nil
	return pending
}

func (x *index) flush() error {
	pending := x.takePending()
	if x.length+int64(len(pending)) >= x.rewriteAt {
		if err := x.rewrite(); err != nil {
			return err
		}
		pending = x.takePending() // replaying what changed meanwhile brings every segment up to date
	}
	n, err := x.out.Write(pending)
	x.length += int64(n)
	return err
}

// rewrite replaces the log by one entry a segment.
func (x *index) rewrite() error {
	out, err := os.OpenFile(x.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	var buf bytes.Buffer
	var length int64
	write := func() {
		length += int64(buf.Len())
		if err == nil {
			_, err = out.Write(buf.Bytes())
		}
		buf.Reset()
	}
	x.store.eachFile(func(f *file) {
		for _, seg := range f.segments {
			if seg != nil {
				buf.Write(x.appendEntry(buf.AvailableBuffer(), seg))
			}
		}
		if f.sparse != nil {
			buf.Write(appendSelections(buf.AvailableBuffer(), f))
		}
	}, write)
	write()
	if err == nil {
		err = out.Sync() // or a power cut could swap the whole index for an empty file
	}
	if err == nil {
		err = os.Rename(out.Name(), x.path)
	}
	if err != nil {
		return errors.Join(err, out.Close(), os.Remove(out.Name()))
	}
	_ = x.out.Close() // nil the first time
	x.out, x.length, x.rewriteAt = out, length, 2*length+minLogBytes
	return nil
}
