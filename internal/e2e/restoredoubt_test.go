package e2e

import (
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
	g.Eventually("it refuses", func() bool { // the first try finds the damage
		_, said, code := g.Try(restoreInto(g, "b", "--without", stores[0])...)
		if code == 0 {
			t.Fatalf("with a task forgotten it says: %s", said)
		}
		return strings.Contains(said, "have lost their copy of the log")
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

// twoOfFour starts a grid with two stores, and backs it up.
func twoOfFour(t *testing.T) (g *gridtest.Grid, old, added []string) {
	g = gridtest.PrepareCentre(t, 3, 4)
	old, added = named(g, "store")[:2], named(g, "store")[2:]
	startNodes(t, g, slices.Concat(named(g, "matchmaker"), old)...)
	g.Run("submit", "--", "true")
	awaitHealthy(g)
	g.Run("admin", "backup", "b")
	return g, old, added
}

func TestNewStoresCountOnlyOnceTheOldOnesCouldLeadARestoreToThem(t *testing.T) {
	t.Parallel()
	g, old, added := twoOfFour(t)
	for _, name := range old {
		g.Kill(name)
	}
	startNodes(t, g, added...)
	awaitRefusal(t, g, "is gone for good: "+strings.Join(old, ", "))
	startNodes(t, g, old...)
	awaitHealthy(g)
	for _, name := range old {
		g.Kill(name)
	}
	task := g.Run("submit", "--name", "precious", "--", "true")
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

func TestNewStoresTakeOverFromThoseThatAreDeclaredLost(t *testing.T) {
	t.Parallel()
	g, old, added := twoOfFour(t)
	refuses(t, g, "is answering", "admin", "quorum", "lost", old[0])
	wipe(t, g, old...)
	startNodes(t, g, added...)
	for _, name := range old {
		awaitRefusal(t, g, "a new store counts only once")
		g.Run("admin", "quorum", "lost", name)
	}
	task := g.Run("submit", "--name", "precious", "--", "true")
	wipe(t, g, named(g, "matchmaker")...)
	g.Run(restoreInto(g, "b", "--without", strings.Join(old, ","), "--store", g.Process(added[0]).Address)...)
	startNodes(t, g, named(g, "matchmaker")...)
	checkPrecious(t, g, task)
}

func TestARestoreRefusesUntilEachStoreWhoseLogItLacksIsDeclaredLost(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	stores := named(g, "store")
	wipe(t, g, named(g, "matchmaker")...)
	for _, name := range stores[:2] {
		g.Kill(name)
		must(0, os.RemoveAll(filepath.Join(g.Process(name).Dir, tail.Folder)))
	}
	refuses(t, g, stores[1]+" at ", restoreInto(g, "b", "--backup-only", "--timeout", "0s", "--without", stores[0])...)
	startNodes(t, g, stores[:2]...)
	both := strings.Join(stores[:2], ",")
	refuses(t, g, "--without "+both, restoreInto(g, "b")...)
	if _, said, code := g.Try(restoreInto(g, "b", "--without", both)...); code != 0 || strings.Contains(said, nothingLost) {
		t.Errorf("it exits %d: %s", code, said)
	}
}

// One store hears of the change in the directory, and its copy of the log stays as it was.
func TestARestoreSaysThatTheStoresLackAnAdminsChange(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	stores := named(g, "store")
	for _, name := range stores {
		g.Kill(name)
	}
	dir, earlier := g.Process(stores[0]).Dir, t.TempDir()
	must(0, os.CopyFS(earlier, os.DirFS(filepath.Join(dir, tail.Folder))))
	startNodes(t, g, stores[0])
	g.Run("admin", "ban", "bob")
	g.Eventually("that store knows of it", func() bool { return len(node.SavedDirectory(dir).GetBanned()) > 0 })
	g.Kill(stores[0])
	must(0, os.RemoveAll(filepath.Join(dir, tail.Folder)))
	must(0, os.CopyFS(filepath.Join(dir, tail.Folder), os.DirFS(earlier)))
	wipe(t, g, named(g, "matchmaker")...)
	startNodes(t, g, stores...)
	if _, said, code := g.Try(restoreInto(g, "b")...); code != 0 || !strings.Contains(said, "Repeat any admin's command") {
		t.Errorf("it exits %d: %s", code, said)
	}
}

func TestWithOneStoreUpANewLeaderShowsNothingAndSaysWhy(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	stores := named(g, "store")
	task := g.Run("submit", "--name", "precious", "--", "true")
	g.Kill(stores[0])
	g.Kill(stores[1])
	g.Kill(must(g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))).GetLeader())
	awaitRefusal(t, g, "until two stores have a copy")
	if list, err := g.Admin.WithPatience(0).Tasks.ListTasks(t.Context(), new(api.ListTasksRequest)); err == nil {
		t.Errorf("it cannot know what was confirmed, and lists %v", list)
	}
	startNodes(t, g, stores[1])
	checkPrecious(t, g, task)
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

func TestARestoreAfterAFullStopNeedsOnlyTheStoresAndClaimsNoMoreThanTheyShow(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	awaitHealthy(g)
	g.Run("admin", "backup", "b")
	for _, p := range g.Processes() {
		g.Kill(p.Name)
	}
	wipe(t, g, named(g, "matchmaker")...)
	startNodes(t, g, named(g, "store")...)
	if _, said, code := g.Try(restoreInto(g, "b")...); code != 0 || strings.Contains(said, nothingLost) || !strings.Contains(said, "Ids skip ahead") {
		t.Errorf("it exits %d: %s", code, said)
	}
}

func TestRunningJobsGoOnThroughARestoreThatSkipsNumbers(t *testing.T) {
	t.Parallel()
	g, gate := gated(t)
	g.Run("admin", "backup", "b")
	running := startWaiting(t, g, gate, "open")
	wipe(t, g, named(g, "matchmaker")...)
	for _, name := range named(g, "store") {
		g.Kill(name)
	}
	startNodes(t, g, named(g, "store")...)
	restoreFrom(t, g, "b")
	g.Write(gate, "open", nil)
	g.Run("wait", running)
	if got := g.Run("logs", "--stdout", running+".0"); got != "begun\n1" {
		t.Errorf("the job printed %q", got)
	}
	if next := g.Run("submit", "--wait", "--", "true"); len(next) < 6 {
		t.Errorf("task %s follows %s", next, running)
	}
}

// Two stores are replaced while they are down, and start again when the matchmakers and the third are lost. No other server is there to name the new one.
func TestAStoreThatARestoreDidNotKnowKeepsItsLog(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 3, 4)
	members, stores := named(g, "matchmaker"), named(g, "store")
	startNodes(t, g, slices.Concat(members, stores[:3])...)
	awaitHealthy(g)
	g.Run("admin", "backup", "b")
	g.Kill(stores[1])
	g.Kill(stores[2])
	startNodes(t, g, stores[3])
	for _, name := range stores[1:3] {
		awaitRefusal(t, g, name)
		g.Run("admin", "quorum", "lost", name)
	}
	task := g.Run("submit", "--name", "precious", "--", "true")
	g.Kill(stores[3])
	wipe(t, g, append(members, stores[0])...)
	startNodes(t, g, stores[1:3]...)
	if _, said, code := g.Try(restoreInto(g, "b", "--without", stores[0])...); code != 0 || strings.Contains(said, nothingLost) {
		t.Errorf("it exits %d: %s", code, said)
	}
	startNodes(t, g, append(members, stores[3])...)
	if next := g.Run("submit", "--", "true"); next == task {
		t.Errorf("the number %s is given again", task)
	}
	g.Eventually("the check names that store", func() bool {
		said, _, _ := g.Try("grid", "--check")
		return strings.Contains(said, stores[3]+": it has more of the log than the last restore found")
	})
	wipe(t, g, members...)
	g.Run(restoreInto(g, "b", "--store", g.Process(stores[3]).Address, "--without", strings.Join(stores[:3], ","))...)
	g.Run("admin", "backup", "found", "--dir", g.Process(members[0]).Dir)
	if !strings.Contains(string(must(os.ReadFile(filepath.Join(g.Work, "found")))), "precious") {
		t.Error("the second restore lacks the task")
	}
}
