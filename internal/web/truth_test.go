package web_test

import (
	"encoding/json"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/web"
)

func TestWhatIsShownIsWhatRan(t *testing.T) {
	g := gridtest.Start(t, gridtest.Small())
	g.Write(g.Archive, "d/a", []byte("same"))
	g.Write(g.Archive, "d/b", []byte("same"))
	g.Run("dataset", "add", "d", "d")
	const script = "echo one\n\techo 'a    b'"
	task := g.Run("submit", "--wait", "--dataset", "d", "--", "sh", "-c", script, "{input}")
	proxy, secret := web.Proxy(g.Admin)
	server := httptest.NewServer(proxy)
	defer server.Close()

	if _, body := get(t, server.URL+secret+"outputs?task="+task); !strings.Contains(body, "each has been counted") {
		t.Error("the outputs come without get's warning")
	}
	shown := regexp.MustCompile(`(?m)^Command +(.*)$`).FindStringSubmatch(g.Run("show", task))[1]
	if words, err := exec.CommandContext(t.Context(), "bash", "-c", "printf '<%s>' "+shown).Output(); string(words) != "<sh><-c><"+script+"><{input}>" {
		t.Errorf("%s is read as %q, %v", shown, words, err)
	}
	b := newBrowser(t, proxy, secret)
	b.open("task?id=" + task)
	b.shows("dd code", "echo one\n\techo", "a    b")
}

func TestARetryThatHasBeenRetriedOffersNoRetry(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	ada := g.As("ada")
	ada.Write(ada.Work, "p", []byte("false"))
	task, _, _ := ada.Try("submit", "--wait", "--no-hold", "--send", "p", "--", "sh", "p")
	retry := ada.Run("retry", strings.TrimSpace(task))
	ada.Try("wait", retry)
	ada.Write(ada.Work, "p", []byte("true"))
	ada.Run("wait", ada.Run("retry", strings.TrimSpace(task), "--send", "p"))
	_, body := get(t, serveAs(t, g, "ada")+"task?id="+retry)
	if strings.Contains(body, "Retry 1 failed job") || !strings.Contains(body, "Whole task "+strings.TrimSpace(task)) {
		t.Errorf("its page is %s", body)
	}
}

func TestAGroupMateIsOfferedNoCancel(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	task := g.As("ada", "higgs").Run("submit", "--", "sleep", "1000")
	for _, user := range []string{"ada", "bob"} {
		for _, view := range []string{"task?id=", "job?job=0&task="} {
			if status, body := get(t, serveAs(t, g, user, "higgs")+view+task); status != 200 || strings.Contains(body, "Cancel 1 job") != (user == "ada") {
				t.Errorf("%s is shown %s", user, body)
			}
		}
	}
}

func TestAJobIsFoundByItsReason(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	task, _, _ := g.As("ada").Try("submit", "--wait", "--no-hold", "--", "sh", "-c", "exit 47")
	if _, body := get(t, serveAs(t, g, "ada")+"task?q=47&id="+strings.TrimSpace(task)); !strings.Contains(body, `id="job-0"`) {
		t.Errorf("the page is %s", body)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestTheSearchBoxSelectsAsTheCommandLineDoes(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	g.Write(g.Archive, "d/a", nil)
	g.Run("dataset", "add", "ul18", "d")
	g.Run("submit", "--wait", "--name", "ul18/tnp_failed", "--", "true")
	g.Try("submit", "--wait", "--name", "ul18/abandoned_cuts", "--final-exit", "1", "--", "false")
	g.Run("submit", "--wait", "--name", "UL18/upper", "--dataset", "ul18", "--", "true", "{input}")
	swept := g.Run("submit", "--wait", "--name", "ul18/probes", "--each", "probe=passed,failed", "--", "true", "{probe}")
	for _, c := range [][2]string{{"ul18/*", "failed"}, {"ul18/*", "done"}, {"ul18*", "done failed"}, {"*upper *cuts", "failed done"}} {
		var want, got []string
		for line := range strings.Lines(g.Run(slices.Concat([]string{"status", "--json", "--state", strings.ReplaceAll(c[1], " ", ",")}, strings.Fields(c[0]))...)) {
			var s struct{ Name string }
			want = append(want, must(&s, json.Unmarshal([]byte(line), &s)).Name)
		}
		for _, s := range must(g.Admin.Tasks.ListTasks(t.Context(), &api.ListTasksRequest{Search: c[0] + " " + c[1]})).GetTasks() {
			got = append(got, s.GetName())
		}
		slices.Sort(want)
		if slices.Sort(got); len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("%q finds %q, and the command %q", c, got, want)
		}
	}
	if jobs := must(g.Admin.Tasks.Jobs(t.Context(), &api.JobsRequest{Task: must(strconv.ParseUint(swept, 10, 64)), Search: "failed"})).GetJobs(); len(jobs) > 0 {
		t.Error("a label is taken for a state:", jobs)
	}
}

func TestTheReportShowsTheTimesThatItsBoxesTake(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	g.Run("submit", "--wait", "--", "sleep", "2")
	proxy, secret := web.Proxy(g.Admin)
	b := newBrowser(t, proxy, secret)
	must(chromedp.Call(b.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: "Asia/Tokyo"}))
	b.open("report")
	period, first := b.eval(`document.querySelector("#night").innerText`), b.eval(`document.querySelector("time").innerText`)
	if !strings.Contains(period, "had work from") || !regexp.MustCompile(`from \S+ `+strings.TrimSuffix(first, " UTC")+`:\d\d UTC`).MatchString(period) {
		t.Fatalf("the chart begins at %s, and the page says %s", first, period)
	}
	b.open("report?from=" + url.QueryEscape(first))
	b.shows("#night", "had work")
}
