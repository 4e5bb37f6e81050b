package datasets_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
)

func (g grid) forgets(count, origin, top string) {
	g.Helper()
	if _, said, code := g.Try("admin", "forget", origin, top); code != 0 || !strings.Contains(said, "to have "+count+" under") {
		g.Errorf("forget %s %s should cover %s, but exited %d and said: %s", origin, top, count, code, said)
	}
}

// Bug 8490.
func TestForgetSparesTheFilesThatAListingDidNotReach(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	for _, name := range []string{"pool/lost/f", "pool/one/f", "pool/two/f"} {
		g.Write(g.Archive, name, []byte(name))
	}
	g.add("pool")
	g.check(os.RemoveAll(g.Archive + "/pool/lost"))
	for _, target := range []string{"deleted", g.Archive + "/pool"} {
		g.check(os.Symlink(target, g.Archive+"/latest"))
		g.forgets("1 file", "origin-0", ".")
		g.check(os.Remove(g.Archive + "/latest"))
	}
	g.adds("pool/one/f pool/two/f", "pool")

	// The origin cannot tell what lies behind this link.
	g.check(os.Rename(g.Archive+"/pool/two", g.Archive+"/away"), os.Symlink(g.Archive+"/away", g.Archive+"/pool/two"))
	g.refuses(`cannot tell whether it has "pool/two/f"`, "admin", "forget", "origin-0", "pool")
	g.check(os.Remove(g.Archive + "/pool/two"))
	g.refuses("tess admin forget origin-0 pool/two", "dataset", "add", "d", "pool")
}

// Bug 8490.
func TestForgetSparesTheFilesThatAServerWithoutListingsHas(t *testing.T) {
	t.Parallel()
	g, dir := start(t, func(*api.Settings) {}), t.TempDir()
	g.Write(g.Archive, "other", nil)
	for _, name := range []string{"run/lost", "run/stays", "page"} {
		g.Write(dir, name, []byte(name))
	}
	var folder atomic.Value // how the server answers for one
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Trim(r.URL.Path, "/") == "run" {
			folder.Load().(http.HandlerFunc)(w, r)
		} else {
			http.ServeFile(w, r, dir+r.URL.Path)
		}
	}))
	defer server.Close()
	folder.Store(http.HandlerFunc(http.NotFound))
	g.addOrigin("plain", server.URL)
	g.add("run/lost", "run/stays")
	g.check(os.Remove(dir + "/run/lost"))
	for _, answer := range []http.HandlerFunc{
		http.NotFound,
		http.FileServer(http.Dir(dir)).ServeHTTP,
		func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, dir+"/page") },
	} {
		folder.Store(answer)
		g.forgets("1 file", "plain", "run")
	}
	g.forgets("1 file", "plain", ".")
}
