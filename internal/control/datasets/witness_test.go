package datasets_test

import (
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

// A mirror is the archive of an origin, on a server that can fail.
type mirror struct {
	dir           string
	down, noBytes atomic.Bool
	sums          atomic.Bool // it tells adler32s
}

func (g grid) addMirror() *mirror { return g.addMirrorAs("b") }

func (g grid) addMirrorAs(origin string) *mirror {
	m := &mirror{dir: g.TempDir()}
	g.Write(m.dir, "other", nil)
	g.Write(g.Archive, "other", nil)
	dav := &webdav.Handler{FileSystem: webdav.Dir(m.dir), LockSystem: webdav.NewMemLS()}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if data, err := os.ReadFile(m.dir + r.URL.Path); err == nil && m.sums.Load() && r.Header.Get("Want-Digest") != "" {
			w.Header().Set("Digest", fmt.Sprintf("adler32=%08x", adler32.Checksum(data)))
		}
		if m.down.Load() || m.noBytes.Load() && r.Method == http.MethodGet {
			http.Error(w, "maintenance", http.StatusServiceUnavailable)
		} else {
			dav.ServeHTTP(w, r)
		}
	}))
	g.Cleanup(server.Close)
	g.addOrigin(origin, server.URL)
	return m
}

// awaitsCopy starts a job that prints a file, and returns once its read waits for the origin b.
func (g grid) awaitsCopy(dataset, path string) (task string) {
	task = g.Run("submit", "--dataset", dataset, "--", "cat", "{input}")
	g.Eventually("the read to wait for the other copy", func() bool {
		if _, _, code := g.Try("wait", task, "--timeout", "10ms"); code == 0 {
			g.Fatalf("a job committed from one copy of %s", path)
		}
		out, said, _ := g.Try("grid", "--check")
		return strings.Contains(out+said, fmt.Sprintf("%q has no checksum, so its first read waits until its copy at b", path))
	})
	return task
}

func TestACopyThatIsKnownOfHasItsSay(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b := g.addMirror()
	write := func(name, atA, atB string) {
		g.Write(g.Archive, name, []byte(atA))
		g.Write(b.dir, name, []byte(atB))
	}
	write("equal", "good", "good")
	write("rotten", "goof", "good")
	write("late", "good", "good")
	equal, rotten := g.add("equal"), g.add("rotten")
	b.noBytes.Store(true)
	late := g.add("late")
	g.Write(g.Archive, "listed", []byte("only"))
	g.Write(g.Work, "list", []byte("listed\t4\n"))
	listed := g.add("--from", "list")
	b.down.Store(true)
	g.gives("good", equal, "equal")   // it was compared when it was added
	g.gives("only", listed, "listed") // b has said that it lacks it

	task := g.awaitsCopy(rotten, "rotten")
	b.down.Store(false)
	b.noBytes.Store(false)
	g.refuses("nothing says which is right", "wait", task)

	b.down.Store(true)
	task = g.awaitsCopy(late, "late")
	g.Run("admin", "node", "drain", "b")
	g.prints(task, "good")
}

func TestAMirrorThatHasBeenDownSinceAListWasAddedHasItsSay(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b := g.addMirror()
	g.Write(g.Archive, "f", []byte("goof"))
	g.Write(b.dir, "f", []byte("good"))
	g.Write(g.Work, "list", []byte("f\t4\n"))
	b.down.Store(true)
	task := g.awaitsCopy(g.add("--from", "list"), "f")
	b.down.Store(false)
	g.refuses("nothing says which is right", "wait", task)
}

func TestAnOriginThatAnsweredForAListKeepsItsSayBesideASilentOne(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b, c := g.addMirror(), g.addMirrorAs("c")
	g.Write(b.dir, "disk/f", []byte("good"))
	g.Write(c.dir, "disk/f", []byte("goof"))
	g.Write(g.Work, "list", []byte("disk/f\t4\n"))
	c.down.Store(true)
	listed := g.add("--from", "list")
	g.check(os.RemoveAll(b.dir + "/disk"))
	c.down.Store(false)
	g.awaitsCopy(listed, "disk/f")
}

func TestAListDoesNotGetOldBytesWhileTheNewAreOutOfReach(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b := g.addMirror()
	g.Write(g.Archive, "f", []byte("old"))
	g.Write(b.dir, "f", []byte("old"))
	g.Write(g.Work, "list", []byte("f\t3\n"))
	g.gives("old", g.add("f"), "f")
	g.Write(b.dir, "f", []byte("new"))
	b.down.Store(true)
	task := g.awaitsCopy(g.add("--from", "list"), "f")
	g.Write(g.Archive, "f", []byte("new"))
	b.down.Store(false)
	g.prints(task, "new")
}

func TestAChecksumDoesNotShowThatAMirrorIsCurrent(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b, c := g.addMirror(), g.addMirrorAs("c")
	for _, name := range []string{"f", "unchanged"} {
		g.Write(b.dir, name, []byte("old"))
		g.Write(c.dir, name, []byte("old"))
	}
	g.Write(g.Work, "list", []byte("f\t3\n"))
	g.gives("old", g.add("f"), "f")
	b.noBytes.Store(true)
	unchanged := g.add("unchanged")
	c.sums.Store(true)
	g.Write(b.dir, "f", []byte("new"))
	b.down.Store(true)
	task := g.awaitsCopy(g.add("--from", "list"), "f")
	g.Write(c.dir, "f", []byte("new"))
	b.noBytes.Store(false)
	b.down.Store(false)
	g.prints(task, "new")
	g.gives("old", unchanged, "unchanged")
}

func TestAChecksumExcusesNoOtherCopy(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b, c := g.addMirror(), g.addMirrorAs("c")
	c.sums.Store(true)
	g.Write(b.dir, "f", []byte("new"))
	g.Write(c.dir, "f", []byte("old"))
	dataset := g.add("f")
	b.down.Store(true)
	g.awaitsCopy(dataset, "f")
}

func TestAListShowsThatAnUnreadFileWasReplaced(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b := g.addMirror()
	g.Write(g.Archive, "f", []byte("old"))
	g.Write(b.dir, "f", []byte("old"))
	g.Write(g.Work, "list", []byte("f\t3\n"))
	b.noBytes.Store(true)
	g.add("--from", "list")
	b.noBytes.Store(false)
	g.Write(g.Archive, "new", []byte("new"))
	g.check(os.Rename(g.Archive+"/new", g.Archive+"/f"))
	g.gives("new", g.add("--from", "list"), "f")
}

func TestAListThatIsAddedAgainLearnsOfMoreCopies(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b := g.addMirror()
	g.Write(g.Archive, "f", []byte("goof"))
	g.Write(b.dir, "f", []byte("good"))
	g.Write(g.Work, "list", []byte("f\t4\n"))
	b.down.Store(true)
	g.add("--from", "list")
	b.down.Store(false)
	dataset := g.add("--from", "list")
	b.down.Store(true)
	g.awaitsCopy(dataset, "f")
}

func TestAnOriginThatLackedAFileMayHaveItsNewVersion(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b := g.addMirror()
	g.Write(g.Archive, "f", []byte("old"))
	g.Write(g.Work, "list", []byte("f\t3\n"))
	g.gives("old", g.add("f"), "f")
	g.Write(b.dir, "f", []byte("new"))
	b.down.Store(true)
	g.add("--from", "list")
	g.awaitsCopy(g.add("--from", "list"), "f")
}

func TestOnlyACopyThatIsShownOrSaidToBeDeletedIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	g, b := start(t, func(*api.Settings) {}), t.TempDir()
	for _, root := range []string{g.Archive, b} {
		for _, name := range []string{"run/thinned/f", "run/thinned/g", "run/emptied/f", "run/disk/f", "run/zfs/f", "run/big"} {
			g.Write(root, name, []byte("good"))
		}
		g.check(os.Truncate(root+"/run/big", 5<<30)) // too much to compare at the add
	}
	g.addOrigin("b", b)
	g.add("run")
	g.check(os.Remove(b+"/run/emptied/f"), os.Rename(b+"/run/disk", b+"/away"), os.Mkdir(b+"/run/disk", 0o755))
	g.check(os.Remove(b+"/run/thinned/f"), os.Rename(b+"/run/zfs", b+"/exported"))
	g.gives("good", g.add("run/thinned/f"), "run/thinned/f")
	for _, folder := range []string{"run/emptied", "run/zfs", "run/disk"} {
		task := g.awaitsCopy(g.add(folder+"/f"), folder+"/f")
		g.Run("admin", "forget", "b", folder)
		g.prints(task, "good")
	}
}

func TestTheCopiesOfAListsFilesHaveTheirSay(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b := g.addMirror()
	g.Write(g.Archive, "rotten", []byte("goof"))
	g.Write(b.dir, "rotten", []byte("good"))
	g.Write(g.Archive, "alone", []byte("1"))
	g.Write(g.Work, "rotten", []byte("rotten\t4\n"))
	g.Write(g.Work, "alone", []byte("alone\t1\n"))
	rotten, alone := g.add("--from", "rotten"), g.add("--from", "alone")
	b.down.Store(true)
	g.gives("1", alone, "alone")
	g.awaitsCopy(rotten, "rotten")
}

func TestAListsFileGetsNoHashWhileAnOriginIsSilent(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b, c := g.addMirror(), g.TempDir()
	for _, dir := range []string{g.Archive, b.dir, c} {
		g.Write(dir, "heard", []byte("good"))
		g.Write(dir, "rotten", []byte("goof"))
	}
	g.Write(c, "rotten", []byte("good"))
	g.Write(g.Work, "heard", []byte("heard\t4\n"))
	g.Write(g.Work, "rotten", []byte("rotten\t4\n"))
	stop := g.addOrigin("c", c)
	heard := g.add("--from", "heard")
	stop()
	rotten := g.add("--from", "rotten")
	b.down.Store(true)
	g.gives("good", heard, "heard")
	g.awaitsCopy(rotten, "rotten")
}

func TestAListNamesEachFileOnce(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	for _, name := range []string{"v2/a", "v2/b"} {
		g.Write(g.Archive, name, []byte("1"))
	}
	g.check(os.Symlink("v2", g.Archive+"/latest"))
	g.Write(g.Work, "list", []byte("latest/a\t1\nv2/a\t1\nlatest/b\t1\nnot/yet\t1\n"))
	g.adds("latest/b not/yet v2/a", "--from", "list")
}
