package blockstore

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// The stray files slow the sweep.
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
		t.Errorf("%d bytes on disk", used)
	}
}

func TestOnlyAWholeIndexOfAClosedStoreIsKnownToListAll(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "index")
	s := open(t, dir, MinCapacity)
	must(t, testFile{1, 3 * block}.fillAll(s))
	s.sweeping.Wait()
	s.Close()
	whole, err := os.ReadFile(path)
	must(t, err)
	for name, index := range map[string][]byte{
		"whole": whole, "cut": whole[:len(whole)-entryLen(0)], "damaged": slices.Concat([]byte{0}, whole[1:]), "empty": nil,
	} {
		must(t, os.WriteFile(path, index, 0o600))
		s, err := load(dir, MinCapacity, slog.New(slog.DiscardHandler))
		must(t, err)
		if s.index.listsAll != (name == "whole") {
			t.Errorf("a %s index lists all: %v", name, s.index.listsAll)
		}
	}
}
