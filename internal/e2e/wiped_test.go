package e2e

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

// restartAll stops a role's servers, changes each one's folder, and starts them again.
func restartAll(t *testing.T, g *gridtest.Grid, role string, change func(dir string) error) {
	t.Helper()
	for _, p := range g.Processes() {
		if p.Role == role {
			g.Kill(p.Name)
		}
	}
	for _, p := range g.Processes() {
		if p.Role != role {
			continue
		}
		if err := errors.Join(change(p.Dir), g.Start(p.Name)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestSoftwareWhosePackWasLostIsStoredAgain(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	g.Write(g.Work, "env/table", noise(1, 2<<20))
	home := t.TempDir()
	add := func() string {
		cmd := g.Command(t.Context(), "software", "add", "env", "env")
		cmd.Env = append(cmd.Env, "XDG_CACHE_HOME="+home)
		said, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		return string(said)
	}
	const whole = "by sending 2.1"
	if first, again := add(), add(); !strings.Contains(first, whole) || strings.Contains(again, whole) {
		t.Fatalf("with sound stores: %s%s", first, again)
	}
	restartAll(t, g, "store", os.RemoveAll)
	g.Run("submit", "--wait", "--", "true")
	if said := add(); !strings.Contains(said, whole) {
		t.Errorf("after the loss: %s", said)
	}
}

func TestACacheKeepsNoBlocksOfAnotherGrid(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	trial, g := gridtest.Start(t, shape), gridtest.Start(t, shape)
	read := func(g *gridtest.Grid, fill string) string {
		g.Write(g.Archive, "f", bytes.Repeat([]byte(fill), 300_000))
		g.Run("dataset", "add", "d", "f")
		return g.Run("logs", "--stdout", g.Run("submit", "--wait", "--dataset", "d", "--", "head", "-c1", "{input}")+".0")
	}
	read(trial, "a")
	if err := trial.Stop(); err != nil {
		t.Fatal(err)
	}
	var old, part string
	for _, p := range trial.Processes() {
		if p.Role == "cache" {
			old = p.Dir
		}
	}
	restartAll(t, g, "cache", func(dir string) error {
		part = dir + "/checkpoints-parts/v1-1-0-1-0-" + strings.Repeat("0", 64)
		return errors.Join(os.RemoveAll(dir), os.Rename(old, dir), os.Remove(dir+"/identity"), os.WriteFile(part, []byte("a"), 0o600))
	})
	if got := read(g, "b"); got != "b" {
		t.Errorf("the job read %q", got)
	}
	if _, err := os.Stat(part); err == nil {
		t.Error("a finished piece of the other grid is still there")
	}
}

func TestRunLocalMixesNoRunsOutputs(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	job := g.Run("submit", "--wait", "--", "true") + ".0"
	g.Write(g.Work, "here/notes", nil)
	g.Run("run-local", job, "--dir", "here")
	if _, said, code := g.Try("run-local", job, "--dir", "here"); code == 0 || !strings.Contains(said, "an earlier run") {
		t.Errorf("the second run: exit %d, %s", code, said)
	}
}
