package dispatch_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
)

func TestAJobTakesNoSlotWhileTheStoresOfItsInputAreDown(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 8})
	must(g.log.Propose(t.Context(), catalog.Tag, must(catalog.Encode(&catalog.Command{Kind: &catalog.Command_Append{Append: &catalog.Append{
		Owner: "ada", Key: "k", Name: "set", Seal: &catalog.Seal{}, Files: []*api.File{{Object: "task/9/0/1/", Path: "out", Size: fileSize, Regions: []string{"r0"}}},
	}}}))))
	cache := g.cache()
	g.regionsStoresDown.Store(true)
	g.submit(1, 1)
	g.eventually("the leader knows", func() bool { return g.Storeless(t.Context()) })
	must(cache.Tell(t.Context(), &api.TellRequest{Incarnation: 1, Seq: 1, Reset_: true, Stats: &api.CacheStats{RoomBytes: 1 << 30}}))
	p, other := g.pilot("p"), g.submit(1)
	b := p.take()
	if b.GetId().GetTask() != other {
		t.Fatal("the chained job took the slot")
	}
	p.succeed(b, "a", "b")
	g.regionsStoresDown.Store(false)
	g.eventually("they are back", func() bool { return !g.Storeless(t.Context()) })
}

func TestPilotsPassOverStoresThatTheLeaderDoesNotHear(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 2})
	p := g.pilot("p")
	g.regionsStoresDown.Store(true)
	p.until("it is told", &api.SyncRequest{}, (*api.SyncResponse).GetToCentre)
	g.regionsStoresDown.Store(false)
	p.until("they are back", &api.SyncRequest{ToCentre: true}, func(r *api.SyncResponse) bool { return r.ToCentre != nil && !r.GetToCentre() })
}
