package registry_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

func cache(name string) *api.Node {
	return &api.Node{Name: name, Role: api.Role_ROLE_CACHE, Region: "r0", CapacityBytes: 7}
}

func serve(g *nodetest.Grid, who *api.Node, dir string) (*node.Node, func()) {
	n := g.Join(who, dir)
	return n, g.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
}

func TestServersLearnOfEachOtherAndOfMoves(t *testing.T) {
	g := nodetest.New(t, nil)
	a, _ := serve(g, cache("a"), "")
	b, stop := serve(g, cache("b"), "")
	g.Settle(a)
	if got := a.Directory().Node("b"); got.GetAddress() != b.Address || got.CapacityBytes != 7 || b.Region != "r0" {
		t.Fatalf("a sees b as %v", got)
	}
	stop()
	moved, _ := serve(g, cache("b"), b.Dir)
	waittest.Until(t, "a learns b's new address", func() bool { return a.Directory().Node("b").Address == moved.Address })
}

func TestRemovedServerStopsAndStaysOut(t *testing.T) {
	g := nodetest.New(t, nil)
	n := g.Join(cache("a"), "")
	ended := make(chan error, 1)
	go func() { ended <- n.Serve(t.Context()) }()
	if _, err := g.Registry.SetNodeState(t.Context(), &api.SetNodeStateRequest{Name: "a", State: api.SetNodeStateRequest_STATE_REMOVED}); err != nil {
		t.Fatal(err)
	}
	if err := <-ended; connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("Serve ended with %v", err)
	}
	_, err := node.Start(t.Context(), api.Role_ROLE_CACHE, node.Options{Dir: t.TempDir(), Listen: "127.0.0.1:1", Join: g.Invitation(cache("a"))})
	if connect.CodeOf(err) != connect.CodePermissionDenied || g.Directory().Node("a") != nil {
		t.Errorf("joining again gave %v", err)
	}
}

func TestARemovalMayBeRepeatedButNotMisspelt(t *testing.T) {
	g := nodetest.New(t, nil)
	_, stop := serve(g, cache("a"), "")
	stop()
	remove := func(name string) error {
		_, err := g.Registry.SetNodeState(t.Context(), &api.SetNodeStateRequest{Name: name, State: api.SetNodeStateRequest_STATE_REMOVED})
		return err
	}
	if first, again, typo := remove("a"), remove("a"), remove("b"); first != nil || again != nil || connect.CodeOf(typo) != connect.CodeNotFound {
		t.Errorf("got %v, then %v, and for an unknown name %v", first, again, typo)
	}
}

func TestAMatchmakerThatIsOutOfTheGroupAlreadyCanBeRemoved(t *testing.T) {
	g := nodetest.New(t, nil)
	_, stop := serve(g, &api.Node{Name: "half", Role: api.Role_ROLE_MATCHMAKER}, "")
	stop()
	_, err := g.Registry.SetNodeState(t.Context(), &api.SetNodeStateRequest{Name: "half", State: api.SetNodeStateRequest_STATE_REMOVED})
	if err != nil || g.Directory().Node("half") != nil {
		t.Errorf("it is still listed: %v", err)
	}
}

func TestFolderServesOneNode(t *testing.T) {
	g := nodetest.New(t, nil)
	a, stop := serve(g, cache("a"), "")
	start := func(who *api.Node) error {
		_, err := node.Start(t.Context(), api.Role_ROLE_CACHE, node.Options{Dir: a.Dir, Listen: "127.0.0.1:1", Join: g.Invitation(who)})
		return err
	}
	if err := start(cache("a")); err == nil || !strings.Contains(err.Error(), "another tess process") {
		t.Errorf("second process: %v", err)
	}
	stop()
	if err := start(cache("b")); err == nil || !strings.Contains(err.Error(), "belongs to a") {
		t.Errorf("another node: %v", err)
	}
}

func TestAServerHasANewKeyBeforeItShowsTheDirectoryThatListsIt(t *testing.T) {
	g := nodetest.New(t, nil)
	n, _ := serve(g, cache("a"), "")
	g.Settle(n)
	for want := uint32(2); want < 12; want++ {
		if _, err := g.Registry.RotateKey(t.Context(), new(api.RotateKeyRequest)); err != nil {
			t.Fatal(err)
		}
		for changed := n.Changed(); n.Directory().KeyIds[0] != want; changed = n.Changed() {
			<-changed
		}
		if got := auth.KeyID(n.Keys.Sign(auth.Data, new(api.Claims))); got != want {
			t.Fatalf("its directory lists key %d, and it signs with %d", want, got)
		}
	}
}

func TestKeyRotationOverlaps(t *testing.T) {
	g := nodetest.New(t, nil)
	a, _ := serve(g, cache("a"), "")
	late := g.Join(cache("late"), "")
	old := a.Token(auth.Data)
	rotate := func(retire bool) error {
		_, err := g.Registry.RotateKey(t.Context(), &api.RotateKeyRequest{Retire: retire})
		return err
	}
	if err := rotate(false); err != nil {
		t.Fatal(err)
	}
	if err := rotate(true); err == nil {
		t.Fatal("retired a key while a server had no other")
	}
	g.Run(late, func(ctx context.Context) error { return late.Serve(ctx) })
	fresh := g.Keyring().Sign(auth.Data, new(api.Claims))
	accepts := func(token string) bool { _, err := late.Keys.Verify(auth.Data, token); return err == nil }
	waittest.Until(t, "the new key arrives", func() bool { return accepts(fresh) })
	if !accepts(old) {
		t.Error("the old key did not overlap")
	}
	waittest.Until(t, "retiring is allowed", func() bool { return rotate(true) == nil })
	waittest.Until(t, "the old key is refused", func() bool { return !accepts(old) && accepts(fresh) })
}

func TestApply(t *testing.T) {
	g := nodetest.New(t, nil)
	serve(g, cache("a"), "")
	r0 := []*api.Region{{Name: "r0", LinkBytesPerS: 1e6}}
	for want, layout := range map[string]*api.Layout{
		"still has the cache a": {},
		"listed twice":          {Regions: slices.Concat(r0, r0)},
		"not listed":            {Regions: r0, Sites: []*api.Site{{Name: "s", Region: "mars"}}},
		"not a name":            {Regions: r0, Sites: []*api.Site{{Name: "../s", Region: "r0"}}},
		"at least 200ms":        {Regions: r0, Settings: &api.Settings{LeaseS: 0.01}},
		"allow_groups":          {Regions: r0, Login: &api.Provider{Issuer: "https://id.example", ClientId: "tess"}},
	} {
		if _, err := g.Registry.Apply(t.Context(), &api.ApplyRequest{Layout: layout}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	layout := &api.Layout{Regions: r0, Sites: []*api.Site{{Name: "new", Region: "r0"}}, Settings: &api.Settings{LeaseS: 90}}
	for _, dryRun := range []bool{true, false} {
		resp, err := g.Registry.Apply(t.Context(), &api.ApplyRequest{Layout: layout, DryRun: dryRun})
		if err != nil {
			t.Fatal(err)
		}
		for _, want := range []string{"add site new", "remove region r1", "region r0: change link from 0/s to 1MB/s", "settings: change lease from 1m to 1m30s"} {
			if !slices.Contains(resp.Changes, want) {
				t.Errorf("%q is not among %q", want, resp.Changes)
			}
		}
		if changed := g.Directory().Site("new") != nil; changed == dryRun {
			t.Errorf("dry run %v, changed %v", dryRun, changed)
		}
	}
}

func TestStoresAreNotRemovedUnsafely(t *testing.T) {
	g := nodetest.New(t, nil)
	for _, name := range []string{"a", "b", "c"} {
		serve(g, &api.Node{Name: name, Role: api.Role_ROLE_STORE}, "")
	}
	waittest.Until(t, "all report", func() bool {
		return !slices.ContainsFunc(g.Registry.Nodes(), func(n *api.NodeState) bool { return !n.Up })
	})
	set := func(name string, state api.SetNodeStateRequest_State) error {
		_, err := g.Registry.SetNodeState(t.Context(), &api.SetNodeStateRequest{Name: name, State: state})
		return err
	}
	if set("a", api.SetNodeStateRequest_STATE_REMOVED) == nil {
		t.Error("removed a live store that was not drained")
	}
	if err := set("a", api.SetNodeStateRequest_STATE_DRAINING); err != nil {
		t.Error(err)
	}
	if set("b", api.SetNodeStateRequest_STATE_DRAINING) == nil {
		t.Error("left one store to take uploads")
	}
}

func TestRevokingASiteEndsItsSessions(t *testing.T) {
	g := nodetest.New(t, nil)
	relay, _ := serve(g, &api.Node{Name: "relay", Role: api.Role_ROLE_RELAY, Region: "r1"}, "")
	inv, err := auth.ReadInvitation(g.Invitation(&api.Node{Name: "s1", Role: api.Role_ROLE_SITE}))
	if err != nil {
		t.Fatal(err)
	}
	web := dial.WithToken(relay.Dialer.Matchmakers(func() []string { return []string{"127.0.0.1:1", inv.Matchmakers[0]} }), func() string { return inv.Token })
	defer web.CloseIdleConnections()
	entered, err := api.NewGridClient(web, dial.MatchmakerURL).Enter(t.Context(), &api.EnterRequest{Pilot: "p", AllCaches: true})
	if err != nil {
		t.Fatal(err)
	}
	claims, err := relay.Authorize(entered.Session, auth.Relay, api.Role_ROLE_PILOT)
	if err != nil || claims.Region != "r1" || entered.Directory.Node("relay") == nil {
		t.Fatalf("session %v, %v, directory %v", claims, err, entered.Directory)
	}
	if _, err := g.Registry.Revoke(t.Context(), &api.RevokeRequest{What: &api.RevokeRequest_TokenId{TokenId: claims.Id}}); err != nil {
		t.Fatal(err)
	}
	g.Settle(relay)
	if _, err := relay.Authorize(entered.Session, auth.Relay, api.Role_ROLE_PILOT); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("after revoking: %v", err)
	}
}
