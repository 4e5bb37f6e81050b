package e2e

import (
	"net"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/bugtest"
)

func advertise(t *testing.T, g *gridtest.Grid, name, address string) {
	g.Kill(name)
	argv := g.Process(name).Argv
	argv[slices.Index(argv, "--advertise")+1] = address
	startNodes(t, g, name)
	g.Eventually("it has moved", func() bool {
		d, _ := g.Admin.Admin.GetDirectory(t.Context(), new(api.GetDirectoryRequest))
		return d.Node(name).GetAddress() == address
	})
}

func TestTheCheckFailsOnceNoRelayOfARegionCanBeReached(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	relays := named(g, "relay")
	misdirect := func(name, port string) {
		host, _, _ := strings.Cut(g.Process(name).Address, ":") // which is this grid's alone
		advertise(t, g, name, host+":"+port)
	}
	misdirect(relays[0], "1")
	awaitHealthy(g)
	misdirect(relays[1], "2")
	g.Eventually("the check says so", func() bool {
		out, said, code := g.Try("grid", "--check")
		return code != 0 && strings.Contains(out+said, "cannot be reached")
	})
	advertise(t, g, relays[1], g.Process(relays[1]).Address)
	awaitHealthy(g)
}

func TestTheCheckFailsIfCallsToARegionsRelaysAreDropped(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	for _, name := range named(g, "relay") {
		host, _, _ := strings.Cut(g.Process(name).Address, ":")
		mute := must(net.Listen("tcp", host+":0"))
		defer mute.Close()
		advertise(t, g, name, mute.Addr().String())
	}
	var out string
	var code int
	g.Eventually("the check has a verdict on them", func() bool {
		var said string
		out, said, code = g.Try("grid", "--check")
		return code == 0 || strings.Contains(out+said, "cannot be reached")
	})
	bugtest.Shows(t, code == 0, "4046: it passes", out)
}
