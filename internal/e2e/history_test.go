package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/auth"
)

// No member can tell another that its disk is old, so only the servers can.
func TestMatchmakersThatAreAllPutBackStopAndCanBeRestored(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	l := &ledger{t: t, g: g}
	before, _ := l.complete()
	members, images := named(g, "matchmaker"), t.TempDir()
	for _, name := range members {
		g.Kill(name)
	}
	for _, name := range members {
		if err := os.CopyFS(filepath.Join(images, name), os.DirFS(g.Process(name).Dir)); err != nil {
			t.Fatal(err)
		}
	}
	startNodes(t, g, members...)
	forgotten, _ := l.complete()
	outputs := must(g.Admin.Tasks.Jobs(t.Context(), &api.JobsRequest{Task: forgotten}))
	awaitHealthy(g)
	if claims := must(auth.Peek(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_STORE, Name: "new"}))); claims.GetIssuedAt().GetIndex() == 0 {
		t.Errorf("a token does not say when it was issued: %v", claims)
	}

	wipe(t, g, members...)
	for _, name := range members {
		if err := os.CopyFS(g.Process(name).Dir, os.DirFS(filepath.Join(images, name))); err != nil {
			t.Fatal(err)
		}
	}
	startNodes(t, g, members...)
	g.Eventually("most matchmakers say that their disks are old", func() bool {
		stdout, _, _ := g.Try("admin", "quorum")
		return 2*strings.Count(stdout, "its disk is older") > len(members)
	})

	g.Kill(members[0])
	g.Run("admin", "backup", "saved.backup", "--dir", g.Process(members[0]).Dir)
	restoreFrom(t, g, "saved.backup")
	newest, _ := l.complete() // which fails if an id comes twice
	l.audit(before, newest)
	for i := range outputs.Jobs {
		if n := copies(t, g, outputs, i); n < 2 {
			t.Errorf("an output of the forgotten task has %d copies", n)
		}
	}
}
