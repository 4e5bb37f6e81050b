package blockstore

import (
	"errors"
	"testing"
	"time"

	"example.org/tess/internal/data/content"
)

func TestPassingBlocksEvictNothingAndAreNotWarm(t *testing.T) {
	s, f := fullStore(t, time.Hour)
	must(t, f[4].fill(s, 1, 3, Passing))
	if told := wantAsked(t, s); told[4] != 0 || f[4].held(t, s) != 2 || f[1].held(t, s)+f[2].held(t, s)+f[3].held(t, s) != 12 {
		t.Fatalf("the file is told of as %x, or blocks have gone", told[4])
	}
	h := s.File(4, content.File{Size: f[4].size}) // its job was bound before the catalogue had the hash
	defer h.Close()
	for from, want := range []int64{0, 3} {
		if first, count := h.Missing(int64(from), 4); first != want || count != 1 {
			t.Errorf("from block %d a reader lacks %d at %d", from, count, first)
		}
	}
	if first, count := h.Unstored(0, 4); first != 0 || count != 4 {
		t.Errorf("the disk lacks %d blocks at %d", count, first)
	}
}

func TestThePassthroughIsBoundedAndKeepsWhatReadersHaveYetToTake(t *testing.T) {
	s := open(t, t.TempDir(), 8<<20)
	defer s.Close()
	half := s.passthrough.limit / 2
	first, second, third := testFile{1, half * block}, testFile{2, half * block}, testFile{3, half * block}
	keepUnread := func(d time.Duration) {
		for _, r := range s.passthrough.order {
			if !r.keepUntil.IsZero() {
				r.keepUntil = time.Now().Add(d)
			}
		}
	}
	wantRefused := func(f testFile, why string) {
		t.Helper()
		if err := f.fill(s, 0, 2, Passing); !errors.Is(err, ErrNoRoom) {
			t.Fatalf("a fill into the room of %s: %v", why, err)
		}
	}
	h := s.File(third.id, third.content())
	broken, err := h.Place(0, half-1, Passing)
	must(t, err)
	wantRefused(first, "a run in flight")
	broken.Close()
	h.Close()
	must(t, first.fill(s, 0, half, Passing))
	keepUnread(time.Hour)
	wantRefused(second, "blocks that nobody has read")
	first.held(t, s)
	must(t, second.fill(s, 0, half, Passing))
	keepUnread(time.Hour)
	wantRefused(third, "blocks that have only just been read")
	if held := first.held(t, s); held != half {
		t.Errorf("%d blocks of %d are left for later readers", held, half)
	}
	keepUnread(-time.Second) // their reader has gone
	must(t, third.fill(s, 0, half, Passing))
	if oldest, newest := first.held(t, s), third.held(t, s); oldest != 0 || newest != half {
		t.Errorf("%d blocks are held of the first file, and %d of the last", oldest, newest)
	}
	if s.files[first.id] != nil {
		t.Error("a file that has passed through is still known")
	}
}
