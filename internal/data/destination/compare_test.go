package destination

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/net/webdav"

	"example.org/tess/api"
)

// Bug 4842.
func TestAListingThatFailsDoesNotVouchForACopy(t *testing.T) {
	t.Parallel()
	var listings atomic.Int64
	dav := &webdav.Handler{FileSystem: webdav.NewMemFS(), LockSystem: webdav.NewMemLS()}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if code := int(listings.Load()); code != 0 && r.Method == "PROPFIND" {
			w.WriteHeader(code)
			return
		}
		dav.ServeHTTP(w, r)
	}))
	defer server.Close()
	far, near := folderAt(t, &api.Destination{Url: server.URL}), folderAt(t, &api.Destination{Url: t.TempDir()})
	for _, f := range []*Folder{far, near} {
		check(t, f.Put(t.Context(), Small("0/a", []byte("a")), false))
	}
	for code, passes := range map[int]bool{0: true, http.StatusMethodNotAllowed: true, http.StatusServiceUnavailable: false} {
		listings.Store(int64(code))
		_, counted := far.Sample(t.Context(), "0", 1)
		for i, err := range []error{counted, far.CheckCopy(t.Context(), near, "0/a"), near.CheckCopy(t.Context(), far, "0/a")} {
			if (err == nil) != passes {
				t.Errorf("while listings get the status %d, check %d gives %v", code, i, err)
			}
		}
	}
}

// Bug 4955.
func TestAFolderWithAVeryLongListingCanBeCompared(t *testing.T) {
	t.Parallel()
	near, top := folderAt(t, &api.Destination{Url: t.TempDir()}), t.TempDir()
	dav := &webdav.Handler{FileSystem: webdav.Dir(top), LockSystem: webdav.NewMemLS()}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != "PROPFIND" || path.Base(r.URL.Path) == "0" {
			dav.ServeHTTP(w, r)
			return
		}
		_, _ = fmt.Fprintf(w, "<multistatus><response><href>%s/0</href><propstat><prop><resourcetype><collection/></resourcetype></prop></propstat></response>%s</multistatus>",
			r.URL.EscapedPath(), strings.Repeat(" ", longestAnswer))
	}))
	defer server.Close()
	far := folderAt(t, &api.Destination{Url: server.URL})
	for _, f := range []*Folder{far, near} {
		check(t, f.Put(t.Context(), Small("0/a", []byte("a")), false))
	}
	some, err := far.Sample(t.Context(), "", 40_000)
	if check(t, errors.Join(err, far.CheckCopy(t.Context(), near, "0/a"), near.CheckCopy(t.Context(), far, "0/a"))); len(some) != 1 {
		t.Errorf("its sample is %q", some)
	}
	if check(t, near.Put(t.Context(), Small("0/b", nil), false)); far.CheckCopy(t.Context(), near, "0/a") == nil {
		t.Error("a copy that lacks a file has passed")
	}
}
