package local

import (
	"maps"
	"os"
	"slices"
	"time"
)

// These let the tests of the store's users play a failing or slow device, which no call to the file system can.

// HideRot has rot change each file of a size, and then takes its dates for those of the verified bytes, which it takes to be slow to read.
func (s *Store) HideRot(size int64, rot func(path string) error) {
	for _, it := range s.held() {
		g := it.guard
		g.mu.Lock()
		g.read, g.readTook = time.Now(), time.Minute
		for i := range g.files {
			if f := &g.files[i]; f.mode.IsRegular() && f.size == size && rot(f.path) == nil {
				info, _ := os.Stat(f.path)
				f.changed = ctime(info)
			}
		}
		g.mu.Unlock()
	}
}

// StallReads keeps the items that are held from being read again, until resume is called.
func (s *Store) StallReads() (resume func()) {
	held := s.held()
	for _, it := range held {
		it.guard.reading.Lock()
	}
	return func() {
		for _, it := range held {
			it.guard.reading.Unlock()
		}
	}
}

// Holds counts the holds on items that have arrived.
func (s *Store) Holds() (count int) {
	held := s.held()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, it := range held {
		count += it.users
	}
	return count
}

func (s *Store) held() Items {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(s.items)), func(it *Item) bool { return it.users == 0 || !it.arrived() })
}
