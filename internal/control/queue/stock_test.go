package queue

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestOnlyALoggedStocksHandoutsAreAdopted(t *testing.T) {
	m := newMember(t)
	task := m.do(submitCommand(&Submit{Info: newInfo("ann", 2), Seal: &Seal{}})).ID
	stock := func(region string) {
		m.do(&Command{Kind: &Command_AddStock{&AddStock{Region: region, Tasks: []*api.StockedJobs{{Task: task, Jobs: []uint32{0}}}}}})
	}
	commits := func(ticket uint32) bool {
		id := api.NewHandout(&api.AttemptID{Task: task, Attempt: ticket}, 7)
		m.do(batchCommand(0, &Op{Adopt: &Adopt{Run: bindOp(id, 1).GetBind(), Report: &api.Report{Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 1)}}}))
		return m.job(task, 0).State == Committed
	}
	if stock("another"); commits(1) {
		t.Fatal("a region committed a job of another's stock")
	}
	stock("r0")
	m.do(&Command{Kind: &Command_Restored{&Restored{Thorough: true}}})
	if stock("r0"); commits(1) {
		t.Fatal("a ticket from before a restore committed, though its job may have had other inputs then")
	}
	if !commits(m.job(task, 0).NextAttempt) {
		t.Error("a new ticket did not commit")
	}
}

// The handout may have gone on from the save of another, which only a ledger knew of that has since been lost.
func TestAJobThatAHandoutMayHaveResumedIsNotReused(t *testing.T) {
	for program, want := range map[*api.Program]bool{{}: true, {Checkpoint: "state"}: false, {Slices: 2}: false, {Merge: []string{"cat"}}: false} {
		m, info := newMember(t), newInfo("ann", 1)
		info.Spec.Program = program
		task := m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}})).ID
		m.do(&Command{Kind: &Command_AddStock{&AddStock{Region: "r0", Tasks: []*api.StockedJobs{{Task: task, Jobs: []uint32{0}}}}}})
		id := api.NewHandout(&api.AttemptID{Task: task, Attempt: 1}, 7)
		run := bindOp(id, 1).GetBind()
		run.Token = "sound"
		m.do(batchCommand(0, &Op{Adopt: &Adopt{Run: run, Report: &api.Report{Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 1), Usage: &api.Usage{Vetted: true}}}}))
		j := m.job(task, 0)
		if winner, _ := j.Reusable([]string{"revoked"}); j.State != Committed || (winner != nil) != want {
			t.Errorf("with %v the job is %s, and reusable: %v", program, j.State, winner != nil)
		}
	}
}

func TestOnlyAPersonsHoldRefusesAHandoutThatHasBegun(t *testing.T) {
	m := newMember(t)
	task := m.do(submitCommand(&Submit{Info: newInfo("ann", 5), Seal: &Seal{}})).ID
	m.do(&Command{Kind: &Command_AddStock{&AddStock{Region: "r0", Tasks: []*api.StockedJobs{{Task: task, Jobs: []uint32{0, 1, 2, 3}}}}}})
	const quota = 10
	commits := func(job uint32) bool {
		id := api.NewHandout(&api.AttemptID{Task: task, Job: job, Attempt: 1}, 7)
		m.do(batchCommand(quota, &Op{Adopt: &Adopt{Begun: true, Run: bindOp(id, 1).GetBind(), Report: &api.Report{Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 2*quota)}}}))
		return m.job(task, job).State == Committed
	}
	if !commits(0) || !commits(1) {
		t.Fatal("finished work was refused for the quota")
	}
	m.do(batchCommand(quota, bindOp(&api.AttemptID{Task: task, Job: 4, Attempt: 1}, 1)))
	if m.job(task, 4).State != Held || !commits(2) {
		t.Fatal("the quota's hold must stop new starts, and nothing else")
	}
	if m.do(&Command{Kind: &Command_Control{&Control{Action: Control_ACTION_HOLD, Task: task, By: "ann", Lasting: true}}}); commits(3) {
		t.Error("a job committed though its owner had held it")
	}
}

func TestAHandoutThatIsFarOnReturnsToAJobThatHasBeenCut(t *testing.T) {
	m, info := newMember(t), newInfo("ann", 1)
	info.Spec.Program.Slices = 40
	task := m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}})).ID
	m.do(&Command{Kind: &Command_AddStock{&AddStock{Region: "r0", Tasks: []*api.StockedJobs{{Task: task, Jobs: []uint32{0}}}}}})
	piece := bindOp(&api.AttemptID{Task: task, Attempt: 1}, 2)
	piece.Bind.Attempt.EndStep, piece.Bind.Attempt.Steps = 5, 40
	handout := bindOp(api.NewHandout(&api.AttemptID{Task: task, Attempt: 1}, 7), 1).GetBind()
	m.do(batchCommand(0, piece, &Op{Adopt: &Adopt{Run: handout, Report: &api.Report{Usage: &api.Usage{NextStep: 30, Saves: 30, SavedS: 3000}}}}))
	j := m.job(task, 0)
	rest := j.Piece(5, 40)
	next, _ := rest.Progress()
	bugtest.Shows(t, len(j.Earlier) == 2 && rest.Waiting && len(rest.Earlier) == 0 && next == 5, "5320: the later piece knows nothing of the steps that are saved", next)
}

// Bug 7407. If the output is then lost, the job starts whole, under a number that no piece has had.
func TestAFinishedHandoutTakesThePlaceOfItsJobsPieces(t *testing.T) {
	for _, outcome := range []api.Outcome{api.Outcome_OUTCOME_SUCCEEDED, api.Outcome_OUTCOME_SYSTEM_FAULT} {
		m, info := newMember(t), newInfo("ann", 1)
		info.Spec.Program.Slices = 40
		task := m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}})).ID
		m.do(&Command{Kind: &Command_AddStock{&AddStock{Region: "r0", Tasks: []*api.StockedJobs{{Task: task, Jobs: []uint32{0}}}}}})
		piece := bindOp(&api.AttemptID{Task: task, Attempt: 1}, 2)
		piece.Bind.Attempt.EndStep, piece.Bind.Attempt.Steps = 5, 40
		id := api.NewHandout(&api.AttemptID{Task: task, Attempt: 1}, 7)
		m.do(batchCommand(0, piece, &Op{Adopt: &Adopt{Run: bindOp(id, 1).GetBind(), Report: &api.Report{}, Finished: true, Measured: true}}))
		if j := m.job(task, 0); j.Earlier[0].Live() || !j.Earlier[1].Live() || len(j.WaitingPieces(0, 40)) > 0 {
			t.Fatalf("the job has %v", j.History)
		}
		m.do(batchCommand(0, &Op{Report: &api.Report{Id: id, Outcome: outcome, Stored: stored(id, 1)}}))
		j := m.job(task, 0)
		again := j.Waiting && j.Piece(0, 40).Whole() && j.NextAttempt == 2
		if done := outcome == api.Outcome_OUTCOME_SUCCEEDED; done != (j.State == Committed) || done == again {
			t.Errorf("after %v the job is %s: %v", outcome, j.State, j.History)
		}
	}
}
