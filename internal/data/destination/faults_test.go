package destination

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/webdav"

	"example.org/tess/api"
	"example.org/tess/internal/data/remote/remotetest"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/liveness"
)

func TestAMaintenancePageIsNoUploadToS3(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut {
			w.WriteHeader(http.StatusNotFound)
		}
		_, _ = io.WriteString(w, "Back soon")
	}))
	defer server.Close()
	keys := t.TempDir() + "/keys"
	check(t, os.WriteFile(keys, []byte("writer w"), 0o600))
	if folderAt(t, &api.Destination{Url: "s3+" + server.URL + "/bucket", Credentials: keys}).Put(t.Context(), Small("0/a", []byte("a")), false) == nil {
		t.Error("a file that is not there has been put")
	}
}

// beforeMove does something just before each MOVE is sent.
type beforeMove struct {
	http.RoundTripper
	do func()
}

func (b beforeMove) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Method == "MOVE" {
		b.do()
	}
	return b.RoundTripper.RoundTrip(req)
}

func TestRealXRootDKeepsAFileThatAppearsMeanwhile(t *testing.T) {
	t.Parallel()
	cfg := remotetest.XRootD(t, "").Destination
	ours, theirs, file := folderAt(t, cfg), folderAt(t, cfg), Small("a", []byte("theirs"))
	client := ours.backend.(*webDAV).client
	client.Transport = beforeMove{client.Transport, func() { check(t, theirs.Put(t.Context(), file, true)) }}
	err := ours.Put(t.Context(), Small("a", []byte("ours")), true)
	bugtest.Shows(t, errors.Is(theirs.Check(t.Context(), file.File), ErrTaken), "3127: a delivery to XRootD replaces a file that appears just before its move", err)
}

// sipping reads each request's body in small pieces, and counts those that were not told as progress.
type sipping struct{ moves, untold atomic.Int64 }

func (s *sipping) RoundTrip(req *http.Request) (*http.Response, error) {
	for req.Method == http.MethodPut {
		before := s.moves.Load()
		if n, _ := io.CopyN(io.Discard, req.Body, 1<<20); n == 0 {
			break
		} else if s.moves.Load() == before {
			s.untold.Add(1)
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("<InitiateMultipartUploadResult/>"))}, nil
}

func TestAnUploadToS3ShowsProgressWhileItIsSent(t *testing.T) {
	t.Parallel()
	keys := t.TempDir() + "/keys"
	check(t, os.WriteFile(keys, []byte("writer w"), 0o600))
	for _, size := range []int{partSize, 2 * partSize} {
		f, link := folderAt(t, &api.Destination{Url: "s3+http://127.0.0.1:1/bucket", Credentials: keys}), new(sipping)
		f.backend.(s3).client.Transport, f.moved = link, func() { link.moves.Add(1) }
		_ = f.write(t.Context(), Small("a", make([]byte, size))) // nothing keeps it
		if link.untold.Load() > 0 || link.moves.Load() < int64(size>>20) {
			t.Errorf("%d MiB of %d were sent in silence", link.untold.Load(), size>>20)
		}
	}
}

func TestTheWaitForAChecksumCountsAsProgress(t *testing.T) {
	t.Parallel()
	moves := make(chan bool)
	url, _ := davServer(t, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Want-Digest") != "" {
			select {
			case <-moves:
			case <-r.Context().Done():
				t.Error("it waited in silence")
			}
		}
		return false
	})
	f := folderAt(t, &api.Destination{Url: url})
	f.moved = func() {
		select {
		case moves <- true:
		default:
		}
	}
	check(t, f.Put(t.Context(), Small("a", make([]byte, 2*smallFile)), false))
}

func TestAFolderThatHasGoneIsNotMadeAgain(t *testing.T) {
	top := t.TempDir()
	f := folderAt(t, &api.Destination{Url: top}).Made()
	err := f.PutAll(t.Context(), "0", []File{Small("0/a", nil)}, false, 1)
	if left, _ := os.ReadDir(top); err == nil || len(left) > 0 {
		t.Errorf("it has made %v, with %v", left, err)
	}
}

func TestAListingThatS3CutsShortShowsNoFolderEmpty(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>")
	}))
	defer server.Close()
	if _, err := folderAt(t, &api.Destination{Url: "s3+" + server.URL + "/bucket"}).Find(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "short") {
		t.Error(err)
	}
}

// Bug 4821.
func TestPartsAreTidiedOnAServerThatDeletesOnlyEmptyFolders(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	dav := &webdav.Handler{FileSystem: webdav.Dir(top), LockSystem: webdav.NewMemLS()}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if entries, _ := os.ReadDir(top + r.URL.Path); r.Method == http.MethodDelete && len(entries) > 0 {
			w.WriteHeader(http.StatusMethodNotAllowed)
			return
		}
		dav.ServeHTTP(w, r)
	}))
	defer server.Close()
	f := folderAt(t, &api.Destination{Url: server.URL})
	parts := filepath.Join(top, f.path, partsFolder)
	check(t, errors.Join(os.MkdirAll(parts+"/job/a b", 0o777), os.WriteFile(parts+"/job/a b/o", nil, 0o666), os.WriteFile(parts+"/part", nil, 0o666)))
	check(t, f.Tidy(t.Context()))
	_, err := os.Stat(parts)
	want(t, "the parts' folder", err, os.ErrNotExist)
}

// Each request that writes a manifest arrives again after it has ended, and after the next.
func TestALateMoveLeavesTheManifest(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var sent []*http.Request
	url, _ := davServer(t, func(_ http.ResponseWriter, r *http.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		if r.Method == "MOVE" || r.Method == http.MethodDelete {
			sent = append(sent, r.Clone(t.Context()))
		}
		return false
	})
	f := folderAt(t, &api.Destination{Url: url})
	names := []string{"manifest-1.json", "manifest-2.json", "manifest.json"}
	for i, name := range names {
		check(t, errors.Join(f.Put(t.Context(), Small(name, []byte(name)), true), f.Tidy(t.Context())))
		mu.Lock()
		all := sent
		mu.Unlock()
		for _, r := range all {
			late, err := http.NewRequestWithContext(t.Context(), r.Method, "http://"+r.Host+r.RequestURI, nil)
			check(t, err)
			late.Header = r.Header
			resp, err := http.DefaultClient.Do(late)
			check(t, err)
			check(t, resp.Body.Close())
			for _, name := range names[:i+1] {
				holds(t, f, name, []byte(name))
			}
		}
	}
}

// holdingBack keeps each request that could take a name away. It loses those while held is set.
type holdingBack struct {
	http.RoundTripper
	held bool
	sent []*http.Request
}

func (h *holdingBack) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Method == "MOVE" || req.Method == http.MethodDelete {
		if h.sent = append(h.sent, req); h.held {
			return nil, errors.New("it is still on its way")
		}
	}
	return h.RoundTripper.RoundTrip(req)
}

// A store's MOVE is held up, so its part is still there. Another store writes a manifest of that name, and then all requests arrive.
func keepsTheManifestFromLateRequests(t *testing.T, f *Folder) {
	client := f.backend.(*webDAV).client
	link := &holdingBack{RoundTripper: client.Transport, held: true}
	client.Transport = link
	if f.Put(t.Context(), Small("manifest.json", []byte("late")), true) == nil || len(link.sent) == 0 {
		t.Fatal("no request was held up")
	}
	link.held = false
	check(t, f.Put(t.Context(), Small("manifest.json", []byte("delivered")), true))
	for range 2 { // before the parts are tidied away, and after
		for _, late := range link.sent {
			resp, err := link.RoundTripper.RoundTrip(late.Clone(t.Context()))
			check(t, err)
			check(t, resp.Body.Close())
			holds(t, f, "manifest.json", []byte("delivered"))
		}
		check(t, f.Tidy(t.Context()))
	}
}

func TestAMoveThatWasHeldUpLeavesTheManifest(t *testing.T) {
	t.Parallel()
	url, _ := davServer(t, func(http.ResponseWriter, *http.Request) bool { return false })
	keepsTheManifestFromLateRequests(t, folderAt(t, &api.Destination{Url: url}))
}

func TestRealXRootDClusterKeepsTheManifestFromALateRequest(t *testing.T) {
	t.Parallel()
	f := folderAt(t, remotetest.XRootDCluster(t))
	f.path = "skim"
	keepsTheManifestFromLateRequests(t, f)
}

// Bug 8110.
func TestAMaintenancePageIsNoMove(t *testing.T) {
	t.Parallel()
	url, _ := davServer(t, func(_ http.ResponseWriter, r *http.Request) bool { return r.Method == "MOVE" })
	if folderAt(t, &api.Destination{Url: url}).Put(t.Context(), Small("0/a", []byte("a")), false) == nil {
		t.Error("a file that is not there has been put")
	}
}

// lateAnswers is a server in memory that takes its time before it answers one method.
type lateAnswers struct {
	http.Handler
	method string
	after  time.Duration
}

func (l lateAnswers) RoundTrip(req *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	if req.Body == nil {
		req.Body = http.NoBody
	}
	if l.ServeHTTP(answer, req); req.Method == l.method && answer.Code/100 == 2 {
		select {
		case <-time.After(l.after):
		case <-req.Context().Done():
			return nil, req.Context().Err()
		}
	}
	resp := answer.Result()
	resp.Request = req
	return resp, nil
}

func TestAServerThatIsSlowToAnswerGetsALargeFileAndASilentOneIsGivenUp(t *testing.T) {
	t.Parallel()
	file := Small("0/a", make([]byte, 20<<20)) // for which it is given 5 s
	for _, c := range []struct {
		method string
		after  time.Duration
		tries  int
	}{{"PUT", 6 * time.Second, 1}, {"MOVE", 6 * time.Second, 1}, {"PUT", 90 * time.Second, 3}, {"PUT", 24 * time.Hour, 0}} {
		synctest.Test(t, func(t *testing.T) {
			d, err := Open(&api.Destination{Url: "http://dav.invalid"}, nil)
			check(t, err)
			d.backend.(*webDAV).client.Transport = lateAnswers{&webdav.Handler{FileSystem: webdav.NewMemFS(), LockSystem: webdav.NewMemLS()}, c.method, c.after}
			order := func() error { // the leader gives up one that shows no progress
				ctx, giveUp := context.WithCancelCause(t.Context())
				defer giveUp(nil)
				dog := liveness.Watch(giveUp, liveness.Limit{After: 2 * time.Second, Err: liveness.ErrSilent})
				defer dog.Stop()
				return cmp.Or(d.In("skim", dog.Heard).PutAll(ctx, "0", []File{file}, false, 1), context.Cause(ctx))
			}
			took := 0
			for try := 1; try <= 6 && took == 0; try++ {
				if order() == nil {
					took = try
				}
			}
			if took != c.tries {
				t.Errorf("with %s answered after %s it took %d tries, want %d", c.method, c.after, took, c.tries)
			}
		})
	}
}
