package e2e

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/node"
)

// A site's two matchmakers and its store stay away. Each pair is tried, so that the last leader is among them or not.
func TestAfterAFullStopUnderLoadAnyMajorityGoesOnWithNoOperator(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 5, 3)
	startAll(t, g)
	members, stores := named(g, "matchmaker"), named(g, "store")
	load := keepSubmitting(t, g, 4)
	for i, store := range stores {
		awaitHealthy(g)
		load.awaitMore(g, 10)
		all, away := slices.Concat(members, stores), []string{members[2*i], members[(2*i+1)%5], store}
		for _, name := range all {
			g.Signal(name, syscall.SIGSTOP)
		}
		for _, name := range all {
			g.Kill(name)
		}
		startNodes(t, g, slices.DeleteFunc(all, func(name string) bool { return slices.Contains(away, name) })...)
		load.awaitMore(g, 10)
		startNodes(t, g, away...)
	}
	awaitHealthy(g)
	load.check(t, g)
}

// Two of three commit something, and one of those is put back while the other is silent.
func TestOldDisksWaitForWhatTheStoresHaveAndOutvoteWhatTheyLack(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	members, stores := named(g, "matchmaker"), named(g, "store")
	forget := func(commit func()) {
		putBack := image(t, g, members[1])
		startNodes(t, g, members[1])
		awaitHealthy(g)
		g.Kill(members[2])
		commit()
		g.Kill(members[0])
		putBack()
		startNodes(t, g, members[1:]...)
	}
	var task string
	forget(func() { task = g.Run("submit", "--name", "precious", "--", "true") })
	g.Eventually("they say why they wait", func() bool { return strings.Contains(standings(g)[members[1]].Detail, "the stores know of entries") })
	startNodes(t, g, members[0])
	checkPrecious(t, g, task)

	awaitHealthy(g)
	forget(func() {
		for _, name := range stores {
			g.Kill(name)
		}
		for range 3 { // a disk learns that an entry is committed with the next
			g.Run("admin", "token", "issue", "user", "unconfirmed")
		}
	})
	startNodes(t, g, stores...)
	g.Run("submit", "--", "true")
	startNodes(t, g, members[0])
	g.Eventually("it copies their state", func() bool {
		return strings.Contains(string(must(os.ReadFile(g.LogPath(members[0])))), "that nobody was told of")
	})
	awaitHealthy(g)
	checkPrecious(t, g, task)
}

func TestServersAndPilotsFindAMatchmakerThatWasRestoredAtANewAddress(t *testing.T) {
	t.Parallel()
	g, gate := gated(t)
	g.Run("admin", "backup", "b")
	running := startWaiting(t, g, gate, "open")
	wipe(t, g, named(g, "matchmaker")...)
	address := must(node.FreeAddresses(1))[0]
	g.Run("admin", "restore", "b", "--dir", "restored", "--address", address, "--save", "admin.yaml")
	restored := g.Command(t.Context(), "matchmaker", "--dir", "restored", "--listen", address)
	must(0, restored.Start())
	t.Cleanup(func() { _ = restored.Wait() }) // which says that it was killed
	g.Write(gate, "open", nil)
	g.Run("wait", "--config", "admin.yaml", "--timeout", "2m", running)
	g.Run("submit", "--config", "admin.yaml", "--wait", "--", "true")
}
