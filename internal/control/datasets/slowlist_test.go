package datasets_test

import (
	"fmt"
	"io"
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

// The mirror answers for neither file until it has been asked for both.
func TestAListAsksAboutReadAndNewFilesTogether(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.Write(g.Archive, "read", []byte("1"))
	g.Write(g.Archive, "new", []byte("22"))
	g.gives("1", g.add("read"), "read")
	asked := map[string]chan struct{}{"/read": make(chan struct{}), "/new": make(chan struct{})}
	var begun sync.Map
	var alone atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body) // until then, a server does not notice that its caller has left
		if mine, ok := asked[r.URL.Path]; ok {
			if _, again := begun.LoadOrStore(r.URL.Path, true); !again {
				close(mine)
				for _, other := range asked {
					select {
					case <-other:
					case <-r.Context().Done():
						alone.Store(true)
					}
				}
			}
		}
		http.NotFound(w, r)
	}))
	defer server.Close()
	g.addOrigin("b", server.URL)
	g.Write(g.Work, "list", []byte("read\t1\nnew\t2\n"))
	g.add("--from", "list")
	if alone.Load() {
		t.Error("one question had to time out before the other was asked")
	}
}
