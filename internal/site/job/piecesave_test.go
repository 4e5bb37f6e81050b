package job

import (
	"testing"
	"time"

	"example.org/tess/api"
)

func TestAResumedPieceStoresItsSaveAgainAsItsOwn(t *testing.T) {
	j := newCutJob(t, `[ $x = C0 ] && echo cue >&2 && sleep 600`)
	b := j.piece(3, 6)
	j.reclaim(b, "cue", time.Second).ends(reclaimedOutcome, "reclaimed")
	j.savedPiece = 0
	b.Id.Attempt, b.Resume = 2, []*api.Resume{{Attempt: 1}}
	j.reclaim(b, "cue", time.Second).ends(reclaimedOutcome, "reclaimed")
	if j.savedPiece != 3 || j.version.Attempt != 1 {
		t.Errorf("it stored %v for piece %d", j.version, j.savedPiece)
	}
}
