package datasets_test

import (
	"os"
	"strings"
	"testing"

	"example.org/tess/api"
)

func (g grid) retire(origin string) {
	g.Helper()
	g.Run("admin", "node", "drain", origin)
	g.Eventually("its removal", func() bool { _, _, code := g.Try("admin", "node", "remove", origin); return code == 0 })
}

// Bug 8390.
func TestAFileThatOnlyAUsersListNamesCanBeForgotten(t *testing.T) {
	t.Parallel()
	g, first, stranger := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir(), t.TempDir()
	g.Write(first, "run/f", []byte("good"))
	g.Write(stranger, "other", nil)
	g.addOrigin("first", first, "--hash-ahead=false")
	g.retire("origin-0")
	g.Write(g.Work, "list", []byte("run/f\t4\n"))
	g.Run("admin", "token", "issue", "user", "ann", "--save", "ann.yaml")
	g.Run("dataset", "add", "d", "--from", "list", "--config", "ann.yaml")
	g.addOrigin("stranger", stranger, "--hash-ahead=false")
	g.refuses("tess admin forget stranger run", "admin", "node", "remove", "stranger")
	g.Run("admin", "forget", "stranger", "run")
	g.retire("stranger")
}

// Bug 8391.
func TestADrainWaitsForTheDiskOfAnOriginThatTookAFileOver(t *testing.T) {
	t.Parallel()
	for _, copied := range []string{"disk/f", "other"} {
		t.Run(copied, func(t *testing.T) {
			t.Parallel()
			g, b, c := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir(), t.TempDir()
			g.Write(g.Archive, "disk/f", []byte("good"))
			g.Write(b, "disk/f", []byte("good"))
			g.Write(b, "other", nil)
			g.Write(c, copied, []byte("goof"))
			g.gives("good", g.add("disk"), "disk/f")
			g.addOrigin("b", b, "--hash-ahead=false")
			g.retire("origin-0")
			g.addOrigin("c", c, "--hash-ahead=false")
			g.check(os.RemoveAll(b + "/disk"))
			g.refuses("tess admin forget b disk", "admin", "node", "remove", "b")
			g.Run("admin", "forget", "b", "disk")
			g.retire("b")
		})
	}
}

// Bug 8393.
func TestADrainComparesAFileThatWasAddedAtAnotherOrigin(t *testing.T) {
	t.Parallel()
	g, b, c := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir(), t.TempDir()
	g.Write(g.Archive, "run/f", []byte("good"))
	g.Write(b, "other", nil)
	g.Write(g.Archive, "other", nil)
	g.addOrigin("b", b, "--hash-ahead=false")
	g.add("run")
	g.check(os.Rename(g.Archive+"/run", b+"/run"))
	g.Write(c, "run/f", []byte("goof"))
	g.addOrigin("c", c, "--hash-ahead=false")
	g.refuses("the same bytes", "admin", "node", "remove", "b")
	g.Write(c, "run/f", []byte("good"))
	g.retire("b")
}

// Bug 8394.
func TestAnOriginWhoseDiskWasAwayAtAListedFilesFirstReadStillHasItsSay(t *testing.T) {
	t.Parallel()
	g, later, away := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir(), t.TempDir()
	g.Write(g.Archive, "other", nil)
	g.Write(away, "disk/f", []byte("good"))
	g.Write(later, "disk/f", []byte("goof"))
	g.Write(g.Work, "list", []byte("disk/f\t4\n"))
	dataset := g.add("--from", "list")
	g.addOrigin("later", later)
	task := g.skim(dataset)
	g.refuses("tess admin forget origin-0 disk", "admin", "node", "remove", "origin-0")
	g.check(os.Rename(away+"/disk", g.Archive+"/disk"))
	g.Eventually("the result to be refused", func() bool {
		_, said, _ := g.Try("get", task, t.TempDir())
		return strings.Contains(said, "origin-0 has other bytes")
	})
}

func TestAnOriginWithOtherFilesThatMissedAFirstReadCanBeRetired(t *testing.T) {
	t.Parallel()
	g, first := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir()
	g.Write(first, "run/f", []byte("good"))
	g.Write(g.Archive, "other", nil)
	g.addOrigin("first", first, "--hash-ahead=false")
	g.Write(g.Work, "list", []byte("run/f\t4\n"))
	dataset := g.add("--from", "list")
	g.Kill("origin-0")
	g.gives("good", dataset, "run/f")
	g.check(g.Start("origin-0"))
	g.Run("admin", "node", "drain", "origin-0")
	g.awaitProblem("")
}

// Bug 8497.
func TestAFileThatWasReplacedByOneOfAnotherSizeHoldsUpNoDrain(t *testing.T) {
	t.Parallel()
	g, b, c := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir(), t.TempDir()
	g.Write(g.Archive, "run/f", []byte("good"))
	g.Write(b, "run/f", []byte("good"))
	g.gives("good", g.add("run"), "run/f")
	g.addOrigin("b", b, "--hash-ahead=false")
	g.retire("origin-0")
	g.Write(c, "run/f", []byte("better"))
	g.addOrigin("c", c, "--hash-ahead=false")
	g.refuses("no origin but b", "admin", "node", "remove", "b") // it has the last copy
	g.Write(b, "run/f", []byte("better"))
	g.retire("b")
}
