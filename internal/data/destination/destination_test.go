package destination

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"

	"golang.org/x/net/webdav"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/remote/remotetest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func want(t *testing.T, what string, err, kind error) {
	t.Helper()
	if !errors.Is(err, kind) {
		t.Errorf("%s: got %v, want %v", what, err, kind)
	}
}

func folderAt(t *testing.T, cfg *api.Destination) *Folder {
	d, err := Open(cfg, nil)
	check(t, err)
	return d.In("user/ann/my skim+1", func() {})
}

func noise(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func holds(t *testing.T, f *Folder, name string, content []byte) {
	t.Helper()
	for _, offset := range []int{0, len(content) / 2} {
		r, _, err := f.Read(t.Context(), name, int64(offset))
		check(t, err)
		got, err := io.ReadAll(r)
		if check(t, errors.Join(err, r.Close())); !bytes.Equal(got, content[offset:]) {
			t.Errorf("%q has other bytes from %d on", name, offset)
		}
	}
}

// conforms is what every kind of destination must do. One that is atomic can refuse a name that is taken at the last moment.
func conforms(t *testing.T, f *Folder, atomic bool) {
	ctx := t.Context()
	for i, size := range []int{0, 1, smallFile + 1, 2*partSize + 5} {
		name, content := string(rune('0'+i))+"/deep/a b+c#é&=.root", noise(1, size)
		file := Small(name, content)
		want(t, "before it is put", f.Check(ctx, file.File), fs.ErrNotExist)
		if size > 0 {
			rotten, broken := file, file
			rotten.Open = Small(name, noise(2, size)).Open
			broken.Open = func() (io.ReadCloser, error) {
				return io.NopCloser(io.MultiReader(bytes.NewReader(content[:size-1]), iotest.ErrReader(syscall.EIO))), nil
			}
			want(t, "a rotten source", f.Put(ctx, rotten, false), parcel.ErrCorrupt)
			want(t, "a source that breaks", f.Put(ctx, broken, false), syscall.EIO)
			want(t, "after both", f.Check(ctx, file.File), fs.ErrNotExist)
		}
		var both sync.WaitGroup
		for range 2 {
			both.Go(func() { want(t, "two stores at once", f.Put(ctx, file, true), nil) })
		}
		both.Wait()
		file.Open = nil
		check(t, errors.Join(f.Put(ctx, file, false), f.Flush(name)))
		other := Small(name, noise(2, max(size, 1)))
		want(t, "a different file", f.Put(ctx, other, false), ErrTaken)
		want(t, "a name taken after the first look", f.write(ctx, other), fs.ErrExist)
		holds(t, f, name, content)
	}
	for _, name := range []string{"9/a%20b", "9/a?b", "9/a ", "9/é", "9/a\nb", `9/..\..\x`, "9/%2e%2e/%2e%2e/x"} {
		if err := f.Put(ctx, Small(name, []byte(name)), false); !errors.Is(err, ErrName) {
			check(t, err)
			holds(t, f, name, []byte(name))
		}
	}
	together(t, f)
	want(t, "a way out", f.Put(ctx, Small("../x", nil), false), ErrName)

	check(t, f.Put(ctx, Small("list", []byte("first")), false))
	check(t, errors.Join(f.Tidy(ctx), f.Tidy(ctx)))
	holds(t, f, "list", []byte("first"))

	for round := 0; atomic && round < 2; round++ {
		name, errs := "race/"+string(rune('a'+round)), make([]error, 3)
		var all sync.WaitGroup
		for i := range errs {
			all.Go(func() { errs[i] = f.Put(ctx, Small(name, []byte{byte(i)}), false) })
		}
		all.Wait()
		for i, err := range errs {
			if err == nil {
				holds(t, f, name, []byte{byte(i)})
			}
		}
	}
	check(t, f.Tidy(ctx))
}

// together puts whole folders. In one, another's file appears while they are being written.
func together(t *testing.T, f *Folder) {
	ctx := t.Context()
	files := []File{Small("20/a b/é.root", noise(1, 2*smallFile)), Small("20/empty", nil), Small("20/stdout", []byte("hello"))}
	for range 2 {
		check(t, f.PutAll(ctx, "20", files, false, 2))
	}
	holds(t, f, "20/a b/é.root", noise(1, 2*smallFile))
	for _, name := range []string{"20", "19"} {
		found, err := f.Find(ctx, func(entry string) bool { return entry == name })
		if check(t, err); slices.ContainsFunc(files, func(f File) bool { return f.Name == found }) != (name == "20") {
			t.Errorf("%q is found in %s", found, name)
		}
	}
	late := Small("21/a", []byte("ours"))
	open := late.Open
	late.Open = func() (io.ReadCloser, error) {
		want(t, "another's file", f.Put(ctx, Small("21/a", []byte("theirs")), false), nil)
		return open()
	}
	want(t, "a folder that is taken meanwhile", f.PutAll(ctx, "21", []File{late}, false, 1), ErrTaken)
	holds(t, f, "21/a", []byte("theirs"))
	if mover, ok := f.backend.(folderMover); ok { // as a killed store leaves it
		check(t, mover.stage(ctx, write{File: files[0], in: f, part: f.path + "/" + partsFolder + "/KILLED/a b/é&.root"}))
		tidied := Small("22/b", []byte("b"))
		tidied.Open = func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader("b")), f.Tidy(ctx) }
		if f.PutAll(ctx, "22", []File{Small("22/first", nil), Small("22/a", []byte("a")), tidied}, false, 1) == nil {
			holds(t, f, "22/a", []byte("a"))
		}
	}
}

func noParts(t *testing.T, top string) {
	t.Helper()
	if left, _ := filepath.Glob(top + "/user/ann/*/" + partsFolder); len(left) > 0 {
		t.Errorf("%s is left", left)
	}
}

func TestDirectory(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	conforms(t, folderAt(t, &api.Destination{Url: top}), true)
	noParts(t, top)
}

func TestDirectoryFollowsNoLink(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	f, bob := folderAt(t, &api.Destination{Url: top}), top+"/user/bob"
	own := filepath.Join(top, f.path)
	check(t, errors.Join(os.MkdirAll(own+"/1", 0o777), os.MkdirAll(bob, 0o777), os.WriteFile(bob+"/same", []byte("x"), 0o666),
		os.Symlink("../../bob", own+"/0"), os.Symlink("../../../bob/new", own+"/1/new"), os.Symlink("../../../bob/same", own+"/1/same"), syscall.Mkfifo(own+"/1/pipe", 0o666)))
	for _, name := range []string{"0/new", "1/new", "1/same", "1/pipe", "1"} {
		want(t, name, f.Put(t.Context(), Small(name, []byte("x")), false), ErrTaken)
	}
	check(t, os.Symlink("../../bob", own+"/"+partsFolder))
	want(t, "linked parts", f.Put(t.Context(), Small("2/new", []byte("x")), false), ErrTaken)
	want(t, "a whole folder", f.PutAll(t.Context(), "0", []File{Small("0/new", nil)}, false, 1), ErrTaken)
	check(t, f.Tidy(t.Context()))
	if entries, _ := os.ReadDir(bob); len(entries) != 1 {
		t.Errorf("another's folder has %v", entries)
	}
}

func TestDirectoryThatIsAwayIsNotMade(t *testing.T) {
	t.Parallel()
	err := folderAt(t, &api.Destination{Url: t.TempDir() + "/unmounted"}).Put(t.Context(), Small("0/a", nil), false)
	if err == nil || errors.Is(err, ErrTaken) || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v, want an error that may pass", err)
	}
}

// davServer lets meddle answer a request in the server's place.
func davServer(t *testing.T, meddle func(http.ResponseWriter, *http.Request) bool) (url, top string) {
	top = t.TempDir()
	dav := &webdav.Handler{FileSystem: webdav.Dir(top), LockSystem: webdav.NewMemLS()}
	var moving sync.Mutex // or it answers one of two with "423 Locked"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == "MOVE" || r.Method == "MKCOL" {
			moving.Lock()
			defer moving.Unlock()
		}
		if !meddle(w, r) {
			dav.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL, top
}

func TestWebDAV(t *testing.T) {
	t.Parallel()
	token := t.TempDir() + "/token"
	check(t, os.WriteFile(token, []byte("secret\r\n"), 0o600))
	url, top := davServer(t, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Authorization") == "Bearer secret" {
			return false
		}
		http.Error(w, "who?", http.StatusUnauthorized)
		return true
	})
	conforms(t, folderAt(t, &api.Destination{Url: url, Credentials: token}), true)
	noParts(t, top)
}

func TestWebDAVNamesNothingThatArrivedDamaged(t *testing.T) {
	t.Parallel()
	for _, digest := range []string{"", "adler32=00000001"} {
		url, top := davServer(t, func(w http.ResponseWriter, r *http.Request) bool {
			if w.Header().Set("Digest", digest); r.Method == http.MethodPut {
				content, _ := io.ReadAll(r.Body)
				content[0]++
				r.Body = io.NopCloser(bytes.NewReader(content))
			}
			return false
		})
		f := folderAt(t, &api.Destination{Url: url})
		if err := f.Put(t.Context(), Small("0/a", noise(1, 2*smallFile)), false); err == nil || !strings.Contains(err.Error(), "did not keep the bytes") {
			t.Errorf("with the digest %q: %v", digest, err)
		}
		if left, _ := filepath.Glob(filepath.Join(top, f.path, "*/*")); len(left) > 0 {
			t.Errorf("%s is left", left)
		}
	}
}

// counting counts the bytes of answers.
type counting struct {
	http.RoundTripper
	bytes *atomic.Int64
}

func (c counting) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := c.RoundTripper.RoundTrip(req)
	if err == nil && req.Method == http.MethodGet {
		c.bytes.Add(resp.ContentLength)
	}
	return resp, err
}

func TestRealXRootD(t *testing.T) {
	t.Parallel()
	server := remotetest.XRootD(t, "")
	conforms(t, folderAt(t, server.Destination), false)
	noParts(t, server.Data)
}

func TestRealXRootDIsTidiedThroughADoubleSlash(t *testing.T) {
	t.Parallel()
	server := remotetest.XRootD(t, "")
	server.Url += "//"
	f := folderAt(t, server.Destination)
	together(t, f)
	check(t, f.Tidy(t.Context()))
	noParts(t, server.Data)
}

func TestRealXRootDWithChecksumsSendsNothingBack(t *testing.T) {
	t.Parallel()
	cfg := remotetest.XRootD(t, "xrootd.chksum adler32").Destination
	f, read := folderAt(t, cfg), new(atomic.Int64)
	client := f.backend.(*webDAV).client
	client.Transport = counting{client.Transport, read}
	if check(t, f.Put(t.Context(), Small("7/a", noise(1, 1<<20)), false)); read.Load() > 1000 {
		t.Errorf("%d bytes were read back", read.Load())
	}
	conforms(t, f, false)
}

func TestRealXRootDCluster(t *testing.T) {
	t.Parallel()
	f, content := folderAt(t, remotetest.XRootDCluster(t)), noise(1, 1<<20)
	f.path = "user/ann/skim"
	check(t, f.Put(t.Context(), Small("mark", []byte("x")), false))
	want(t, "a space", f.Put(t.Context(), Small("0/a b", nil), false), ErrName)
	var all sync.WaitGroup
	for _, name := range []string{"0/a+b.root", "1/a", "2/a"} {
		all.Go(func() {
			want(t, name, f.Put(t.Context(), Small(name, content), true), nil)
			want(t, name, f.Put(t.Context(), Small(name, content[1:]), true), ErrTaken)
		})
	}
	all.Wait()
	check(t, f.Tidy(t.Context()))
}

func TestRealS3(t *testing.T) {
	t.Parallel()
	f := folderAt(t, remotetest.S3(t).Destination)
	conforms(t, f, true)

	bucket := f.backend.(s3)
	damaged := bucket.request(http.MethodPut, "damaged", nil, []byte("right"))
	damaged.body = Small("", []byte("wrong")).Open
	if _, err := bucket.call(t.Context(), damaged); status(err) != http.StatusBadRequest {
		t.Errorf("a body that lacks its MD5: %v", err)
	}
	begun, err := bucket.call(t.Context(), bucket.request(http.MethodPost, f.path+"/5/killed", map[string][]string{"uploads": {""}}, nil))
	check(t, errors.Join(err, f.Tidy(t.Context())))
	listed, err := bucket.call(t.Context(), request{method: http.MethodGet, url: bucket.bucket.Query(map[string][]string{"uploads": {""}})})
	if check(t, err); bytes.Contains(listed.text, []byte("<Upload>")) {
		t.Errorf("after %s, these are left: %s", begun.text, listed.text)
	}
}
