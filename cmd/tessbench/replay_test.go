package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/internal/bench/bound"
	"example.org/tess/internal/bench/check"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/replay"
	"example.org/tess/internal/bench/scenario"
)

// A small night, on real processes, from a built binary with nothing beside it.
func TestSmallNightKeepsEveryPromise(t *testing.T) {
	if testing.Short() {
		t.Skip("takes half a minute")
	}
	dir := t.TempDir()
	binary, night, out := filepath.Join(dir, "tessbench"), filepath.Join(dir, "night"), filepath.Join(dir, "out")
	build(t, binary)
	run(t, binary, "generate", "night", "1", night, "--scale", "0.02", "--length", "0.12", "--regions", "2")
	run(t, binary, "replay", night, "--out", out, "--work", dir, "--exit-on-save", "10", "--deliver", "--export", "--limit", "400") // speed is not what is tested
	run(t, binary, "plot", out)

	var report check.Report
	if err := scenario.ReadJSON(filepath.Join(out, reportFile), &report); err != nil {
		t.Fatal(err)
	}
	results, _ := os.ReadDir(filepath.Join(out, "results"))
	if report.Committed == 0 || len(results) != report.Committed || report.Delivery == nil || report.Delivery.Jobs != report.Committed || report.FinishS == nil || *report.FinishOverBound < 1 {
		t.Errorf("%d results, and %s", len(results), report.Summary())
	}
	if svg, _ := os.ReadFile(filepath.Join(out, "night.svg")); !strings.Contains(string(svg), "stalled on data") {
		t.Error("no plot")
	}
	checkExport(t, night, filepath.Join(out, "exported"))
	run(t, binary, "simulate", filepath.Join(out, "exported"), "--what-if", "regions.link=x2", "--seeds", "1,2")
	processes, _ := filepath.Glob("/proc/[0-9]*/exe")
	for _, exe := range processes {
		if path, _ := os.Readlink(exe); strings.HasPrefix(path, dir) {
			t.Errorf("%s was left running as %s", path, exe)
		}
	}
}

// checkExport compares what the grid remembers of a night with the scenario that it ran. A busy machine can only make jobs longer.
func checkExport(t *testing.T, source, exported string) {
	want, err := bound.Load(source)
	got, err2 := bound.Load(exported)
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	w, g := want.Bounds, got.Bounds
	if g.MustCommit != w.MustCommit || g.MustFail != w.MustFail || g.WorkSlotS < 0.9*w.WorkSlotS || g.ReadBytes < 0.8*w.ReadBytes || g.ReadBytes > 1.2*w.ReadBytes ||
		got.Regions[0].LinkBytesPerS != want.Regions[0].LinkBytesPerS || got.Regions[0].CacheBytes() != want.Regions[0].CacheBytes() || len(got.Warm) == 0 {
		t.Errorf("the export has %+v, %+v and %d warm files, and its source %+v and %+v", g, got.Regions, len(got.Warm), w, want.Regions)
	}
}

// The heavy night, shrunk to a minute: columns read by vector, mirrors, limits, uneven machines, crashes, outputs and its faults.
func TestSmallHeavyNightKeepsEveryPromise(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute")
	}
	dir := t.TempDir()
	binary, night, out := filepath.Join(dir, "tessbench"), filepath.Join(dir, "night"), filepath.Join(dir, "out")
	build(t, binary)
	run(t, binary, "generate", "heavy-night", "1", night, "--scale", "0.02", "--length", "0.05", "--regions", "2", "--divisible", "0.2")
	run(t, binary, "replay", night, "--out", out, "--work", dir, "--limit", "400")

	entries, err := history.Load(filepath.Join(out, replay.HistoryFile))
	s, loadErr := scenario.Load(night)
	if err := errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	crashes, paced := map[scenario.Label]int{}, map[float64]bool{}
	for _, e := range entries {
		if run := e.Execution; run != nil {
			if paced[run.Pace] = true; run.Crashed {
				crashes[run.Job]++
			}
		}
	}
	for _, j := range s.Jobs {
		if crashes[j.Name] < len(j.Crashes) {
			t.Errorf("%s crashed %d times, and should have at %v", j.Name, crashes[j.Name], j.Crashes)
		}
	}
	if len(crashes) == 0 || len(paced) < 3 {
		t.Errorf("%d jobs crashed, and machines had the paces %v", len(crashes), paced)
	}
}

// The real night, shrunk likewise: its origins read whole files from archives that the replay holds to their rates, and its users have software.
func TestSmallRealNightKeepsEveryPromiseAndIsComparedWithTheModel(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute")
	}
	t.Parallel()
	dir := t.TempDir()
	binary, out := filepath.Join(dir, "tessbench"), filepath.Join(dir, "out")
	build(t, binary)
	run(t, binary, "compare", "real-night", "--seeds", "1", "--scale", "0.02", "--length", "0.05", "--regions", "2", "--divisible", "0.2", "--out", out, "--work", dir, "--limit", "400")

	var report check.Report
	s, err := scenario.Load(filepath.Join(out, "1", "scenario"))
	if err := errors.Join(err, scenario.ReadJSON(filepath.Join(out, "1", reportFile), &report)); err != nil {
		t.Fatal(err)
	}
	if read := float64(report.ArchiveBytes); read < s.Bounds.LeastOriginBytes || read > 2*s.Origins[0].ArchiveBytesPerS*(*report.FinishS+30) {
		t.Errorf("the archives gave %.0f bytes, where jobs need %.0f: %s", read, s.Bounds.LeastOriginBytes, report.Summary())
	}
}

func build(t *testing.T, binary string) {
	t.Helper()
	run(t, "go", "build", "-buildvcs=false", "-ldflags=-s", "-o", binary, ".")
}

func run(t *testing.T, argv ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), argv[0], argv[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", argv, err, output)
	}
}
