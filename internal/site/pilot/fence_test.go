package pilot_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
)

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
	for i, c := range []struct{ flag, want string }{{"--lend-metadata=false", "7 7 FALSE0"}, {"--lend-metadata", "FALSE0 7 FALSE0"}} {
		tag := fmt.Sprint("p", i)
		startPilot(t, g, tag, "--tag", tag, "--cloud", "gcp", "--cloud-address", metadata, "--bar", strings.TrimPrefix(barred, "http://"), c.flag)
		task := g.Run("submit", "--require", tag, "--", "sh", "-c", `for url; do curl -s --noproxy '*' $url; echo $?; done | xargs`, "sh", metadata, barred, open)
		g.Run("wait", task)
		if got := g.Run("logs", task+".0", "--stdout"); got != c.want {
			t.Errorf("with %s curl gave %q, not %q", c.flag, got, c.want)
		}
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
			`{ for url; do curl -s --noproxy '*' $url; echo $?; done; env -u OMP_NUM_THREADS nproc; } | xargs`, "sh", "{input}", service.URL)
		g.Run("wait", task)
		if got := g.Run("logs", task+".0", "--stdout"); got != "TRUE0 7 1" {
			t.Errorf("with %s its input, the machine's service and its processors are %q", flags, got)
		}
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
