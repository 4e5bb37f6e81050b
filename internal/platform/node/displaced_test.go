package node_test

import (
	"context"
	"fmt"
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
