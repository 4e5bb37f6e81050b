package web_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/syntax/units"
	"example.org/tess/internal/web"
)

// gatedGrid returns a grid, and a folder in which its jobs can wait for files.
func gatedGrid(t *testing.T) (*gridtest.Grid, string) {
	shape := gridtest.Small()
	shape.Mounts = []string{t.TempDir()}
	return gridtest.Start(t, shape), shape.Mounts[0]
}

func serveAs(t *testing.T, g *gridtest.Grid, user string, groups ...string) (base string) {
	proxy, secret := web.Proxy(g.Admin.As(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: user, Groups: groups})))
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL + secret
}

func TestProgressAndFailuresShowBeforeAnyJobEnds(t *testing.T) {
	t.Parallel()
	g, gates := gatedGrid(t)
	proxy, secret := web.Proxy(g.Admin)
	b := newBrowser(t, proxy, secret)
	b.do(chromedp.EmulateViewport(1280, 800))
	crashing := g.Run("submit", "--", "sh", "-c", `[ $TESS_ATTEMPT = 3 ] && sleep 600; echo no such branch >&2; exit 7`)
	b.open("task?id=" + crashing)
	b.shows("#why", "has used 2 of its 3 tries", "code 7: no such branch")
	b.shows("#title", "retrying after failures")
	if why := g.Run("why", crashing); !strings.Contains(why, "1 job is being tried again") || !strings.Contains(why, "no such branch") {
		t.Errorf("tess why says:\n%s", why)
	}

	sliced := g.Run("submit", "--count", "3", "--slices", "48", "--", "sh", "-c", `sleep 1; until [ {slice} -lt 47 -o -e "$0"/go ]; do sleep 0.1; done`, gates)
	b.open("task?id=" + sliced)
	b.shows("#progress", " of 144 steps", " steps/")
	b.shows("#finish", "in about")
	b.open("")
	b.shows("#task-"+sliced, "in about")
	b.shows("#task-"+crashing, "retrying")
}

func TestAnUpdateDisturbsNoReader(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	proxy, secret := web.Proxy(g.Admin)
	var requests atomic.Int64
	b := newBrowser(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		proxy.ServeHTTP(w, r)
	}), secret)
	awaitUpdate := func() { // which is over once the next is asked for
		before := requests.Load()
		g.Eventually("the page updates", func() bool { return requests.Load() >= before+2 })
	}
	task := g.Run("submit", "--", "sh", "-c", `seq 50000; while sleep 0.2; do date +%s%N; done`)

	t.Log("focus, typing and a click")
	b.open("")
	link := "#task-" + task + " a"
	b.do(chromedp.SendKeys(chromedp.CSS("input[type=search]"), "half a wo"))
	b.shows("#task-"+g.Run("submit", "--name", "later", "--", "true"), "later")
	if typed := b.eval("document.activeElement.value"); typed != "half a wo" {
		t.Errorf("the element in focus has %q", typed)
	}
	b.eval(`document.querySelector("` + link + `").focus()`)
	b.shows("#task-"+g.Run("submit", "--name", "later", "--", "true"), "later")
	b.shows(link+":focus", task)
	b.mouse(chromedp.MousePressed, link, 0.5)
	g.Run("submit", "--", "true")
	awaitUpdate()
	b.mouse(chromedp.MouseReleased, link, 0.5)
	b.shows("h1", "Task "+task)

	t.Log("a log")
	b.open("job?job=0&task=" + task)
	b.shows("#stdout", "50000\n")
	const log = `document.querySelector("#stdout")`
	b.eval(log + ".scrollTop = 1000")
	b.shows("#reading:not([hidden])", "stands still")
	read := b.eval(log + ".scrollTop + " + log + ".textContent")
	awaitUpdate()
	if b.eval(log+".scrollTop + "+log+".textContent") != read {
		t.Error("the log has moved")
	}
	b.eval(log + ".scrollTop = 1e9")
	g.Eventually("the log is followed again", func() bool { return !strings.HasSuffix(read, b.eval(log+".textContent")) })
	b.click("#stdout-heading a")
	b.shows("body", "1\n2\n3\n4\n", "50000\n")
}

func TestChartsOutliveRestartsAndALostPilotIsNamed(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Lease = units.Duration(8 * time.Second)
	g := gridtest.Start(t, shape)
	proxy, secret := web.Proxy(g.Admin)
	b := newBrowser(t, proxy, secret)
	b.do(chromedp.EmulateViewport(1280, 800))
	charted := func() bool {
		b.open("grid")
		return strings.Contains(b.eval(`document.querySelector(".chart svg").dataset.figures`), "4 idle")
	}
	g.Eventually("the chart has the pilot's slots", charted)
	var matchmakers []string
	for _, p := range g.Processes() {
		if strings.Contains(p.Name, "matchmaker") {
			matchmakers = append(matchmakers, p.Name)
		} else if strings.Contains(p.Name, "pilot") {
			g.Eventually("a whole bucket has them", func() bool {
				return strings.Contains(b.eval(`document.querySelector(".chart svg").dataset.figures`), "4 idle|0 computing")
			})
			g.Kill(p.Name)
			b.shows("#lost", p.Name, "r0-s0")
			var grid struct{ Sites []struct{ Lost []any } }
			if err := json.Unmarshal([]byte(g.Run("grid", "--json")), &grid); err != nil || len(grid.Sites[0].Lost) != 1 || !strings.Contains(g.Run("grid"), "LOST PILOT") {
				t.Errorf("tess grid has %v, %v", grid, err)
			}
		}
	}
	for _, name := range matchmakers {
		g.Kill(name)
		if err := g.Start(name); err != nil {
			t.Fatal(err)
		}
		g.Eventually(name+" has the history", func() bool { return strings.Contains(gridPageOf(g, name), "4 idle") })
	}
	g.Eventually("the chart still has the slots of the pilot that is gone", charted)
}

// gridPageOf returns the page as one matchmaker serves it, or nothing.
func gridPageOf(g *gridtest.Grid, name string) string {
	transport := g.Admin.Dialer().Bulk(api.Role_ROLE_MATCHMAKER)
	defer transport.CloseIdleConnections()
	resp, err := dial.WithToken(transport, func() string { return g.Config.Token }).Get("https://" + g.Process(name).Address + web.Path + "grid")
	if err != nil {
		return ""
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return string(body)
}
