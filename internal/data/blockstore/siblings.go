package blockstore

import (
	"runtime"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
)

// This file has what a cache needs of a store that is one of several.

// LargeShare sets which files are large, and may be spread over several stores: those of over an eighth of one.
const LargeShare = 8

// Has reports whether a file is stored or open here.
func (s *Store) Has(id uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files[id] != nil
}

// ContentOf describes a file that s has.
func (s *Store) ContentOf(id uint64) (_ content.File, has bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.files[id]; f != nil {
		return f.File, true
	}
	return content.File{}, false
}

// Keeps reports whether blocks [from, end) of a file are held, and not asked for.
func (s *Store) Keeps(id uint64, from, end int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.files[id]
	return f != nil && end <= content.Blocks(f.Size) && s.holdsAll(f, from, end)
}

// HoldsAny reports whether any of blocks [from, end) of a file is on disk.
func (s *Store) HoldsAny(id uint64, from, end int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.files[id]
	if f == nil {
		return false
	}
	for end = min(end, content.Blocks(f.Size)); from < end; {
		first, count := s.unstored(f, from, end)
		if first > from {
			return true
		}
		from += count
	}
	return false
}

// Columns says how much of a file stays and which of its selections, unless none of it is stored. With forget it first ends those.
func (s *Store) Columns(id uint64, forget bool) (_ *api.Sparse, byColumn bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.files[id]
	if f == nil || f.stored == 0 {
		return nil, false
	}
	_, staying := f.heldBlocks()
	held := &api.Sparse{File: id, Bytes: staying * content.BlockSize}
	if forget {
		s.loseSelections(f)
	} else if f.sparse != nil {
		held.Selections = slices.Clone(f.sparse.selections)
	}
	return held, f.sparse != nil
}

// HasRoom reports whether a file of some size would fit, if those up to a rank were evicted.
func (s *Store) HasRoom(size int64, upTo api.Rank) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	room := s.limit() - s.withheld() - s.used - s.booked + s.leaving
	ranks := evictionOrder()
	for seg := range s.candidates(ranks[:slices.Index(ranks[:], upTo)+1]) {
		if room += seg.size(); payload(room) >= size {
			break
		}
	}
	return payload(room) >= size
}

// Book has HasRoom count all of a file that has just been given this store, before any of it has come.
func (h *Handle) Book() {
	s, f := h.store, h.file
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.stored == 0 && f.booked == 0 {
		f.booked = spaceFor(f.Size)
		s.booked += f.booked
	}
}

func (s *Store) unbook(f *file, bytes int64) {
	bytes = max(min(bytes, f.booked), 0)
	f.booked, s.booked = f.booked-bytes, s.booked-bytes
}

// ShareOut says that s is one of several, and which sizes of file lie whole on one of them.
func (s *Store) ShareOut(liesWhole func(size int64) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.liesWhole = liesWhole
}

// condemnRest has files that jobs wait for leave whole, once a segment of each must. A file stays with the store that has any of it,
// so it would come back here and push out the next, for ever, though another store had room.
func (s *Store) condemnRest(files []*file) {
	for _, f := range files {
		rank := s.ranks[f.id]
		if awaited := needed(rank) && rank != api.Rank_RANK_PINNED; !awaited || f.handles > 0 || s.liesWhole == nil || !s.liesWhole(f.Size) {
			continue
		}
		for _, seg := range f.segments {
			if seg != nil && seg.evictionState == kept && seg.writers == 0 {
				s.condemn(seg)
			}
		}
	}
}

// Files lists those that s has.
func (s *Store) Files() (ids []uint64) {
	s.eachFile(func(f *file) { ids = append(ids, f.id) }, runtime.Gosched)
	return ids
}

// Cede drops a file that another store has too. Changes says nothing of that.
func (s *Store) Cede(id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.files[id]; f != nil {
		s.replace(f)
		delete(s.files, id)
	}
	delete(s.dirty, id)
}

// RetellFile makes Changes report a file again.
func (s *Store) RetellFile(id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.files[id]; f != nil {
		s.retell(f)
	}
}

// Conceal is for a store of which the leader is told nothing. It keeps no account for Changes.
func (s *Store) Conceal() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dirty = nil
}

// RankOf returns a file's rank, if it has been given one that is not ordinary.
func (s *Store) RankOf(id uint64) api.Rank {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ranks[id]
}

// CopyOf opens a copy of a file that another store has, or returns nil if its hash is not known yet.
func (s *Store) CopyOf(h *Handle) *Handle {
	known := h.Content()
	if known.Hash.IsZero() {
		return nil
	}
	stored := sealed.Stored{File: known, Secret: h.store.secret}
	c := s.File(h.file.id, content.File{Size: known.Size, Hash: stored.CopyHash()})
	c.stored = stored
	return c
}

// Passed says that the reader has gone through blocks [from, end), though other stores have served some of them.
func (h *Handle) Passed(from, end int64) {
	s := h.store
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range h.file.segments[from/s.segmentBlocks : end/s.segmentBlocks] {
		if seg != nil {
			seg.served = true
		}
	}
}

// Replaced reports whether the file has been dropped since it was opened.
func (h *Handle) Replaced() bool {
	h.store.mu.Lock()
	defer h.store.mu.Unlock()
	return h.file.replaced
}

// Write stores records.
func (w *Writer) Write(r sealed.Records) (err error) {
	for err == nil && r.First < r.End {
		err = w.write(&r)
	}
	return err
}
