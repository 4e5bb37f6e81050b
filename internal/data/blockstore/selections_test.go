package blockstore

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.org/tess/api"
)

// hold fills runs of blocks, by first and end, and records them as a selection.
func (f testFile) hold(t *testing.T, s *Store, selection uint64, runs map[int64]int64) {
	t.Helper()
	h := s.File(f.id, f.content())
	defer h.Close()
	h.ByColumn()
	for _, from := range slices.Sorted(maps.Keys(runs)) {
		if _, count := h.Missing(from, runs[from]); count > 0 && h.Hold([]uint64{selection}, maps.All(runs)) {
			t.Fatal("a selection is held without one of its runs")
		}
		must(t, f.fill(s, from, runs[from], Patient))
	}
	if !h.Hold([]uint64{selection}, maps.All(runs)) {
		t.Fatal("a selection is not held, though all its runs are")
	}
}

func wantSelections(t *testing.T, s *Store, blocks int64, selections ...uint64) *api.TellRequest {
	t.Helper()
	req := &api.TellRequest{}
	s.Changes(req, 10)
	if got := req.GetSparse(); len(got) != 1 || got[0].GetBytes() != blocks*block || !slices.Equal(got[0].GetSelections(), selections) {
		t.Fatalf("it tells %v, want %d blocks and selections %v", req, blocks, selections)
	}
	return req
}

func TestSelectionsOutlastRestartsButNotDamage(t *testing.T) {
	f := testFile{1, 200 * block}
	for name, damage := range map[string]func(dir string) string{
		"block": func(dir string) string { return regularFiles(dir)[0] },
		"index": func(dir string) string { return filepath.Join(dir, "index") },
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			s := open(t, dir, 8<<20)
			f.hold(t, s, 7, map[int64]int64{0: 1, 150: 152})
			f.hold(t, s, 8, map[int64]int64{151: 154})
			for range 3 { // from the log as it grew, and as it was rewritten
				wantSelections(t, s, 5, 7, 8)
				s.Close()
				s = open(t, dir, 8<<20)
				s.Retell()
			}
			s.Close()
			data, err := os.ReadFile(damage(dir))
			must(t, err)
			data[40]++
			must(t, os.WriteFile(damage(dir), data, 0o600))
			for range 2 {
				s = open(t, dir, 8<<20)
				s.Retell()
				f.held(t, s)
				wantSelections(t, s, 4)
				s.Close()
			}
		})
	}
}

func TestAnEvictionEndsSelectionsOnlyIfItIsAllowed(t *testing.T) {
	f := testFile{1, 200 * block}
	for _, retained := range [][]uint64{{f.id}, nil} {
		s := open(t, t.TempDir(), 8<<20)
		t.Cleanup(s.Close)
		f.hold(t, s, 7, map[int64]int64{0: 8, 128: 136})
		used, _ := s.Usage()
		must(t, s.Reserve(s.limit()-used))
		s.Consult(time.Hour)
		wantEvicting(t, testFile{2, block}.fill(s, 0, 1, Patient))
		if req := wantSelections(t, s, 8); len(req.GetEvicting()) != 1 {
			t.Fatalf("it asks for no leave in %v", req)
		}
		if s.Settle(retained); retained != nil {
			wantSelections(t, s, 16, 7)
		} else {
			wantSelections(t, s, 8)
		}
	}
}

func TestOnlyTheLatestSelectionsAreKept(t *testing.T) {
	s, f := open(t, t.TempDir(), 8<<20), testFile{1, 200 * block}
	defer s.Close()
	var want []uint64
	for id := range uint64(api.MaxSelections + 2) {
		f.hold(t, s, id, map[int64]int64{0: 1})
		want = append(want, id)
	}
	f.hold(t, s, 2, map[int64]int64{0: 1})
	wantSelections(t, s, 1, append(want[3:], 2)...)
}
