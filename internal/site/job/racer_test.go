package job

import (
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestARacerSavesOnItsOwnMachinesNotice(t *testing.T) {
	m, b := newMachine(t), saving(counter, 600)
	b.Race = &api.Race{}
	m.reclaim(b, "cue", time.Minute).ends(reclaimedOutcome, "reclaimed")
	bugtest.Shows(t, m.saved == nil, "4101: a wave that takes both machines of a race discards the racer's work", len(m.saved))
}
