package datasets_test

import (
	"errors"
	"fmt"
	"hash/adler32"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node"
)

func (g grid) check(errs ...error) {
	g.Helper()
	must(0, errors.Join(errs...))(g)
}

// addOrigin returns once the origin is up, with what stops it.
func (g grid) addOrigin(name, location string, flags ...string) (stop func()) {
	token := g.Run("admin", "token", "issue", "origin", name)
	cmd := g.Command(g.Context(), "origin", "--dir", g.TempDir(), "--join", token, "--listen", must(node.FreeAddresses(1))(g)[0], "--archive", location)
	cmd.Args, cmd.Stderr = append(cmd.Args, flags...), g.Output()
	g.check(cmd.Start())
	stop = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	g.Cleanup(stop)
	g.Eventually("the origin to be up", func() bool {
		return slices.ContainsFunc(must(g.Admin.Overview.Grid(g.Context(), &api.GridRequest{}))(g).GetNodes(), func(n *api.NodeState) bool { return n.GetNode().GetName() == name && n.GetUp() })
	})
	return stop
}

func (g grid) add(args ...string) string {
	return g.Run(append([]string{"dataset", "add", "d"}, args...)...)
}

func (g grid) entries(dataset string) (files []*api.File) {
	for f, err := range g.Admin.Files(g.Context(), dataset) {
		files = append(files, must(f, err)(g))
	}
	return files
}

func (g grid) adds(want string, args ...string) {
	g.Helper()
	var got []string
	for _, f := range g.entries(g.add(args...)) {
		got = append(got, f.GetPath())
	}
	if strings.Join(got, " ") != want {
		g.Errorf("%v gave %v, want %s", args, got, want)
	}
}

func (g grid) gives(want, dataset, path string) {
	g.Helper()
	if got := g.Run("cat", "--region", "r0", dataset, path); got != want {
		g.Errorf("%s of %s is %q, want %q", path, dataset, got, want)
	}
}

func TestADatasetIsWholeOrRefused(t *testing.T) {
	t.Parallel()
	g, b := start(t, func(*api.Settings) {}), t.TempDir()
	for _, name := range []string{"run/2025/a", "run/2026/a", "run/.snapshot/a", "run/2025/._a", "linked/v2/a"} {
		g.Write(g.Archive, name, []byte(name))
	}
	g.addOrigin("b", b)
	g.refuses("the archive is empty", "dataset", "add", "d", "run")
	g.refuses("the archive is empty", "dataset", "add", "d", "run/*/a")
	g.adds("run/2025/a", "run/2025/a")
	g.check(os.Mkdir(b+"/run", 0o755))
	g.refuses(`"run" is empty at the origin b`, "dataset", "add", "d", "run")
	g.refuses(`"run" is empty`, "dataset", "add", "d", "run/2025")
	g.refuses(`"run" is empty at the origin b`, "dataset", "add", "d", "--skip-empty-folders", "run")
	g.refuses(`"run" is empty`, "dataset", "add", "d", "--skip-empty-folders", "run/2025")

	g.Write(b, "run/2025/b", nil)
	g.check(os.Mkdir(g.Archive+"/run/unused", 0o755))
	for _, path := range []string{"run", "run/**/*[ab]", "run/*/a"} {
		g.refuses(`"run/unused" is empty at the origin origin-0. If no files belong there`, "dataset", "add", "d", path)
	}
	g.adds("run/2025/a run/2025/b run/2026/a", "--skip-empty-folders", "run/**/*[ab]")
	g.check(os.Mkdir(g.Archive+"/run/2026/lost+found", 0o755))
	g.adds("run/2025/a run/2026/a", "run/2*/a")
	g.adds("run/2026/a", "run/2026")
	g.check(os.Remove(g.Archive + "/run/2026/lost+found"))
	g.refuses(`"run/unused" is empty`, "dataset", "add", "d", "run/2025", "run/unused")
	g.refuses(`"run/unused" is empty`, "dataset", "add", "d", "run/{2025,unused}/*")
	g.refuses(`"run/unused" is empty`, "dataset", "add", "d", "run/*")
	for _, paths := range [][]string{{"run/2025", "run/unused"}, {"run/{2025,unused}/*"}, {"run/*"}} {
		g.refuses(`"run/unused" is empty`, append([]string{"dataset", "add", "d", "--skip-empty-folders"}, paths...)...)
	}
	g.refuses("nothing in the archive matches", "dataset", "add", "d", "run/{2025,2052}/*")
	g.refuses(`matches "run/*/typo*"`, "dataset", "add", "d", "run/*/{a,typo}*")
	g.check(os.Remove(g.Archive + "/run/2026/a"))
	g.refuses(`has had "run/2026/a"`, "dataset", "add", "d", "run")
	g.refuses(`has had "run/2026/a"`, "dataset", "add", "d", "--skip-empty-folders", "run")
	g.adds("run/2025/b", "--skip-empty-folders", "run/*/b")

	g.check(os.Symlink("v2", g.Archive+"/linked/latest"), os.Link(g.Archive+"/linked/v2/a", g.Archive+"/linked/v2/hard"))
	g.Write(b, "linked/latest/a", []byte("linked/v2/a"))
	g.adds("linked/v2/a", "linked")
	g.adds("linked/v2/a", "linked/latest/a", "linked/v*/a")
	g.adds("linked/latest/a", "linked/l*/a")
}

func TestEachVersionGivesItsOwnBytes(t *testing.T) {
	t.Parallel()
	g, b := start(t, func(*api.Settings) {}), t.TempDir()
	g.Write(g.Archive, "other", nil)
	g.Write(b, "other", nil)
	g.addOrigin("b", b)
	replace := func(g grid, root, name, data string) {
		g.Write(root, "new", []byte(data))
		g.check(os.MkdirAll(filepath.Dir(root+"/"+name), 0o755), os.Rename(root+"/new", root+"/"+name))
	}
	t.Run("with a lagging mirror", func(t *testing.T) {
		g, names := g.with(t), []string{"lag/0", "lag/1", "lag/2", "lag/3", "lag/4", "lag/5"}
		for _, name := range names {
			replace(g, g.Archive, name, "old")
			replace(g, b, name, "old")
		}
		first := g.add("lag")
		for _, name := range names {
			g.gives("old", first, name)
		}
		if g.entries(g.add("lag"))[0].GetId() != g.entries(first)[0].GetId() {
			t.Error("an unchanged file did not stay warm")
		}
		for _, name := range names {
			replace(g, g.Archive, name, "new")
		}
		second := g.add("lag")
		g.check(os.Remove(g.Archive + "/lag/0"))
		g.refuses("still the version that was replaced", "cat", "--region", "r0", second, "lag/0")
		for _, name := range names[1:] {
			g.gives("new", second, name)
		}
	})
	t.Run("with an equal adler32", func(t *testing.T) {
		g := g.with(t)
		for _, data := range []string{"gain = 131", "gain = 212"} {
			replace(g, g.Archive, "gain", data)
			g.Write(g.Work, "list", fmt.Appendf(nil, "gain\t%d\t%08x\n", len(data), adler32.Checksum([]byte(data))))
			g.gives(data, g.add("--from", "list"), "gain")
		}
	})
	t.Run("with copies that differ", func(t *testing.T) {
		g := g.with(t)
		replace(g, g.Archive, "rot", "good")
		replace(g, b, "rot", "goof")
		g.refuses("nothing says which is right", "cat", "--region", "r0", g.add("rot"), "rot")
	})
	t.Run("with a file that was empty when listed", func(t *testing.T) {
		g := g.with(t)
		replace(g, g.Archive, "early", "")
		early, sound := g.add("early"), g.add("other")
		replace(g, g.Archive, "early", "events")
		g.refuses("has 6 bytes", "cat", "--region", "r0", early, "early")
		for _, how := range []string{"--stream=false", "--stream"} {
			g.refuses("has 6 bytes", "submit", "--wait", how, "--dataset", early, "--", "true")
			g.Run("submit", "--wait", how, "--dataset", sound, "--", "true")
		}
	})
	t.Run("from a server that tells only sizes and dates", func(t *testing.T) {
		g := g.with(t)
		var data atomic.Value
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/dated.db" {
				http.NotFound(w, r)
			} else if r.Method == "PROPFIND" {
				w.WriteHeader(http.StatusMethodNotAllowed)
			} else {
				http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader(data.Load().(string)))
			}
		}))
		defer server.Close()
		g.addOrigin("plain", server.URL)
		ids := map[uint64]bool{}
		for _, content := range []string{"one", "one", "two"} {
			data.Store(content)
			dataset := g.add("dated.db")
			g.gives(content, dataset, "dated.db")
			ids[g.entries(dataset)[0].GetId()] = true
		}
		if len(ids) != 2 {
			t.Errorf("two versions got %d entries", len(ids))
		}
		g.refuses("cannot list folders", "dataset", "add", "d", "lag")
	})
}

func TestAnyOriginWithTheFileWillDo(t *testing.T) {
	t.Parallel()
	g, b, c := start(t, func(*api.Settings) {}), t.TempDir(), t.TempDir()
	g.Write(g.Archive, "other", nil)
	g.Write(b, "run/f", []byte("events"))
	g.Write(c, "other", nil)
	stop := g.addOrigin("b", b)
	dataset := g.add("run")
	g.addOrigin("c", c)
	g.Run("admin", "node", "drain", "b")
	says := func(want bool) func() bool {
		return func() bool {
			out, errs, code := g.Try("grid", "--check")
			return want && code != 0 && strings.Contains(out+errs, `"run/f"`) || !want && code == 0
		}
	}
	g.Eventually("the check to name the file", says(true))
	g.Write(c, "run/f", []byte("events"))
	g.Eventually("the check to pass", says(false))
	g.Run("admin", "node", "remove", "b")
	stop()
	g.gives("events", dataset, "run/f")
}

func TestAUsersWrongListIsNoFaultOfTheArchive(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.Write(g.Archive, "f", []byte("events"))
	g.Write(g.Archive, "cut", []byte("events"))
	ada := grid{g.As("ada"), t}
	for line, fault := range map[string]string{"f\t7\n": "has 6 bytes", "f\t6\t12345678\n": "has adler32"} {
		g.Write(ada.Work, "list", []byte(line))
		ada.refuses(fault, "cat", "--region", "r0", ada.add("--from", "list"), "f")
	}
	listed := ada.add("cut")
	g.Write(g.Archive, "cut", []byte("ev"))
	ada.refuses("has 2 bytes", "cat", "--region", "r0", listed, "cut")
	var said string
	g.Eventually("the report", func() bool {
		out, errs, _ := g.Try("grid", "--check")
		said = out + errs
		return strings.Contains(said, `"cut"`)
	})
	if !strings.Contains(said, "set aside: 1,") {
		t.Errorf("only the file that was cut is a bad replica, and the check says %s", said)
	}
}

func TestWhyGivesTheCauseThatAnInputWaitsFor(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.check(os.Mkdir(g.Archive+"/empty", 0o755))
	g.Write(g.Work, "list", []byte("empty/f\t3\n"))
	task := g.Run("submit", "--dataset", g.add("--from", "list"), "--", "cat", "{input}")
	g.Eventually("the cause to be given", func() bool { return strings.Contains(g.Run("why", task+".0"), `the folder "empty" is empty`) })
	g.Write(g.Archive, "empty/f", []byte("now"))
	g.prints(task, "now")
}
