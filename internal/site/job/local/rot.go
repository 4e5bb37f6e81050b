package local

import (
	"maps"
	"os"
	"slices"
)

// These let the tests of the store's users play a failing or slow device, which no call to the file system can.

// HideRot has rot change each file of a size as a device would: its pages have left memory, and its dates are those of the verified bytes.
func (s *Store) HideRot(size int64, rot func(path string) error) {
	s.eachHeld(func(f *guarded) {
		if f.mode.IsRegular() && f.size == size && rot(f.path) == nil {
			info, _ := os.Stat(f.path)
			f.changed.Store(ctime(info))
			f.witness.Swap(nil).drop()
		}
	})
}

// StallReads keeps the items that are held from being read again, until resume is called.
func (s *Store) StallReads() (resume func()) {
	var stalled []*guarded
	s.eachHeld(func(f *guarded) {
		f.reading.Lock()
		stalled = append(stalled, f)
	})
	return func() {
		for _, f := range stalled {
			f.reading.Unlock()
		}
	}
}

func (s *Store) eachHeld(do func(*guarded)) {
	for _, it := range s.held() {
		for _, f := range it.guard.files {
			do(f)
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
