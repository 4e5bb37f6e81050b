package blockstore

import (
	"os"
	"testing"

	"example.org/tess/internal/data/sealed"
)

// Bug 8700.
func TestReadersAndRunsThatWaitHoldFewOpenFiles(t *testing.T) {
	const crowd = 500
	s := open(t, t.TempDir(), 64<<20)
	defer s.Close()
	count := func() int {
		open, err := os.ReadDir("/proc/self/fd")
		must(t, err)
		return len(open)
	}
	before := count()
	for id := range uint64(crowd) {
		f := testFile{id + 1, 2 * block}
		must(t, f.fill(s, 0, 1, Urgent))
		h := s.File(f.id, f.content())
		defer h.Close()
		if got, err := h.Read(0, 2, new(sealed.Buffer)); err != nil || got.End != 1 {
			t.Fatalf("read %d blocks: %v", got.End, err)
		}
		w, err := h.Place(1, 1, Urgent)
		must(t, err)
		defer w.Close()
		must(t, w.Prepare())
	}
	if held := count() - before; held > crowd/4 {
		t.Errorf("%d readers that wait for a run each hold %d open files", crowd, held)
	}
}
