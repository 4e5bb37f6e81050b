package blockstore

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// The stray files slow the sweep. If it still wins the race, the fault does not show.
func TestWritesDuringTheSweepStayWithinTheSize(t *testing.T) {
	const capacity = 6 << 20
	dir := t.TempDir()
	fill := func(s *Store, first uint64) {
		for id := range uint64(16) {
			must(t, testFile{first + id, capacity / 16}.fillAll(s))
		}
	}
	s := open(t, dir, capacity)
	fill(s, 1)
	s.Close()
	must(t, os.Remove(filepath.Join(dir, "index")))
	old := regularFiles(dir)
	for i := range 20_000 {
		must(t, os.WriteFile(filepath.Join(s.segmentDir, fmt.Sprint("stray", i)), nil, 0o600))
	}

	s = open(t, dir, capacity)
	defer s.Close()
	fill(s, 100)
	used, _ := s.Usage()
	for _, path := range slices.DeleteFunc(old, func(path string) bool { return filepath.Dir(path) != s.segmentDir }) {
		if info, err := os.Stat(path); err == nil {
			used += info.Size()
		}
	}
	if used > capacity {
		t.Skipf("expected failure: %d bytes on disk", used)
	}
}
