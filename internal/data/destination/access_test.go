package destination

import (
	"net/http/httptest"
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
