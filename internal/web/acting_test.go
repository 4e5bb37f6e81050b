package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/web"
)

func TestCancelRetryAndDownload(t *testing.T) {
	t.Parallel()
	g, gates := gatedGrid(t)
	proxy, secret := web.Proxy(g.Admin)
	b := newBrowser(t, proxy, secret)
	const page = "<script>document.title = 'ran'</script>"
	task := g.Run("submit", "--count", "2", "--", "sh", "-c",
		`until [ -e "$0"/go ]; do sleep 0.1; done; printf %s "$1" | tee 'a "µ" & b.html'; head -c 30000000 /dev/zero >large; : >empty`, gates, page)

	t.Log("another site that knows the address cannot cancel")
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<html><form method=post action="%sact"><input name=action value=cancel><input name=task value=%s><button>x</button></form>`, b.base, task)
	}))
	defer other.Close()
	b.do(chromedp.Navigate(other.URL))
	b.follow("button")
	b.shows("body", "cross-origin")
	if status, _ := get(t, b.base+"act?action=cancel&task="+task); status != http.StatusNotFound || !strings.Contains(g.Run("status", task, "--json"), `"cancelled":0`) {
		t.Fatalf("status %d: %s", status, g.Run("status", task))
	}

	t.Log("the page can")
	b.open("job?job=1&task=" + task)
	b.click("#cancelling summary")
	b.follow("#cancel button")
	b.shows("h1 + .pill", "cancelled")
	b.open("task?id=" + task)
	b.click("#cancelling summary")
	b.shows("#cancel", "Cancel 1 job")
	b.follow("#cancel button")
	b.shows("#retry-cancelled", "Retry 2 cancelled jobs")
	g.Write(gates, "go", nil)
	b.follow("#retry-cancelled button")
	b.shows("h1 + .pill", "done")

	t.Log("outputs are saved, and never shown")
	saved := t.TempDir()
	if _, err := chromedp.CallBrowser(b.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: saved}); err != nil {
		t.Fatal(err)
	}
	b.follow("#to-outputs")
	b.shows("#outputs", `a "µ" & b.html`, "30 MB", task+".1")
	for name, size := range map[string]int{"b.html": len(page), "large": 30_000_000, "empty": 0} {
		b.click(fmt.Sprintf(`#outputs a[href*="job=0"][href$=%q]`, name))
		g.Eventually(name+" is saved", func() bool {
			found, _ := filepath.Glob(filepath.Join(saved, task+".0-*"+name))
			data, err := os.ReadFile(strings.Join(found, ""))
			return err == nil && len(data) == size
		})
	}
	b.shows("h1", "Outputs")
	b.open("log?job=0&name=stdout&task=" + task)
	b.shows("body", page)
}

func TestOutputsAreOnlyForThoseWhoMayReadThem(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	task := g.As("bob").Run("submit", "--wait", "--", "echo", "hello")
	base := serveAs(t, g, "ada")
	for _, view := range []string{"outputs?", "file?job=0&name=stdout&", "log?job=0&"} {
		if status, body := get(t, base+view+"task="+task); status != http.StatusForbidden {
			t.Errorf("%s: status %d\n%s", view, status, body)
		}
	}
	if _, body := get(t, serveAs(t, g, "bob")+"file?job=0&name=stdout&task="+task); body != "hello\n" {
		t.Errorf("its owner gets %q", body)
	}
}
