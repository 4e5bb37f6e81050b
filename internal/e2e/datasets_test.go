package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/gridtest"
)

func refuses(t *testing.T, g *gridtest.Grid, want string, args ...string) {
	t.Helper()
	if _, stderr, code := g.Try(args...); code == 0 || !strings.Contains(stderr, want) {
		t.Errorf("tess %v: exit %d with %q, want a refusal with %q", args, code, stderr, want)
	}
}

// reads runs one job that prints its inputs, and checks what it printed.
func reads(t *testing.T, g *gridtest.Grid, want string, source ...string) {
	t.Helper()
	task := g.Run(append(append([]string{"submit", "--wait"}, source...), "--", "cat", "{inputs}")...)
	if got := g.Run("logs", task+".0"); got != want {
		t.Errorf("a job over %v read %q, want %q", source, got, want)
	}
}

// storedBytes is what `tess usage` counts against a user's quota.
func storedBytes(t *testing.T, g *gridtest.Grid, user string) int64 {
	t.Helper()
	for line := range strings.Lines(g.Run("usage", "--by", "user", "--json")) {
		var row struct {
			Name   string
			Stored int64 `json:"stored_bytes"`
		}
		if err := json.Unmarshal([]byte(line), &row); err != nil {
			t.Fatalf("usage says %s: %v", line, err)
		} else if row.Name == user {
			return row.Stored
		}
	}
	return 0
}

func TestDatasetsAndUsers(t *testing.T) {
	t.Parallel()
	grid := gridtest.Start(t, gridtest.Small())

	t.Run("a wrong list fails only its own dataset", func(t *testing.T) {
		g := grid.With(t)
		ada, bob := g.As("ada"), g.As("bob")
		g.Write(g.Archive, "shared/f", []byte("right"))
		ada.Run("dataset", "add", "shared", "shared")
		for name, line := range map[string]string{"adler32": "shared/f\t5\tdeadbeef", "bytes": "shared/f\t6"} {
			g.Write(g.Work, "list", []byte(line))
			bob.Run("dataset", "add", name, "--from", "list")
			refuses(t, bob, name, "submit", "--dataset", name, "--wait", "--", "cat", "{inputs}")
		}
		g.Write(g.Work, "task.yaml", []byte("jobs: [{inputs: shared/f}]"))
		reads(t, ada, "right", "--file", "task.yaml")
		reads(t, ada, "right", "--dataset", "shared")
	})

	t.Run("a replaced file can be added again", func(t *testing.T) {
		g := grid.With(t)
		g.Write(g.Archive, "redone/f", []byte("old"))
		g.Write(g.Work, "list", []byte("redone/f\t3"))
		g.Run("dataset", "add", "redone", "--from", "list")
		reads(t, g, "old", "--dataset", "redone")
		g.Write(g.Archive, "redone/f", []byte("new"))
		g.Run("dataset", "add", "redone", "redone")
		reads(t, g, "new", "--dataset", "redone")
		reads(t, g, "old", "--dataset", "redone@1")
		g.Run("dataset", "add", "redone", "redone/f")
		if g.Run("dataset", "show", "redone", "--files", "--json") != g.Run("dataset", "show", "redone@2", "--files", "--json") {
			t.Error("an unchanged file got a new entry")
		}
	})

	t.Run("so can one that a list gives only the size of", func(t *testing.T) {
		g := grid.With(t).As("ada")
		entries := func() string { return g.Run("dataset", "show", "sized", "--files", "--json") }
		g.Write(g.Work, "list", []byte("sized/f\t3"))
		for _, content := range []string{"one", "two"} {
			g.Write(g.Archive, "sized/f", []byte(content))
			g.Run("dataset", "add", "sized", "--from", "list")
			reads(t, g, content, "--dataset", "sized")
		}
		before := entries()
		g.Run("dataset", "add", "sized", "--from", "list")
		if entries() != before {
			t.Error("an unchanged file got a new entry, and so lost its warmth")
		}

		// A list is taken with no origin to ask, too.
		g.Write(g.Archive, "sized/f", []byte("six"))
		origins := named(g, "origin")
		for _, name := range origins {
			g.Kill(name)
		}
		g.Run("dataset", "add", "sized", "--from", "list")
		startNodes(t, g, origins...)
		reads(t, g, "six", "--dataset", "sized")
		reads(t, g, "one", "--dataset", "sized@1")
	})

	t.Run("those who lose the race for a name get their space back", func(t *testing.T) {
		g := grid.With(t)
		g.Write(g.Work, "f", []byte("12345"))
		racers := []*gridtest.Grid{g.As("racer0"), g.As("racer1"), g.As("racer2"), g.As("racer3")}
		for round := range 10 {
			name := fmt.Sprint("prize", round)
			var winners atomic.Int32
			var race sync.WaitGroup
			for _, racer := range racers {
				race.Go(func() {
					if _, stderr, code := racer.Try("dataset", "upload", name, "f"); code == 0 {
						winners.Add(1)
					} else if !strings.Contains(stderr, "choose another name") {
						t.Errorf("a loser was told %q", stderr)
					}
				})
			}
			race.Wait()
			if winners.Load() != 1 {
				t.Fatalf("%d users got the name %s", winners.Load(), name)
			}
			reads(t, g, "12345", "--dataset", name)
			g.Run("dataset", "rm", name)
		}
		for i := range racers {
			if stored := storedBytes(t, g, fmt.Sprint("racer", i)); stored != 0 {
				t.Errorf("racer%d has no dataset, and is charged for %d bytes", i, stored)
			}
		}
	})

	t.Run("removing an upload frees its space", func(t *testing.T) {
		g := grid.With(t)
		cyd, dee := g.As("cyd", "higgs"), g.As("dee", "higgs")
		for _, content := range []string{"first", "second"} {
			g.Write(g.Work, "f", []byte(content))
			cyd.Run("dataset", "upload", "up", "f")
		}
		failed := dee.Run("submit", "--dataset", "up", "--", "false")
		refuses(t, dee, "failed", "wait", failed)
		reader := dee.Run("submit", "--dataset", "up", "--require", "nowhere", "--", "true")
		refuses(t, dee, "belongs to cyd", "dataset", "rm", "up@2")
		refuses(t, cyd, "several versions", "dataset", "rm", "up")
		refuses(t, cyd, "still reads", "dataset", "rm", "up@2")
		dee.Run("cancel", reader)
		cyd.Run("dataset", "rm", "up@2")
		refuses(t, dee, "has been removed", "retry", failed)
		refuses(t, dee, "has been removed", "submit", "--dataset", "up@2", "--", "true")
		reads(t, dee, "first", "--dataset", "up")
		if version := cyd.Run("dataset", "upload", "up", "f"); version != "up@3" {
			t.Errorf("the next version is %s", version)
		}
		cyd.Run("dataset", "rm", "up@3", "up")
		if stored := storedBytes(t, g, "cyd"); stored != 0 {
			t.Errorf("cyd is still charged for %d bytes", stored)
		}
		if list := cyd.Run("dataset", "list"); strings.Contains(list, "up@") {
			t.Errorf("still listed:\n%s", list)
		}
	})

	t.Run("a repeated request gets the first answer", func(t *testing.T) {
		g := grid.With(t)
		submit := []string{"submit", "--key", "k", "--count", "3", "--require", "nowhere", "--", "true"}
		id := g.Run(submit...)
		if _, stderr, _ := g.Try(submit...); !strings.Contains(stderr, "cannot save") {
			t.Errorf("a repeat does not say what the jobs risk: %q", stderr)
		}
		for _, step := range [][2]string{{"hold", "held"}, {"release", "queued"}, {"hold", "queued"}, {"cancel", "cancelled"}, {"rm"}, {"rm"}} {
			resp, err := g.Admin.Tasks.Control(t.Context(), &api.ControlRequest{Action: step[0], Task: must(strconv.ParseUint(id, 10, 64)), Key: "k"})
			if err != nil || resp.GetChanged() != 3 || step[1] != "" && status(t, g, id).GetState() != step[1] {
				t.Fatalf("%s gave %v, %v; want 3 jobs %s", step[0], resp, err, step[1])
			}
		}
		refuses(t, g, "no task", "rm", id)

		g.Write(g.Archive, "once", nil)
		g.Run("dataset", "add", "once", "once")
		for range 2 {
			if d, err := g.Admin.Datasets.RemoveDataset(t.Context(), &api.RemoveDatasetRequest{Name: "once", Key: "k"}); d.GetVersion() != 1 {
				t.Fatalf("removed %v, %v", d, err)
			}
			g.Run("dataset", "add", "once", "once")
		}
	})

	t.Run("a merge takes each part once, and nothing that was sent", func(t *testing.T) {
		g := grid.With(t)
		g.Write(g.Work, "o o", []byte("from a local run"))
		refuses(t, g, "o o", "submit", "--send", "o o", "--output", "o o", "--wait", "--", "true")
		task := g.Run("submit", "--count", "2", "--send", "o o", "--output", "*", "--wait", "--", "sh", "-c", "mkdir step-0; printf {job} | tee 'o o' >'step-0/o o'")
		merge := g.Run("merge", task, "--output", "o o", "--", "sh", "-c", "cat {parts} >>{output}; cat {output}")
		g.Run("wait", merge)
		if g.Run("logs", merge+".0") != "01" {
			t.Errorf("the result is %q", g.Run("logs", merge+".0"))
		}
	})

	t.Run("an output that is lost does not hide the others", func(t *testing.T) {
		g := grid.With(t)
		task := g.Run("submit", "--count", "2", "--wait", "--", "sh", "-c", "yes mark{job} | head -c 1000000")
		for _, store := range named(g, "store") {
			for _, pack := range must(filepath.Glob(filepath.Join(g.Process(store).Dir, "objects/packs/*/*"))) {
				if content := must(os.ReadFile(pack)); bytes.Contains(content, []byte("mark0")) {
					g.Write("", pack, bytes.Replace(content, []byte("mark0"), []byte("wrong"), 1))
				}
			}
		}
		refuses(t, g, "lost", "get", task, "out")
		g.Run("get", "--partial", task, "out")
		var manifest client.Manifest
		err := json.Unmarshal(must(os.ReadFile(filepath.Join(g.Work, "out", client.ManifestName))), &manifest)
		if got := must(filepath.Glob(filepath.Join(g.Work, "out/*/stdout"))); err != nil || manifest.Complete || len(manifest.Missing) != 1 || len(got) != 1 {
			t.Errorf("fetched %v, with the manifest %+v, %v", got, manifest, err)
		}
	})
}
