package e2e

import (
	"strconv"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
)

func TestARestoreOutlivesWhatFollowedItsBackup(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	given := map[string]bool{}
	upload := func(name, content string) {
		g.Write(g.Work, "f", []byte(content))
		version := g.Run("dataset", "upload", name, "f")
		if given[version] {
			t.Errorf("%s was given twice", version)
		}
		given[version] = true
		reads(t, g, content, "--dataset", name)
	}
	// Four jobs take every slot, so the tasks behind them cannot run before they are held.
	plug := g.Run("submit", "--count", "4", "--", "sleep", "600")
	g.Eventually("the slots are taken", func() bool { return status(t, g, plug).Running == 4 })
	whole, part := g.Run("submit", "--count", "2", "--", "echo", "{job}"), g.Run("submit", "--count", "2", "--", "echo", "{job}")
	g.Write(g.Work, "p", []byte("echo sent"))
	sent := g.Run("submit", "--send", "p", "--", "sh", "p")
	g.Run("hold", whole, part, sent)
	g.Run("cancel", plug)
	upload("old", "one")
	g.Run("admin", "backup", "b")

	finish := func() {
		g.Run("release", whole, part)
		for _, task := range []string{whole, part} {
			g.Run("wait", task, "--timeout", "2m")
			if g.Run("logs", task+".1") != "1" {
				t.Errorf("job %s.1 printed %q", task, g.Run("logs", task+".1"))
			}
		}
	}
	finish()
	g.Run("cancel", sent)
	g.Run("rm", sent, whole, part+".1")
	upload("old", "two")
	upload("new", "two")

	goBackTo(t, g, "b")
	upload("old", "three")
	upload("new", "three")
	finish()
	// What a removed task was sent is gone for good, and may be sent again.
	g.Run("retry", sent, "--send", "p")
	g.Run("release", sent)
	g.Run("wait", sent)
	if g.Run("logs", sent+".0") != "sent" {
		t.Errorf("job %s.0 printed %q", sent, g.Run("logs", sent+".0"))
	}
}

// Killed stores find the bytes of removed outputs gone, and the restored log has no tombstone that says why.
func TestTheCheckPassesAfterARestoreThatForgotARemoval(t *testing.T) {
	t.Parallel()
	for _, killed := range []int{2, 3} { // one that keeps running keeps the tombstone
		t.Run(strconv.Itoa(killed), func(t *testing.T) { restoreAfterRemoval(t, killed) })
	}
}

func restoreAfterRemoval(t *testing.T, killed int) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	g.Run("admin", "backup", "b")
	kept := g.Run("submit", "--count", "8", "--wait", "--", "echo", "this keeps the packs")
	removed := g.Run("submit", "--count", "8", "--wait", "--", "echo", "removed")
	page := must(g.Admin.Tasks.Jobs(t.Context(), &api.JobsRequest{Task: must(strconv.ParseUint(removed, 10, 64))}))
	g.Run("rm", removed)
	g.Eventually("the stores delete it", func() bool { return copies(t, g, page, 0) == 0 })
	for _, name := range named(g, "store")[:killed] {
		g.Kill(name)
	}
	members := named(g, "matchmaker")
	wipe(t, g, members...)
	g.Run("admin", "restore", "b", "--backup-only", "--without", strings.Join(named(g, "store")[:killed], ","), "--dir", g.Process(members[0]).Dir, "--address", g.Process(members[0]).Address)
	startNodes(t, g, append(members, named(g, "store")[:killed]...)...)
	awaitHealthy(g)
	refuses(t, g, "no task", "status", kept)
}
