package web_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/web"
)

func TestACampaignOnAPhone(t *testing.T) {
	t.Parallel()
	g, gates := gatedGrid(t)
	proxy, secret := web.Proxy(g.Admin)
	b := newBrowser(t, proxy, secret)
	task := g.Run("submit", "--name", "ttbar24/central_with_a_long_name", "--final-exit", "3", "--each", "cut=a  b", "--", "sh", "-c", `[ -e "$0"/go ] || exit 3 # {cut}`, gates)
	other := g.Run("submit", "--name", "old ttbar24", "--count", "2", "--", "sh", "-c", `[ {job} = 0 ] || until [ -e "$0"/later ]; do sleep 0.1; done`, gates)
	g.Try("wait", task)
	retry := g.Run("retry", task, "--memory", "3GB")
	g.Try("wait", task)

	b.open("job?job=0&task=" + retry)
	b.shows("main", "cut=a  b")
	if b.eval(`document.querySelector("#retry")`) != "null" {
		t.Error("a retry's job can be retried, though a later retry may have run it")
	}
	b.follow("#to-original")
	g.Write(gates, "go", nil)
	b.follow("#retry button")
	b.shows("h1 + .pill", "committed")
	b.open("task?id=" + task)
	b.shows("#retry-needs", "3 GB")

	b.open("")
	if width, _ := strconv.Atoi(b.eval(`document.querySelector("#tasks .name").offsetWidth`)); width < 100 {
		t.Errorf("the tasks' column is %d px wide", width)
	}
	for words, want := range map[string]string{"failed": "", "min": "", "ttbar24* done": task, "*ttbar24": other} {
		b.search(words)
		waittest.Until(t, words+" finds only "+want, func() bool {
			return b.eval(`new URLSearchParams(location.search).get("q") + [...document.querySelectorAll("#tasks b")].map((b) => b.innerText)`) == words+want
		})
	}

	b.open("outputs?task=" + other)
	g.Write(gates, "later", nil)
	b.shows("#outputs", other+".1")
}

func TestBytesThatWereFetchedAheadAreNoHits(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	pages, record := web.WithHistory(g.Admin)
	for i, traffic := range []*api.Traffic{{}, {OriginBytes: 100}, {OriginBytes: 100, ServedBytes: 100}, {OriginBytes: 100, ServedBytes: 200}} {
		record(time.Now().Add(time.Duration(i-4)*time.Hour), []*api.RegionState{{Name: "r0", Caches: map[string]*api.Traffic{"c": traffic}}})
	}
	b := newBrowser(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("Authorization", "Bearer "+g.Config.Token)
		pages.ServeHTTP(w, r)
	}), web.Path)
	b.do(chromedp.EmulateViewport(1280, 800))
	b.open("grid?span=24h")
	b.shows(".region", "Hit rate 50%")
	if got := b.eval(`document.querySelector("svg:has(.hit)").dataset.figures.split("|").filter((f) => f.includes(" of "))`); got != "0% of 100 B,100% of 100 B" {
		t.Errorf("the bars are %s", got)
	}
}
