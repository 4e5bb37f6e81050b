package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/node"
)

// restoreUnheard goes back to the backup b with every store down, and leaves them so.
func restoreUnheard(t *testing.T, g *gridtest.Grid) {
	wipe(t, g, named(g, "matchmaker")...)
	for _, name := range named(g, "store") {
		g.Kill(name)
	}
	g.Run(restoreInto(g, "b", "--backup-only", "--without", strings.Join(named(g, "store"), ","))...)
	startNodes(t, g, named(g, "matchmaker")...)
}

func TestNoVersionIsGivenTwiceAfterRestoresThatHearNoStore(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	last := 0
	for _, burst := range []int{12, 1} {
		restoreUnheard(t, g)
		startNodes(t, g, named(g, "store")...)
		for range burst {
			g.Write(g.Work, "f", fmt.Append(nil, last))
			next := must(strconv.Atoi(strings.TrimPrefix(g.Run("dataset", "upload", "d", "f"), "d@")))
			if next <= last {
				t.Fatalf("version %d follows %d", next, last)
			}
			last = next
		}
	}
}

func TestNamesStayWithTheirAccountsAfterGoingBackToABackup(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	var claims atomic.Pointer[map[string]any]
	g.Write(g.Work, "grid.yaml", fmt.Appendf(nil, "%s\nlogin: {issuer: %q, client_id: tess, user_claim: preferred_username, allow_groups: ['*']}\n",
		g.Run("admin", "layout"), startProvider(t, &claims)))
	g.Run("admin", "apply", "grid.yaml")
	login := func(subject, name string) []string {
		g.Write(g.Work, subject, []byte(g.Run("admin", "config")))
		claims.Store(&map[string]any{"sub": subject, "preferred_username": name})
		return []string{"login", "--config", subject}
	}
	g.Run("admin", "backup", "b")
	g.Run(login("first", "carol")...)
	g.Run(login("abuser", "bob")...)
	g.Run("admin", "ban", "bob")
	g.Run("admin", "token", "issue", "user", "dora")
	goBackTo(t, g, "b")
	refuses(t, g, "banned bob", login("abuser", "robert")...)
	refuses(t, g, "is in use", login("second", "carol")...)
	refuses(t, g, "is in use", login("second", "dora")...)
	g.Run(login("first", "carol")...)
}

// The stores do not know the new address, so only the leader's own calls reach them.
func TestARestoredLeaderTakesTheBansOfStoresThatCannotJoinIt(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	g.Run("admin", "ban", "bob")
	for _, name := range named(g, "store") {
		g.Eventually(name+" knows of it", func() bool { return len(node.SavedDirectory(g.Process(name).Dir).GetBanned()) > 0 })
		g.Kill(name)
	}
	wipe(t, g, named(g, "matchmaker")...)
	address := must(node.FreeAddresses(1))[0]
	g.Run("admin", "restore", "b", "--backup-only", "--without", strings.Join(named(g, "store"), ","), "--dir", "restored", "--address", address, "--save", "admin.yaml")
	restored := g.Command(t.Context(), "matchmaker", "--dir", "restored", "--listen", address)
	must(0, restored.Start())
	t.Cleanup(func() { _ = restored.Wait() }) // which says that it was killed
	startNodes(t, g, named(g, "store")...)
	g.Eventually("it serves", func() bool { _, _, code := g.Try("status", "--config", "admin.yaml"); return code == 0 })
	g.Eventually("it has the ban", func() bool { return len(node.SavedDirectory(filepath.Join(g.Work, "restored")).GetBanned()) > 0 })
}

func TestGoingBackToABackupDeletesNothingThatWasKeptAndSharesNothingAgain(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	alice, bob := g.As("alice", "top"), g.As("bob", "higgs")
	alice.Write(alice.Work, "f", []byte("secret"))
	alice.Run("dataset", "upload", "u", "f")
	alice.Run("dataset", "share", "u", "--with", "higgs")
	bob.Run("dataset", "show", "u")
	var tasks [3]string
	for i := range tasks {
		tasks[i] = alice.Run("submit", "--keep", "1h", "--", "true")
	}
	alice.Run("cancel", tasks[0], tasks[2])
	g.Run("admin", "backup", "b")
	alice.Run("keep", tasks[0], "forever")
	alice.Run("keep", tasks[1], "2h")
	alice.Run("dataset", "share", "u", "--without", "higgs")
	expect := func(hours ...float64) {
		t.Helper()
		for i, task := range tasks {
			if got := status(t, g, task).GetExpiry(); got.GetKeepS() != hours[i]*3600 {
				t.Errorf("task %s has the expiry %v", task, got)
			}
		}
	}
	goBackTo(t, g, "b")
	expect(0, 0, 0)
	if shown, _, code := bob.Try("dataset", "show", "u"); code == 0 {
		t.Errorf("the group is let in again: %s", shown)
	}
	for _, silent := range [][]string{named(g, "store")[1:], named(g, "store")} {
		wipe(t, g, named(g, "matchmaker")...)
		for _, name := range silent {
			g.Kill(name)
		}
		g.Run(restoreInto(g, "b", "--backup-only", "--without", strings.Join(silent, ","))...)
		startNodes(t, g, slices.Concat(named(g, "matchmaker"), silent)...)
		expect(0, 0, 0)
	}
}
