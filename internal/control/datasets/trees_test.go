package datasets_test

import (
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

	"golang.org/x/net/webdav"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/parcel/parceltest"
)

// mirrored is a grid of real processes whose two origins read one folder of files through a server that counts.
type mirrored struct {
	grid
	folder string
	read   atomic.Int64
	unread int // the next file that no cache has
}

const mirroredFiles, mirroredSize = 40, 1<<20 + 5

type countingWriter struct {
	http.ResponseWriter
	bytes *atomic.Int64
}

func (w countingWriter) Write(p []byte) (int, error) {
	w.bytes.Add(int64(len(p)))
	return w.ResponseWriter.Write(p)
}

func mirroredFile(i int) (name string, data []byte) {
	name = fmt.Sprintf("run/%02d", i)
	return name, parceltest.Noise(name, mirroredSize)
}

func startMirrored(t *testing.T, withChecksums bool, flags ...string) (m *mirrored, stopMirror func()) {
	m = &mirrored{grid: start(t, func(s *api.Settings) { s.LeaseS = 2 }), folder: t.TempDir()}
	files := &webdav.Handler{FileSystem: webdav.Dir(m.folder), LockSystem: webdav.NewMemLS()}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, "/run/") {
			w = countingWriter{w, &m.read}
		}
		files.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	m.readFrom(server.URL)
	var list strings.Builder
	for i := range mirroredFiles {
		name, data := mirroredFile(i)
		m.Write(m.folder, name, data)
		fmt.Fprintf(&list, "%s\t%d", name, len(data))
		if withChecksums {
			fmt.Fprintf(&list, "\t%08x", adler32.Checksum(data))
		}
		list.WriteString("\n")
	}
	stopMirror = m.addOrigin("mirror", server.URL, flags...)
	m.Write(m.Work, "list", []byte(list.String()))
	m.add("--from", "list")
	return m, stopMirror
}

// readFrom gives the first origin another archive.
func (g grid) readFrom(location string) {
	argv := g.Process("origin-0").Argv
	argv[slices.Index(argv, "--archive")+1] = location
	g.restart(func(string) {})
}

// restart lets something happen to the first origin's trees while it is down.
func (g grid) restart(meanwhile func(trees string)) {
	g.Kill("origin-0")
	meanwhile(filepath.Join(g.Process("origin-0").Dir, "trees"))
	g.check(g.Start("origin-0"))
}

func (g grid) shows(text string) {
	g.Helper()
	g.Eventually(text, func() bool { return strings.Contains(g.Run("dataset", "show", "d"), text) })
}

// sample reads a few bytes of some cold files, and checks them and what they have cost the archive.
func (m *mirrored) sample(when string) {
	m.Helper()
	const files, from, length = 8, 500_000, 100
	before := m.read.Load()
	for range files {
		name, data := mirroredFile(m.unread)
		m.unread++
		if got, said, _ := m.Try("cat", "--region", "r0", "d", name, "--range", fmt.Sprint(from, "-", from+length-1)); got != string(data[from:][:length]) {
			m.Errorf("%s, %s gave %q: %s", when, name, got, said)
		}
	}
	if read := m.read.Load() - before; read > 2*files*content.BlockSize { // a block that failed a damaged tree is read again
		m.Errorf("%s, %d bytes of each of %d files cost the archive %d", when, length, files, read)
	}
}

func TestAFileIsReadThroughOnceWhateverHappensToOneOriginsTrees(t *testing.T) {
	t.Parallel()
	m, stopMirror := startMirrored(t, true)
	const all = "100.0% has trees, and 100.0% at two origins"
	m.shows(all)
	if read := m.read.Load(); read != mirroredFiles*mirroredSize {
		t.Errorf("by day the archive gave %d bytes of %d", read, mirroredFiles*mirroredSize)
	}
	m.sample("after the day")
	m.restart(func(trees string) {
		for _, path := range must(filepath.Glob(trees + "/???/*"))(m) {
			tree := must(os.ReadFile(path))(m)
			clear(tree[len(tree)/2:])
			m.check(os.WriteFile(path, tree, 0o600))
		}
	})
	m.shows(all)
	m.sample("with damaged trees")
	before := m.read.Load()
	m.restart(func(trees string) { m.check(os.RemoveAll(trees)) })
	m.shows(all)
	if m.read.Load() != before {
		t.Errorf("a lost disk cost the archive %d bytes", m.read.Load()-before)
	}

	name, data := mirroredFile(mirroredFiles - 1)
	parceltest.Flip(t, m.folder, data)
	if got, said, code := m.Try("cat", "--region", "r0", "d", name); code == 0 || !strings.HasPrefix(string(data), got) || !strings.Contains(said, "adler32") {
		t.Errorf("a file that changed after its tree was made gave %d bytes, exit %d and %q", len(got), code, said)
	}

	stopMirror()
	m.shows("100.0% has trees, and 0.0% at two origins (no answer from mirror)")
	m.sample("without the mirror")
}

func TestAnOriginMakesTheTreesOfAMirrorThatMayNotReadAhead(t *testing.T) {
	t.Parallel()
	m, _ := startMirrored(t, true, "--hash-ahead=false")
	m.shows("100.0% has trees, and 100.0% at two origins")
	m.sample("after the day")
}

func TestFilesWithNoChecksumGetTreesFromBothCopies(t *testing.T) {
	t.Parallel()
	m, _ := startMirrored(t, false)
	m.shows("100.0% has trees, and 100.0% at two origins")
	if read := m.read.Load(); read > 3*mirroredFiles*mirroredSize { // so small a dataset is also compared as it is added
		t.Errorf("by day the archive gave %d bytes for two copies of %d", read, mirroredFiles*mirroredSize)
	}
	m.sample("after the day")
}

func TestAFileThatIsStillArrivingIsNoTroubleByDayAndGetsItsTreeLater(t *testing.T) {
	t.Parallel()
	g, data := start(t, func(s *api.Settings) { s.LeaseS = 2 }), parceltest.Noise("file", 1000)
	var list strings.Builder
	for name, has := range map[string]int{"a-short": 10, "b-absent": -1, "c-wrong": 1000, "d-whole": 1000} {
		fmt.Fprintf(&list, "run/%s\t1000\t%08x\n", name, adler32.Checksum(data))
		if name == "c-wrong" {
			g.Write(g.Archive, "run/"+name, make([]byte, has))
		} else if has >= 0 {
			g.Write(g.Archive, "run/"+name, data[:has])
		}
	}
	g.Write(g.Work, "list", []byte(list.String()))
	g.add("--from", "list")
	g.shows(" 25.0% has trees")
	for _, name := range []string{"a-short", "b-absent", "c-wrong"} {
		g.Write(g.Archive, "run/"+name, data)
	}
	g.shows("100.0% has trees")
	if log := string(must(os.ReadFile(g.LogPath("origin-0")))(g)); strings.Contains(log, "set a replica aside") {
		t.Error(log)
	}
}
