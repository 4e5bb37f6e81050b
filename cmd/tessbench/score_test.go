package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.org/tess/internal/bench/scenario"
)

func tessbench(t *testing.T, args ...string) (string, error) {
	t.Helper()
	var out bytes.Buffer
	root := newRootCommand()
	root.SetArgs(args)
	root.SetOut(&out)
	root.SetErr(&out)
	err := root.ExecuteContext(t.Context())
	return out.String(), err
}

func TestTheBoundFollowsAnEditedFolder(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	boundS := func() float64 {
		var runs []simulation
		out, err := tessbench(t, "simulate", dir, "--json")
		if err != nil || json.Unmarshal([]byte(out), &runs) != nil {
			t.Fatal(err, out)
		}
		return runs[0].FinishS / runs[0].OverBound
	}
	if _, err := tessbench(t, "generate", "heavy-night", "1", dir, "--scale", "0.04"); err != nil {
		t.Fatal(err)
	}
	before := boundS()
	s, err := scenario.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	for i := range s.Regions {
		s.Regions[i].LinkBytesPerS /= 2
	}
	if err := s.Save(dir); err != nil {
		t.Fatal(err)
	}
	if after := boundS(); after < 1.5*before {
		t.Errorf("with half the links, the bound went from %.0f s to %.0f", before, after)
	}
}

func TestScoresAreSavedAndComparedSeedBySeed(t *testing.T) {
	t.Parallel()
	saved, earlier := filepath.Join(t.TempDir(), "saved"), filepath.Join(t.TempDir(), "earlier")
	played, err := tessbench(t, "score", "night", "--seeds", "1", "--save", saved)
	if loaded, _ := tessbench(t, "score", "--load", saved); err != nil || loaded != played || !strings.Contains(played, "1/1") {
		t.Errorf("it played\n%s\nand loaded\n%s\n%v", played, loaded, err)
	}
	for _, bad := range [][]string{{"night", "--save", saved}, {"nigt"}, {"--seeds", "5-1"}, {"--seeds", "0-99999999999"}, {"--against", earlier}} {
		if _, err := tessbench(t, append([]string{"score"}, bad...)...); err == nil {
			t.Errorf("it accepted %v", bad)
		}
	}

	for path, runs := range map[string][]string{saved: {`1, "finish_over_bound": 1.2`, `2, "finish_over_bound": 1.5`, `3, "finish_over_bound": 3`}, earlier: {`2, "finish_over_bound": 1.8`, `1, "finish_over_bound": 1.3`}} {
		if err := os.WriteFile(path, []byte(`{"row": "night", "seed": `+strings.Join(runs, "}\n"+`{"row": "night", "seed": `)+"}\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	out, err := tessbench(t, "score", "--load", saved, "--against", earlier)
	if ok, _ := regexp.MatchString(`night +0/3 +3.00 +1.900 .*\n +change +2 paired +-0.200 ±0.100 `, out); !ok || err != nil {
		t.Error(out, err)
	}
}
