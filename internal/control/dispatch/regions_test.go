package dispatch_test

import (
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
)

func TestACachesNameCanPassToAnotherRegion(t *testing.T) {
	g := start(t, nil)
	g.register("warm")
	hello := &api.TellRequest{Incarnation: 6, Seq: 1, Reset_: true, Stats: &api.CacheStats{RoomBytes: 1 << 30}}
	before := auth.WithCaller(t.Context(), &api.Claims{Role: api.Role_ROLE_CACHE, Name: "cache", Region: "elsewhere"})
	g.eventually("the earlier cache is heard", func() bool {
		_, err := g.Tell(before, hello)
		return err == nil
	})
	cache, p := g.cache(), g.pilot("p")
	hello.Incarnation, hello.Files, hello.Parts = 7, []uint64{1}, []uint64{1<<64 - 1}
	must(dial.Retry(t.Context(), time.Second, cache.Tell, hello))
	task := g.submit(1, 1)
	if b := p.take(); b.Id.Task != task {
		t.Errorf("got %v", b.Id)
	}
}
