package dispatch_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/receipts"
)

func TestAnOutputCommitsOnlyWhileItHasItsCopies(t *testing.T) {
	g := start(t, nil)
	task, p := g.submit(1), g.pilot("p")
	g.copies.Store(int32(receipts.Gone))
	p.succeed(p.take(), "a", "b")
	if j := g.job(task); j.State == queue.Committed || j.History.GetTries() != 0 {
		t.Fatalf("with its copies gone the job is %s after %d tries", j.State, j.History.GetTries())
	}

	b := p.take()
	stored := &api.Stored{Object: api.AttemptObject(b.Id)}
	stored.Receipts = []string{g.Keyring().Receipt("a", stored), g.Keyring().Receipt("b", stored)}
	g.copies.Store(int32(receipts.Pending))
	for range 3 {
		resp := p.sync(&api.SyncRequest{Reports: []*api.Report{{Id: b.Id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored}}})
		if j := g.job(task); j.State != queue.Running || len(resp.Settled)+len(resp.Stop) > 0 {
			t.Fatalf("with one copy the job is %s, and its pilot is told %v", j.State, resp)
		}
	}
	g.copies.Store(int32(receipts.Kept))
	p.succeed(b, "a", "b")
	g.expectCommitted(task, 2)
}
