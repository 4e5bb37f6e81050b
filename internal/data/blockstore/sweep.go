package blockstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"example.org/tess/internal/data/content"
)

// sweep reconciles the disk with the index after a start, while the store already serves.
func (s *Store) sweep() {
	defer s.emptyTrash()
	dir, err := os.Open(s.segmentDir)
	if err != nil {
		s.log.Warn("cannot sweep the cache's directory", "error", err)
		return
	}
	defer dir.Close()
	for {
		names, err := dir.Readdirnames(1024)
		for _, name := range names {
			s.reconcile(name)
		}
		s.emptyTrash()
		if errors.Is(err, io.EOF) {
			s.dropUnseen()
			s.swept.Store(true)
		}
		select {
		case <-s.stop:
			return
		default:
		}
		if err != nil {
			return
		}
	}
}

// reconcile removes a file that the index does not know, or the end of one that it thinks shorter.
func (s *Store) reconcile(name string) {
	var id, first, nonce uint64
	_, _ = fmt.Sscanf(name, nameFormat, &id, &first, &nonce) // a stray name matches no segment
	path := filepath.Join(s.segmentDir, name)
	info, err := os.Lstat(path)
	if err != nil {
		return
	}
	s.mu.Lock()
	seg := s.segmentAt(id, first*content.WideBlocks)
	if seg == nil || seg.nonce != nonce {
		s.trash = append(s.trash, name)
		s.mu.Unlock()
		return
	}
	length := int64(seg.length)
	seg.unseen = false
	s.mu.Unlock() // the disk may hang; and unless the index lists all, nothing is written until the sweep ends
	if !s.index.listsAll && info.Size() > length && os.Truncate(path, length) != nil {
		s.discard(seg)
	}
}

// dropUnseen forgets the segments that the index outlived, so that they are not reported as warm.
func (s *Store) dropUnseen() {
	s.eachFile(func(f *file) {
		for _, seg := range f.segments {
			if seg != nil && seg.unseen {
				s.drop(seg)
			}
		}
	}, func() {})
}
