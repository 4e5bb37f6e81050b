package blockstore

import (
	"errors"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

// Bug 6905. What is left of a file would tie it to a disk that has no room for it.
func TestAnAwaitedFileLeavesOneOfSeveralDisksWhole(t *testing.T) {
	const size = 3990 << 10
	for _, several := range []bool{true, false} {
		s := open(t, t.TempDir(), 32<<20)
		defer s.Close()
		if s.Consult(time.Minute); several {
			s.ShareOut(func(int64) bool { return true })
		}
		for id := range uint64(8) {
			s.Rank([]*api.Ranked{{File: id, Rank: api.Rank_RANK_NEEDED_SOON}}, false)
			fill := func() error { return testFile{id, size}.fill(s, 0, content.Blocks(size), Patient) }
			if errors.Is(fill(), ErrEvicting) {
				changes(s, 100)
				s.Settle(nil)
			}
			must(t, fill())
		}
		if s.Has(0) == several || !s.Keeps(1, 0, content.Blocks(size)) {
			t.Errorf("among several disks: %v; some of the oldest file is left: %v", several, s.Has(0))
		}
	}
}
