package web_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/web"
)

func TestThePageAgreesWithTheCommands(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	proxy, secret := web.Proxy(g.Admin)
	server := httptest.NewServer(proxy)
	defer server.Close()
	shows := func(view, want string) {
		t.Helper()
		g.Eventually(view+" shows "+want, func() bool {
			_, body := get(t, server.URL+secret+view)
			return strings.Contains(body, want)
		})
	}

	skipping := g.Run("submit", "--wait", "--slices", "2", "--skip-failed", "1", "--output", "out", "--merge", "sh -c 'cat {parts} >{output}'", "--",
		"sh", "-c", "echo >out; exit {slice}")
	shows("", "leaves out 1 failed step")
	shows("task?id="+skipping, "leaves out 1 failed step")
	shows("job?job=0&task="+skipping, "Left out")
	shows("task?id="+g.Run("merge", skipping, "--wait", "--output", "out", "--", "sh", "-c", "cat {parts} >{output}"), "Left out")

	chatty := g.Run("submit", "--", "sh", "-c", "seq 1500000; echo new'e'st; sleep 600")
	shows("job?job=0&task="+chatty, "1500000\nnewest\n</pre>")
	if log := g.Run("logs", chatty+".0"); !strings.Contains(log, "1\n2\n3\n4\n") || !strings.HasSuffix(log, "newest") {
		t.Errorf("the log of %d bytes ends with %q", len(log), log[max(len(log)-50, 0):])
	}

	shows("job?job=0&task="+g.Run("submit", "--after", chatty, "--", "true"), "has not started")
}

func TestAStalledLinkIsShown(t *testing.T) {
	t.Parallel()
	proxy, secret := web.Proxy(gridtest.Start(t, gridtest.Small()).Admin)
	var stall sync.RWMutex
	b := newBrowser(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		stall.RLock()
		defer stall.RUnlock()
		proxy.ServeHTTP(w, r)
	}), secret)
	b.open("")
	func() {
		stall.Lock()
		defer stall.Unlock()
		b.shows("#stale:not([hidden])", "Not updating")
	}()
	b.shows("header:has(#stale[hidden])", "Tasks")
}
