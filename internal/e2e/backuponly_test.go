package e2e

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/node"
)

// The grid's first task with seeds is still waiting at the backup, so it starts in both histories.
func TestNoSeedIsGivenAgainAfterGoingBackToABackup(t *testing.T) {
	t.Parallel()
	g, gate := gated(t)
	source := startWaiting(t, g, gate, "source")
	first := g.Run("submit", "--input-task", source, "--glob", "stdout", "--", "echo", "{input}", "{seed}")
	g.Run("admin", "backup", "b")
	g.Write(gate, "source", nil)
	var given []string
	produce := func() {
		g.Run("wait", first)
		task := g.Run("submit", "--slices", "3", "--wait", "--", "sh", "-c", ": {slice}; echo {seed}")
		for seed := range strings.FieldsSeq(g.Run("logs", "--stdout", task+".0")) {
			if slices.Contains(given, seed) {
				t.Errorf("task %s has the seed %s of an earlier one", task, seed)
			}
			given = append(given, seed)
		}
	}
	produce()
	restoreFrom(t, g, "b", "--backup-only")
	produce()
	wipe(t, g, named(g, "matchmaker")...)
	for _, name := range named(g, "store") {
		g.Kill(name)
	}
	g.Run(restoreInto(g, "b", "--backup-only", "--without", strings.Join(named(g, "store"), ","))...)
	startNodes(t, g, slices.Concat(named(g, "matchmaker"), named(g, "store"))...)
	if produce(); len(given) != 9 {
		t.Errorf("the seeds are %v", given)
	}
}

func TestGoingBackToABackupKeepsTheLaterVersionsUnusedAndTheLaterBans(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 3, 3)
	startAll(t, g)
	awaitHealthy(g)
	g.Run("admin", "backup", "b")
	upload := func(i int) int {
		g.Write(g.Work, "f", fmt.Append(nil, i))
		return must(strconv.Atoi(strings.TrimPrefix(g.Run("dataset", "upload", "d", "f"), "d@")))
	}
	restoreFrom(t, g, "b", "--backup-only")
	var used int
	for i := range 10 { // the clock moves the versions by one a second, which a script would outrun
		used = upload(i)
	}
	g.Run("admin", "ban", "bob")
	members := named(g, "matchmaker")
	wipe(t, g, members...)
	g.Run(restoreInto(g, "b", "--backup-only")...)
	if banned := node.SavedDirectory(g.Process(members[0]).Dir).GetBanned(); !slices.Contains(banned, "bob") {
		t.Errorf("before any server has reported, the banned are %v", banned)
	}
	startNodes(t, g, members...)
	if next := upload(-1); next <= used {
		t.Errorf("version %d follows %d", next, used)
	}
}

func TestABackupThatIsAheadOfTheStoresEndsNoJob(t *testing.T) {
	t.Parallel()
	g, gate := gated(t)
	task := startWaiting(t, g, gate, "go")
	for _, name := range named(g, "store") {
		g.Kill(name)
	}
	g.Run("admin", "ban", "bob")
	g.Run("admin", "backup", "b")
	wipe(t, g, named(g, "matchmaker")...)
	startNodes(t, g, named(g, "store")...)
	restoreFrom(t, g, "b")
	g.Write(gate, "go", nil)
	g.Run("wait", task)
	if got := g.Run("logs", "--stdout", task+".0"); got != "begun\n1" {
		t.Errorf("the job that ran through the restore printed %q", got)
	}
}
