package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	keys "example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica/disk"
	"example.org/tess/internal/localgrid/gridtest"
)

func archiveAfter(t testing.TB, g *gridtest.Grid, seconds float64) {
	layout := must(g.Admin.Admin.GetDirectory(t.Context(), &api.GetDirectoryRequest{})).GetLayout()
	layout.Settings.ArchiveAfterS = seconds
	must(g.Admin.Admin.Apply(t.Context(), &api.ApplyRequest{Layout: layout}))
}

// awaitArchive returns once a backup, which is left as "archived", has the tasks but no record of their jobs.
func awaitArchive(t *testing.T, g *gridtest.Grid, tasks ...string) {
	archiveAfter(t, g, 1)
	g.Eventually("the jobs' records have left the state", func() bool { return areArchived(g, tasks...) })
}

func areArchived(g *gridtest.Grid, tasks ...string) bool {
	g.Run("admin", "backup", "archived")
	backup := must(os.Open(filepath.Join(g.Work, "archived")))
	defer backup.Close()
	left := map[string]bool{}
	for _, task := range tasks {
		left[string(keys.Key("qt").U64(must(strconv.ParseUint(task, 10, 64))))+"p"] = true
	}
	must(disk.Scan(backup, func(key, value []byte) error {
		if p := new(queue.Progress); left[string(key)] && proto.Unmarshal(value, p) == nil && p.GetArchived() > 0 {
			delete(left, string(key))
		}
		return nil
	}))
	return len(left) == 0
}

func TestATaskWhoseRecordsHaveMovedToTheStoresServesAsBefore(t *testing.T) {
	t.Parallel()
	d := startDepot(t, 0)
	g := d.Grid
	addNamed(g, "run", "a", "b", "c", "d")
	const options = "--reuse --dataset run --files-per-job 2"
	first := fetchMarked(t, g, submitMarked(g, options))
	g.Write(g.Work, "try.sh", []byte(`echo "$1"; [ "$1" = sound ]`))
	broken := g.Run("submit", "--each", "kind=sound,broken", "--send", "try.sh", "--", "sh", "try.sh", "{kind}")
	doomed := g.Run("submit", "--", "echo", "doomed")
	g.Run("wait", doomed)
	refuses(t, g, "failed", "wait", broken)
	answers := func() (all []string) {
		for _, args := range [][]string{{"jobs", first.task, "--json"}, {"jobs", broken, "--json"}, {"show", first.task + ".1"}, {"logs", broken + ".1"}, {"why", broken}} {
			all = append(all, g.Run(args...))
		}
		return append(all, fetchMarked(t, g, first.task).marks...)
	}
	before := answers()
	same := func(when string) {
		if now := answers(); !slices.Equal(now, before) {
			t.Fatalf("%s, the answers are %q, and were %q", when, now, before)
		}
	}
	awaitArchive(t, g, first.task, broken, doomed)
	same("once archived")

	g.Run("rm", doomed)
	members := named(g, "matchmaker")
	restore := func(flags ...string) {
		wipe(t, g, members...)
		p := g.Process(members[0])
		g.Run(append([]string{"admin", "restore", "archived", "--dir", p.Dir, "--name", p.Name, "--address", p.Address}, flags...)...)
		startNodes(t, g, members...)
	}
	wipe(t, g, "store-0")
	startNodes(t, g, "store-0")
	d.comesToPass()
	restore()
	same("after the loss of all matchmakers and of a store")
	d.comesToPass()

	restore("--backup-only")
	same("after going back to the backup")
	d.comesToPass()
	refuses(t, g, "removed before a restore", "jobs", doomed)
	d.says(0, doomed, "status")
	g.Run("rm", doomed)

	addNamed(g, "run", "e")
	if again := fetchMarked(t, g, submitMarked(g, options)); again.ranSince(first) != 1 {
		t.Errorf("%d of 5 steps ran, though only one is new", again.ranSince(first))
	}
	merged := g.Run("merge", first.task, "--output", "out", "--", "sh", "-c", `cat {parts} | tee {output}`)
	g.Run("wait", merged)
	if got := strings.Fields(g.Run("logs", "--stdout", merged+".0")); len(got) != 8 || got[7] != strings.TrimSpace(first.marks[3]) {
		t.Errorf("the merge has %q", got)
	}
	g.Run("export", first.task, "disk:/user/admin/old")
	d.likeGet(first.task, "user/admin/old")

	g.Write(g.Work, "try.sh", []byte(`echo "$1" mended`))
	g.Run("retry", broken, "--send", "try.sh")
	g.Run("wait", broken)
	g.Run("rm", broken+".0")
	refuses(t, g, "removed", "logs", broken+".0")
	if log := g.Run("logs", "--stdout", broken+".1"); log != "broken mended" {
		t.Errorf("the retry printed %q", log)
	}
	d.comesToPass()

	// With every copy lost, and no leader that remembers them, the check names the task, which can still be removed.
	stores := named(g, "store")
	wipe(t, g, stores...)
	startNodes(t, g, stores...)
	for _, name := range members {
		g.Kill(name)
		startNodes(t, g, name)
		awaitVoting(g, name)
	}
	d.comesToSay("no store has the records of some jobs of these tasks", "grid", "--check")
	refuses(t, g, "or lost", "jobs", first.task)
	g.Run("rm", first.task)
}

func TestTasksThatWereRemovedBeforeARestoreKeepNoOtherInTheState(t *testing.T) {
	t.Parallel()
	d := startDepot(t, 0)
	g := d.Grid
	var tasks []string
	for range 6 {
		tasks = append(tasks, g.Run("submit", "--", "echo", "x"))
		g.Run("wait", tasks[len(tasks)-1])
	}
	g.Run("admin", "backup", "whole")
	g.Run(append([]string{"rm"}, tasks[:5]...)...)
	d.comesToPass()
	members := named(g, "matchmaker")
	wipe(t, g, members...)
	p := g.Process(members[0])
	g.Run("admin", "restore", "whole", "--backup-only", "--dir", p.Dir, "--name", p.Name, "--address", p.Address)
	startNodes(t, g, members...)
	d.comesToPass()
	awaitArchive(t, g, tasks[5])
}
