package local

import (
	"time"

	"golang.org/x/sys/unix"
)

// Several pilots on one machine may each lend the same free disk, and other programs use it too. So while the store has
// inputs that nobody holds, it watches the disk, and lets them go as soon as the fifth that a pilot leaves free is being used.
const watchEvery = time.Second

// KeepAtMost has the inputs that nobody holds give way once all inputs together take so many bytes.
func (s *Store) KeepAtMost(bytes int64) {
	s.change(func() Items {
		s.inputs.most = bytes
		return nil
	})
}

// Grow adds to the sizes that New was given.
func (s *Store) Grow(softwareBytes, diskBytes int64) {
	s.change(func() Items {
		s.software.spare += softwareBytes
		s.inputs.spare += diskBytes
		s.leftFree += diskBytes / 4
		return nil
	})
}

// HasRoom reports whether another input would fit beside those that are held, and beside what attempts have been promised.
func (s *Store) HasRoom(size int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, it := range s.inputs.unused {
		size -= it.Size
	}
	return size <= s.inputs.spare
}

// overfull reports whether an item that nobody holds must go. It needs the store's mu.
func (h *shelf) overfull() bool {
	const mostUnused = 1000
	return h.spare < 0 || h.most > 0 && h.bytes > h.most || len(h.unused) > mostUnused
}

// watchDisk needs s.mu.
func (s *Store) watchDisk() {
	if !s.watching && len(s.inputs.unused) > 0 {
		s.watching = true
		time.AfterFunc(watchEvery, s.relieveDisk)
	}
}

func (s *Store) relieveDisk() {
	var fs unix.Statfs_t
	_ = unix.Statfs(s.dir, &fs) // a disk that does not answer has no room

	s.change(func() (gone Items) {
		short := s.leftFree - int64(fs.Bavail)*fs.Bsize
		s.watching = false
		for _, it := range s.inputs.unused {
			if short > 0 {
				gone, short = append(gone, it), short-it.Size
			}
		}
		return gone
	})
}
