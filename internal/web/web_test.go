package web_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/web"
)

func get(t *testing.T, url string) (int, string) {
	t.Helper()
	resp, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	return resp.StatusCode, string(body)
}

func TestPage(t *testing.T) {
	const markup = `<img src=x onerror=alert(1)>`
	const escaped = `&lt;img src=x onerror=alert(1)&gt;`
	g := gridtest.Start(t, gridtest.Small())
	g.Write(g.Archive, "muons/a.root", []byte("data"))
	g.Run("dataset", "add", "muons", "muons")
	ada := g.As("ada")
	failed, _, _ := ada.Try("submit", "--wait", "--name", markup, "--dataset", "muons", "--each", "v=0,1", "--no-hold", "--",
		"sh", "-c", `cat {input} >&2; echo "$0"; exit {v}`, markup)
	failed = strings.TrimSpace(failed)
	hidden := g.As("bob").Run("submit", "--name", "of bob", "--", "true")

	proxy, secret := web.Proxy(g.Admin.As(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: "ada"})))
	server := httptest.NewServer(proxy)
	defer server.Close()
	base := server.URL + secret

	for view, wants := range map[string][]string{
		"":                              {escaped, "1 of 2 jobs committed", "took "},
		"task?id=" + failed:             {"Why it is not done", "1 failed", "job=1"},
		"job?task=" + failed + "&job=1": {"v=1", "muons/a.root", "attempt=3", "data</pre>", escaped + "\n</pre>"},
		"grid":                          {"r0", "computing", "stalled", "idle", "Hit rate"},
		"datasets?q=MU":                 {"muons@1"},
		"datasets?q=ONS@1+":             {"muons@1"},
	} {
		status, body := get(t, base+view)
		for _, want := range wants {
			if status != http.StatusOK || !strings.Contains(body, want) || strings.Contains(body, markup) || strings.Contains(body, "of bob") {
				t.Fatalf("%q: status %d, want %q in:\n%s", view, status, want, body)
			}
		}
	}
	g.Eventually("the dataset shows as warm", func() bool {
		_, body := get(t, base+"datasets")
		return strings.Contains(body, ">100%<")
	})
	for _, url := range []string{server.URL + "/guess/", base + "..%2fmetrics", base + "task?id=" + hidden, base + "task?id=x", base + "?all"} {
		if status, body := get(t, url); status != http.StatusNotFound && status != http.StatusForbidden {
			t.Errorf("%s: status %d\n%s", url, status, body)
		}
	}
}
