package datasets_test

import (
	"context"
	"fmt"
	"hash/adler32"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/net/webdav"

	"example.org/tess/api"
)

func (g grid) awaitProblem(want string) {
	g.Helper()
	g.Eventually("the check to say "+want, func() bool {
		stdout, stderr, code := g.Try("grid", "--check")
		return (code == 0) == (want == "") && strings.Contains(stdout+stderr, want)
	})
}

func TestADrainComparesTheCopiesOfAnOriginThatJoinedLater(t *testing.T) {
	t.Parallel()
	g, later := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir()
	for _, name := range []string{"run/read", "run/unread"} {
		g.Write(g.Archive, name, []byte("good"))
	}
	g.add("run")
	g.Run("cat", "--region", "r0", "d", "run/read")
	g.Write(later, "run/read", []byte("goof"))
	g.Write(later, "run/unread", []byte("goof"))
	g.addOrigin("later", later)
	g.Run("admin", "node", "drain", "origin-0")
	g.awaitProblem("the same bytes")
	g.Write(later, "run/read", []byte("good"))
	g.awaitProblem(`the same bytes for "run/unread"`)
	g.Write(later, "run/unread", []byte("good"))
	g.awaitProblem("")
}

func TestADrainTakesNoEntrysWordForWhereItsFileIs(t *testing.T) {
	t.Parallel()
	g, later := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir()
	g.Write(g.Archive, "run/stays", []byte("good"))
	g.Write(g.Archive, "run/moves", []byte("good"))
	g.Write(later, "other", nil)
	g.addOrigin("later", later)
	g.add("run")
	task := g.Run("submit", "--dataset", "d", "--", "sh", "-c", "sleep 600", "{input}")
	g.Run("hold", task)
	with := g.Run("submit", "--with", "c=d", "--", "sh", "-c", "sleep 600", "{c}")
	g.Run("hold", with)
	g.Write(later, "run/moves", []byte("good"))
	g.check(os.Remove(g.Archive + "/run/moves"))
	g.Run("admin", "node", "drain", "later")
	g.awaitProblem(`"run/moves" of the dataset`)
	g.Run("dataset", "rm", "d")
	g.awaitProblem(`"run/moves" of task `)
	g.Run("cancel", task)
	g.awaitProblem(`"run/moves" of task ` + with)
}

func TestAMirrorThatWasDrainedAtFirstIsComparedWhenItIsBack(t *testing.T) {
	t.Parallel()
	g, mirror := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir()
	g.Write(g.Archive, "run/f", []byte("good"))
	g.Write(mirror, "run/f", []byte("goof"))
	g.Write(mirror, "list", []byte("run/f\t4\n"))
	g.addOrigin("rotten", mirror)
	g.Kill("origin-0")
	g.Run("admin", "node", "drain", "origin-0")
	g.add("--from", mirror+"/list")
	task := g.skim("d")
	merged := g.Run("merge", task, "--wait", "--output", "skim.txt", "--", "sh", "-c", "cat {parts} >{output}")
	other := g.Run("submit", "--wait", "--", "true")
	g.check(g.Start("origin-0"))
	g.Run("admin", "node", "resume", "origin-0")
	g.awaitProblem("run/f")
	g.Eventually("its result to be refused", func() bool {
		_, said, code := g.Try("get", task, t.TempDir())
		return code == 1 && strings.Contains(said, "origin-0 has other bytes")
	})
	g.Kill("origin-0")
	g.Kill(must(g.Admin.Overview.Grid(t.Context(), &api.GridRequest{}))(t).GetLeader())
	g.refuses("origin-0 has other bytes", "get", merged, "merged")
	g.Run("get", merged, "merged", "--allow-equal-inputs")
	g.Run("get", other, "other")
	g.Write(g.Archive, "run/f", []byte("goof")) // as if that had been the rotten one
	g.check(g.Start("origin-0"))
	g.Eventually("its result to be given", func() bool { _, _, code := g.Try("get", task, t.TempDir()); return code == 0 })
}

func TestADrainChecksACopyAgainstItsChecksum(t *testing.T) {
	t.Parallel()
	g, later := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir()
	g.Write(g.Archive, "run/f", []byte("good"))
	g.Write(later, "run/f", []byte("goof"))
	g.Write(g.Work, "list", fmt.Appendf(nil, "run/f\t4\t%08x\n", adler32.Checksum([]byte("good"))))
	g.add("--from", "list")
	g.addOrigin("later", later)
	g.Run("admin", "node", "drain", "origin-0")
	g.awaitProblem("the same bytes")
	g.refuses("stop it first", "admin", "node", "remove", "origin-0")
	g.Write(later, "run/f", []byte("good"))
	g.Write(g.Archive, "run/f", []byte("goof"))
	g.awaitProblem("")
	g.Run("admin", "node", "remove", "origin-0")
}

func TestADrainWaitsForADiskThatIsAway(t *testing.T) {
	t.Parallel()
	g, later := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir()
	g.Write(g.Archive, "disk/f", []byte("good"))
	g.Write(g.Archive, "other", nil)
	g.Write(later, "other", nil)
	g.add("disk")
	g.check(os.RemoveAll(g.Archive + "/disk"))
	g.addOrigin("later", later)
	g.Run("admin", "node", "drain", "origin-0")
	g.awaitProblem("tess admin forget origin-0 disk")
	g.Run("admin", "forget", "origin-0", "disk")
	g.awaitProblem("")
}

// Bug 4844.
func TestADrainCountsADatasetThatIsAddedAfterItsCheck(t *testing.T) {
	t.Parallel()
	g, later := start(t, func(*api.Settings) {}), t.TempDir()
	g.Write(g.Archive, "only", []byte("1"))
	g.Write(g.Archive, "both", []byte("2"))
	g.Write(later, "both", []byte("2"))
	g.addOrigin("later", later)
	g.Run("admin", "node", "drain", "origin-0")
	g.awaitProblem("")
	g.add("both")
	g.awaitProblem("")
	g.add("only")
	if _, _, code := g.Try("grid", "--check"); code == 0 {
		t.Error("the check has passed")
	}
	g.refuses(`"only" of the dataset`, "admin", "node", "remove", "origin-0")
}

// Bug 4822.
func TestADrainComparesAFileThatWasFirstReadWithoutItsOrigin(t *testing.T) {
	t.Parallel()
	g := start(t, func(s *api.Settings) { s.LeaseS = 3 })
	b := g.addMirror()
	g.Write(g.Archive, "f", []byte("goof"))
	g.Write(b.dir, "f", []byte("good"))
	b.noBytes.Store(true)
	dataset := g.add("f")
	g.Run("admin", "node", "drain", "b")
	g.gives("goof", dataset, "f")
	b.noBytes.Store(false)
	g.awaitProblem("first read without")
	g.refuses("first read without", "admin", "node", "remove", "b")
	g.check(os.Remove(b.dir + "/f"))
	g.awaitProblem("")
}

// Bugs 4954 and 4957.
func TestADrainIsNotSatisfiedByALaterCopyOfAFileThatWasRead(t *testing.T) {
	t.Parallel()
	g := start(t, func(s *api.Settings) { s.LeaseS = 3 })
	b := g.addMirror()
	g.Write(g.Archive, "f", []byte("goof"))
	g.Write(b.dir, "f", []byte("good"))
	b.noBytes.Store(true)
	dataset := g.add("f")
	g.Run("admin", "node", "drain", "b")
	g.gives("goof", dataset, "f")
	b.noBytes.Store(false)
	g.Write(g.Archive, "f", []byte("good")) // it is copied again, which mends no result
	g.add("f")
	g.awaitProblem("tess dataset rm")
	g.Run("dataset", "rm", dataset)
	g.awaitProblem("")
}

// Bug 4823.
func TestADrainReadsACopyThatWasComparedLongAgo(t *testing.T) {
	t.Parallel()
	g, mirror, stranger := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir(), t.TempDir()
	g.Write(g.Archive, "f", []byte("good"))
	g.Write(mirror, "f", []byte("good"))
	g.Write(stranger, "other", nil)
	g.addOrigin("mirror", mirror)
	g.addOrigin("stranger", stranger)
	g.gives("good", g.add("f"), "f")
	g.Write(mirror, "f", []byte("goof"))
	g.refuses("the same bytes", "admin", "node", "remove", "origin-0")
	g.Write(mirror, "f", []byte("good"))
	g.Run("admin", "node", "drain", "origin-0")
	g.awaitProblem("")
}

// Bug 4849.
func TestADrainSettlesNoDispute(t *testing.T) {
	t.Parallel()
	g, later := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir()
	g.Write(g.Archive, "f", []byte("goof"))
	g.Write(later, "f", []byte("good"))
	task := g.skim(g.add("f"))
	g.addOrigin("later", later)
	g.Eventually("the result to be refused", func() bool { _, _, code := g.Try("get", task, t.TempDir()); return code == 1 })
	g.Run("admin", "node", "drain", "later")
	g.refuses("later has other bytes", "get", task, t.TempDir())
	g.refuses("first read without", "admin", "node", "remove", "later")
	g.check(os.Remove(later + "/f"))
	g.Eventually("its removal", func() bool { _, _, code := g.Try("admin", "node", "remove", "later"); return code == 0 })
	g.Run("get", task, t.TempDir())
}

// Bug 4950.
func TestAnOriginThatListedAFileAndMissedItsFirstReadIsComparedWhenResumed(t *testing.T) {
	t.Parallel()
	g, stranger := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir()
	b := g.addMirror()
	g.Write(stranger, "other", nil)
	g.addOrigin("stranger", stranger)
	g.Write(g.Archive, "f", []byte("goof"))
	g.Write(b.dir, "f", []byte("good"))
	b.noBytes.Store(true)
	dataset := g.add("f")
	g.Run("admin", "node", "drain", "b")
	task := g.skim(dataset)
	b.noBytes.Store(false)
	g.Run("admin", "node", "resume", "b")
	g.Eventually("the result to be refused", func() bool {
		_, said, _ := g.Try("get", task, t.TempDir())
		return strings.Contains(said, "b has other bytes")
	})
}

// Another's look at the grid, in which no origin drains, ends the search that a removal waits for.
func TestARemovalOutlastsALookAtTheGrid(t *testing.T) {
	t.Parallel()
	g, dir := start(t, func(*api.Settings) {}), t.TempDir()
	g.Write(g.Archive, "f", []byte("good"))
	g.Write(dir, "f", []byte("good"))
	var look atomic.Bool
	dav := &webdav.Handler{FileSystem: webdav.Dir(dir), LockSystem: webdav.NewMemLS()}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if look.Swap(false) {
			_, _ = g.Admin.Overview.Grid(t.Context(), &api.GridRequest{})
		}
		dav.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	g.addOrigin("mirror", server.URL)
	g.add("f")
	look.Store(true)
	g.Run("admin", "node", "remove", "origin-0")
}

// Bug 6101.
func TestADrainJudgesAgainAFileThatIsFirstReadDuringItsSearch(t *testing.T) {
	t.Parallel()
	g, old := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir()
	for _, name := range []string{"0", "1", "2", "3", "4", "5", "6", "7"} { // as many as are compared at once
		g.Write(g.Archive, "run/"+name, []byte(name))
		g.Write(old, "run/"+name, []byte(name))
	}
	g.Write(g.Archive, "run/f", []byte("goof"))
	g.Write(old, "run/f", []byte("good"))
	var draining atomic.Bool
	var busy atomic.Int32
	mended, mend := context.WithCancel(t.Context())
	dav := &webdav.Handler{FileSystem: webdav.Dir(old), LockSystem: webdav.NewMemLS()}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, "/run/") && mended.Err() == nil {
			if !draining.Load() || r.URL.Path == "/run/f" {
				http.Error(w, "maintenance", http.StatusServiceUnavailable)
				return
			}
			busy.Add(1)
			<-mended.Done()
		}
		dav.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	defer mend()
	g.addOrigin("old", server.URL, "--hash-ahead=false")
	dataset := g.add("run")
	draining.Store(true)
	g.Run("admin", "node", "drain", "old")
	g.Eventually("the search to be busy", func() bool { g.Try("grid", "--check"); return busy.Load() >= 8 })
	g.gives("goof", dataset, "run/f")
	g.Write(g.Archive, "run/f", []byte("good"))
	mend()
	g.refuses("first read without", "admin", "node", "remove", "old")
	g.Run("dataset", "rm", dataset)
	g.awaitProblem("")
}

// Bug 6102.
func TestADrainTakesNoCopyOnTrustWhileItsOwnDiskIsAway(t *testing.T) {
	t.Parallel()
	for _, read := range []bool{false, true} {
		t.Run(fmt.Sprint("read=", read), func(t *testing.T) {
			t.Parallel()
			g, later, away := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir(), t.TempDir()+"/disk"
			g.Write(g.Archive, "disk/f", []byte("good"))
			g.Write(g.Archive, "other", nil)
			if dataset := g.add("disk"); read {
				g.gives("good", dataset, "disk/f")
			}
			g.check(os.Rename(g.Archive+"/disk", away))
			g.Write(later, "disk/f", []byte("goof"))
			g.addOrigin("later", later, "--hash-ahead=false")
			g.Run("admin", "node", "drain", "origin-0")
			g.refuses("tess admin forget origin-0 disk", "admin", "node", "remove", "origin-0")
			g.check(os.Rename(away, g.Archive+"/disk"))
			g.awaitProblem("the same bytes")
			g.check(os.Rename(g.Archive+"/disk", away))
			g.Run("admin", "forget", "origin-0", "disk")
			g.Eventually("its removal", func() bool { _, _, code := g.Try("admin", "node", "remove", "origin-0"); return code == 0 })
		})
	}
}

// Bug 6103. The second origin stands for one that the first has not heard of: it lists the file once the first has asked whom to compare with.
func TestAnOriginThatListsAFileDuringItsFirstReadHasItsSay(t *testing.T) {
	t.Parallel()
	g, first := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir()
	g.Write(first, "f", []byte("goof"))
	var hold atomic.Bool
	reading := make(chan struct{})
	listed, goOn := context.WithCancel(t.Context())
	dav := &webdav.Handler{FileSystem: webdav.Dir(first), LockSystem: webdav.NewMemLS()}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.URL.Path == "/f" && hold.Swap(false) {
			close(reading)
			<-listed.Done()
		}
		dav.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	defer goOn()
	g.Write(g.Archive, "other", nil)
	g.addOrigin("first", server.URL, "--hash-ahead=false")
	dataset := g.add("f")
	hold.Store(true)
	task := g.Run("submit", "--dataset", dataset, "--", "cat", "{input}")
	<-reading
	b := g.addMirror()
	g.Write(b.dir, "f", []byte("good"))
	b.noBytes.Store(true)
	g.add("f")
	goOn()
	g.Eventually("the read to wait for the other copy", func() bool {
		if _, _, code := g.Try("wait", task, "--timeout", "10ms"); code == 0 {
			t.Fatal("a job committed from one copy")
		}
		out, said, _ := g.Try("grid", "--check")
		return strings.Contains(out+said, "its first read waits until its copy at b")
	})
	g.Write(b.dir, "f", []byte("goof"))
	b.noBytes.Store(false)
	g.prints(task, "goof")
}

// Bug 6103.
func TestADrainComparesAFileThatGotItsHashFromAnAdditionWithoutItsOrigin(t *testing.T) {
	t.Parallel()
	g, old, away := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir(), t.TempDir()+"/disk"
	b := g.addMirror()
	g.Write(g.Archive, "disk/f", []byte("goof"))
	g.Write(b.dir, "disk/f", []byte("goof"))
	g.Write(old, "disk/f", []byte("good"))
	g.Write(old, "other", nil)
	g.addOrigin("old", old)
	b.noBytes.Store(true)
	g.add("disk/f")
	g.check(os.Rename(old+"/disk", away))
	g.Run("admin", "node", "drain", "old")
	b.noBytes.Store(false)
	g.gives("goof", g.add("disk/f"), "disk/f")
	g.check(os.Rename(away, old+"/disk"))
	g.awaitProblem("first read without")
}
