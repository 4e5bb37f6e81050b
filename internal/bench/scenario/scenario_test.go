package scenario

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func folder(t *testing.T, changes map[string]string) string {
	dir := t.TempDir()
	files := map[string]string{
		"topology.json": "\ufeff" + `{"limit_s": 100, "notice_s": 1, "checkpoint_interval_s": 1, "control_at": "o", "new_key": [1],
			"origins": [{"name": "o", "egress_bytes_per_s": 5e6}],
			"regions": [{"name": "r", "online_at_start": false, "link_bytes_per_s": 1e6, "cache_nodes": [{"name": "c", "bytes": 5e8}]}],
			"sites": [{"name": "s", "region": "r"}],
			"pilots": [{"name": "with-region", "site": "s", "slots": 1, "memory_mb": 1}, {"name": "own-join", "site": "s", "slots": 1, "memory_mb": 1},
				{"name": "never", "site": "s", "slots": 64, "memory_mb": 1}]}`,
		"columns.jsonl": `{"name": "c", "columns": ["a"]}`,
		"bounds.json":   `{"finish_s": 1}`,
		"files.jsonl":   `{"name": "f", "dataset": 4, "size": 150001, "origin": "o", "content_seed": 12345678901234567890}` + "\r\n\r\n",
		"jobs.jsonl": `{"job": "j1", "inputs": ["f"], "start": 0.3, "fraction": 0.6, "tag": null}
			{"job": 2, "cores": 64, "tag": "parked"}`,
		"events.jsonl": `{"time_s": 9, "action": "join", "kind": "pilot", "target": "own-join"}
			{"time_s": 5, "action": "join", "kind": "region", "target": "r"}
			{"time_s": 20, "action": "reclaim", "kind": "site", "target": "s"}
			{"time_s": 30, "action": "join", "kind": "site", "target": "s"}
			{"time_s": 40, "action": "kill", "kind": "pilot", "target": "own-join"}
			{"time_s": 50, "action": "pause", "kind": "region", "target": "r", "duration_s": 5}
			{"time_s": 60, "action": "join", "kind": "site", "target": "s"}`,
	}
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text+changes[name]), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func TestAnswerMatchesOneComputedWithPythonsHashlib(t *testing.T) {
	s, err := Load(folder(t, nil))
	if err != nil {
		t.Fatal(err)
	}
	j, f := &s.Jobs[0], &s.Files[0]
	if got := hex.EncodeToString(Answer(j.Name, f.Content(j.Span(f.Size)))); got != "aa6b303e83b48d46ec279780e9480b8065b1c4061efbe2c55aef17e61dadc21a" {
		t.Errorf("got %s", got)
	}
}

func TestWhichPilotsAGroupsJoinStarts(t *testing.T) {
	s, err := Load(folder(t, nil))
	if err != nil {
		t.Fatal(err)
	}
	want := map[string][]Span{"with-region": {{5, 21}, {30, 50}, {55, 100}}, "own-join": {{9, 21}, {30, 40}}}
	got := s.Presence()
	for name := range got {
		got[name] = Union(got[name])
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestBadFoldersAreRefusedWithTheCause(t *testing.T) {
	for want, change := range map[string]map[string]string{
		"jobs.jsonl, line 3":     {"jobs.jsonl": "\n{"},
		`"g", which is not`:      {"jobs.jsonl": "\n" + `{"job": "x", "inputs": ["g"]}`},
		"listed twice":           {"jobs.jsonl": "\n" + `{"job": "j1"}`},
		"usable as a relative":   {"files.jsonl": `{"name": "../f", "origin": "o"}`},
		"which has no layout":    {"jobs.jsonl": "\n" + `{"job": "x", "inputs": ["f"], "columns": "c"}`},
		`column set "d"`:         {"jobs.jsonl": "\n" + `{"job": "x", "columns": "d"}`},
		"no start or fraction":   {"jobs.jsonl": "\n" + `{"job": "x", "columns": "c", "fraction": 0.5}`},
		"up to 2 crashes":        {"jobs.jsonl": "\n" + `{"job": "x", "crashes": [0.1, 0.2, 0.3]}`},
		`layout "m"`:             {"files.jsonl": `{"name": "g", "origin": "o", "layout": "m"}`},
		"before its input":       {"files.jsonl": `{"name": "g", "origin": "o", "added_s": 1}`, "jobs.jsonl": "\n" + `{"job": "x", "inputs": ["g"]}`},
		"a factor above 0":       {"events.jsonl": "\n" + `{"action": "throttle", "kind": "cache", "target": "c", "duration_s": 1}`},
		`has the action "flood"`: {"events.jsonl": "\n" + `{"action": "flood"}`},
	} {
		if _, err := Load(folder(t, change)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}
