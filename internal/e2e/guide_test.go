package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/tess/internal/localgrid/gridtest"
)

// startXRootD serves dir with the real server, and returns its address.
func startXRootD(t *testing.T, dir string) string {
	t.Helper()
	if os.Getenv("XROOTD_PREFIX") == "" {
		t.Skip("set XROOTD_PREFIX to where XRootD is installed")
	}
	free := must(net.Listen("tcp", "127.0.0.1:0"))
	address, state := free.Addr().String(), t.TempDir()
	free.Close()
	// A root's server runs as nobody, who must get through the test's folders.
	if err := os.Chmod(filepath.Dir(state), 0o755); err != nil {
		t.Fatal(err)
	}
	const script = "../../peers/xcache.sh"
	if out, err := exec.Command(script, "origin", state, dir, strings.Split(address, ":")[1]).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	t.Cleanup(func() { _ = exec.Command(script, "down", state).Run() })
	return address
}

// TestOperatorsGuide runs the guide's commands, with a loopback address standing for each machine.
func TestOperatorsGuide(t *testing.T) {
	t.Parallel()
	archive, work := t.TempDir(), t.TempDir()
	if err := os.Mkdir(filepath.Join(archive, "run2026"), 0o755); err != nil {
		t.Fatal(err)
	}
	const files = 12
	for i := range files {
		content := strings.Repeat(fmt.Sprintln("event", i), 1+i*10_000)
		if err := os.WriteFile(filepath.Join(archive, "run2026", fmt.Sprintf("f%02d", i)), []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	xrootd := startXRootD(t, archive)

	script := "set -e\n"
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(must(os.ReadFile("../../docs/operators/install.md"))), -1) {
		script += block[1]
	}
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250))
	script = strings.NewReplacer(
		"xrootd.example.org:1094", xrootd, "$region$n.example.org", subnet+"${#region}$n",
		"central1.example.org", subnet+"1", "central2.example.org", subnet+"2", "central3.example.org", subnet+"3").Replace(script)

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	log := must(os.Create(filepath.Join(t.TempDir(), "log")))
	defer log.Close()
	shell := exec.CommandContext(ctx, "bash", "-c", script+"kill $(jobs -p); wait")
	shell.Dir, shell.Stdout, shell.Stderr, shell.SysProcAttr = work, log, log, &syscall.SysProcAttr{Setpgid: true}
	shell.Env = append(os.Environ(), "TMPDIR="+t.TempDir(), "PATH="+filepath.Dir(gridtest.Build(t))+":"+os.Getenv("PATH"))
	if err := shell.Run(); err != nil {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL)
		t.Fatalf("%v:\n%s", err, must(os.ReadFile(log.Name())))
	}
	for i := range files {
		want := strings.Fields(string(must(exec.Command("cksum", filepath.Join(archive, "run2026", fmt.Sprintf("f%02d", i))).Output())))
		if got := string(must(os.ReadFile(filepath.Join(work, "results", fmt.Sprint(i), "stdout")))); !strings.HasPrefix(got, want[0]+" "+want[1]+" ") {
			t.Errorf("job %d printed %q, want %q", i, got, want)
		}
	}
}
