package e2e

import (
	"bytes"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/tail"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/node"
)

const nothingLost = "nothing that anybody was told is lost"

func rotLog(t *testing.T, g *gridtest.Grid, store string) {
	dir := filepath.Join(g.Process(store).Dir, tail.Folder)
	state := must(os.ReadFile(filepath.Join(dir, "state.v1")))
	state[len(state)/2] ^= 1
	g.Write(dir, "state.v1", state)
}

func startCentre(t *testing.T) *gridtest.Grid {
	g := gridtest.PrepareCentre(t, 3, 3)
	startAll(t, g)
	awaitHealthy(g)
	g.Run("admin", "backup", "b")
	return g
}

func TestTheDeepCheckPassesOnlyOnceARottenLogIsReplaced(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	task := g.Run("submit", "--name", "precious", "--", "true")
	g.Run("cancel", task)
	for _, store := range named(g, "store") {
		rotLog(t, g, store)
		g.Eventually("the deep check passes", func() bool { _, _, code := g.Try("grid", "--check", "--deep"); return code == 0 })
	}
	restoreFrom(t, g, "b")
	checkPrecious(t, g, task)
}

func TestARestoreCountsAStoreWithNoLogLeftAsLost(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	stores := named(g, "store")
	g.Kill(stores[2])
	g.Run("submit", "--", "true")
	wipe(t, g, append(named(g, "matchmaker"), stores[0])...)
	rotLog(t, g, stores[1])
	startNodes(t, g, stores[2])
	g.Eventually("it is restored", func() bool { // the first try finds the damage
		_, said, code := g.Try(restoreInto(g, "b", "--without", stores[0])...)
		if strings.Contains(said, nothingLost) {
			t.Fatalf("with a task forgotten it says: %s", said)
		}
		return code == 0
	})
}

func TestAnAdminIsToldOfAChangeThatTheStoresLack(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	for _, down := range []bool{false, true} {
		if _, said, code := g.Try("admin", "key", "rotate"); code != 0 || strings.Contains(said, "a restore would forget") != down {
			t.Errorf("with the stores down: %t, it exits %d: %s", down, code, said)
		}
		wipe(t, g, named(g, "store")...)
	}
}

func TestARestoreThatWasKilledOrCouldNotSaveCanBeRepeated(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	members, store := named(g, "matchmaker"), named(g, "store")[0]
	wipe(t, g, members...)
	g.Kill(store)
	waiting := g.Command(t.Context(), restoreInto(g, "b", "--timeout", "1h")...)
	must(0, waiting.Start())
	g.Eventually("it has begun", func() bool { return len(must(filepath.Glob(g.Process(members[0]).Dir+"/*/state*"))) > 0 })
	must(0, waiting.Process.Kill())
	_ = waiting.Wait() // which says that it was killed
	startNodes(t, g, store)
	refuses(t, g, "missing/admin.yaml", restoreInto(g, "b", "--save", "missing/admin.yaml")...)
	g.Run(restoreInto(g, "b")...)
}

func TestARestoreWaitsForStoresThatOnlyOtherServersKnow(t *testing.T) {
	t.Parallel()
	c := newChurn(t, 0)
	g, old, added := c.Grid, slices.Clone(c.listed), slices.Clone(c.spare[:2])
	for _, name := range old {
		g.Kill(name)
	}
	startNodes(t, g, added...)
	task := g.Run("submit", "--name", "precious", "--wait", "--", "true")
	wipe(t, g, named(g, "matchmaker")...)
	for _, name := range added {
		g.Kill(name)
	}
	startNodes(t, g, old...)
	refuses(t, g, added[0], restoreInto(g, "b", "--timeout", "2s")...)
	startNodes(t, g, added...)
	restoreFrom(t, g, "b")
	checkPrecious(t, g, task)
}

func TestARestoreWithNoWitnessOfNewerStores(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 3, 4)
	members, old, added := named(g, "matchmaker"), named(g, "store")[:2], named(g, "store")[2:]
	startNodes(t, g, slices.Concat(members, old)...)
	g.Eventually("both have joined", func() bool {
		out, _, _ := g.Try("grid")
		return strings.Contains(out, old[0]) && strings.Contains(out, old[1])
	})
	awaitHealthy(g)
	g.Run("admin", "backup", "b")
	for _, name := range old {
		g.Kill(name)
	}
	startNodes(t, g, added...)
	task := g.Run("submit", "--", "true")
	wipe(t, g, slices.Concat(members, added)...)
	startNodes(t, g, old...)
	if _, said, code := g.Try(restoreInto(g, "b")...); code != 0 || !strings.Contains(said, "may have gone further with other stores") {
		t.Fatalf("with a task forgotten it exits %d: %s", code, said)
	}
	startNodes(t, g, members...)
	if g.Run("submit", "--", "true") == task {
		t.Errorf("two tasks have the number %s", task)
	}
}

func TestARestoreSaysThatTheStoresLackAnAdminsChange(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	awaitHealthy(g)
	g.Run("admin", "backup", "b")
	for _, name := range named(g, "store") {
		g.Kill(name)
	}
	g.Run("admin", "ban", "bob")
	g.Eventually("a cache knows of it", func() bool { return len(node.SavedDirectory(g.Process(named(g, "cache")[0]).Dir).GetBanned()) > 0 })
	wipe(t, g, named(g, "matchmaker")...)
	startNodes(t, g, named(g, "store")...)
	if _, said, code := g.Try(restoreInto(g, "b")...); code != 0 || !strings.Contains(said, "Repeat any admin's command") {
		t.Errorf("it exits %d: %s", code, said)
	}
}

func TestANewLeaderAnswersReadsWithOneStoreUp(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	awaitHealthy(g)
	stores := named(g, "store")
	g.Kill(stores[0])
	done := g.Run("submit", "--wait", "--", "echo", "kept")
	g.Kill(stores[1])
	awaitRefusal(t, g, "until two stores have a copy")
	for range 2 {
		leader := must(g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))).GetLeader()
		g.Eventually("the leader has logged how far it has got", func() bool {
			return bytes.Contains(must(os.ReadFile(g.LogPath(leader))), []byte("confirming nothing more"))
		})
		g.Kill(leader)
		if list := must(g.Admin.Tasks.ListTasks(t.Context(), new(api.ListTasksRequest))); len(list.GetTasks()) != 1 {
			t.Errorf("one task was confirmed, and the list is %v", list)
		}
		g.Run("get", done, t.TempDir())
		must(0, os.Truncate(g.LogPath(leader), 0))
		startNodes(t, g, leader)
		g.Eventually("it votes again", func() bool {
			out, _, _ := g.Try("admin", "quorum")
			return strings.Count(out, "follower") == 2 && !strings.Contains(out, "catching up")
		})
	}
	startNodes(t, g, stores[1])
	g.Run("submit", "--wait", "--", "true")
}

// A thin link with a long queue stalls so whenever TCP recovers from a loss.
func TestARestoreBearsALinkThatStalls(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	var task string
	for range 8 {
		task = g.Run("submit", "--name", "precious", "--", "echo", strings.Repeat("x", 100_000))
	}
	wipe(t, g, named(g, "matchmaker")...)
	proxy := g.LossyProxy(func() func() bool {
		reads := 0
		return func() bool {
			if reads++; reads == 20 { // of at most 32 KiB each
				time.Sleep(8 * time.Second)
			}
			return false
		}
	})
	restoreFrom(t, g, "b", "--proxy", proxy)
	checkPrecious(t, g, task)
}

func TestAfterTheStoresHaveRestartedARestoreVouchesOnlyWithWitnesses(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareBehind(t, gridtest.Small(), func(string) string { return "" })
	members, stores := named(g, "matchmaker"), named(g, "store")
	others := slices.Concat(named(g, "origin"), named(g, "cache"), named(g, "relay"))
	g.Run("admin", "backup", "b", "--dir", g.Process(members[0]).Dir) // which names no other server
	startAll(t, g)
	awaitHealthy(g)
	expect := func(when string, whole bool) {
		wipe(t, g, members...)
		if _, said, code := g.Try(restoreInto(g, "b", "--store", g.Process(stores[0]).Address)...); code != 0 || strings.Contains(said, nothingLost) != whole {
			t.Errorf("%s it exits %d: %s", when, code, said)
		}
	}
	restart := func(names ...string) {
		for _, name := range names {
			g.Kill(name)
			startNodes(t, g, name)
			g.Eventually(name+" listens", func() bool {
				conn, err := net.Dial("tcp", g.Process(name).Address)
				return err == nil && conn.Close() == nil
			})
		}
	}
	wipe(t, g, members...)
	restart(stores...)
	expect("with the others running on", true)
	for _, name := range others {
		g.Kill(name)
	}
	restart(others[0])
	expect("with one that was down too", false)
	restart(others[1:]...)
	expect("with all of them back", true)
}
