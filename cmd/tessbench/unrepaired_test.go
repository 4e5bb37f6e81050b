package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.org/tess/internal/bench/check"
	"example.org/tess/internal/bench/scenario"
)

// unrepaired is a folder written without the generator, whose faults nobody undoes. Pilots' disks rot under their jobs,
// two leaders' disks rot and a third leader restarts, a store loses its disk, and a region loses its only cache for good.
func unrepaired() map[string]string {
	const jobs, files = 48, 6
	folder := map[string]string{
		"topology.json": `{"limit_s": 400, "notice_s": 0.12, "checkpoint_interval_s": 1.2, "checkpoint_bytes": 256, "output_bytes": 32768,
			"control_at": "o", "rtt_between_regions_ms": 12, "origins": [{"name": "o", "egress_bytes_per_s": 5e6}],
			"regions": [
				{"name": "a", "online_at_start": true, "link_bytes_per_s": 1e6, "rtt_ms": {"o": 9}, "cache_nodes": [{"name": "a-c", "bytes": 5e7}]},
				{"name": "b", "online_at_start": true, "link_bytes_per_s": 1e6, "rtt_ms": {"o": 9}, "cache_nodes": [{"name": "b-c", "bytes": 5e7}]}],
			"sites": [{"name": "a-s", "region": "a", "kind": "cloud"}, {"name": "b-s", "region": "b", "kind": "cloud"}],
			"pilots": [
				{"name": "a-p", "site": "a-s", "slots": 6, "memory_mb": 12000, "online_at_start": true},
				{"name": "b-p", "site": "b-s", "slots": 2, "memory_mb": 4000, "online_at_start": true}]}`,
		"bounds.json": fmt.Sprintf(`{"finish_s": 12, "work_slot_s": %d, "must_commit": %d}`, 2*jobs, jobs),
		"events.jsonl": `{"time_s": 2, "action": "corrupt", "kind": "control", "target": "control"}
			{"time_s": 2.5, "action": "corrupt", "kind": "pilot", "target": "a-p"}
			{"time_s": 3, "action": "kill", "kind": "control", "target": "control"}
			{"time_s": 4, "action": "join", "kind": "control", "target": "control"}
			{"time_s": 5, "action": "wipe", "kind": "store", "target": "store-0"}
			{"time_s": 6, "action": "kill", "kind": "cache", "target": "b-c"}
			{"time_s": 6.5, "action": "corrupt", "kind": "pilot", "target": "a-p"}
			{"time_s": 8, "action": "corrupt", "kind": "control", "target": "control"}
			{"time_s": 9, "action": "kill", "kind": "control", "target": "control"}
			{"time_s": 10, "action": "join", "kind": "control", "target": "control"}
			{"time_s": 15, "action": "kill", "kind": "control", "target": "control"}
			{"time_s": 16, "action": "join", "kind": "control", "target": "control"}`,
	}
	for i := range files {
		folder["files.jsonl"] += fmt.Sprintf(`{"name": "f%d", "dataset": "d", "size": 400000, "origin": "o", "content_seed": %[1]d}`+"\n", i)
		folder["warm.jsonl"] += fmt.Sprintf(`{"region": "a", "file": "f%d"}`+"\n"+`{"region": "b", "file": "f%[1]d"}`+"\n", i)
	}
	for i := range jobs {
		folder["jobs.jsonl"] += fmt.Sprintf(`{"job": "j%d", "user": "u", "task": "t", "inputs": ["f%d"], "compute_s": 2, "estimate_s": 2, `+
			`"memory_mb": 2000, "checkpoints": true}`+"\n", i, i%files)
	}
	return folder
}

func TestFaultsThatNobodyRepairsBreakNoPromise(t *testing.T) {
	if testing.Short() {
		t.Skip("takes 40 s")
	}
	dir := t.TempDir()
	binary, out := filepath.Join(dir, "tessbench"), filepath.Join(dir, "out")
	for name, text := range unrepaired() {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	build(t, binary)
	run(t, binary, "replay", dir, "--out", out, "--work", dir)
	var report check.Report
	if err := scenario.ReadJSON(filepath.Join(out, reportFile), &report); err != nil {
		t.Fatal(err)
	}
	if report.Reclaims.TriesUsed > 0 {
		t.Error(report.Summary())
	}
}
