package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/gridtest"
)

func TestACancelledJobKeepsItsLogs(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	task := g.Run("submit", "--count", "2", "--", "sh", "-c", "echo so far $TESS_JOB; echo warned >&2; sleep 3000")
	for job, target := range []string{task + ".0", task} { // one of a task that goes on, and then the rest
		name, want := fmt.Sprint(task, ".", job), fmt.Sprintf("so far %d\nwarned", job)
		g.Eventually("its live log", func() bool { printed, _, _ := g.Try("logs", name); return strings.Contains(printed, want) })
		g.Run("cancel", target)
		if got := g.Run("logs", name); got != want {
			t.Errorf("the log of job %s is %q", name, got)
		}
	}
	g.Run("submit", "--wait", "--", "true")
	if got := g.Run("logs", task); strings.Count(got, "so far") != 2 {
		t.Errorf("the task's logs are %q", got)
	}
	g.Run("rm", task)
}

func TestTheLogsOfAProgramThatGoesOnFromALiveSaveAreNeverSpliced(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	// It fails once it has saved and gone on, so its next try repeats a line.
	const script = `[ -e state ] || { echo 1; trap 'echo >new; mv new state' USR1; until [ -e state ]; do sleep 0.05; done; trap '' USR1; }
echo 2; [ $TESS_ATTEMPT != 1 ] || { sleep 3; exit 1; }`
	task := g.Run("submit", "--checkpoint", "state", "--save-signal", "USR1", "--save-every", "2s", "--discard-files", "--wait", "--", "sh", "-c", script)
	dir := t.TempDir()
	g.Run("get", task, dir)
	first, second := must(os.ReadFile(filepath.Join(dir, "0/stdout/001"))), must(os.ReadFile(filepath.Join(dir, "0/stdout/002")))
	if got := g.Run("logs", "--stdout", task); !strings.HasPrefix(string(first), "1\n") || string(second) != "2\n" || got != string(first)+api.LogSeam+"2" {
		t.Errorf("the runs printed %q and %q, and logs prints %q", first, second, got)
	}
	if _, said, code := g.Try("submit", "--input-task", task, "--glob", "stdout", "--wait", "--", "cat", "{input}"); code == 0 || !strings.Contains(said, "--save-signal") {
		t.Errorf("a task over that log exits %d: %s", code, said)
	}
}

// It prints 0 to 5999 and saves how far it is, while its pilot is killed three times. A run's log may overlap the next, but no file may.
func TestEachRunOfAProgramWhosePilotIsKilledHasItsOwnLog(t *testing.T) {
	t.Parallel()
	const lines, program = 6000, `
import os, signal, sys, time
asked = []
signal.signal(signal.SIGUSR1, lambda *_: asked.append(0)); signal.signal(signal.SIGTERM, lambda *_: asked.append(85))
for i in range(int(open("state").read()) if os.path.exists("state") else 0, 6000):
    if asked:
        open("new", "w").write(str(i)); os.rename("new", "state")
        if asked.pop(): sys.exit(85)
    print(i, flush=True); time.sleep(0.003)`
	g := gridtest.Start(t, gridtest.Small())
	task := g.Run("submit", "--checkpoint", "state", "--save-signal", "USR1", "--save-every", "1s", "--discard-files", "--", "/usr/bin/python3", "-c", program)
	for range 3 {
		time.Sleep(5 * time.Second)
		for _, pilot := range named(g, "pilot") {
			g.Kill(pilot)
			startNodes(t, g, pilot)
		}
	}
	dir := t.TempDir()
	g.Run("wait", task)
	g.Run("get", task, dir)
	files := must(filepath.Glob(dir + "/0/stdout/*"))
	if t.Log(files); len(files) == 0 { // no save was resumed from
		files = []string{dir + "/0/stdout"}
	}
	next := 0
	for _, file := range files {
		for i, line := range strings.Fields(string(must(os.ReadFile(file)))) {
			n := must(strconv.Atoi(line))
			if n > next || n < next && i > 0 {
				t.Fatalf("%s has %d where %d is due", file, n, next)
			}
			next = n + 1
		}
	}
	if next != lines {
		t.Errorf("the logs end at %d", next)
	}
}

// cancelledHalfway cancels a job of four steps, of which 0 and 1 have finished, and returns what tess logs then says.
func cancelledHalfway(t *testing.T, slots int, halfway func(g *gridtest.Grid, task string)) (stdout, stderr string) {
	t.Helper()
	shape := gridtest.Small()
	shape.Regions, shape.Pilots, shape.Slots = 1, 1, slots
	g := gridtest.Start(t, shape)
	g.Eventually("its pilot has arrived", func() bool {
		sites := must(g.Admin.Overview.Grid(t.Context(), &api.GridRequest{})).GetSites()
		return len(sites) > 0 && sites[0].GetCores() > 0
	})
	g.Write(g.Work, "step.sh", []byte(`echo step $1 | tee o; [ $1 -lt 2 ] || sleep 3000`))
	task := g.Run("submit", "--slices", "4", "--save-every", "1s", "--send", "step.sh", "--output", "o", "--merge", `sh -c 'cat {parts} >{output}'`, "--", "sh", "step.sh", "{slice}")
	halfway(g, task)
	g.Run("cancel", task)
	stdout, stderr, _ = g.Try("logs", "--stdout", task+".0")
	if whole, _, _ := g.Try("logs", "--stdout", task); whole != stdout {
		t.Errorf("the task's logs are %q, and its job's %q", whole, stdout)
	}
	return stdout, stderr
}

func inPieces(g *gridtest.Grid, task string) {
	g.Eventually("two pieces have finished and two run", func() bool {
		printed, _, _ := g.Try("logs", "--stdout", task+".0")
		return printed == "step 2\nstep 3\n" && strings.Contains(g.Run("show", task+".0"), "2 are in finished pieces")
	})
}

func TestACancelledJobKeepsTheLogsOfItsPieces(t *testing.T) {
	t.Parallel()
	got, said := cancelledHalfway(t, 4, inPieces)
	if got != "step 0\nstep 1\nstep 2\nstep 3\n" {
		t.Errorf("its pieces printed %q, and tess said %q", got, said)
	}
}

func TestACancelledJobKeepsTheLogsOfItsSavedSteps(t *testing.T) {
	t.Parallel()
	got, said := cancelledHalfway(t, 1, func(g *gridtest.Grid, task string) {
		g.Eventually("its third step runs", func() bool { printed, _, _ := g.Try("logs", task+".0"); return strings.Contains(printed, "step 2") })
		job := func() client.Job { return must(g.Admin.Job(t.Context(), must(strconv.ParseUint(task, 10, 64)), 0)) }
		g.Signal(named(g, "pilot")[0], syscall.SIGTERM)
		g.Eventually("it waits with a save", func() bool {
			return job().GetState() == client.Queued && slices.ContainsFunc(job().GetAttempts(), func(a *api.Attempt) bool { return a.GetUsage().GetSaves() > 0 })
		})
	})
	if !strings.HasPrefix(got, "step 0\nstep 1\n") {
		t.Errorf("its saved steps printed %q, and tess said %q", got, said)
	}
}
