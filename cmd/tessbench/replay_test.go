package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/internal/bench/check"
	"example.org/tess/internal/bench/scenario"
)

// A small night, on real processes, from a built binary with nothing beside it.
func TestSmallNightKeepsEveryPromise(t *testing.T) {
	if testing.Short() {
		t.Skip("takes half a minute")
	}
	dir := t.TempDir()
	binary, night, out := filepath.Join(dir, "tessbench"), filepath.Join(dir, "night"), filepath.Join(dir, "out")
	run := func(argv ...string) {
		t.Helper()
		if output, err := exec.CommandContext(t.Context(), argv[0], argv[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", argv, err, output)
		}
	}
	run("go", "build", "-buildvcs=false", "-o", binary, ".")
	run(binary, "generate", "night", "1", night, "--scale", "0.02", "--length", "0.12", "--regions", "2")
	run(binary, "replay", night, "--out", out, "--work", dir, "--exit-on-save", "10", "--limit", "400") // speed is not what is tested
	run(binary, "plot", out)

	var report check.Report
	if err := scenario.ReadJSON(filepath.Join(out, reportFile), &report); err != nil {
		t.Fatal(err)
	}
	results, _ := os.ReadDir(filepath.Join(out, "results"))
	if report.Committed == 0 || len(results) != report.Committed || report.FinishS == nil || *report.FinishOverBound < 1 {
		t.Errorf("%d results, and %s", len(results), report.Summary())
	}
	if svg, _ := os.ReadFile(filepath.Join(out, "night.svg")); !strings.Contains(string(svg), "stalled on data") {
		t.Error("no plot")
	}
	processes, _ := filepath.Glob("/proc/[0-9]*/exe")
	for _, exe := range processes {
		if path, _ := os.Readlink(exe); strings.HasPrefix(path, dir) {
			t.Errorf("%s was left running as %s", path, exe)
		}
	}
}
