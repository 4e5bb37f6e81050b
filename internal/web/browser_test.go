package web_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/web"
)

const onlyLoopback = "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"

// browser is a phone-sized tab on a server.
type browser struct {
	t    *testing.T
	ctx  context.Context
	base string
}

func newBrowser(t *testing.T, h http.Handler, path string) browser {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("needs chromium on PATH")
	}
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium), chromedp.DisableGPU, chromedp.WSURLReadTimeout(2*time.Minute),
		chromedp.Flag("disable-background-networking", true), chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", onlyLoopback),
		chromedp.Env("LC_ALL=C.UTF-8"), // with no locale it cannot save a name that is not ASCII
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancel := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b := browser{t, ctx, server.URL + path}
	b.do(chromedp.EmulateViewport(390, 800))
	return b
}

func (b browser) do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

func (b browser) open(view string) { b.do(chromedp.Navigate(b.base + view)) }

func (b browser) eval(script string) (result string) {
	result, _ = chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+script+")")) // fails while a page loads
	return result
}

// shows waits until an element has all the texts, and keeps a picture of the page if TESS_SCREENSHOTS names a folder.
func (b browser) shows(selector string, texts ...string) {
	b.t.Helper()
	script := fmt.Sprintf("document.querySelector(%q)?.innerText", selector)
	for _, text := range texts {
		waittest.Until(b.t, selector+" shows "+text, func() bool { return strings.Contains(b.eval(script), text) })
	}
	if dir := os.Getenv("TESS_SCREENSHOTS"); dir != "" {
		png, _ := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		_ = os.WriteFile(filepath.Join(dir, time.Now().Format("150405.000")+".png"), png, 0o644)
	}
}

func (b browser) search(words string) {
	b.eval(`document.querySelector("input[type=search]").value = ""`)
	if _, err := chromedp.RunResponse(b.ctx, chromedp.SendKeys(chromedp.CSS("input[type=search]"), words+"\r")); err != nil {
		b.t.Fatal(err)
	}
}

// mouse moves, presses or releases at a share of the way across an element.
func (b browser) mouse(event input.DispatchMouseEventType, selector string, across float64) {
	var x, y float64
	_, _ = fmt.Sscan(b.eval(fmt.Sprintf(`((r) => r.x + %g * r.width + " " + (r.y + r.height / 2))(document.querySelector(%q).getBoundingClientRect())`, across, selector)), &x, &y)
	if event == chromedp.MouseMoved {
		b.do(chromedp.MouseEvent(event, x, y))
	} else {
		b.do(chromedp.MouseEvent(event, x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
	}
}

func (b browser) click(selector string) { b.do(chromedp.Click(chromedp.CSS(selector))) }

// follow clicks what leads to another page, and waits until that has loaded. Chromium renumbers its nodes until then.
func (b browser) follow(selector string) {
	b.t.Helper()
	if _, err := chromedp.RunResponse(b.ctx, chromedp.Click(chromedp.CSS(selector))); err != nil {
		b.t.Fatal(err)
	}
}

func TestInABrowser(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Mounts = []string{t.TempDir()}
	g := gridtest.Start(t, shape)
	token := g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: "ada"})
	proxy, secret := web.Proxy(g.Admin.As(token))
	b, ada := newBrowser(t, proxy, secret), g.As("ada")
	for _, name := range []string{"a", "b"} {
		g.Write(g.Archive, "muons/"+name+".root", []byte(name))
	}
	g.Run("dataset", "add", "muons", "muons")
	many := ada.Run("submit", "--name", "Wide scan", "--count", "5000", "--require", "nowhere", "--", "true")
	swept := ada.Run("submit", "--dataset", "muons", "--each", "cut=loose,tight", "--require", "nowhere", "--", "echo", "{input}", "{cut}")

	t.Log("search")
	b.open("")
	for words, task := range map[string]string{"wide": many, "MUONS queued": swept, "cut=tight": swept} {
		b.search(words)
		waittest.Until(t, words+" finds only task "+task, func() bool {
			return b.eval(`new URLSearchParams(location.search).get("q") + [...document.querySelectorAll("#tasks b")].map((b) => b.innerText)`) == words+task
		})
	}
	b.open("task?id=" + many)
	b.search("4,321")
	b.shows("#jobs tr:nth-child(2)", many+".4321")
	b.open("task?id=" + swept)
	b.search("b.root cut=tight")
	b.shows("#jobs tr:nth-child(2):last-child", "muons/b.root", "cut=tight")

	for _, view := range []string{"", "task?id=" + swept} {
		b.open(view)
		b.search(many + ".4321")
		b.shows("#found", "Job "+many+".4321", "queued")
	}
	g.Run("dataset", "add", "mc23.601203.PhPy8_ttbar", "muons")
	b.open("datasets")
	b.search("TTbar 601203")
	b.shows("tr:nth-child(2):last-child", "mc23.601203")

	t.Log("a queued job says why, and a held one's page goes on updating")
	b.open("job?task=" + many + "&job=7")
	b.shows("#why", "nowhere")
	ada.Run("hold", many)
	b.shows("h1 + .pill", "held")
	ada.Run("release", many)
	b.shows("h1 + .pill", "queued")

	t.Log("sideways scrolling outlasts an update, and a pause is shown")
	b.open("")
	b.eval(`document.querySelector("#tasks").scrollLeft = 150`)
	flaky := ada.Run("submit", "--name", "flaky", "--", "sh", "-c",
		`printf '\033[31mred\033[0m %s\n10%%\r99%%\n' $TESS_ATTEMPT; [ $TESS_ATTEMPT = 2 ] || exit 1; until [ -e "$0"/go ]; do sleep 0.1; done`, shape.Mounts[0])
	b.shows("#tasks", "flaky")
	if left := b.eval(`document.querySelector("#tasks").scrollLeft`); left != "150" {
		t.Errorf("the table is scrolled to %s", left)
	}
	b.eval(`getSelection().selectAllChildren(document.querySelector("h1"))`)
	b.shows("#paused:not([hidden])", "paused")

	t.Log("attempts and logs")
	host, _ := os.Hostname()
	b.open("job?task=" + flaky + "&job=0&attempt=1")
	b.shows("#attempts", host, "r0-s0", "running")
	b.shows("#stdout", "red 1\n99%")
	b.do(chromedp.Click(chromedp.CSS("#latest")))
	b.shows("#stdout", "red 2\n99%")
	g.Write(shape.Mounts[0], "go", nil)
	b.shows("h1 + .pill", "committed")

	t.Log("servers that are down")
	for _, name := range []string{"r0-relay-1", "store-0", "store-1", "store-2"} {
		g.Kill(name)
	}
	b.open("job?task=" + flaky + "&job=0")
	b.shows("main", "stores, which do not answer")
	b.open("grid")
	b.shows("main", "relay r0-relay-1", "store store-0 is down")
	b.shows("#servers", "r0-cache-0", "down", api.Release)

	t.Log("a revoked token")
	g.Run("admin", "token", "revoke", token)
	b.shows("main", "refuses your token")
	b.open("")
	b.shows("main .notice", "refuses your token")
	if font := b.eval(`getComputedStyle(document.body).fontSize`); font != "14px" {
		t.Errorf("the refusal has no style: its font is %s", font)
	}
}

// A day of samples, with an election in each hour, an hour's gap and no traffic in the last six.
func TestAFullDayOfCharts(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	pages, record := web.WithHistory(g.Admin)
	var traffic int64
	for ago := 25 * time.Hour; ago > 0; ago -= web.SampleEvery {
		r := &api.RegionState{Name: "r0", Cores: 1000, CoresComputing: uint32(ago / time.Minute / 2), LinkBytesPerS: 5e8, LinkCapacityBytesPerS: 1e9}
		if ago > 6*time.Hour {
			traffic += 1e9
		}
		if ago%time.Hour != 0 {
			r.Caches = map[string]*api.Traffic{"c": {OriginBytes: traffic / 4, ServedBytes: traffic}}
		}
		if ago/time.Hour != 12 {
			record(time.Now().Add(-ago), []*api.RegionState{r})
		}
	}
	b := newBrowser(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("Authorization", "Bearer "+g.Config.Token)
		pages.ServeHTTP(w, r)
	}), web.Path)
	b.do(chromedp.EmulateViewport(1280, 800))
	b.open("grid?span=24h")
	b.shows(".region", "Hit rate 75% over 24h", "1,000", "1 GB/s")
	if ticks := b.eval(`[...document.querySelector(".axis").children].map((t) => Math.round((Date.now() - Date.parse(t.dateTime)) / 36e5) + " " + /^\d\d:\d\d UTC$/.test(t.innerText))`); ticks != "24 true,12 true,0 true" {
		t.Errorf("the times under a chart are %s", ticks)
	}
	b.mouse(chromedp.MouseMoved, "svg:has(.link)", 0.1)
	b.shows("#tip:not([hidden])", ": 500 MB/s")
	filled := func(class string, x, y int) bool {
		return b.eval(fmt.Sprintf(`document.querySelector("path.%s").isPointInFill(new DOMPoint(%d, %d))`, class, x, y)) == "true"
	}
	for _, at := range []struct {
		class string
		x, y  int
		want  bool
	}{
		{"hit", 2, 30, true}, {"hit", 2, 20, false}, {"hit", 85, 30, true}, {"hit", 100, 99, false},
		{"link", 118, 55, true}, {"link", 118, 45, false}, {"link", 57, 99, false},
		{"gap", 57, 50, true}, {"gap", 118, 50, false},
		{"computing", 2, 35, true}, {"computing", 110, 80, false},
	} {
		if filled(at.class, at.x, at.y) != at.want {
			t.Errorf("the %s chart at %d, %d: filled is not %t", at.class, at.x, at.y, at.want)
		}
	}
}
