package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/webdav"

	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/platform/waittest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sample has the names that servers get wrong, and a folder too long for one page of S3.
func sample() parceltest.Files {
	files := parceltest.Files{"run/big.root": parceltest.Noise("big", 3<<20+1), "run/empty": nil, "run/deep/er/f": []byte("deep"), "run2": []byte("beside")}
	for _, name := range []string{"a b", "a+b", "a&b=c", "100%", "a%20b", "é#ü", "a'b;c,d"} {
		files["odd dir/"+name] = []byte(name)
	}
	for i := range 1100 {
		files[fmt.Sprint("many/", i)] = []byte{byte(i)}
	}
	return files
}

func writeSample(t *testing.T, dir string) string {
	for name, data := range sample() {
		path := filepath.Join(dir, name)
		check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644)))
	}
	return dir
}

func open(t *testing.T, cfg Config) Archive {
	t.Helper()
	a, err := Open(cfg)
	check(t, err)
	return a
}

func list(t *testing.T, a Archive, name string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, a.List(t.Context(), name, func(e Entry) error {
		if e.EmptyFolder {
			return nil
		}
		if _, twice := sizes[e.Path]; twice {
			t.Errorf("%s is listed twice", e.Path)
		}
		sizes[e.Path] = e.Size
		return nil
	})
}

func read(t *testing.T, a Archive, name string, offset, length int64) ([]byte, int64, error) {
	r, size, err := a.Read(t.Context(), name, offset, length)
	if err != nil {
		return nil, 0, err
	}
	defer r.Close()
	data, err := io.ReadAll(r)
	return data, size, err
}

// conforms is what every kind of archive must do with the sample.
func conforms(t *testing.T, a Archive) {
	files := sample()
	for _, under := range []string{".", "run", "run2", "run/deep", "odd dir", "odd dir/a+b", "odd dir/a%20b", "run/empty"} {
		want := map[string]int64{}
		for name, data := range files {
			if under == "." || strings.HasPrefix(name+"/", under+"/") {
				want[name] = int64(len(data))
			}
		}
		if got, err := list(t, a, under); err != nil || !maps.Equal(got, want) {
			t.Errorf("list %q: %d files, want %d: %v; %.300v", under, len(got), len(want), err, fmt.Sprint(got))
		}
	}
	readsSample(t, a)
	if _, err := list(t, a, "ru"); !errors.Is(err, ErrMissing) {
		t.Errorf("listing what is not there: %v", err)
	}
}

// stampsChange checks a file's stamp before and after replace gives it other bytes of the same size.
func stampsChange(t *testing.T, a Archive, replace func(name string, data []byte)) {
	const name = "run/deep/er/f"
	stampIn := func(under string) (stamp uint64) {
		check(t, a.List(t.Context(), under, func(e Entry) error { stamp = e.Stamp; return nil }))
		return stamp
	}
	before := stampIn(name)
	if before == 0 || stampIn("run/deep") != before {
		t.Fatalf("the stamp is %d alone and %d in its folder", before, stampIn("run/deep"))
	}
	// Some servers give only whole seconds.
	waittest.Until(t, "a new stamp", func() bool { replace(name, []byte("DEEP")); return stampIn(name) != before })
	replace(name, sample()[name])
}

func replaceIn(t *testing.T, dir string) func(string, []byte) {
	return func(name string, data []byte) { check(t, os.WriteFile(filepath.Join(dir, name), data, 0o644)) }
}

func readsSample(t *testing.T, a Archive) {
	for name, want := range sample() {
		n := int64(len(want))
		for _, r := range [][2]int64{{0, n}, {n / 3, n / 2}, {n / 2, n + 9}, {0, 0}, {n + 1, 5}} {
			if strings.HasPrefix(name, "many/") {
				break
			}
			got, size, err := read(t, a, name, r[0], r[1])
			if err != nil || size != n || !bytes.Equal(got, want[min(r[0], n):min(r[0]+r[1], n)]) {
				t.Errorf("read %q at %v: %d bytes of %d: %v", name, r, len(got), size, err)
			}
		}
	}
	if _, _, err := read(t, a, "run/absent", 0, 1); !errors.Is(err, ErrMissing) {
		t.Errorf("reading what is not there: %v", err)
	}
}

func TestDirectory(t *testing.T) {
	dir := writeSample(t, t.TempDir())
	a := open(t, Config{Location: dir})
	conforms(t, a)
	keepingTime := func(name string, data []byte) {
		replaceIn(t, dir)(name, data)
		check(t, os.Chtimes(filepath.Join(dir, name), time.Unix(1, 0), time.Unix(1, 0)))
	}
	keepingTime("run/deep/er/f", []byte("deep"))
	stampsChange(t, a, keepingTime)
}

func TestNoPathOrSymlinkLeavesADirectory(t *testing.T) {
	top := t.TempDir()
	dir := writeSample(t, top+"/archive")
	check(t, errors.Join(os.WriteFile(top+"/secret", []byte("x"), 0o644), os.Symlink("../../secret", dir+"/many/up"), os.Symlink(top, dir+"/absolute"),
		os.Symlink("nowhere", dir+"/odd dir/broken"), os.Symlink("self", dir+"/self"), syscall.Mkfifo(dir+"/run/pipe", 0o644),
		os.Symlink("../run2", dir+"/run/inside"), os.Symlink("..", dir+"/run/deep/loop")))
	a := open(t, Config{Location: dir})
	for _, typed := range []string{"../secret", "run/../../secret", top + "/secret", "many/up", "many", "absolute/secret", "odd dir", "self", "run/pipe", "a\x00", ""} {
		name, err := Clean(typed)
		if err == nil {
			if _, _, err := read(t, a, name, 0, 1); !errors.Is(err, ErrInvalid) {
				t.Errorf("read %q: %v", typed, err)
			}
			_, err = list(t, a, name)
		}
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("list %q: %v", typed, err)
		}
	}
	if got, err := list(t, a, "run"); err != nil || len(got) != 4 || got["run/inside"] != 6 {
		t.Errorf("a folder with links that stay inside: %v, %v", got, err)
	}
	if _, _, err := read(t, open(t, Config{Location: t.TempDir()}), "run2", 0, 1); err == nil || errors.Is(err, ErrMissing) {
		t.Errorf("an empty mount point must make readers wait, and gave %v", err)
	}
}

func TestWebDAVWithARenewedTokenAndRedirects(t *testing.T) {
	dir := writeSample(t, t.TempDir())
	dav := &webdav.Handler{Prefix: "/data", FileSystem: webdav.Dir(dir), LockSystem: webdav.NewMemLS()}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header.Get("Authorization") != "Bearer new":
			w.WriteHeader(http.StatusUnauthorized)
		case r.Method != http.MethodGet && r.Method != http.MethodHead && r.Method != "PROPFIND":
			t.Errorf("the archive was sent a %s", r.Method)
		case r.URL.RawQuery == "":
			http.Redirect(w, r, r.URL.EscapedPath()+"?pool=1", http.StatusTemporaryRedirect)
		default:
			dav.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	token := t.TempDir() + "/token"
	check(t, os.WriteFile(token, []byte("old"), 0o600))
	a := open(t, Config{Location: server.URL + "/data/", Access: remote.Access{Credentials: token}})
	if _, _, err := read(t, a, "run2", 0, 1); err == nil || errors.Is(err, ErrMissing) || errors.Is(err, ErrInvalid) {
		t.Errorf("a refused token must make readers wait, and gave %v", err)
	}
	check(t, os.WriteFile(token, []byte("\ufeff new \r\n\r\n"), 0o600))
	conforms(t, a)
	stampsChange(t, a, replaceIn(t, dir))
}

func TestPlainHTTPServesFilesButNoFolders(t *testing.T) {
	server := httptest.NewServer(http.FileServer(http.Dir(writeSample(t, t.TempDir()))))
	defer server.Close()
	a := open(t, Config{Location: server.URL})
	readsSample(t, a)
	if got, err := list(t, a, "run2"); err != nil || got["run2"] != 6 {
		t.Errorf("listing a file: %v, %v", got, err)
	}
	if _, err := list(t, a, "run"); !errors.Is(err, ErrInvalid) {
		t.Errorf("listing a folder: %v", err)
	}
}

func TestBadLocationsAreRefused(t *testing.T) {
	for _, cfg := range []Config{{Location: t.TempDir() + "/absent"}, {Location: "root://127.0.0.1/x"}, {Location: "s3+http://127.0.0.1"},
		{Location: "http://me:secret@127.0.0.1/"}, {Location: "http://127.0.0.1/", Access: remote.Access{Credentials: os.DevNull}}, {Location: "https://127.0.0.1/", Access: remote.Access{CA: os.DevNull}}} {
		if _, err := Open(cfg); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%+v: %v", cfg, err)
		}
	}
}
