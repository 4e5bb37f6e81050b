package pilot_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

// isKeptFrom runs a job that ignores a refusal, on the only pilot that has a tag. It must fail, with no answer, and say why.
func isKeptFrom(t *testing.T, g *gridtest.Grid, tag, url string) {
	t.Helper()
	task := g.Run("submit", "--require", tag, "--", "sh", "-c", `curl -s --noproxy '*' $0; true`, url)
	_, _, code := g.Try("wait", task)
	printed, _, _ := g.Try("logs", task+".0", "--stdout")
	if why := g.Run("why", task+".0"); code == 0 || strings.Contains(printed, "FALSE") || !strings.Contains(why, strings.TrimPrefix(url, "http://")+", which its site bars") {
		t.Errorf("on %s it exits %d, and prints %q: %s", tag, code, printed, why)
	}
}

// Every address here is a mock's, on loopback.
func TestAJobReachesNeitherTheMetadataServiceNorWhatIsBarred(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("/usr/bin/curl"); err != nil {
		t.Skip("needs curl")
	}
	g := startGrid(t, 0)
	if said := g.Run("pilot", "--check"); !strings.Contains(said, "jobs are kept from") {
		t.Skip(said)
	}
	mock := func() string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "FALSE") }))
		t.Cleanup(server.Close)
		return server.URL
	}
	metadata, barred, open := mock(), mock(), mock()
	for i, c := range []struct{ flag, want string }{{"--lend-metadata=false", "7 FALSE0"}, {"--lend-metadata", "FALSE0 FALSE0"}} {
		tag := fmt.Sprint("p", i)
		startPilot(t, g, tag, "--tag", tag, "--cloud", "gcp", "--cloud-address", metadata, "--bar", strings.TrimPrefix(barred, "http://"), c.flag)
		task := g.Run("submit", "--require", tag, "--", "sh", "-c", `for url; do curl -s --noproxy '*' $url; echo $?; done | xargs`, "sh", metadata, open)
		g.Run("wait", task)
		if got := g.Run("logs", task+".0", "--stdout"); got != c.want {
			t.Errorf("with %s curl gave %q, not %q", c.flag, got, c.want)
		}
		isKeptFrom(t, g, tag, barred)
		g.Run("submit", "--wait", "--require", tag, "--", "bash", "-c", `echo >/dev/udp/127.0.0.1/"$0"`, open[strings.LastIndex(open, ":")+1:])
	}
	out, err := g.Command(t.Context(), "pilot", "--check", "--no-namespaces", "--bar", "127.0.0.1:1").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "cannot be kept from what --bar names") {
		t.Errorf("without namespaces: %v\n%s", err, out)
	}
}

func TestAConfinedJobReadsItsStreamsAndNothingElse(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("/usr/bin/curl"); err != nil {
		t.Skip("needs curl")
	}
	g := startGrid(t, 0)
	if said, _, _ := g.Try("pilot", "--check", "--slots", "2", "--network", "grid-only", "--pin-cores"); !strings.Contains(said, "jobs reach only") || !strings.Contains(said, "held to its own") {
		t.Skip(said)
	}
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "FALSE") }))
	defer service.Close()
	g.Write(g.Archive, "d/one", []byte("TRUE"))
	g.Run("dataset", "add", "d", "d/")
	for i, flags := range [][]string{{"--network", "grid-only"}, {"--bar", "127.0.0.0/8"}} {
		tag := fmt.Sprint("p", i)
		startPilot(t, g, tag, append(flags, "--tag", tag, "--pin-cores")...)
		task := g.Run("submit", "--require", tag, "--dataset", "d", "--stream", "--", "sh", "-c",
			`{ for url; do curl -s --noproxy '*' $url; echo $?; done; env -u OMP_NUM_THREADS nproc; } | xargs`, "sh", "{input}")
		g.Run("wait", task)
		if got := g.Run("logs", task+".0", "--stdout"); got != "TRUE0 1" {
			t.Errorf("with %s its input and its processors are %q", flags, got)
		}
		isKeptFrom(t, g, tag, service.URL)
	}
	for cause, flags := range map[string][]string{
		"cannot be kept to the grid": {"--no-namespaces", "--network", "grid-only"}, "cannot be held to their cores": {"--no-namespaces", "--pin-cores", "--slots", "1"},
		"lower --slots": {"--pin-cores", "--slots", "5000"},
	} {
		join := []string{"pilot", "--join", g.Run("admin", "token", "issue", "site", "r0-s0"), "--dir", t.TempDir(), "--any-user", "--allow-unguarded", "--lend-metadata"}
		if _, said, code := g.Try(append(join, flags...)...); code != 1 || !strings.Contains(said, cause) {
			t.Errorf("with %s it exits %d: %s", flags, code, said)
		}
	}
}
