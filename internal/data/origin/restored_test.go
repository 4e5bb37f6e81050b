package origin

import (
	"testing"

	"example.org/tess/internal/data/parcel/parceltest"
)

func TestAHashThatARestoreDroppedIsLoggedAgainBeforeAnyBlockLeaves(t *testing.T) {
	t.Parallel()
	s := newSpoolingSite(t, 1<<20, nil)
	s.check(s.outcome())
	for restore, seed := range []string{"file", "replaced"} {
		s.hashes.Clear()
		s.entry.Restore, s.data = uint32(restore+1), parceltest.Noise(seed, len(s.data))
		s.write(s.data)
		s.check(s.outcome())
		s.check(s.outcome())
	}
	if got := s.setHashes.Load(); got != 3 {
		t.Errorf("a hash was logged %d times in 3 histories", got)
	}
}
