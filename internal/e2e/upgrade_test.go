package e2e

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

// The commits whose stored state every later build must open. The servers of the last may also run beside this build's.
const release04, release05, release06, release07, release08, release09 = "5283ddd", "dfe7d0b", "e196230a", "5851f63e", "ad5bc51c", "f74acba1"

// buildRelease builds one from the repository's history, since a stored grid's certificates would expire.
func buildRelease(t *testing.T, commit string) string {
	if err := exec.Command("git", "cat-file", "-e", commit).Run(); err != nil {
		t.Skipf("needs git, and a clone that goes back to %s", commit)
	}
	dir := t.TempDir()
	const quickly = "-ldflags=-s -gcflags='example.org/...=-dwarf=false -l'" // no symbols and no inlining save a third of the time
	build := exec.Command("sh", "-c", `git -C ../.. archive "$0" | tar -xC "$1" && go build -C "$1" `+quickly+" -o tess ./cmd/tess", commit, dir)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", commit, err, out)
	}
	return filepath.Join(dir, "tess")
}

// A legacy is a running grid that an earlier release has founded and used.
type legacy struct {
	*gridtest.Grid
	shape localgrid.Shape
	sums  []string // of the dataset "run"

	done, failed, held string // tasks
}

func foundLegacy(t *testing.T, program string) *legacy {
	dir, shape := t.TempDir(), gridtest.Small()
	shape.Archive, shape.Mounts, shape.Caches, shape.Factory = t.TempDir(), []string{t.TempDir()}, 2, true
	t.Cleanup(func() { _ = localgrid.Down(dir) })
	for _, args := range [][]string{{"up", "--detach", "--regions", "1", "--caches", "2", "--pilots", "1"}, {"down"}} {
		if out, err := exec.Command(program, append(args, "--dir", dir)...).CombinedOutput(); err != nil {
			t.Fatalf("tess %v: %v\n%s", args, err, out)
		}
	}
	g := &legacy{Grid: gridtest.Open(t, dir, shape, program), shape: shape}
	g.sums, _ = addDataset(g.Grid, "run", 12, 200_000)
	g.done = g.Run("submit", "--key", "once", "--dataset", "run", "--", "sh", "-c", hashJob, "sh", "{inputs}")
	g.checkHashes(t, g.Grid, g.done)
	g.Write(g.Work, "notes", []byte("uploaded"))
	g.Run("dataset", "upload", "notes", "notes")
	g.Write(g.Work, "hash.sh", []byte(hashJob))
	g.held = g.Run("submit", "--dataset", "run", "--send", "hash.sh", "--require", "nowhere", "--", "sh", "hash.sh", "{inputs}")
	g.Run("hold", g.held)
	g.failed = g.Run("submit", "--", "sh", "-c", `echo broken; test -e "$0"/mended`, shape.Mounts[0])
	refuses(t, g.Grid, "failed", "wait", g.failed)
	return g
}

func (g *legacy) checkHashes(t *testing.T, through *gridtest.Grid, task string) {
	t.Helper()
	checkHashes(t, through, task, len(g.sums), func(job int) []string { return g.sums[job:][:1] })
}

// checkRecords demands that all that foundLegacy left is there, and can be built on.
func (g *legacy) checkRecords(t *testing.T, now *gridtest.Grid) {
	g.checkHashes(t, now, g.done)
	if again := now.Run("submit", "--key", "once", "--dataset", "run", "--", "sh", "-c", hashJob, "sh", "{inputs}"); again != g.done {
		t.Errorf("the key of task %s now makes task %s", g.done, again)
	}
	reads(t, now, "uploaded", "--dataset", "notes")
	if s := status(t, now, g.held); int(s.GetHeld()) != len(g.sums) {
		t.Errorf("the held task is now %v", s)
	}
	if log := now.Run("logs", "--stdout", g.failed+".0"); log != "broken" {
		t.Errorf("the failed job's log is %q", log)
	}
	now.Write(g.shape.Mounts[0], "mended", nil)
	now.Run("retry", g.failed)
	now.Run("wait", g.failed)

	awaitArchive(t, now, g.done, g.failed)
	g.checkHashes(t, now, g.done)
	reads(t, now, "broken", "--input-task", g.failed, "--glob", "stdout")
	now.Run("rm", g.done+".0")
}

func TestUpgradeFromRelease04(t *testing.T) { testUpgrade(t, release04) }
func TestUpgradeFromRelease05(t *testing.T) { testUpgrade(t, release05) }
func TestUpgradeFromRelease06(t *testing.T) { testUpgrade(t, release06) }
func TestUpgradeFromRelease07(t *testing.T) { testUpgrade(t, release07) }
func TestUpgradeFromRelease08(t *testing.T) { testUpgrade(t, release08) }
func TestUpgradeFromRelease09(t *testing.T) { testUpgrade(t, release09) }

func testUpgrade(t *testing.T, commit string) {
	t.Parallel()
	old, before06 := buildRelease(t, commit), commit == release04 || commit == release05

	t.Run("after a crash of the whole grid", func(t *testing.T) {
		t.Parallel()
		g := foundLegacy(t, old)
		g.Run("admin", "token", "issue", "robot", "nightly", "--save", "robot.yaml")
		g.Write(g.Work, "step.sh", []byte(`echo $1 $TESS_ATTEMPT; until [ $1 = 0 ] || [ -e "$2"/go ]; do sleep 0.05; done`))
		halfway := g.Run("submit", "--slices", "2", "--send", "step.sh", "--", "sh", "step.sh", "{slice}", g.shape.Mounts[0])
		g.Eventually("the second step runs", func() bool { out, _, _ := g.Try("logs", "--stdout", halfway+".0"); return strings.Contains(out, "1 1") })
		for _, name := range slices.Concat(named(g.Grid, "factory"), named(g.Grid, "pilot")) {
			g.Signal(name, syscall.SIGTERM)
			g.Wait(name)
		}
		g.Eventually("the job has saved and let go", func() bool { return status(t, g.Grid, halfway).GetQueued() == 1 })
		// These wait in the queue through the upgrade. Release 0.4 would have pasted the job's number into the second, as code.
		plain, doubtful := g.Run("submit", "--", "sh", "-c", "echo {job}"), g.Run("submit", "--", "sh", "-c", "job=mine; echo ${job}")
		prints := map[string]string{plain: "0", doubtful: "mine"}
		if commit == release06 { // whose tasks may have braces that have since been given a meaning
			const text = "an f-string has {seed}, {seeds}, {seed:d} and {meta.year} in it"
			prints[g.Run("submit", "--", "echo", text)] = text
			prints[g.Run("submit", "--input-task", plain, "--glob", "stdout", "--", "echo", text)] = text
			prints[g.Run("merge", g.Run("submit", "--output", "out", "--", "touch", "out"), "--output", "out", "--", "sh", "-c", `cat {parts} >{output}; echo "$0"`, text)] = text
			labelled := g.Run("submit", "--each", "seed=7", "--", "echo", "{seed}")
			prints[g.Run("submit", "--input-task", labelled, "--glob", "stdout", "--", "echo", "it is {seed} here")] = "it is 7 here"
		}
		next := 1 // it may have run on each pilot before that was stopped
		for job, err := range g.Admin.Jobs(t.Context(), must(strconv.ParseUint(halfway, 10, 64)), "") {
			for _, a := range must(job, err).GetAttempts() {
				if a.GetEndStep() != 1 { // a piece of the first step alone has its own numbers
					next = max(next, int(a.GetId().GetAttempt())+1)
				}
			}
		}
		for _, p := range g.Processes() {
			g.Kill(p.Name)
		}

		// Only the factory brings pilots now, and only the caches have the first file.
		g.shape.Pilots = 0
		if err := os.Remove(filepath.Join(g.Archive, "run/f0000")); err != nil {
			t.Fatal(err)
		}
		g.Write(g.shape.Mounts[0], "go", nil)
		now := gridtest.Open(t, g.Dir, g.shape, gridtest.Build(t))
		g.checkRecords(t, now)
		g.checkHashes(t, now, now.Run("submit", "--dataset", "run", "--", "sh", "-c", hashJob, "sh", "{inputs}"))
		now.Run("wait", halfway)
		if now.Run("logs", "--stdout", halfway+".0") != fmt.Sprint("0 1\n1 ", next) {
			t.Errorf("the job did not resume from its saved step: it printed %q", now.Run("logs", "--stdout", halfway+".0"))
		}

		if before06 { // which did not record whose rules a task has
			now.Eventually("the doubtful task is held", func() bool { return status(t, now, doubtful).GetHeld() == 1 })
			now.Run("release", doubtful)
		}
		for task, want := range prints {
			now.Run("wait", task)
			if got := now.Run("logs", "--stdout", task+".0"); got != want {
				t.Errorf("task %s printed %q, not %q", task, got, want)
			}
		}

		// With the caches emptied, the origin proves a file against what the earlier release hashed.
		wipe(t, now, named(now, "cache")...)
		startNodes(t, now, named(now, "cache")...)
		if got := now.Run("cat", "run", "run/f0001", "--region", "r0"); fmt.Sprintf("%x", sha256.Sum256([]byte(got))) != g.sums[1] {
			t.Error("the origin served other bytes")
		}

		now.Run("status", "--config", filepath.Join(g.Work, "robot.yaml"))
		refuses(t, now, "nightly is a robot", "admin", "token", "issue", "user", "nightly")
	})

	t.Run("its backups are restored", func(t *testing.T) { testOldBackups(t, old, !before06 && commit != release06) })

	if commit == release05 {
		t.Run("chains that wait through it mean what they meant", func(t *testing.T) { testWaitingChains(t, old) })
	}

	if commit != release09 {
		t.Run("its servers, pilots and clients are refused", func(t *testing.T) { testOldPeers(t, old, before06) })
		return
	}

	t.Run("a server at a time, under load, with old clients", func(t *testing.T) {
		t.Parallel()
		g := foundLegacy(t, old)
		// Relays come before pilots. A factory starts those from its own file, so that must not be the one that is replaced.
		program := g.Processes()[0].Argv[0]
		if err := errors.Join(os.Remove(program), os.Symlink(old, program)); err != nil {
			t.Fatal(err)
		}
		for _, name := range named(g.Grid, "factory") {
			g.Signal(name, syscall.SIGTERM)
			g.Wait(name)
			startNodes(t, g.Grid, name)
		}
		if err := localgrid.Install(gridtest.Build(t), program); err != nil {
			t.Fatal(err)
		}
		archiveAfter(t, g.Grid, 1)
		l := &ledger{t: t, g: g.Grid}
		stop, stopReading := l.load(), readColdFiles(t, g.Grid)
		stranger := g.As("stranger")
		for _, p := range g.Processes() {
			g.Signal(p.Name, syscall.SIGTERM)
			if state := g.Wait(p.Name); !state.Success() {
				t.Errorf("%s ended with %v", p.Name, state)
			}
			startNodes(t, g.Grid, p.Name)
			if p.Role == "matchmaker" {
				awaitVoting(g.Grid, p.Name)
			}
			awaitHealthy(g.Grid)
			l.complete()
			refuses(t, stranger, "belongs to", "dataset", "upload", "notes", "notes") // which a new leader follows with a new command
		}
		stop()
		stopReading()
		l.audit(l.tasks...)
		g.checkRecords(t, g.Grid)
		for _, p := range g.Processes() {
			if !g.Running(p.Name) {
				t.Errorf("%s has stopped", p.Name)
			}
		}
	})
}

func testWaitingChains(t *testing.T, program string) {
	t.Parallel()
	g := foundLegacy(t, program)
	source := g.Run("submit", "--output", "f", "--", "sh", "-c", `test -e "$0"/go && echo file >f && echo printed`, g.shape.Mounts[0])
	gather := []string{"submit", "--input-task", source, "--gather", "--glob", "*", "--", "sh", "-c", `cat "$@"; echo $0`}
	chained := g.Run(append(gather, "H_{T}", "{inputs}")...)
	merged := g.Run("merge", source, "--output", "f", "--", "sh", "-c", "cat {parts} >{output}; echo H_{T}")
	refuses(t, g.Grid, "failed", "wait", source)
	for _, p := range g.Processes() {
		g.Kill(p.Name)
	}

	now := gridtest.Open(t, g.Dir, g.shape, gridtest.Build(t))
	awaitHealthy(now)
	later := now.Run(append(gather, "later", "{inputs}")...)
	now.Write(g.shape.Mounts[0], "go", nil)
	now.Run("retry", source)
	for task, want := range map[string]string{chained: "file\nprinted\nH_{T}", merged: "H_{T}", later: "file\nlater"} {
		now.Run("wait", task)
		if got := now.Run("logs", "--stdout", task+".0"); got != want {
			t.Errorf("task %s printed %q, not %q", task, got, want)
		}
	}
}

func testOldPeers(t *testing.T, old string, before06 bool) {
	t.Parallel()
	const cause = "of a release before 0.9.0"
	g, program := foundLegacy(t, old), gridtest.Build(t)
	refuses(t, g.Using(program), "the grid is "+cause, "submit", "--", "true")
	if before06 {
		refuses(t, g.Using(program), "the grid is "+cause, "grid", "--check")
	}
	for _, p := range g.Processes() {
		g.Kill(p.Name)
	}

	now := gridtest.Open(t, g.Dir, g.shape, program)
	now.Run("submit", "--wait", "--", "true")
	if before06 { // later commands say nothing that this release would misread
		refuses(t, now.Using(old), "this tess is "+cause, "submit", "--", "true")
	}
	runOld := func(role, want string) {
		p := now.Process(named(now, role)[0])
		now.Kill(p.Name)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		args := slices.DeleteFunc(slices.Clone(p.Argv[1:]), func(arg string) bool { return arg == "--allow-unguarded" }) // which it lacks
		out, err := exec.CommandContext(ctx, old, args...).CombinedOutput()
		if ctx.Err() != nil || !strings.Contains(string(out), want) {
			t.Errorf("an old %s ended with %v, and said:\n%s", role, err, out)
		}
		startNodes(t, now, p.Name)
	}
	// An old origin drops the error with which it is put out, and only exits.
	for role, want := range map[string]string{"cache": cause, "relay": cause, "origin": "", "matchmaker": "upgrade tess"} {
		runOld(role, want)
	}
	awaitHealthy(now)
	g.checkRecords(t, now)
	if before06 {
		runOld("pilot", cause)
	} else { // it enters as one of 0.9 does, and is sent away at its first request
		runOld("pilot", "leaving")
		if problems, _, _ := now.Try("grid", "--check"); !strings.Contains(problems, cause) {
			t.Errorf("the check does not name the old pilot: %s", problems)
		}
	}
}
