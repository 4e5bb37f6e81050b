package blockstore

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

// sparse is what a store knows of a file that is staged by column. It keeps no ranges: blocks only come until one
// is lost, and that ends all the file's selections.
type sparse struct {
	selections []uint64 // of which every block is held, the latest last
	toldBytes  int64
	told       bool // Changes has returned the selections as they are
}

// A file's growth is told in so many steps.
const growthSteps = 512

// ByColumn has Changes tell how many of the file's bytes are held, and returns that.
func (h *Handle) ByColumn() (held int64) {
	h.store.mu.Lock()
	defer h.store.mu.Unlock()
	if h.file.sparse == nil {
		h.file.sparse = &sparse{}
	}
	blocks, _ := h.file.heldBlocks()
	return min(blocks*content.BlockSize, h.file.Size)
}

// Hold records that some selections are held, if all their runs of blocks are, each given by its first and its end. ByColumn must come first.
func (h *Handle) Hold(selections []uint64, runs iter.Seq2[int64, int64]) bool {
	s, f := h.store, h.file
	s.mu.Lock()
	defer s.mu.Unlock()
	for from, end := range runs {
		if _, count := s.unstored(f, from, end); count > 0 {
			return false
		}
	}
	earlier := slices.DeleteFunc(f.sparse.selections, func(id uint64) bool { return slices.Contains(selections, id) })
	all := slices.Concat(earlier, selections)
	s.setSelections(f, all[max(0, len(all)-api.MaxSelections):])
	return true
}

// loseSelections must follow the loss of any block.
func (s *Store) loseSelections(f *file) {
	if f.hasSelections() {
		s.setSelections(f, nil)
	}
}

func (f *file) hasSelections() bool { return f.sparse != nil && len(f.sparse.selections) > 0 }

func (s *Store) setSelections(f *file, selections []uint64) {
	f.sparse.selections, f.sparse.told = selections, false
	for _, seg := range f.segments {
		if seg != nil && seg.writers > 0 { // or the log would have the selections before their last blocks
			s.index.note(seg)
		}
	}
	s.index.pending = appendSelections(s.index.pending, f)
	signal(s.index.wake)
	s.markDirty(f)
}

// heldBlocks counts them all, and those that are not asked for.
func (f *file) heldBlocks() (all, staying int64) {
	for _, seg := range f.segments {
		if seg == nil {
			continue
		}
		if all += int64(seg.held); seg.evictionState != asked {
			staying += int64(seg.held)
		}
	}
	return all, staying
}

// tellSparse returns what is to be said of a file beside its parts, if anything, and whether that is worth a message by itself.
func (f *file) tellSparse(parts uint64) (_ *api.Sparse, news bool) {
	if f.sparse == nil || parts == content.AllParts {
		return nil, false
	}
	all, staying := f.heldBlocks()
	if staying == 0 {
		return nil, true
	}
	now := &api.Sparse{File: f.id, Bytes: min(staying*content.BlockSize, f.Size)}
	if staying == all {
		now.Selections = slices.Clone(f.sparse.selections)
	}
	grown := now.Bytes - f.sparse.toldBytes
	if news = !f.sparse.told || grown < 0 || grown > f.Size/growthSteps; news {
		f.sparse.told, f.sparse.toldBytes = true, now.Bytes
	}
	return now, news
}

// An entry of the index with this version gives a file's selections, 8 bytes each in place of the extents. In place of the nonce it has
// how many blocks were then held, so that it is void if damage has taken an entry that it rests on.
const selectionsVersion = 0x7e80

func appendSelections(b []byte, f *file) []byte {
	le, start := binary.LittleEndian, len(b)
	b = append(b, make([]byte, entryHeader)...)
	held, _ := f.heldBlocks()
	le.PutUint16(b[start:], selectionsVersion)
	le.PutUint16(b[start+4:], uint16(4*len(f.sparse.selections)))
	le.PutUint64(b[start+10:], f.id)
	le.PutUint64(b[start+26:], uint64(held))
	for _, id := range f.sparse.selections {
		b = le.AppendUint64(b, id)
	}
	return le.AppendUint32(b, crc32.ChecksumIEEE(b[start:]))
}

func (s *Store) applySelections(id, blocks uint64, body []byte) {
	f := s.files[id]
	if f == nil {
		return
	}
	f.sparse = &sparse{}
	for held, _ := f.heldBlocks(); uint64(held) >= blocks && len(body) >= 8; body = body[8:] {
		f.sparse.selections = append(f.sparse.selections, binary.LittleEndian.Uint64(body))
	}
}
