package dispatch_test

import (
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
)

func TestACacheThatStepsAsideIsReplacedUnlessItIsTheLast(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 600})
	tell := func(cache api.WarmthClient, req *api.TellRequest) *api.TellResponse {
		req.Incarnation = 7
		return must(dial.Retry(t.Context(), time.Second, cache.Tell, req))
	}
	other := g.Join(&api.Node{Name: "other", Role: api.Role_ROLE_CACHE, Region: "r0", CapacityBytes: 1 << 30}, "")
	first, last := g.cache(), api.NewWarmthClient(other.Control, dial.MatchmakerURL)
	defer other.Close()
	tell(first, &api.TellRequest{Seq: 1, Reset_: true})
	tell(last, &api.TellRequest{Seq: 1, Reset_: true})
	g.eventually("the first is replaced", func() bool { return tell(first, &api.TellRequest{Seq: 1, Aside: true}).GetReplaced() })
	if tell(last, &api.TellRequest{Seq: 1, Aside: true}).GetReplaced() {
		t.Error("the last was replaced too")
	}
	if !tell(first, &api.TellRequest{Seq: 2}).GetNeedSnapshot() || tell(last, &api.TellRequest{Seq: 2}).GetNeedSnapshot() {
		t.Error("just the first should need a snapshot")
	}
}
