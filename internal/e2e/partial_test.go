package e2e

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/syntax/units"
)

func TestPartialResultsHaveEachStepOnceWhileNodesFail(t *testing.T) {
	t.Parallel()
	const jobs, slicesEach = 3, 100
	shape := gridtest.Small()
	shape.Regions, shape.Pilots, shape.Slots, shape.Lease = 2, 2, 2, units.Duration(6*time.Second)
	g := gridtest.Start(t, shape)
	ada := g.As("ada")
	task := ada.Run("submit", "--count", fmt.Sprint(jobs), "--slices", fmt.Sprint(slicesEach), "--output", "d/o", "--output", "other",
		"--merge", `sh -c 'cat {parts} >{output}'`, "--", "sh", "-c", "sleep 0.3; mkdir d; echo {job}.{slice} | tee other >d/o")
	pilots := named(g, "pilot")
	faults := []func(){
		func() { g.Signal(pilots[0], syscall.SIGSTOP) },
		func() { g.Kill(pilots[3]) },
		func() { g.Kill(must(g.Admin.Overview.Grid(t.Context(), &api.GridRequest{})).GetLeader()) },
		func() { wipe(t, g, named(g, "cache")...); startNodes(t, g, named(g, "cache")...) },
		func() { g.Signal(pilots[0], syscall.SIGCONT) },
	}
	look := func(dir string) (steps int, done bool) {
		var p client.Partial
		if err := json.Unmarshal([]byte(ada.Run("partial", "--json", task, dir, "d/o")), &p); err != nil {
			t.Fatal(err)
		}
		var lines []string
		for _, path := range must(filepath.Glob(dir + "/steps/*/d/o")) {
			lines = append(lines, strings.Fields(string(must(os.ReadFile(path))))...)
		}
		steps, done = len(slices.Compact(slices.Sorted(slices.Values(lines)))), p.State == client.Done
		if steps != len(lines) || math.Abs(p.Share*jobs*slicesEach-float64(steps)) > 1e-6 || (p.Share == 1) != done || len(must(filepath.Glob(dir+"/steps/*/other"))) > 0 {
			t.Fatalf("a task that is %s has a share of %g, with %d steps in %q", p.State, p.Share, steps, lines)
		}
		return steps, done
	}
	kept, most, fired := t.TempDir(), 0, 0
	waittest.Within(t, 5*time.Minute, "the task is done", func() bool {
		look(t.TempDir())
		steps, done := look(kept)
		if steps < most {
			t.Fatalf("after %d steps it has %d", most, steps)
		}
		if most = steps; fired < len(faults) && steps > 30*(fired+1) {
			faults[fired]()
			fired++
		}
		return done
	})
	if fired < 2 || most != jobs*slicesEach {
		t.Errorf("it ended with %d steps, after %d faults", most, fired)
	}
	if _, said, code := ada.Try("get", task, kept); code != 1 {
		t.Errorf("the result was put among partial ones: %s", said)
	}
	if _, said, code := g.As("bob").Try("partial", task, t.TempDir()); code != 1 || !strings.Contains(said, "another user's") {
		t.Errorf("a stranger is told %q", said)
	}
}
