package datasets_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
)

// moved returns a grid whose archive has moved from origin-0 to b, by the manual, after a dataset of disk/f was added and before was called.
// With stranger, a third origin with other files was there all along, so the file's entry names origin-0.
func moved(t *testing.T, stranger bool, before func(g grid, dataset, b string)) (g grid, dataset, b string) {
	t.Helper()
	g, first, b := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir(), t.TempDir()
	for _, top := range []string{first, b, g.Archive} {
		g.Write(top, "other", nil)
	}
	g.Write(first, "disk/f", []byte("good"))
	g.addOrigin("first", first, "--hash-ahead=false")
	if !stranger {
		g.retire("origin-0")
	}
	dataset = g.add("disk")
	g.addOrigin("b", b, "--hash-ahead=false")
	if before != nil {
		before(g, dataset, b)
	}
	g.Write(b, "disk/f", []byte("good"))
	g.retire("first")
	return g, dataset, b
}

func withAndWithoutStranger(t *testing.T, test func(t *testing.T, stranger bool)) {
	t.Helper()
	for name, stranger := range map[string]bool{"alone": false, "beside a stranger": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, stranger)
		})
	}
}

// Bug 8491.
func TestALeaverWhoseCopyCameLaterIsComparedToo(t *testing.T) {
	t.Parallel()
	g, b := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir()
	g.Write(b, "other", nil)
	g.Write(g.Archive, "run/a", []byte("only here"))
	g.Write(g.Archive, "run/f", []byte("good"))
	g.addOrigin("b", b, "--hash-ahead=false")
	g.gives("good", g.add("run"), "run/f")
	g.Write(b, "run/f", []byte("good"))
	g.Write(g.Archive, "run/f", []byte("goof"))
	g.refuses("the same bytes", "admin", "node", "remove", "b")
	g.Write(g.Archive, "run/f", []byte("good"))
	g.retire("b")
}

// Bug 8492.
func TestATakerWhoseDiskIsAwayStillHasItsSay(t *testing.T) {
	t.Parallel()
	withAndWithoutStranger(t, func(t *testing.T, stranger bool) {
		g, dataset, b := moved(t, stranger, nil)
		c := t.TempDir()
		g.Write(c, "disk/f", []byte("goof"))
		g.check(os.Rename(b+"/disk", b+"/away"))
		g.addOrigin("c", c, "--hash-ahead=false")
		task := g.Run("submit", "--dataset", dataset, "--", "cat", "{input}")
		g.Try("wait", task, "--timeout", "8s")
		g.check(os.Rename(b+"/away", b+"/disk"))
		g.Eventually("the copies to be compared", func() bool {
			out, said, _ := g.Try("grid", "--check")
			return strings.Contains(out+said, "nothing says which") || strings.Contains(out+said, "bad replicas")
		})
		if _, _, code := g.Try("get", task, t.TempDir()); code == 0 {
			t.Error("the result is given")
		}
	})
}

// Bug 8493.
func TestJobsWaitForATakersDisk(t *testing.T) {
	t.Parallel()
	withAndWithoutStranger(t, func(t *testing.T, stranger bool) {
		g, dataset, b := moved(t, stranger, nil)
		g.check(os.Rename(b+"/disk", b+"/away"))
		task := g.Run("submit", "--dataset", dataset, "--", "cat", "{input}")
		g.awaitProblem("tess admin forget b disk")
		g.check(os.Rename(b+"/away", b+"/disk"))
		g.Run("wait", task)
	})
}

func TestAnOriginThatOutlivesAnotherTakesItsFilesOver(t *testing.T) {
	t.Parallel()
	g, first := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir()
	g.Write(first, "disk/f", []byte("good"))
	g.Write(g.Archive, "other", nil)
	stop := g.addOrigin("first", first, "--hash-ahead=false")
	dataset := g.add("disk")
	g.Write(g.Archive, "disk/f", []byte("good"))
	stop()
	g.Eventually("its removal", func() bool { _, _, code := g.Try("admin", "node", "remove", "first"); return code == 0 })
	g.Eventually("a job to wait for the disk", func() bool {
		time.Sleep(3 * time.Second) // in which the leader can see it
		g.check(os.Rename(g.Archive+"/disk", g.Archive+"/away"))
		defer func() { g.check(os.Rename(g.Archive+"/away", g.Archive+"/disk")) }()
		g.Try("wait", g.Run("submit", "--dataset", dataset, "--", "cat", "{input}"), "--timeout", "3s")
		out, said, _ := g.Try("grid", "--check")
		return strings.Contains(out+said, "tess admin forget origin-0 disk")
	})
}

// Bug 8494.
func TestTakingAFileOverEndsAnEarlierForget(t *testing.T) {
	t.Parallel()
	g, _, b := moved(t, true, func(g grid, _, _ string) { g.Run("admin", "forget", "b", "disk") })
	g.check(os.Rename(b+"/disk", b+"/away"))
	g.refuses("tess admin forget b disk", "admin", "node", "remove", "b")
	g.Run("admin", "forget", "b", "disk")
	g.retire("b")
}

// Bug 8495. Without a drain, nothing has recorded where the files went.
func TestAStrangersForgetAllowsNoShortDataset(t *testing.T) {
	t.Parallel()
	g, first, b := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir(), t.TempDir()
	g.Write(g.Archive, "other", nil)
	for _, name := range []string{first + "/pool/one/f", first + "/pool/two/f", b + "/pool/one/f"} {
		g.Write(path.Dir(name), "f", []byte("good"))
	}
	stop := g.addOrigin("first", first, "--hash-ahead=false")
	g.add("pool")
	g.Run("admin", "forget", "origin-0", ".")
	stop()
	g.Eventually("its removal", func() bool { _, _, code := g.Try("admin", "node", "remove", "first"); return code == 0 })
	g.addOrigin("b", b, "--hash-ahead=false")
	g.refuses("tess admin forget b pool/two", "dataset", "add", "e", "pool")
	g.Run("admin", "forget", "b", "pool/two")
	g.add("pool")
}

// Bug 8496.
func TestAnUnreadFileThatHasMovedHoldsUpNoStranger(t *testing.T) {
	t.Parallel()
	g, dataset, _ := moved(t, true, nil)
	g.retire("origin-0")
	g.gives("good", dataset, "disk/f")
}

// Bugs 8610 and 8498.
func TestAPathThatAServerForbidsFailsNoOther(t *testing.T) {
	t.Parallel()
	g, served := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir()
	g.Write(served, "run/lost", []byte("lost"))
	g.Write(served, "run/stays", []byte("stays"))
	g.Write(g.Archive, "other", nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if info, err := os.Stat(served + r.URL.Path); r.Method == "PROPFIND" {
			w.WriteHeader(http.StatusMethodNotAllowed)
		} else if err == nil && info.IsDir() {
			w.WriteHeader(http.StatusForbidden)
		} else {
			http.ServeFile(w, r, served+r.URL.Path)
		}
	}))
	t.Cleanup(server.Close)
	g.addOrigin("plain", server.URL+"/", "--hash-ahead=false")
	g.add("run/lost", "run/stays")
	g.check(os.Remove(served + "/run/lost"))
	g.forgets("1 file", "plain", "run")
}
