package dispatch_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/dial"
)

func TestABindingIsLoggedBeforeItIsRevealedAndRepeatedUntilListed(t *testing.T) {
	g := start(t, nil)
	task, p := g.submit(1), g.pilot("p")
	b := p.take()
	if j := g.job(task); j.State != queue.Running {
		t.Fatalf("the pilot knows of a job that is %s", j.State)
	}
	if again := p.take(); again.Id.Attempt != 1 {
		t.Fatalf("a lost reply cost attempt %d", again.Id.Attempt)
	}
	p.succeed(b, "a", "b")
	p.succeed(b, "a", "b")
	g.expectCommitted(task, 1)
}

func TestACommitNeedsTwoReceiptsAndItsOwnPilot(t *testing.T) {
	g := start(t, nil)
	task, p := g.submit(1), g.pilot("p")
	b := p.take()
	other := g.pilot("other")
	other.succeed(b, "a", "b")
	if j := g.job(task); j.State != queue.Running {
		t.Fatalf("another pilot's report left the job %s", j.State)
	}
	p.succeed(b, "a", "a")
	if j := g.job(task); j.State == queue.Committed || j.History.GetTries() != 0 {
		t.Fatalf("with one copy the job is %s after %d tries", j.State, j.History.GetTries())
	}
}

func TestASilentPilotLosesItsJobOnlyWhenAnotherTakesIt(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 1})
	task, slow := g.submit(1), g.pilot("slow")
	first := slow.take()
	slow.sync(holding(first))
	g.eventually("the lease runs out", func() bool {
		return strings.Contains(strings.Join(g.WhyWaiting(t.Context(), task, 0), ""), "silent")
	})
	slow.until("it is back", holding(first), func(r *api.SyncResponse) bool {
		if len(r.Stop) > 0 {
			t.Fatal("it was told to stop, though nobody had taken its job")
		}
		return strings.Contains(strings.Join(g.WhyWaiting(t.Context(), task, 0), ""), "computing")
	})

	heir := g.pilot("heir")
	second := heir.take()
	if second.Id.Attempt != 2 || len(second.Resume) != 1 {
		t.Fatalf("the heir got %v, resuming from %v", second.Id, second.Resume)
	}
	if len(heir.succeed(second, "a", "b").Committed) != 1 {
		t.Error("the heir is not told that its checkpoints may go")
	}
	slow.until("the stale attempt is stopped", holding(first), func(r *api.SyncResponse) bool { return len(r.Stop) == 1 })
	if len(slow.succeed(first, "a", "b").Committed) != 0 {
		t.Error("the stale attempt is told that it committed")
	}
	g.expectCommitted(task, 2)
}

func TestARestartedPilotEndsItsOldLeaseAtOnce(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 600})
	g.submit(1)
	old := g.pilot("p")
	first := old.take()
	g.awaitHeard(old, first)
	ctx, die := context.WithCancel(t.Context())
	go old.keepWaiting(ctx, holding(first))
	g.eventually("its request waits", func() bool { return g.waitingAtRelay() == 1 })
	die()
	if b := g.pilot("p").take(); b.Id.Attempt != 2 {
		t.Errorf("the new incarnation got %v", b.Id)
	}
}

func TestALeavingPilotGivesBackWhatItDidNotStart(t *testing.T) {
	g := start(t, nil)
	task, p := g.submit(1), g.pilot("p")
	p.take()
	p.until("the job waits again", &api.SyncRequest{Leaving: true}, func(*api.SyncResponse) bool { return g.job(task).Waiting })
	if h := g.job(task).History; h.GetTries()+h.GetLosses() != 0 {
		t.Errorf("the job was charged: %v", h)
	}
}

func TestABrokenConnectionStopsNewBindings(t *testing.T) {
	g := start(t, nil)
	p := g.pilot("p")
	pilots := func(n uint32) func() bool {
		return func() bool {
			state, err := g.Live(t.Context())
			return err == nil && state.Regions[0].Pilots == n
		}
	}
	ctx, hangUp := context.WithCancel(t.Context())
	req := p.request(nil)
	req.HoldS = 20
	go func() { _, _ = p.client.Sync(ctx, req) }()
	g.eventually("the pilot is counted", pilots(1))
	hangUp()
	g.eventually("the pilot is no longer counted", pilots(0))
	task := g.submit(1)
	if b := g.pilot("heir").take(); b.Id.Task != task || b.Id.Attempt != 1 {
		t.Errorf("the next pilot got %v", b.Id)
	}
}

func TestANewLeaderKeepsRunningJobsAndAnswersWaitingPolls(t *testing.T) {
	g := start(t, nil)
	task, p, idle := g.submit(1), g.pilot("p"), g.pilot("idle")
	b := p.take()
	req := idle.request(nil)
	req.HoldS = 20
	answer := make(chan *api.SyncResponse, 1)
	go func() {
		resp, _ := idle.client.Sync(t.Context(), req)
		answer <- resp
	}()
	g.eventually("both pilots wait", func() bool { return must(g.Live(t.Context())).Regions[0].Pilots == 2 })
	g.depose()
	next := g.submit(1)
	g.elect()
	if got := (<-answer).GetBindings(); len(got) != 1 || got[0].Id.Task != next {
		t.Fatalf("the waiting pilot got %v", got)
	}
	p.succeed(b, "a", "b")
	g.expectCommitted(task, 1)
}

func TestCancellingStopsTheAttempt(t *testing.T) {
	g := start(t, nil)
	task, p := g.submit(1), g.pilot("p")
	b := p.take()
	g.command(&queue.Command{Kind: &queue.Command_Control{Control: &queue.Control{Action: queue.Control_ACTION_CANCEL, Task: task}}})
	p.until("it is told to stop", holding(b), func(r *api.SyncResponse) bool { return len(r.Stop) == 1 })
}

func TestFullStoresPauseBinding(t *testing.T) {
	g := start(t, nil)
	g.storesFull.Store(true)
	task, p := g.submit(1<<40), g.pilot("p")
	p.until("the pause is explained", nil, func(*api.SyncResponse) bool {
		why := strings.Join(g.WhyWaiting(t.Context(), task, 0), "\n")
		return strings.Contains(why, "stores are full") && strings.Contains(why, "1 of 1 pilots lack memory")
	})
	task = g.submit(1)
	if resp := p.sync(nil); len(resp.Bindings) > 0 || len(must(g.Live(t.Context())).Problems) != 1 {
		t.Fatalf("got %v, and the problems %v", resp, must(g.Live(t.Context())).Problems)
	}
	g.storesFull.Store(false)
	if b := p.take(); b.Id.Task != task {
		t.Errorf("got %v", b.Id)
	}
}

func TestWarmthNeedsASnapshotAndUnbrokenChanges(t *testing.T) {
	g := start(t, nil)
	g.register("a", "b")
	cache := g.cache()
	tell := func(seq uint64, reset bool, file uint64) bool {
		req := &api.TellRequest{Incarnation: 7, Seq: seq, Reset_: reset, Files: []uint64{file}, Parts: []uint64{1<<64 - 1}}
		return !must(dial.Retry(t.Context(), time.Second, cache.Tell, req)).NeedSnapshot
	}
	if tell(1, false, 1) || !tell(2, true, 2) || !tell(2, true, 2) || tell(4, false, 1) {
		t.Fatal("changes were taken without a snapshot or across a gap, or a repeat was refused")
	}
	if warm := g.WarmBytes(t.Context(), []uint64{1, 2}, []int64{fileSize, fileSize}); warm["r0"] != fileSize {
		t.Fatalf("warm bytes: %v", warm)
	}
	g.submit(1, 1)
	warm := g.submit(1, 2)
	if b := g.pilot("p").take(); b.Id.Task != warm || b.Inputs[0].File.Path != "b" {
		t.Errorf("got %v", b)
	}
}

func TestTheRelayRefusesAnotherPilotsIncarnationAndSendsTheDirectory(t *testing.T) {
	g := start(t, nil)
	p, twin := g.pilot("p"), g.pilot("twin")
	req := p.request(nil)
	req.DirectoryEpoch = 0
	if resp := must(p.client.Sync(t.Context(), req)); resp.Directory.Node("relay") == nil {
		t.Errorf("the directory is %v", resp.Directory)
	}
	go p.keepWaiting(t.Context(), nil)
	g.eventually("the request waits", func() bool { return g.waitingAtRelay() == 1 })
	twin.id = p.id
	g.eventually("the twin is refused", func() bool {
		_, err := twin.client.Sync(t.Context(), twin.request(nil))
		return connect.CodeOf(err) == connect.CodePermissionDenied
	})
}

// keepWaiting has a request wait at the relay until ctx ends. It asks again, since a late answer to an earlier one ends a wait.
func (p *pilot) keepWaiting(ctx context.Context, state *api.SyncRequest) {
	for err := ctx.Err(); err == nil; {
		req := p.request(state)
		req.HoldS = 60
		_, err = p.client.Sync(ctx, req)
	}
}
