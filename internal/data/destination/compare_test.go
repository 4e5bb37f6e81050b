package destination

import (
	"net/http"
	"net/http/httptest"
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
		for i, err := range []error{far.CheckCount(t.Context(), "0", 1), far.CheckCopy(t.Context(), near, "0/a"), near.CheckCopy(t.Context(), far, "0/a")} {
			if (err == nil) != passes {
				t.Errorf("while listings get the status %d, check %d gives %v", code, i, err)
			}
		}
	}
}
