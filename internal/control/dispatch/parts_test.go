package dispatch_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func (p *pilot) tell(report *api.Report) {
	p.g.t.Helper()
	p.until("the report is settled", &api.SyncRequest{Reports: []*api.Report{report}}, func(r *api.SyncResponse) bool { return len(r.Settled) > 0 })
}

// finishTwoPieces runs a job up to its merge.
func (p *pilot) finishTwoPieces() {
	g := p.g
	g.depose()
	id := &api.AttemptID{Task: g.submitProgram(&api.Program{Command: []string{"true"}, Slices: 2}, "ada", 1), Attempt: 1}
	cut := []*queue.Op{{Bind: &queue.Run{Attempt: &api.Attempt{Id: id, Region: "r0", EndStep: 1, Steps: 2}}}, {Undo: id}}
	g.command(&queue.Command{Kind: &queue.Command_Batch{Batch: &queue.Batch{Ops: cut}}})
	g.elect()
	for range 2 {
		b := p.take()
		if b.GetPiece().GetEndStep() != b.GetId().GetPiece()+1 || b.GetPiece().GetToStores() {
			g.t.Fatalf("%v is bound as %v", b.GetId(), b.GetPiece())
		}
		p.tell(g.success(b))
	}
}

// The part may be whole, in a region that no merge will reach.
func TestAPartThatAMergeCouldNotGetIsMadeAgainForTheStores(t *testing.T) {
	p := start(t, nil).pilot("p")
	p.finishTwoPieces()
	p.tell(&api.Report{Id: p.take().GetId(), Outcome: api.Outcome_OUTCOME_SYSTEM_FAULT, LostParts: []uint32{1}})
	if b := p.take(); b.GetId().GetPiece() != 1 || !b.GetPiece().GetToStores() {
		t.Errorf("after the merge %v is bound as %v", b.GetId(), b.GetPiece())
	}
}

func TestAMergeThatCannotReachItsPartsKeepsThemForAFewMoreTries(t *testing.T) {
	p := start(t, nil).pilot("p")
	p.finishTwoPieces()
	for try := range 4 {
		b := p.take()
		if parts := b.GetPiece().GetParts(); len(parts) != 2 || (len(parts[0].GetHeard()) > 0) != (try < 3) {
			t.Fatalf("%v is bound as %v", b.GetId(), b.GetPiece())
		}
		p.tell(&api.Report{Id: b.GetId(), Outcome: api.Outcome_OUTCOME_SYSTEM_FAULT, Cause: api.Cause_CAUSE_OUT_OF_REACH})
	}
}

func TestAMergeThatWasGivenLessDiskThanItAskedForKeepsItsTry(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 6})
	p := g.pilot("p")
	g.jobDisk = 600 << 20 // twice that is more than the pilot has
	p.finishTwoPieces()
	for _, want := range []api.Outcome{api.Outcome_OUTCOME_OUT_OF_DISK, api.Outcome_OUTCOME_STOPPED} {
		id := p.take().GetId()
		p.tell(&api.Report{Id: id, Outcome: api.Outcome_OUTCOME_OUT_OF_DISK})
		runs := g.job(id.GetTask()).Earlier
		if last := runs[len(runs)-1]; last.GetAttempt().GetOutcome() != want {
			t.Fatalf("it is logged as %v, want %v", last, want)
		}
	}
}
