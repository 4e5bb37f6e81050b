package dispatch_test

import (
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/dial"
)

// stagingFor starts a cache and a pilot, submits a job on the cold file 1, and returns once that is ordered.
func stagingFor(t *testing.T) (g *grid, cache api.WarmthClient, p *pilot, task uint64) {
	g = start(t, nil)
	g.register("cold")
	cache, p = g.cache(), g.pilot("p")
	must(dial.Retry(t.Context(), time.Second, cache.Tell, &api.TellRequest{Incarnation: 7, Seq: 1, Reset_: true, Stats: &api.CacheStats{RoomBytes: 1 << 30}}))
	task = g.submit(1, 1)
	req := &api.OrdersRequest{Incarnation: 7, HoldS: 0.05}
	g.eventually("the file is ordered", func() bool {
		if resp := p.sync(nil); len(resp.Bindings) > 0 {
			t.Fatal("the job was bound before its data was there")
		}
		orders := must(cache.Orders(t.Context(), req))
		if len(orders.Stage) == 0 {
			req.Generation, req.Seq = orders.Generation, orders.Seq
			return false
		}
		if again := must(cache.Orders(t.Context(), req)); again.Seq != orders.Seq || again.Stage[0].File.Path != "cold" {
			t.Fatalf("orders that were not confirmed came again as %v", again)
		}
		return true
	})
	return g, cache, p, task
}

func TestAColdJobIsBoundOnceItsFileIsStaged(t *testing.T) {
	g, cache, p, task := stagingFor(t)
	if why := strings.Join(g.WhyWaiting(t.Context(), task, 0), "\n"); !strings.Contains(why, "it waits for data: region r0 lacks") {
		t.Errorf("why: %s", why)
	}
	must(cache.Tell(t.Context(), &api.TellRequest{Incarnation: 7, Seq: 2, Files: []uint64{1}, Parts: []uint64{1<<64 - 1}}))
	if b := p.take(); b.Id.Task != task {
		t.Errorf("got %v", b.Id)
	}
}

func TestAJobFailsWhenNoOriginHasItsFile(t *testing.T) {
	g, cache, _, task := stagingFor(t)
	must(cache.Tell(t.Context(), &api.TellRequest{Incarnation: 7, Seq: 2, Unavailable: []*api.Unavailable{{File: 1, Reason: "cold is gone"}}}))
	g.eventually("the job fails", func() bool { return g.job(task).State == queue.Failed })
	if reason := g.job(task).Reason; reason != "cold is gone" {
		t.Errorf("the reason is %q", reason)
	}
}

func TestANewLeaderAsksAnIdleCacheOnceWhatItHolds(t *testing.T) {
	cache := start(t, nil).cache()
	req := &api.OrdersRequest{Incarnation: 7, Generation: 99, Seq: 5, HoldS: 0.05}
	for _, want := range []bool{true, false} {
		resp := must(dial.Retry(t.Context(), time.Second, cache.Orders, req))
		if resp.TellNow != want || resp.Generation != req.Generation || resp.Seq != req.Seq { // an old cache must see no new orders
			t.Errorf("got %v", resp)
		}
	}
}
