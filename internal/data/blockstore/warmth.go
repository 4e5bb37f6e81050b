package blockstore

import "example.org/tess/internal/data/content"

// Changed receives a value when Changes may have something to say.
func (s *Store) Changed() <-chan struct{} { return s.changed }

// Changes returns up to limit files whose held parts differ from what it last said of them, with those parts, and whether
// more files are waiting. Evicting lists those of them whose parts leave out segments that it asks leave to evict.
// Call Settle with the leader's answer, or Retell if the leader did not take them, before calling it again.
func (s *Store) Changes(limit int) (ids, parts, evicting []uint64, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range s.dirty {
		if len(ids) == limit {
			return ids, parts, evicting, true
		}
		delete(s.dirty, id)
		var now uint64
		if f := s.files[id]; f != nil {
			asks := f.ask()
			if now = s.heldParts(f); asks {
				evicting = append(evicting, id)
			} else if now == f.told && now != 0 { // a file that was forgotten and made anew has told == 0, so "none" is always said
				continue
			}
			f.told = now
		}
		ids, parts = append(ids, id), append(parts, now)
	}
	s.dirty = map[uint64]struct{}{} // a map keeps the room of its largest size
	return ids, parts, evicting, false
}

// Retell makes Changes report every stored file again, and ask again for every eviction.
func (s *Store) Retell() {
	s.eachFile(func(f *file) {
		f.unask()
		s.retell(f)
	}, func() {})
}

func (s *Store) retell(f *file) {
	f.told = 0
	s.markDirty(f)
}

func (s *Store) markDirty(f *file) {
	s.dirty[f.id] = struct{}{}
	signal(s.changed)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (s *Store) heldParts(f *file) uint64 {
	if f.stored == 0 {
		return 0
	}
	parts := content.AllParts
	lack := func(first, count int64) {
		offset := first * content.BlockSize
		parts &^= content.Parts(f.Size, offset, min(count*content.BlockSize, f.Size-offset))
	}
	for n, seg := range f.segments {
		if seg == nil || seg.fate == asked {
			lack(int64(n)*s.segmentBlocks, s.segmentBlocks)
		} else if !seg.full() {
			for i, slot := range seg.slots {
				if !slot.held() {
					lack(seg.first+int64(i), 1)
				}
			}
		}
	}
	return parts
}
