package archive

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/webdav"

	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/data/remote/remotetest"
	"example.org/tess/internal/platform/diskturns"
)

func put(t *testing.T, path, data string) {
	t.Helper()
	check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(data), 0o644)))
}

func serve(t *testing.T, h http.Handler) string {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server.URL
}

func davOver(dir string) http.Handler {
	return &webdav.Handler{FileSystem: webdav.Dir(dir), LockSystem: webdav.NewMemLS()}
}

func entry(t *testing.T, a Archive, under, name string) (found Entry) {
	t.Helper()
	check(t, a.List(t.Context(), under, func(e Entry) error {
		if e.Path == name {
			found = e
		}
		return nil
	}))
	return found
}

// answers checks the class of error that both a listing and a read of a name give.
func answers(t *testing.T, a Archive, name string, want error) {
	t.Helper()
	if got, err := list(t, a, name); !errors.Is(err, want) {
		t.Errorf("list %q: got %v and %v, want %v", name, got, err, want)
	}
	if _, _, err := read(t, a, name, 0, 1); !errors.Is(err, want) {
		t.Errorf("read %q: got %v, want %v", name, err, want)
	}
}

// lacksFolder checks that a read finds a name missing, and with it a folder above it, or none.
func lacksFolder(t *testing.T, a Archive, name, want string) {
	t.Helper()
	_, _, err := read(t, a, name, 0, 1)
	if got, _ := errors.AsType[NoFolder](err); !errors.Is(err, ErrMissing) || got.Folder != want {
		t.Errorf("read %q: got %v without the folder %q, want it missing without %q", name, err, got.Folder, want)
	}
}

func TestAMissingFolderIsToldFromAMissingFile(t *testing.T) {
	dir := t.TempDir()
	put(t, dir+"/pool/disk1/f", "x")
	dav := &webdav.Handler{FileSystem: webdav.Dir(dir), LockSystem: webdav.NewMemLS()}
	for _, location := range []string{dir, serve(t, dav), serve(t, http.FileServer(http.Dir(dir)))} {
		a := open(t, Config{Location: location})
		entry(t, a, "pool/disk1/f", "")
		lacksFolder(t, a, "pool/disk1/g", "")
		lacksFolder(t, a, "pool/disk2/f", "pool/disk2")
		lacksFolder(t, a, "pool/disk2/run/f", "pool/disk2")
	}
}

// provesMissing is what every archive with folders must do. Each call of reopen gives one over dir that has seen nothing yet.
func provesMissing(t *testing.T, dir string, reopen func() Archive) {
	check(t, os.MkdirAll(dir, 0o755))
	answers(t, reopen(), "2025/f", ErrUnproven)
	put(t, dir+"/2025/f", "x")
	check(t, os.Mkdir(dir+"/2026", 0o755))
	a := reopen()
	for _, name := range []string{"2024", "2024/a/f", "2025/g"} {
		answers(t, a, name, ErrMissing)
	}
	answers(t, a, "2026/f", ErrUnproven)
	answers(t, a, "2026/a/f", ErrUnproven)
	if !entry(t, a, ".", "2026").EmptyFolder {
		t.Error("an empty folder is not listed")
	}
	check(t, os.RemoveAll(dir))
	if _, _, err := read(t, reopen(), "2025/f", 0, 1); err == nil || errors.Is(err, ErrMissing) {
		t.Errorf("with the root gone: %v", err)
	}
}

func TestMissingNeedsProof(t *testing.T) {
	dir := t.TempDir() + "/store"
	provesMissing(t, dir, func() Archive {
		return guard(directory{dir, diskturns.NewShares(directoryCalls, directoryCalls)}, false)
	})
	url := serve(t, davOver(filepath.Dir(dir)))
	provesMissing(t, dir, func() Archive { return open(t, Config{Location: url + "/store"}) })
}

func TestABrokenLinkIsNoProof(t *testing.T) {
	dir := t.TempDir()
	put(t, dir+"/f", "x")
	check(t, os.Symlink("disk2/run", dir+"/run"))
	a := open(t, Config{Location: dir})
	answers(t, a, "run", ErrUnproven)
	answers(t, a, "run/f", ErrUnproven)
	answers(t, a, "f/g", ErrMissing)
}

func TestPlainHTTPProvesAFileMissingOnlyByItsNeighbours(t *testing.T) {
	dir := t.TempDir()
	put(t, dir+"/a/f", "x")
	put(t, dir+"/b/f", "x")
	a := open(t, Config{Location: serve(t, http.FileServer(http.Dir(dir)))})
	answers(t, a, "a/g", ErrUnproven)
	entry(t, a, "a/f", "")
	entry(t, a, "b/f", "")
	check(t, os.Remove(dir+"/b/f"))
	answers(t, a, "b/g", ErrUnproven)
	if _, _, err := read(t, a, "a/g", 0, 1); !errors.Is(err, ErrMissing) {
		t.Errorf("beside a file that is served: %v", err)
	}
	if _, err := list(t, a, "c"); !errors.Is(err, ErrUnproven) {
		t.Errorf("a name that may be a folder's: %v", err)
	}
}

func TestAnAbsentOrEmptyBucketIsNoProof(t *testing.T) {
	for page, want := range map[string]error{"": ErrUnproven, "<Contents><Key>store/</Key></Contents>": ErrUnproven, "<Contents><Key>store/other</Key></Contents>": ErrMissing} {
		url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch prefix := r.URL.Query().Get("prefix"); {
			case page == "" || prefix == "":
				w.WriteHeader(http.StatusNotFound)
			case prefix == "store/":
				fmt.Fprint(w, "<ListBucketResult>", page, "</ListBucketResult>")
			default:
				fmt.Fprint(w, "<ListBucketResult/>")
			}
		}))
		answers(t, open(t, Config{Location: "s3+" + url + "/bucket/store"}), "run", want)
	}
}

func TestAnObjectThatIsListedIsNotMissing(t *testing.T) {
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if prefix := r.URL.Query().Get("prefix"); prefix == "" {
			w.WriteHeader(http.StatusNotFound)
		} else {
			fmt.Fprint(w, "<ListBucketResult><Contents><Key>store/run2</Key></Contents></ListBucketResult>")
		}
	}))
	for name, want := range map[string]error{"run": ErrMissing, "run2": ErrUnproven} {
		if _, _, err := read(t, open(t, Config{Location: "s3+" + url + "/bucket/store"}), name, 0, 1); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", name, err, want)
		}
	}
}

func TestAnErrorAfterAListingFailsIt(t *testing.T) {
	dir := t.TempDir()
	put(t, dir+"/run/f", "x")
	for tail, fails := range map[string]bool{"\r\n<!-- 3 ms -->\n": false, "Internal Server Error": true, "<error/>": true} {
		url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			davOver(dir).ServeHTTP(w, r)
			fmt.Fprint(w, tail)
		}))
		if got, err := list(t, open(t, Config{Location: url}), "run"); (err != nil) != fails {
			t.Errorf("with %q: %v, %v", tail, got, err)
		}
	}
}

func TestAPageIsNotTakenForAFile(t *testing.T) {
	dir := t.TempDir()
	files := map[string]string{"f.root": "events", "notes.txt": "text", "plot.html": "<html>a plot</html>", "report": "<html>no extension</html>", "empty.root": ""}
	for name, data := range files {
		put(t, dir+"/"+name, data)
	}
	page := func(name string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, name, time.Time{}, strings.NewReader("please come back later"))
		}
	}
	redirect := func(name string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/"+name {
				page(name)(w, r)
			} else {
				http.Redirect(w, r, "/"+name, http.StatusFound)
			}
		}
	}
	stub := func(text string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/octet-stream")
			w.Header().Set("Content-Length", fmt.Sprint(len(text)))
			fmt.Fprint(w, text)
		}
	}
	for how, front := range map[string]http.HandlerFunc{
		"to a page": redirect("login.html"), "to a text": redirect("down.txt"), "in place": page("down.html"), "as JSON": page("down.json"),
		"empty": stub(""), "of no type": stub("down"),
	} {
		a := open(t, Config{Location: serve(t, front)})
		for name := range files {
			_, listErr := list(t, a, name)
			_, _, readErr := read(t, a, name, 0, 5)
			for _, err := range []error{listErr, readErr} {
				if err == nil || errors.Is(err, ErrMissing) || errors.Is(err, ErrInvalid) {
					t.Errorf("%s, for %s: got %v, want an error that may pass", how, name, err)
				}
			}
		}
	}
	a := open(t, Config{Location: serve(t, http.FileServer(http.Dir(dir)))})
	for name, want := range files {
		if got, _, err := read(t, a, name, 0, 99); err != nil || string(got) != want || entry(t, a, name, name).Size != int64(len(want)) {
			t.Errorf("the real %s: %q, %v", name, got, err)
		}
	}
}

func TestBackslashesDoNotLeaveARemoteArchive(t *testing.T) {
	url := serve(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("the server was asked for %s", r.URL) }))
	for _, location := range []string{url + "/store", "s3+" + url + "/bucket/store"} {
		for _, name := range []string{`..\private\x`, `a\..\..\x`, `a/b\../..\..`, `a\..`} {
			answers(t, open(t, Config{Location: location}), name, ErrInvalid)
		}
	}
}

func TestATokenDoesNotFollowARedirectToPlainHTTP(t *testing.T) {
	var reached atomic.Int64
	pool := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reached.Add(1)
		if strings.Contains(fmt.Sprint(r.URL, r.Header), "s3cret") {
			t.Errorf("sent in the clear: %v %v", r.URL, r.Header)
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = io.WriteString(w, "abc")
	}))
	door := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, pool+r.URL.Path+map[string]string{"/in-url": "?authz=Bearer%20s3cret"}[r.URL.Path], http.StatusTemporaryRedirect)
	}))
	defer door.Close()
	token := t.TempDir() + "/token"
	put(t, token, "s3cret")
	a := open(t, Config{Location: door.URL, Access: remote.Access{Credentials: token, CA: remotetest.Authority(t, door)}})
	if got, _, err := read(t, a, "f", 0, 3); err != nil || string(got) != "abc" {
		t.Errorf("got %q, %v", got, err)
	}
	if _, _, err := read(t, a, "in-url", 0, 3); err == nil || reached.Load() != 1 {
		t.Errorf("with the token in the URL: %v after %d requests", err, reached.Load())
	}
}

// tellsFilesApart checks that files of one size and date have marks of their own, and that a link is known for one.
func tellsFilesApart(t *testing.T, dir string, a Archive) {
	for _, name := range []string{"v1", "v2"} {
		put(t, dir+"/calib/"+name, name)
		check(t, os.Chtimes(dir+"/calib/"+name, time.Unix(1e9, 0), time.Unix(1e9, 0)))
	}
	marks := map[uint64]bool{}
	for _, target := range []string{"v1", "v2"} {
		_ = os.Remove(dir + "/calib/current")
		check(t, os.Symlink(target, dir+"/calib/current"))
		link, alone, file := entry(t, a, "calib", "calib/current"), entry(t, a, "calib/current", "calib/current"), entry(t, a, "calib", "calib/"+target)
		if !link.Same(alone) || link.Weak || alone.Weak || link.Settle == 0 || link.Inode == 0 || link.Inode != file.Inode || marks[link.Mark] || marks[link.Inode] {
			t.Errorf("a link to %s is %+v in its folder and %+v alone; the file is %+v", target, link, alone, file)
		}
		marks[link.Mark], marks[link.Inode] = true, true
	}
}

func TestADirectoryTellsFilesOfOneSizeAndDateApart(t *testing.T) {
	dir := t.TempDir()
	tellsFilesApart(t, dir, open(t, Config{Location: dir}))
}

func TestATagMadeOfTheSizeAndDateIsWeak(t *testing.T) {
	for etag, weak := range map[string]bool{
		"": true, `W/"abc"`: true, `"65a1b2c3-4d2"`: true, `"4d2-60ec1f3a9b2c0"`: true, `"17a9c3e1b2d4f5004d2"`: true,
		`"9e107d9d372bb6826bd81d3542a414d2"`: false, `"9e107d9d372bb6826bd81d3542a419d6-12"`: false,
	} {
		if weakTag(etag, 0x4d2) != weak {
			t.Errorf("%s: weak is %v", etag, !weak)
		}
	}
}

func TestARangeThatIsShorterThanAskedIsContinued(t *testing.T) {
	const data = "abcdefghijklmnopqrstuvwxyz"
	a := open(t, Config{Location: serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var first, last int
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
		r.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", first, min(last, first+3)))
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("ETag", `"one"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(data))
	}))})
	for _, r := range [][2]int64{{0, 26}, {3, 8}, {5, 2}, {17, 99}} {
		if got, _, err := read(t, a, "f", r[0], r[1]); err != nil || string(got) != data[r[0]:min(r[0]+r[1], 26)] {
			t.Errorf("%v gave %q, %v", r, got, err)
		}
	}
}
