package registry_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestANewLeaderKnowsOnlyWhatMembersHaveSaid(t *testing.T) {
	g := nodetest.New(t, nil)
	expect := func(when string, want uint32) {
		t.Helper()
		leader := g.Registry.Successor(queue.New())
		if !leader.Known(want) || leader.Known(want+1) {
			t.Errorf("%s, the last known addition is not %d", when, want)
		}
	}
	g.Join(&api.Node{Name: "new", Role: api.Role_ROLE_MATCHMAKER}, "")
	expect("once members of this build have joined", queue.Mended)

	old := &api.Claims{Role: api.Role_ROLE_MATCHMAKER, Name: "old", Id: "old"}
	join := func() {
		must(t, g.Registry.Log(t.Context(), func(s *registry.State) {
			must(t, s.Admit(old, &api.JoinRequest{Role: old.Role, Address: "127.0.0.1:1"}))
		}))
	}
	join()
	expect("with an older one that has not been heard", 0)
	for _, said := range []uint32{queue.Ruled, queue.Ruled} {
		_, err := g.Registry.Watch(auth.WithCaller(t.Context(), old), &api.WatchRequest{Status: &api.NodeStatus{Vocabulary: said}})
		must(t, err)
		expect("after its report", said)
	}
	join()
	expect("after it has gone back to the older release", 0)
	_, err := g.Registry.SetNodeState(t.Context(), removal("old"))
	must(t, err)
	expect("after its removal", queue.Mended)
}
