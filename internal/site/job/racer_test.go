package job

import (
	"testing"
	"time"

	"example.org/tess/api"
)

func TestARacerSavesOnItsOwnMachinesNotice(t *testing.T) {
	m, b := newMachine(t), saving(counter, 600)
	b.Race = &api.Race{ForkCapability: "given"}
	o := m.reclaim(b, "cue", time.Minute)
	if o.ends(reclaimedOutcome, "reclaimed"); m.saved == nil || m.savedPiece != b.GetId().Forked().GetPiece() || o.GetUsage().GetSaves() > 0 {
		t.Fatalf("it sent %d bytes as piece %d, and told of %v", len(m.saved), m.savedPiece, o.GetUsage())
	}
	if m.evict(b, "cue", time.Minute, true); m.savedPiece != 0 {
		t.Errorf("once it was told that it leads, it saved as piece %d", m.savedPiece)
	}
}
