package disks

import (
	"log/slog"
	"testing"
	"time"

	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/content"
)

// Bug 6905.
func TestFilesThatAreOpenedTogetherOverbookNoDisk(t *testing.T) {
	const size, fitOnEach = 3990 << 10, 7
	cfg := Config{Log: slog.New(slog.DiscardHandler), Claim: func(string) (func(), error) { return func() {}, nil }, Lease: func() time.Duration { return time.Minute }}
	for range 4 {
		cfg.Disks = append(cfg.Disks, Spec{t.TempDir(), 32 << 20})
	}
	s, err := Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for round := range uint64(10) { // what is closed unstored gives its room back
		var files []*File
		given := map[*blockstore.Store]int{}
		for i := range uint64(4 * fitOnEach) {
			f := s.ToFill(100*round+i, content.File{Size: size})
			if files, given[f.Store(0)] = append(files, f), given[f.Store(0)]+1; given[f.Store(0)] > fitOnEach {
				t.Errorf("round %d: a disk is given more than fits", round)
			}
		}
		for _, f := range files {
			f.Close()
		}
	}
}
