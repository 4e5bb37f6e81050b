package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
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

func TestALongJobWhoseSavesAreTooLargeLeavesAReclaimableMachineAndSaysSo(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Pilots, shape.Slots, shape.CacheSize = 2, 1, 16<<20
	g := gridtest.Start(t, shape)
	flags := map[string]string{"store-0": "--size=100MB", "store-1": "--size=100MB", "store-2": "--size=100MB", "r0-pilot-1": "--reclaimable=false"}
	for name, flag := range flags {
		g.Signal(name, syscall.SIGTERM)
		g.Wait(name)
		if err := g.Start(name, flag); err != nil {
			t.Fatal(err)
		}
	}
	probe := g.Run("submit", "--count", "2", "--estimate", "5m", "--", "sleep", "600")
	g.Eventually("both pilots take work", func() bool { return strings.Contains(g.Run("why", probe), "2 jobs are running") })
	g.Run("cancel", probe)
	g.Eventually("the check passes", func() bool { return checkPasses(g) })

	task := g.Run("submit", "--count", "2", "--estimate", "5h", "--checkpoint", "state", "--save-every", "10s", "--", "sh", "-c",
		`trap 'head -c 48000000 /dev/urandom >state; exit 85' TERM; sleep 600 & wait`)
	g.Eventually("one job waits for the steady machine, where the other goes on", func() bool {
		_, said, _ := g.Try("status", task)
		why := g.Run("why", task)
		return strings.Contains(said, "1 running job whose saves are not being kept") &&
			strings.Contains(why, "the saves of 1 are not being kept") && strings.Contains(why, "1 of 2 pilots may be reclaimed")
	})
}

func TestASaveOfOverATwentiethOfEachStoreOutlivesAReclaim(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Pilots, shape.CacheSize = 1, 16<<20
	g := gridtest.Start(t, shape)
	restart := func(name string, flags ...string) {
		g.Signal(name, syscall.SIGTERM)
		g.Wait(name)
		if err := g.Start(name, flags...); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range []string{"store-0", "store-1", "store-2"} {
		restart(name, "--size=100MB")
	}
	g.Eventually("the check passes", func() bool { return checkPasses(g) })
	task := g.Run("submit", "--checkpoint", "state", "--save-every", "2s", "--", "sh", "-c",
		`[ $TESS_ATTEMPT = 1 ] || [ ! -e state ] || exec wc -c <state; echo ran as $TESS_ATTEMPT; trap 'head -c 6000000 /dev/urandom >state; exit 85' TERM; sleep 600 & wait`)
	g.Eventually("two stores have its save", func() bool { return len(savesIn(g, "store", "checkpoints-kept", task)) >= 2 })
	restart("r0-pilot-0")
	g.Run("wait", task, "--timeout", "2m")
	if got := g.Run("logs", "--stdout", task+".0"); !strings.HasPrefix(got, "ran as 1") || !strings.HasSuffix(got, "6000000") {
		t.Errorf("it printed %q", got)
	}
}
