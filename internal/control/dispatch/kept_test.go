package dispatch_test

import (
	"context"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A restore would give the attempt's number again, or the attempt itself to a pilot that had been told to forget it.
func TestAPilotHearsNothingThatTheStoresLack(t *testing.T) {
	g := start(t, nil)
	task, p := g.submit(1), g.pilot("p")
	withheld := func(req *api.SyncRequest, logged string) {
		g.unkept.Store(true)
		defer g.unkept.Store(false)
		for asked := 0; asked < 3; {
			if g.job(task).State == logged {
				asked++
			}
			if resp := p.sync(req); len(resp.Bindings)+len(resp.Settled)+len(resp.Stop) > 0 {
				t.Fatalf("the pilot is told %v", resp)
			}
		}
	}
	withheld(nil, queue.Running)
	b := p.take()
	withheld(p.success(b, "a", "b"), queue.Committed)
	p.succeed(b, "a", "b")
	g.expectCommitted(task, 1)
}

func TestAPilotWhoseAnswerIsWithheldDoesNotWaitOutItsPoll(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 200}) // so a poll lasts 50 s
	g.submit(1)
	g.unkept.Store(true)
	p := g.pilot("p")
	req := p.request(nil)
	req.HoldS = 60
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	if resp, err := p.client.Sync(ctx, req); err != nil || len(resp.Bindings) > 0 {
		t.Errorf("it is told %v: %v", resp, err)
	}
}
