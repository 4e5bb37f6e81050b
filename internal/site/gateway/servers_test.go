package gateway

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/site/sitetoken"
)

func TestAGatewayKnowsTheServersBeyondItsTokenAndAcrossARestart(t *testing.T) {
	shape := gridtest.Small()
	shape.Pilots = 0
	g := gridtest.Start(t, shape)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	invitation, err := auth.ReadInvitation("@" + localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0"))
	check(t, err)
	invitation.Matchmakers = []string{g.Process("matchmaker-0").Address}
	serve := func(until string, condition func(gateway string) bool) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() {
			ended <- Serve(ctx, listener, sitetoken.Joined(invitation, ""), "", slog.New(slog.DiscardHandler))
		}()
		g.Eventually(until, func() bool { return condition(listener.Addr().String()) })
		stop()
		check(t, <-ended)
	}
	cache := g.Process("r0-cache-0").Address
	reachesCache := func(gateway string) bool { return ask(gateway, "CONNECT", cache) == 200 }
	serve("a way to the cache", reachesCache)

	g.Kill("matchmaker-0")
	known := loadServers(invitation)
	known.All = slices.DeleteFunc(known.All, func(address string) bool { return address == cache })
	check(t, known.save(invitation))
	serve("word of the cache from a matchmaker that the token does not name", reachesCache)

	g.Kill("matchmaker-1")
	g.Kill("matchmaker-2")
	serve("a way to the cache with no matchmaker", reachesCache)
}

func TestAGatewayReachesTheRelaysOfARegionThatItsSiteMayHaveLeft(t *testing.T) {
	shape := gridtest.Small()
	shape.Regions, shape.Pilots = 2, 0
	g := gridtest.Start(t, shape)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	invitation, err := auth.ReadInvitation("@" + localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0"))
	check(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() {
		ended <- Serve(ctx, listener, sitetoken.Joined(invitation, ""), "", slog.New(slog.DiscardHandler))
	}()
	g.Eventually("a way to the relay", func() bool { return ask(listener.Addr().String(), "CONNECT", g.Process("r1-relay-0").Address) == 200 })
	stop()
	check(t, <-ended)
}

func TestAnotherSiteOpensNoWayThroughAGateway(t *testing.T) {
	keys := auth.NewKeyring(auth.DeriveKeys(1, nil))
	invitation := &api.Invitation{Token: keys.Sign(auth.Control, &api.Claims{Role: api.Role_ROLE_SITE, Site: "ours"})}
	d := &api.Directory{Nodes: []*api.Node{
		{Role: api.Role_ROLE_SITE_CACHE, Site: "ours", Address: "cache:1"},
		{Role: api.Role_ROLE_SITE_CACHE, Site: "theirs", Address: "localhost:22"},
		{Role: api.Role_ROLE_STORE, Site: "theirs", Address: "store:1"},
	}}
	if got := serversOf(d, invitation).All; !slices.Equal(got, []string{"cache:1", "store:1"}) {
		t.Errorf("it allows %v", got)
	}
}
