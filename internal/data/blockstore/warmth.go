package blockstore

import (
	"runtime"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

// Changed receives a value when Changes may have something to say.
func (s *Store) Changed() <-chan struct{} { return s.changed }

// Changes adds to req up to limit files whose held parts or selections differ from what it last said of them, and reports whether
// more files are waiting. Evicting lists those of them whose parts leave out segments that it asks leave to evict.
// Call Settle with the leader's answer, or Retell if the leader did not take them, before calling it again.
func (s *Store) Changes(req *api.TellRequest, limit int) (more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	batch := make([]uint64, 0, min(limit, len(s.dirty)))
	for id := range s.dirty {
		if len(batch) == limit {
			break
		}
		batch = append(batch, id)
	}
	more = len(batch) < len(s.dirty)
	if !more {
		s.dirty = map[uint64]struct{}{} // a map keeps the room of its largest size
	}
	work := 0
	for _, id := range batch {
		s.yield(&work, s.files[id], runtime.Gosched)
		delete(s.dirty, id)
		var now uint64
		if f := s.files[id]; f != nil {
			asks := f.ask()
			now = s.heldParts(f)
			sparse, news := f.tellSparse(now)
			if asks {
				req.Evicting = append(req.Evicting, id)
			} else if !news && now == f.told && (now != 0 || sparse != nil) && f.Size <= s.capacity/LargeShare { // a file that was forgotten and made anew has told == 0, so "none" is always said. Other stores may have the rest of a large one.
				continue
			}
			if f.told = now; sparse != nil {
				req.Sparse = append(req.Sparse, sparse)
			}
		}
		req.Files, req.Parts = append(req.Files, id), append(req.Parts, now)
	}
	return more
}

// Retell makes Changes report every stored file again, and ask again for every eviction.
func (s *Store) Retell() {
	s.eachFile(func(f *file) {
		f.unask()
		s.retell(f)
	}, runtime.Gosched)
}

func (s *Store) retell(f *file) {
	if f.told = 0; f.sparse != nil {
		f.sparse.told = false
	}
	s.markDirty(f)
}

func (s *Store) markDirty(f *file) {
	if s.dirty != nil {
		s.dirty[f.id] = struct{}{}
		signal(s.changed)
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (s *Store) heldParts(f *file) (parts uint64) {
	switch {
	case f.stored == 0:
		return 0
	case s.holdsAll(f, 0, content.Blocks(f.Size)):
		return content.AllParts
	case f.Size <= content.BlockSize:
		return 0
	}
	for part := range 64 {
		if first, count, _ := content.FirstParts(f.Size, 1<<part); s.holdsAll(f, first, first+count) {
			parts |= 1 << part
		}
	}
	return parts
}

// holdsAll reports whether blocks [from, end) are held, and not asked for. Counts settle most cases, without a look at any layout.
func (s *Store) holdsAll(f *file, from, end int64) bool {
	segments := f.segments[from/s.segmentBlocks : (end-1)/s.segmentBlocks+1]
	for _, seg := range segments {
		if seg == nil || seg.evictionState == asked || int64(seg.held) < min(end, seg.end())-max(from, seg.first()) {
			return false
		}
	}
	for _, seg := range segments {
		if _, count := seg.lacks(max(from, seg.first()), min(end, seg.end())); count > 0 {
			return false
		}
	}
	return true
}
