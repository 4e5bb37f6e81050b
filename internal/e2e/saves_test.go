package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

// savesIn lists a task's saves in the folders that a pattern names below the servers of a role.
func savesIn(g *gridtest.Grid, role, folder, task string) (files []string) {
	for _, p := range g.Processes() {
		if p.Role == role {
			files = append(files, must(filepath.Glob(p.Dir+"/"+folder+"/v1-"+task+"-*"))...)
		}
	}
	return files
}

// stopWithASave has a job save once, and then holds or cancels it.
func stopWithASave(g *gridtest.Grid, verb string, copies int) (task string) {
	task = g.Run("submit", "--checkpoint", "state", "--save-every", "1s", "--", "sh", "-c",
		`test -e state && exec sleep 600; trap 'date >state; exit 85' TERM; sleep 600 & wait`)
	g.Eventually("it has saved", func() bool { return len(savesIn(g, "cache", "checkpoints", task)) == copies })
	g.Run(verb, task)
	return task
}

func checkPasses(g *gridtest.Grid) bool {
	_, _, code := g.Try("grid", "--check")
	return code == 0
}

func TestTheCheckFailsFromACachesDeathUntilItsSavesHaveTwoCopiesAgain(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Caches = 2
	g := gridtest.Start(t, shape)
	task := stopWithASave(g, "hold", 2)
	g.Eventually("the check passes", func() bool { return checkPasses(g) })
	for i, name := range []string{"r0-cache-0", "r0-cache-1"} {
		g.Kill(name)
		if err := os.RemoveAll(g.Process(name).Dir + "/checkpoints"); err != nil {
			t.Fatal(err)
		}
		if i == 0 {
			if out, said, code := g.Try("grid", "--check"); code != 1 || !strings.Contains(out+said, "may have one copy, since "+name) {
				t.Errorf("with a dead cache the check exits %d: %s%s", code, out, said)
			}
		}
		if err := g.Start(name); err != nil {
			t.Fatal(err)
		}
		g.Eventually("the check passes", func() bool { return checkPasses(g) })
		if files := savesIn(g, "cache", "checkpoints", task); len(files) != 2 {
			t.Fatalf("the check passed with %v", files)
		}
	}
}

func TestADrainHandsOverTheSavesOfOnlyTheJobsThatMayRunAgain(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	held, cancelled, removed := stopWithASave(g, "hold", 1), stopWithASave(g, "cancel", 1), stopWithASave(g, "cancel", 1)
	g.Run("rm", removed)
	g.Run("admin", "node", "drain", "r0-cache-0")
	g.Eventually("the held job's save is on a store, and the others are gone", func() bool {
		return len(savesIn(g, "store", "checkpoints-kept", held)) > 0 &&
			len(savesIn(g, "cache", "checkpoints", cancelled))+len(savesIn(g, "cache", "checkpoints", removed)) == 0
	})
}
