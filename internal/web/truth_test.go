package web_test

import (
	"net/http/httptest"
	"os/exec"
	"regexp"
	"strings"
	"testing"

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
