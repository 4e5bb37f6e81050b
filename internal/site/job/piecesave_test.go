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

func TestAPiecesSetupLeavesOutItsPrograms(t *testing.T) {
	const step = 100 * time.Millisecond
	j := newCutJob(t, "sleep 0.1")
	u := j.finish(j.piece(0, 3), 0).GetUsage()
	if setup, wall := j.runner.Setup(), api.Duration(u.GetWallS()); setup <= 0 || setup > wall-3*step {
		t.Errorf("setting up took %v of %v, with three steps of %v", setup, wall, step)
	}
}
