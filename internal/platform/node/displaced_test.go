package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

func TestAServerThatWasStartedTwiceSaysSoAndGetsItsAddressBack(t *testing.T) {
	g := nodetest.New(t, &api.Settings{LeaseS: 0.3})
	first := g.Join(&api.Node{Name: "origin", Role: api.Role_ROLE_ORIGIN}, "")
	g.Run(first, func(ctx context.Context) error { return first.Serve(ctx) })
	waittest.Until(t, "the first reports", func() bool { return g.Status("origin") != nil })
	second := g.Join(&api.Node{Name: "origin", Role: api.Role_ROLE_ORIGIN}, "")
	says := func() bool {
		return strings.Contains(fmt.Sprint(g.Status("origin").GetProblems()), "callers are sent to "+second.Address)
	}
	waittest.Until(t, "the first says so", says)
	second.Close()
	waittest.Until(t, "the first is listed again", func() bool { return g.Directory().Node("origin").GetAddress() == first.Address && !says() })
}

func TestAMatchmakerGetsItsAddressBackFromAnOldCopyThatHasExited(t *testing.T) {
	g := nodetest.New(t, &api.Settings{LeaseS: 0.3})
	who := &api.Node{Name: "member", Role: api.Role_ROLE_MATCHMAKER}
	moved := g.Join(who, "")
	g.Run(moved, func(ctx context.Context) error { return moved.Serve(ctx) })
	waittest.Until(t, "it reports", func() bool { return g.Status(who.Name) != nil })
	g.Join(who, "").Close()
	waittest.Until(t, "it is listed again", func() bool { return g.Directory().Node(who.Name).GetAddress() == moved.Address })
}

func TestAMovedMatchmakerLooksForALeaderAtItsNewAddressToo(t *testing.T) {
	g := nodetest.New(t, nil)
	who := &api.Node{Name: "member", Role: api.Role_ROLE_MATCHMAKER}
	old := g.Join(who, "")
	old.Close()
	if moved := g.Join(who, old.Dir); !slices.Contains(moved.MatchmakerAddresses(), moved.Address) {
		t.Errorf("at %s it knows %v", moved.Address, moved.MatchmakerAddresses())
	}
}
