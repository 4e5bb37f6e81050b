package userapi_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
)

func TestListingsThatWaitKeepNobodyOut(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	var waiting atomic.Int64
	release := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == "PROPFIND" && r.URL.Path != "/" {
			waiting.Add(1)
			<-release
		}
		http.NotFound(w, r)
	}))
	defer server.Close()
	g.addOrigin("b", server.URL)
	var adding sync.WaitGroup
	defer adding.Wait()
	defer close(release)
	const listings, names = 3, 4
	for i := range listings {
		args := []string{"dataset", "add", fmt.Sprint("d", i)}
		for j := range names {
			args = append(args, fmt.Sprint("f", i, j))
			g.Write(g.Archive, fmt.Sprint("f", i, j), nil)
		}
		adding.Go(func() { g.Try(args...) })
	}
	g.Eventually("all names to be looked for at once", func() bool { return waiting.Load() >= listings*names })
	g.Run("submit", "--dry-run", "--", "true")
}
