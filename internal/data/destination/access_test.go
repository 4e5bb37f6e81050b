package destination

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/webdav"

	"example.org/tess/api"
	"example.org/tess/internal/data/remote/remotetest"
)

func TestRealXRootDTakesFilesFromAProxy(t *testing.T) {
	t.Parallel()
	server := remotetest.XRootDForProxies(t, "unix")
	if err := folderAt(t, &api.Destination{Url: server.Url, Ca: server.Ca}).Put(t.Context(), Small("a", nil), false); err == nil {
		t.Fatal("the server wants no certificate, so this test would prove nothing")
	}
	conforms(t, folderAt(t, server.Destination), false)
}

func TestWebDAVTakesFilesFromAnOAuthClient(t *testing.T) {
	t.Parallel()
	provider := &remotetest.Provider{Life: time.Hour}
	server := httptest.NewTLSServer(provider.Guard(&webdav.Handler{FileSystem: webdav.Dir(t.TempDir()), LockSystem: webdav.NewMemLS()}))
	defer server.Close()
	conforms(t, folderAt(t, &api.Destination{Url: server.URL, Ca: remotetest.Authority(t, server), Oauth: provider.Client(t, server.URL+"/token")}), true)
}

func TestWebDAVWaitsForALockButNotForEver(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"MKCOL", "MOVE", ""} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var refused atomic.Int64
			files := &webdav.Handler{FileSystem: webdav.NewMemFS(), LockSystem: webdav.NewMemLS()}
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if forEver := method == "" && r.Method != http.MethodGet; !forEver && (r.Method != method || refused.Load() == 4) {
					files.ServeHTTP(w, r)
					return
				}
				if refused.Add(1) > 20 {
					cancel()
				}
				w.WriteHeader(http.StatusLocked)
			}))
			defer server.Close()
			err := folderAt(t, &api.Destination{Url: server.URL}).Put(ctx, Small("a", []byte("a")), true)
			if method != "" {
				check(t, err)
			} else if status(err) != http.StatusLocked {
				t.Errorf("after %d requests to a locked tree: %v", refused.Load(), err)
			}
		})
	}
}
