package datasets_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"example.org/tess/api"
)

// A disk that leaves with its mount point looks like a folder that was moved away, in a directory and on a server alike.
func TestAFolderThatWasListedIsThereUntilAnAdminSaysOtherwise(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b := g.addMirror()
	for origin, root := range map[string]string{"origin-0": g.Archive, "b": b.dir} {
		pool := "pool-" + origin
		for _, name := range []string{"disk1/a.root", "disk1/b.root", "disk 2/run/c.root", "disk 2/run/d.txt", "logs/e.txt"} {
			g.Write(root, pool+"/"+name, []byte(name))
		}
		g.add(pool + "/**/*.root")
		g.check(os.Remove(root+"/"+pool+"/disk1/b.root"), os.Rename(root+"/"+pool+"/disk 2", root+"/away"))
		advice := "tess admin forget " + origin + " '" + pool + "/disk 2'"
		for _, paths := range [][]string{{pool}, {pool, "--skip-empty-folders"}, {pool + "/**/*.root"}, {pool + "/**/*.txt"}} {
			g.refuses(advice, append([]string{"dataset", "add", "d"}, paths...)...)
		}
		g.adds(pool+"/disk1/a.root", pool+"/disk1") // its folder shows that b.root was deleted
		g.adds(pool+"/disk1/a.root", pool+"/disk1/*.root")

		grid{g.As("ada"), t}.refuses("only an admin", "admin", "forget", origin, pool)
		g.refuses("no dataset has had", "admin", "forget", origin, "typo")
		g.Run("admin", "forget", origin, pool)
		g.adds(pool+"/disk1/a.root "+pool+"/logs/e.txt", pool)

		// The word covered neither what was there, nor what comes back.
		g.check(os.Rename(root+"/"+pool+"/disk1", root+"/"+pool+"/moved"))
		g.refuses(pool+"/disk1", "dataset", "add", "d", pool)
		g.check(os.Rename(root+"/"+pool+"/moved", root+"/"+pool+"/disk1"), os.Rename(root+"/away", root+"/"+pool+"/disk 2"))
		g.add(pool)
		g.check(os.RemoveAll(root + "/" + pool + "/disk 2"))
		g.refuses(advice, "dataset", "add", "d", pool)
	}
}

func TestAFolderThatOnlyTheMirrorStillShowsIsRefused(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b := g.addMirror()
	for _, root := range []string{g.Archive, b.dir} {
		g.Write(root, "pool/disk/f", []byte("old"))
	}
	g.add("pool")
	g.Write(g.Archive, "pool/disk/new", []byte("not mirrored yet"))
	g.check(os.Rename(g.Archive+"/pool", g.Archive+"/away"))
	g.refuses(`the folder "pool" has had "pool/disk/f", and is not at the origin origin-0`, "dataset", "add", "d", "pool")
}

func TestAJobWaitsForAFolderThatIsAwayAndFailsOnceItIsForgotten(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	for _, name := range []string{"pool/back/f", "pool/lost/f", "pool/stays"} {
		g.Write(g.Archive, name, []byte(name))
	}
	waits := func(folder string) (task string) {
		dataset := g.add(folder)
		g.check(os.Rename(g.Archive+"/"+folder, g.Archive+"/away"))
		task = g.Run("submit", "--dataset", dataset, "--", "cat", "{input}")
		g.Eventually("the check to name the folder", func() bool {
			if out := g.Run("status", task, "--json"); strings.Contains(out, `"state":"failed"`) {
				t.Fatalf("a job failed though its disk may only be away: %s", g.Run("why", task))
			}
			out, _, _ := g.Try("grid", "--check")
			return strings.Contains(out, "tess admin forget origin-0 "+folder)
		})
		return task
	}
	task := waits("pool/back")
	g.check(os.Rename(g.Archive+"/away", g.Archive+"/pool/back"))
	g.prints(task, "pool/back/f")
	task = waits("pool/lost")
	g.Run("admin", "forget", "origin-0", "pool/lost")
	g.refuses("failed", "wait", task)
}

func TestADatasetOfAnotherCountThanExpectedIsNotAdded(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.Write(g.Archive, "run/a", []byte("1"))
	g.Write(g.Archive, "run/b", []byte("22"))
	g.Write(g.Work, "list", []byte("run/a\t1\nrun/b\t2\n"))
	for _, source := range [][]string{{"run"}, {"--from", "list"}} {
		for _, wrong := range []string{"1", "3"} {
			g.refuses("would have 2 files, and "+wrong+" are expected", append([]string{"dataset", "add", "d", "--expect-files", wrong}, source...)...)
		}
	}
	g.refuses("there is no dataset", "dataset", "show", "d")
	g.adds("run/a run/b", "run", "--expect-files", "2")
}

func TestAFolderCanBeForgottenAtAServerWithoutListings(t *testing.T) {
	t.Parallel()
	g, dir := start(t, func(*api.Settings) {}), t.TempDir()
	g.Write(dir, "run/f", []byte("events"))
	server := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer server.Close()
	g.Write(g.Archive, "other", nil)
	g.addOrigin("plain", server.URL)
	dataset := g.add("run/f")
	g.check(os.Remove(dir + "/run/f"))
	task := g.Run("submit", "--dataset", dataset, "--", "cat", "{input}")
	g.Run("admin", "forget", "plain", "run")
	g.refuses("failed", "wait", task)
}

func TestAFolderThatHasMovedToAnotherOriginIsReadThere(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b := g.addMirror()
	g.Write(g.Archive, "run/f", []byte("events"))
	dataset := g.add("run")
	g.check(os.Rename(g.Archive+"/run", b.dir+"/run"))
	g.gives("events", dataset, "run/f")
}
