package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

// TestTutorial runs the tutorial's commands exactly as its page prints them.
func TestTutorial(t *testing.T) {
	t.Parallel()
	if err := exec.Command("python3", "-c", "import uproot, cloudpickle").Run(); err != nil {
		t.Skip("needs a python3 with uproot and cloudpickle on PATH")
	}
	dir, bin := t.TempDir(), t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("../../examples/tutorial")); err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink(gridtest.Build(t), filepath.Join(bin, "tess")); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = localgrid.Down(filepath.Join(dir, "grid")) }) // in case the script stops early
	cmd := exec.CommandContext(t.Context(), "bash", "-eu", "-c", shellBlocks("physicists/tutorial.md"))
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"), "PYTHONPATH="+must(filepath.Abs("../../python/src")))
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Fatal(err)
	}
	if n := strings.Count(string(out), ": identical"); n != 8 {
		t.Errorf("%d histograms are identical, want 8", n)
	}
	if !regexp.MustCompile(`(?m)^\d+\.\d+ +\d+ +(all|steps \d+ to \d+) +(reclaimed|lost) `).Match(out) {
		t.Error("no attempt was cut short")
	}
}

// shellBlocks joins the shell commands that a page of the docs prints.
func shellBlocks(page string) string {
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(must(os.ReadFile("../../docs/"+page)), -1) {
		script.Write(block[1])
	}
	return script.String()
}

func TestHTTPExample(t *testing.T) {
	t.Parallel()
	if err := exec.Command("sh", "-c", "command -v curl && command -v jq").Run(); err != nil {
		t.Skip("needs curl and jq on PATH")
	}
	g := gridtest.Start(t, gridtest.Small())
	cmd := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", shellBlocks("reference/api.md"))
	cmd.Dir, cmd.Env, cmd.Stderr = g.Work, append(os.Environ(), "TESS_CONFIG="+localgrid.ConfigPath(g.Dir)), t.Output()
	if out, err := cmd.Output(); err != nil || string(out) != "hello from job 2\n" {
		t.Errorf("got %q, %v", out, err)
	}
}
