package pilot

import "testing"

func TestTheBinaryIsInPiecesOnlyWhileIdle(t *testing.T) {
	s := newShrinker()
	s.shrink()
	pieces := cleanRegions()
	for _, r := range pieces {
		if r.end-r.start > 2*piece { // two may meet where one of the binary's segments ends
			t.Fatalf("a fault could map %d bytes", r.end-r.start)
		}
	}
	s.wake()
	if joined := cleanRegions(); len(pieces) < 100 || len(joined) > len(s.clean) {
		t.Errorf("%d mappings became %d and then %d", len(s.clean), len(pieces), len(joined))
	}
}
