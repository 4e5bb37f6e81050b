package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/node"
)

// stopUnderLoad stops five matchmakers and three stores, but for those that outage spares. Two matchmakers stay away, with the stores that it names.
// Each pair is tried, so that the last leader is among them or not. recover is what an operator then does.
func stopUnderLoad(t *testing.T, outage func(sitesStore string, others []string) (spared, away []string), recover func(g *gridtest.Grid, awayMembers []string)) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 5, 3)
	startAll(t, g)
	members, stores := named(g, "matchmaker"), named(g, "store")
	load := keepSubmitting(t, g, 4)
	less := func(names, left []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(left, name) })
	}
	for i, store := range stores {
		awaitHealthy(g)
		load.awaitMore(g, 10)
		spared, away := outage(store, less(stores, []string{store}))
		all, pair := less(slices.Concat(members, stores), spared), []string{members[2*i], members[(2*i+1)%5]}
		away = append(away, pair...)
		for _, name := range all {
			g.Signal(name, syscall.SIGSTOP)
		}
		for _, name := range all {
			g.Kill(name)
		}
		startNodes(t, g, less(all, away)...)
		recover(g, pair)
		load.awaitMore(g, 10)
		startNodes(t, g, away...)
	}
	awaitHealthy(g)
	load.check(t, g)
}

func noOperator(*gridtest.Grid, []string) {}

func TestAfterAFullStopUnderLoadAnyMajorityGoesOnWithAllTheStores(t *testing.T) {
	stopUnderLoad(t, func(string, []string) (spared, away []string) { return nil, nil }, noOperator)
}

func TestAnyMajorityRestartsWithoutASiteWhileTheOtherStoresRun(t *testing.T) {
	stopUnderLoad(t, func(store string, others []string) (spared, away []string) { return others, []string{store} }, noOperator)
}

// The disks that are left could not tell this from bug 6401.
func TestAfterAFullStopWithoutASiteAnOperatorSaysThatNoDiskIsOld(t *testing.T) {
	stopUnderLoad(t, func(store string, _ []string) (spared, away []string) { return nil, []string{store} }, func(g *gridtest.Grid, away []string) {
		awaitRefusal(t, g, "tess admin quorum lost "+slices.Min(away))
		for _, name := range away {
			g.Run("admin", "quorum", "lost", name)
		}
	})
}

// A machine goes back to its snapshot, with its matchmaker and its store, while one machine is down and the third is behind.
func TestAnOldMachineAndOneThatIsBehindWaitForTheThird(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	members, stores := named(g, "matchmaker"), named(g, "store")
	machine := func(i int) []string { return []string{members[i], stores[i]} }
	putBack := []func(){image(t, g, members[1]), image(t, g, stores[1])}
	startNodes(t, g, machine(1)...)
	awaitHealthy(g)
	for _, name := range machine(2) {
		g.Kill(name)
	}
	task := g.Run("submit", "--name", "precious", "--", "true")
	for _, name := range machine(0) {
		g.Kill(name)
	}
	for _, put := range putBack {
		put()
	}
	startNodes(t, g, slices.Concat(machine(1), machine(2))...)
	g.Eventually("they say why they wait", func() bool {
		return strings.Contains(string(must(os.ReadFile(g.LogPath(members[2])))), "or has restarted since the last leader: "+stores[0])
	})
	startNodes(t, g, machine(0)...)
	checkPrecious(t, g, task)
	awaitHealthy(g)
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
	kept := must(filepath.Glob(filepath.Join(g.Process(members[0]).Dir, "replica.yielded-*")))
	if len(kept) == 0 {
		t.Fatal("it has kept no folder")
	}
	g.Run("admin", "backup", "yielded", "--dir", kept[0])
	if !strings.Contains(string(must(os.ReadFile(filepath.Join(g.Work, "yielded")))), "unconfirmed") {
		t.Error("the folder that it has kept lacks what it gave up")
	}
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
