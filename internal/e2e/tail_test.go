package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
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
	"example.org/tess/internal/data/tail"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/syntax/units"
)

// gated starts a grid whose jobs can wait for a file.
func gated(t *testing.T) (g *gridtest.Grid, gate string) {
	gate = t.TempDir()
	if err := os.Chmod(gate, 0o755); err != nil {
		t.Fatal(err)
	}
	shape := gridtest.Small()
	shape.Mounts, shape.Lease = []string{gate}, units.Duration(3*time.Second)
	return gridtest.Start(t, shape), gate
}

// startWaiting returns a running task whose job prints its attempt once the gate has a file of that name.
func startWaiting(t *testing.T, g *gridtest.Grid, gate, name string) string {
	task := g.Run("submit", "--", "sh", "-c", `echo begun; until [ -e "$0" ]; do sleep 0.05; done; echo $TESS_ATTEMPT; date +%N >&2`, filepath.Join(gate, name))
	g.Eventually("the job runs", func() bool { out, _, _ := g.Try("logs", "--stdout", task+".0"); return strings.Contains(out, "begun") })
	return task
}

func restoreInto(g *gridtest.Grid, backup string, flags ...string) []string {
	first := g.Process(named(g, "matchmaker")[0])
	return append([]string{"admin", "restore", backup, "--dir", first.Dir, "--name", first.Name, "--address", first.Address}, flags...)
}

// submitOnce does not wait for the grid to be available.
func submitOnce(t *testing.T, g *gridtest.Grid, name string) error {
	_, err := g.Admin.WithPatience(0).Tasks.Submit(t.Context(), &api.SubmitRequest{Key: name, Spec: &api.TaskSpec{Name: name, Count: 1, Program: &api.Program{Command: []string{"true"}}}})
	return err
}

// awaitRefusal submits until the grid gives a reason not to, and fails if it ever accepts.
func awaitRefusal(t *testing.T, g *gridtest.Grid, reason string) {
	t.Helper()
	g.Eventually("the grid says that "+reason, func() bool {
		err := submitOnce(t, g, "refused")
		if err == nil {
			t.Fatal("a submission was acknowledged")
		}
		return strings.Contains(err.Error(), reason)
	})
}

func image(t *testing.T, g *gridtest.Grid, names ...string) (putBack func()) {
	images := t.TempDir()
	for _, name := range names {
		g.Kill(name)
	}
	for _, name := range names {
		if err := os.CopyFS(filepath.Join(images, name), os.DirFS(g.Process(name).Dir)); err != nil {
			t.Fatal(err)
		}
	}
	return func() {
		wipe(t, g, names...)
		for _, name := range names {
			if err := os.CopyFS(g.Process(name).Dir, os.DirFS(filepath.Join(images, name))); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func startAll(t *testing.T, g *gridtest.Grid) {
	t.Helper()
	if err := g.StartAll(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func checkPrecious(t *testing.T, g *gridtest.Grid, task string) {
	t.Helper()
	if s := status(t, g, task); s.GetName() != "precious" {
		t.Errorf("task %s is now %v", task, s)
	}
}

func TestARestoreForgetsNothing(t *testing.T) {
	t.Parallel()
	g, gate := gated(t)
	bob := g.As("bob")
	commits, runsOn := startWaiting(t, g, gate, "first"), startWaiting(t, g, gate, "second")
	g.Run("admin", "backup", "early")
	g.Write(gate, "first", nil)
	g.Run("wait", commits)
	output := g.Run("logs", "--stderr", commits+".0")
	g.Run("admin", "ban", "bob")
	g.Run("admin", "backup", "late")
	removed := g.Run("submit", "--wait", "--", "true")
	g.Run("rm", removed)

	task := must(strconv.Atoi(removed))
	for i, backup := range []string{"", "late", "early", "late"} {
		if backup != "" {
			restoreFrom(t, g, backup)
		}
		// Numbers go on as if nothing had happened, so no clock has a part in them.
		g.Write(g.Work, "f", fmt.Append(nil, i))
		if version := g.Run("dataset", "upload", "d", "f"); version != fmt.Sprint("d@", i+1) {
			t.Errorf("version %d is %s", i+1, version)
		}
		if task++; g.Run("submit", "--wait", "--dataset", "d", "--", "cat", "{input}") != strconv.Itoa(task) {
			t.Fatalf("the next task is not %d", task)
		}
		for earlier := range i + 1 {
			if got := g.Run("logs", "--stdout", fmt.Sprint(task-i+earlier, ".0")); got != strconv.Itoa(earlier) {
				t.Errorf("the task over version %d printed %q", earlier+1, got)
			}
		}
		if again := g.Run("logs", "--stderr", commits+".0"); again != output {
			t.Errorf("a job committed %s, and then %s", output, again)
		}
		refuses(t, bob, "banned", "status")
		refuses(t, g, "", "status", removed)
	}
	g.Write(gate, "second", nil)
	g.Run("wait", runsOn)
	if got := g.Run("logs", "--stdout", runsOn+".0"); got != "begun\n1" {
		t.Errorf("the job that ran through the restores printed %q", got)
	}
}

// Users go on with their stories, and check every answer, while all the matchmakers' disks are lost again and again.
// At the same moment one store's disk is put back, or loses its copy of the log.
func TestPromisesHoldForUsersWhileAllMatchmakersAreLost(t *testing.T) {
	tr := trial{grid: gridtest.Start(t, trialShape()), stories: everydayStories()}
	tr.grid.Run("admin", "backup", "0")
	tr.run(t, func(n *nemesis, goOn func() bool) {
		frail, members := n.frail["store"], named(n.Grid, "matchmaker")
		for round := 1; round <= 3 || goOn(); round++ {
			n.awaitCheck()
			putBack := image(t, n.Grid, frail)
			startNodes(t, n.Grid, frail)
			n.Run("admin", "backup", strconv.Itoa(round))
			time.Sleep(n.lease + n.while(1))
			n.fail(n.pick("kill", "pause"), n.while(0.5), n.pick(append(named(n.Grid, "store"), members...)...))
			time.Sleep(n.while(0.5))
			n.record.note("lose every matchmaker, in round %d", round)
			for _, name := range members {
				n.Signal(name, syscall.SIGKILL)
			}
			wipe(t, n.Grid, members...)
			switch round % 3 {
			case 1:
				putBack()
				startNodes(t, n.Grid, frail)
			case 2:
				n.Kill(frail)
				n.check(os.RemoveAll(filepath.Join(n.Process(frail).Dir, tail.Folder)))
				startNodes(t, n.Grid, frail)
			}
			n.Run(restoreInto(n.Grid, strconv.Itoa(n.rand.IntN(round+1)))...)
			startNodes(t, n.Grid, members...)
		}
	})
}

func TestARestoreUnderLoadDoesWithoutAStoreThatIsLostToo(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	g.Run("admin", "backup", "b")
	l := &ledger{t: t, g: g}
	stop := l.load()
	committed := map[uint64][]*api.Job{}
	for _, store := range named(g, "store") {
		awaitHealthy(g)
		task, _ := l.complete()
		committed[task] = must(g.Admin.Tasks.Jobs(t.Context(), &api.JobsRequest{Task: task})).GetJobs()
		lost := append(named(g, "matchmaker"), store)
		wipe(t, g, lost...)
		g.Run(restoreInto(g, "b", "--without", store)...)
		startNodes(t, g, lost...)
	}
	stop()
	l.audit(l.tasks...)
	if listed := strings.Count(g.Run("status", "--all-users", "--json"), "\n") + 1; listed != len(l.tasks) {
		t.Errorf("the grid has %d tasks, and users were told of %d", listed, len(l.tasks))
	}
	for task, jobs := range committed {
		for i, job := range must(g.Admin.Tasks.Jobs(t.Context(), &api.JobsRequest{Task: task})).GetJobs() {
			if before, now := committedAttempt(jobs[i]).GetStored().GetObject(), committedAttempt(job).GetStored().GetObject(); before != now {
				t.Errorf("a job committed %s, and then %s", before, now)
			}
		}
	}
}

func TestAGridWithTooFewStoresUpConfirmsNothingAndSaysWhy(t *testing.T) {
	t.Parallel()
	g, gate := gated(t)
	g.Run("admin", "backup", "b")
	running, stores := startWaiting(t, g, gate, "open"), named(g, "store")
	g.Kill(stores[0])
	last := g.Run("submit", "--require", "nowhere", "--", "true")
	g.Signal(stores[1], syscall.SIGSTOP)
	awaitRefusal(t, g, "until two stores have a copy") // or the third one's disk might be the only one to have it, and be put back

	wipe(t, g, stores...)
	if submitOnce(t, g, "without-effect") == nil {
		t.Error("a submission was acknowledged")
	}
	leader := must(g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))).GetLeader()
	g.Kill(leader)
	g.Eventually("the next leader says why it waits", func() bool {
		stdout, stderr, code := g.Try("grid", "--check")
		return code == 1 && strings.Contains(stdout+stderr, "confirm nothing")
	})
	g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_STORE, Name: "another"})
	time.Sleep(2 * 3 * time.Second) // two leases, which the job must outlive

	startNodes(t, g, append(stores, leader)...)
	g.Write(gate, "open", nil)
	g.Run("wait", running)
	if got := g.Run("logs", "--stdout", running+".0"); got != "begun\n1" {
		t.Errorf("the job that ran through the outage printed %q", got)
	}
	if list := g.Run("status"); strings.Contains(list, "without-effect") {
		t.Errorf("a refused submission took effect:\n%s", list)
	}
	restoreFrom(t, g, "b") // the empty stores have been given all of it
	g.Run("status", last)
}

func TestWithOneStoreUpUsersReadWhatWasToldAndNoMore(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	for _, name := range named(g, "matchmaker")[1:] { // since a new leader would not know what was told
		g.Run("admin", "node", "drain", name)
		g.Eventually(name+" is removed", func() bool { _, _, code := g.Try("admin", "node", "remove", name); return code == 0 })
	}
	stores := named(g, "store")
	g.Kill(stores[0])
	done := g.Run("submit", "--wait", "--", "echo", "kept")
	waiting := g.Run("submit", "--require", "nowhere", "--", "true")
	g.Kill(stores[1])
	if submitOnce(t, g, "unconfirmed") == nil {
		t.Fatal("a submission was acknowledged")
	}
	g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_STORE, Name: "another"})

	g.Run("wait", done)
	g.Run("get", done, "out")
	g.Run("jobs", waiting)
	if got := g.Run("logs", "--stdout", done+".0"); got != "kept" {
		t.Errorf("its log is %q", got)
	}
	if list := must(g.Admin.Tasks.ListTasks(t.Context(), new(api.ListTasksRequest))); len(list.GetTasks()) != 2 {
		t.Errorf("two tasks were confirmed, and the list is %v", list)
	}

	startNodes(t, g, stores[1])
	g.Run("cancel", waiting)
	if state := status(t, g, waiting).GetState(); state != "cancelled" {
		t.Errorf("after the outage, a cancelled task is %s", state)
	}
}

// The first matchmaker's disk is from before any other server joined, and so is the user's token.
func TestAnEarlyDiskThatHearsNobodyConfirmsNothing(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 3, 3)
	first := named(g, "matchmaker")[0]
	putBack := image(t, g, first)
	startAll(t, g)
	awaitHealthy(g)
	before := g.Run("submit", "--name", "precious", "--", "true")
	var others []string
	for _, p := range g.Processes() {
		if g.Kill(p.Name); p.Name != first {
			others = append(others, p.Name)
		}
	}
	putBack()
	startNodes(t, g, first)
	awaitRefusal(t, g, "fewer than two stores have joined")
	startNodes(t, g, others...)
	awaitHealthy(g)
	checkPrecious(t, g, before)
}

// Nothing but the stores' copies of the log is left to tell a sole matchmaker that its disk is old.
func TestASoleMatchmakerOnAnOldDiskConfirmsNothingAndLosesNothing(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 1, 3)
	startAll(t, g)
	sole, stores := named(g, "matchmaker")[0], named(g, "store")
	putBack := image(t, g, sole)
	startNodes(t, g, sole)
	last := g.Run("submit", "--name", "precious", "--", "true")
	for _, p := range g.Processes() {
		g.Kill(p.Name)
	}
	for _, name := range stores {
		if err := os.RemoveAll(filepath.Join(g.Process(name).Dir, "history")); err != nil {
			t.Fatal(err)
		}
	}
	putBack()
	for range 3 { // so that its terms are past the real history's
		g.Kill(sole)
		startNodes(t, g, sole)
		awaitRefusal(t, g, "confirm nothing")
	}
	startNodes(t, g, stores...)
	awaitRefusal(t, g, "its disk is older")
	g.Kill(sole)
	g.Run("admin", "backup", "b", "--dir", g.Process(sole).Dir)
	wipe(t, g, sole)
	g.Run(restoreInto(g, "b")...)
	startNodes(t, g, sole)
	checkPrecious(t, g, last)
}

func TestARestoreWaitsForEveryStoreAndFindsThoseThatItsBackupLacks(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 3, 3)
	members, stores := named(g, "matchmaker"), named(g, "store")
	g.Run("admin", "backup", "first-day", "--dir", g.Process(members[0]).Dir)
	startAll(t, g)
	// The backup has none of the keys that are in use.
	backUpAndRetire(g)
	g.Admin = g.Admin.As(must(client.LoadConfig(localgrid.ConfigPath(g.Dir))).Token)
	task := g.Run("submit", "--name", "precious", "--", "true")
	wipe(t, g, members...)
	g.Kill(stores[0])

	known := []string{"--store", g.Process(stores[1]).Address, "--timeout", "0s"}
	refuses(t, g, "--store", restoreInto(g, "first-day")...)
	refuses(t, g, stores[0]+" at "+g.Process(stores[0]).Address, restoreInto(g, "first-day", known...)...)
	startNodes(t, g, stores[0])
	if _, stderr, code := g.Try(restoreInto(g, "first-day", known[:2]...)...); code != 0 || !strings.Contains(stderr, "nothing that anybody was told is lost") {
		t.Fatalf("exit code %d: %s", code, stderr)
	}
	startNodes(t, g, members[0])
	checkPrecious(t, g, task)
}

func TestOfTwoGroupsOnlyTheOneWithTheWholeHistoryServes(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	members := named(g, "matchmaker")
	first := g.Process(members[0])
	g.Run("admin", "backup", "b")
	g.Run("admin", "restore", "b", "--dir", "drill", "--name", first.Name, "--address", first.Address)
	later := g.Run("submit", "--wait", "--", "true")
	var witnesses []string // which would stop the old group by themselves
	for _, p := range g.Processes() {
		if p.Role != "matchmaker" && p.Role != "store" {
			g.Kill(p.Name)
			witnesses = append(witnesses, p.Name)
		}
	}
	putBack := image(t, g, members...)
	wipe(t, g, members...)
	if err := os.Rename(filepath.Join(g.Work, "drill"), first.Dir); err != nil {
		t.Fatal(err)
	}
	startNodes(t, g, first.Name)
	awaitRefusal(t, g, "the grid has gone on since this restore")

	wipe(t, g, first.Name)
	g.Run(restoreInto(g, "b")...)
	startNodes(t, g, first.Name)
	newest := g.Run("submit", "--name", "newest", "--", "true")

	for _, name := range named(g, "store") { // and so would the stores, by this file
		g.Kill(name)
		if err := os.RemoveAll(filepath.Join(g.Process(name).Dir, "history")); err != nil {
			t.Fatal(err)
		}
	}
	putBack()
	startNodes(t, g, slices.Concat(members, named(g, "store"))...)
	awaitRefusal(t, g, "these matchmakers have been replaced")

	wipe(t, g, members...)
	g.Run(restoreInto(g, "b")...)
	startNodes(t, g, slices.Concat(members, witnesses)...)
	g.Run("wait", later)
	g.Run("wait", newest)
}

func TestTheStoresKeepABoundedTailThatTheyCannotRead(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	g.Run("admin", "backup", "b")
	const logged, each = 32 << 20, 64 << 10
	secret := rand.Text()
	spec := &api.TaskSpec{Count: 1, Needs: &api.Needs{Tags: []string{"nowhere"}}, Program: &api.Program{Command: []string{"echo", strings.Repeat(secret, each/len(secret))}}}
	var last string
	for i := range logged / each {
		if last != "" {
			task := must(strconv.ParseUint(last, 10, 64))
			for _, action := range []string{"cancel", "rm"} {
				must(g.Admin.Tasks.Control(t.Context(), &api.ControlRequest{Task: task, Action: action}))
			}
		}
		last = fmt.Sprint(must(g.Admin.Tasks.Submit(t.Context(), &api.SubmitRequest{Key: strconv.Itoa(i), Spec: spec})).GetTask())
	}
	for _, name := range named(g, "store") {
		g.Eventually(name+" keeps far less than was logged", func() bool {
			dir, size := os.DirFS(filepath.Join(g.Process(name).Dir, tail.Folder)), 0
			for _, file := range must(fs.Glob(dir, "*")) {
				content, _ := fs.ReadFile(dir, file) // it may just have been deleted
				if size += len(content); bytes.Contains(content, []byte(secret)) {
					t.Fatalf("%s of %s has a user's command", file, name)
				}
			}
			return size > 0 && size < logged/4
		})
	}
	restoreFrom(t, g, "b")
	g.Run("status", last)
}

// With more stores than keep the log, others take the place of those that go. Those that are left in the end have all of it.
func TestTheLogMovesToStoresThatStay(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 3, 5)
	startAll(t, g)
	g.Run("admin", "backup", "b")
	stores := named(g, "store")
	var tasks []string
	for i, name := range stores[:3] {
		if i%2 == 0 {
			g.Signal(name, syscall.SIGSTOP)
		} else {
			g.Kill(name)
		}
		tasks = append(tasks, g.Run("submit", "--name", "precious", "--", "true"))
	}
	wipe(t, g, append(named(g, "matchmaker"), stores[:3]...)...)
	g.Run(restoreInto(g, "b", "--without", strings.Join(stores[:3], ","))...)
	startNodes(t, g, append(named(g, "matchmaker"), stores[:3]...)...)
	for _, task := range tasks {
		checkPrecious(t, g, task)
	}
}

// A backup of any release will do, once the grid has been upgraded. If that release kept no log on the stores, the backup is all there is.
func testOldBackups(t *testing.T, old string, keptLog bool) {
	t.Parallel()
	g := foundLegacy(t, old)
	g.Run("admin", "backup", "old")
	forgotten, backup := g.Run("submit", "--", "true"), filepath.Join(g.Work, "old")
	for _, p := range g.Processes() {
		g.Kill(p.Name)
	}
	if err := localgrid.Install(gridtest.Build(t), g.Processes()[0].Argv[0]); err != nil {
		t.Fatal(err)
	}
	now := g.Using(gridtest.Build(t))
	wipe(t, now, named(now, "matchmaker")...)
	for _, p := range g.Processes() {
		if p.Role != "matchmaker" {
			startNodes(t, now, p.Name)
		}
	}
	restoreFrom(t, now, backup)
	if keptLog {
		now.Run("wait", forgotten)
	} else {
		refuses(t, now, "no task", "status", forgotten)
	}
	kept := now.Run("submit", "--name", "precious", "--wait", "--", "true")
	if must(strconv.Atoi(kept)) <= must(strconv.Atoi(forgotten)) {
		t.Errorf("task %s came after task %s", kept, forgotten)
	}
	restoreFrom(t, now, backup)
	checkPrecious(t, now, kept)
	g.checkRecords(t, now)
}
