package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/localgrid/gridtest"
)

// A ledger submits tasks, and remembers those that were acknowledged.
type ledger struct {
	t *testing.T
	g *gridtest.Grid

	mu    sync.Mutex
	tasks []uint64
}

const jobsPerTask = 6

// submit adds a task whose every output names the attempt that made it.
func (l *ledger) submit() (task uint64, ok bool) {
	stdout, stderr, code := l.g.Try("submit", "--count", strconv.Itoa(jobsPerTask), "--output", "out", "--",
		"sh", "-c", `sleep 0.05; echo "$TESS_TASK $TESS_JOB $TESS_ATTEMPT" > out`)
	task, err := strconv.ParseUint(strings.TrimSpace(stdout), 10, 64)
	if code != 0 || err != nil {
		l.t.Errorf("submit: exit code %d: %s", code, stderr)
		return 0, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.Contains(l.tasks, task) {
		l.t.Errorf("task id %d was given twice", task)
	}
	l.tasks = append(l.tasks, task)
	return task, true
}

func (l *ledger) complete() (task uint64, ok bool) {
	if task, ok = l.submit(); ok {
		if _, stderr, code := l.g.Try("wait", fmt.Sprint(task)); code != 0 {
			l.t.Errorf("wait %d: exit code %d: %s", task, code, stderr)
			return task, false
		}
	}
	return task, ok
}

// load keeps three tasks under way until the returned function is called.
func (l *ledger) load() (stop func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var users sync.WaitGroup
	for range 3 {
		users.Go(func() {
			for ok := true; ok && ctx.Err() == nil; {
				_, ok = l.complete()
			}
		})
	}
	stop = func() { cancel(); users.Wait() }
	l.t.Cleanup(stop)
	return stop
}

// audit demands that each job has committed exactly once, without using a try, and that its output is that attempt's.
func (l *ledger) audit(tasks ...uint64) {
	l.t.Helper()
	for _, task := range tasks {
		dir := l.t.TempDir()
		l.g.Run("wait", fmt.Sprint(task))
		l.g.Run("get", fmt.Sprint(task), dir)
		jobs := must(l.g.Admin.Tasks.Jobs(l.t.Context(), &api.JobsRequest{Task: task})).Jobs
		if len(jobs) != jobsPerTask {
			l.t.Errorf("task %d has %d jobs", task, len(jobs))
		}
		for _, job := range jobs {
			want := ""
			for _, a := range job.Attempts {
				if a.Outcome == api.Outcome_OUTCOME_SUCCEEDED {
					want += fmt.Sprintln(task, job.Job, a.Id.Attempt)
				}
				if a.Outcome == api.Outcome_OUTCOME_FAILED {
					l.t.Errorf("job %d.%d used a try: %s", task, job.Job, a.Reason)
				}
			}
			if got := string(must(os.ReadFile(filepath.Join(dir, fmt.Sprint(job.Job), "out")))); got != want {
				l.t.Errorf("job %d.%d has the output %q, and its record says %q", task, job.Job, got, want)
			}
		}
	}
}

func startNodes(t *testing.T, g *gridtest.Grid, names ...string) {
	t.Helper()
	for _, name := range names {
		if err := g.Start(name); err != nil {
			t.Fatal(err)
		}
	}
}

func wipe(t *testing.T, g *gridtest.Grid, names ...string) {
	t.Helper()
	for _, name := range names {
		g.Kill(name)
		if err := os.RemoveAll(g.Process(name).Dir); err != nil {
			t.Fatal(err)
		}
	}
}

func awaitHealthy(g *gridtest.Grid) {
	g.Eventually("tess grid --check passes", func() bool { _, _, code := g.Try("grid", "--check"); return code == 0 })
}

// standings lists what `tess admin quorum` says of each matchmaker, by name.
func standings(g *gridtest.Grid) map[string]struct{ Name, State, Detail string } {
	members := map[string]struct{ Name, State, Detail string }{}
	stdout, _, _ := g.Try("admin", "quorum", "--json")
	for line := range strings.Lines(stdout) {
		var m struct{ Name, State, Detail string }
		if json.Unmarshal([]byte(line), &m) == nil {
			members[m.Name] = m
		}
	}
	return members
}

func awaitVoting(g *gridtest.Grid, name string) {
	g.Eventually(name+" votes", func() bool {
		m := standings(g)[name]
		return m.State == "leader" || m.State == "follower" && m.Detail == ""
	})
}

func TestRollingRestartOfEveryNodeUnderLoad(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Caches, shape.Pilots = 2, 2
	g := gridtest.Start(t, shape)
	l := &ledger{t: t, g: g}
	stop := l.load()
	for _, p := range g.Processes() {
		g.Signal(p.Name, syscall.SIGTERM)
		if state := g.Wait(p.Name); !state.Success() {
			t.Errorf("%s ended with %v", p.Name, state)
		}
		startNodes(t, g, p.Name)
		if p.Role == "matchmaker" {
			awaitVoting(g, p.Name)
		}
		awaitHealthy(g)
		l.complete()
	}
	stop()
	l.audit(l.tasks...)
}

func TestEveryMatchmakerIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	l := &ledger{t: t, g: g}
	stop := l.load()
	for _, name := range named(g, "matchmaker") {
		wipe(t, g, name)
		l.complete()
		startNodes(t, g, name)
		awaitVoting(g, name)
		awaitHealthy(g)
	}
	stop()
	l.audit(l.tasks...)
}

func TestMatchmakersComeBackFromAFullStop(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	l, members := &ledger{t: t, g: g}, named(g, "matchmaker")
	killAll := func() {
		l.submit()
		for _, name := range members {
			g.Kill(name)
		}
	}

	// One disk is empty. Its member needs credentials before there is a leader.
	killAll()
	wipe(t, g, members[0])
	startNodes(t, g, members...)
	awaitVoting(g, members[0])
	awaitHealthy(g)

	// One disk is old.
	image := t.TempDir()
	killAll()
	if err := os.CopyFS(image, os.DirFS(g.Process(members[1]).Dir)); err != nil {
		t.Fatal(err)
	}
	startNodes(t, g, members...)
	l.complete()
	killAll()
	wipe(t, g, members[1])
	if err := os.Rename(image, g.Process(members[1]).Dir); err != nil {
		t.Fatal(err)
	}
	startNodes(t, g, members...)
	awaitVoting(g, members[1])
	awaitHealthy(g)

	// One never comes back, and the stores cannot answer for it.
	killAll()
	for _, name := range named(g, "store") {
		g.Kill(name)
	}
	startNodes(t, g, members[:2]...)
	g.Eventually("both wait for the third", func() bool {
		s := standings(g)
		return strings.HasSuffix(s[members[0]].Detail, "from "+members[2]) && strings.HasSuffix(s[members[1]].Detail, "from "+members[2])
	})
	_, err := g.Admin.WithPatience(0).Overview.Grid(t.Context(), new(api.GridRequest))
	if !strings.Contains(fmt.Sprint(err), "`tess admin quorum lost "+members[2]+"`") {
		t.Errorf("a client is not told what helps: %v", err)
	}
	if _, stderr, code := g.Try("admin", "quorum", "lost", members[1]); code != 1 || !strings.Contains(stderr, "is answering") {
		t.Errorf("declaring a running member lost: exit code %d: %s", code, stderr)
	}
	g.Run("admin", "quorum", "lost", members[2])
	g.Run("admin", "layout")
	startNodes(t, g, named(g, "store")...)
	l.complete()
	g.Run("admin", "node", "remove", members[2])
	l.complete()
	l.audit(l.tasks...)
}

// goBackTo restores a backup without the log that the stores have kept since, as when they have lost it.
func goBackTo(t *testing.T, g *gridtest.Grid, backup string) {
	t.Helper()
	restoreFrom(t, g, backup, "--backup-only")
}

func restoreFrom(t *testing.T, g *gridtest.Grid, backup string, flags ...string) {
	t.Helper()
	members := named(g, "matchmaker")
	wipe(t, g, members...)
	first := g.Process(members[0])
	g.Run(append([]string{"admin", "restore", backup, "--dir", first.Dir, "--name", first.Name, "--address", first.Address}, flags...)...)
	startNodes(t, g, members...)
	awaitHealthy(g)
}

func TestBackupRestoresOntoEmptyDisks(t *testing.T) {
	t.Parallel()
	gate := t.TempDir()
	if err := os.Chmod(gate, 0o755); err != nil {
		t.Fatal(err)
	}
	shape := gridtest.Small()
	shape.Mounts = []string{gate}
	g := gridtest.Start(t, shape)
	l := &ledger{t: t, g: g}
	before, _ := l.complete()

	// When the backup is made, four of this task's jobs run and two wait. All commit after it.
	spanning := must(strconv.ParseUint(g.Run("submit", "--count", strconv.Itoa(jobsPerTask), "--output", "out", "--", "sh", "-c",
		`until [ -e "$0/open" ]; do sleep 0.05; done; echo "$TESS_TASK $TESS_JOB $TESS_ATTEMPT" > out`, gate), 10, 64))
	g.Eventually("four jobs run", func() bool { return status(t, g, fmt.Sprint(spanning)).Running == 4 })
	g.Run("admin", "backup", "grid.backup")
	if mode := must(os.Stat(filepath.Join(g.Work, "grid.backup"))).Mode(); mode != 0o600 {
		t.Errorf("the backup has mode %v", mode)
	}
	g.Write(gate, "open", nil)
	l.audit(spanning)
	after, _ := l.complete()
	forgotten := []*api.JobsResponse{
		must(g.Admin.Tasks.Jobs(t.Context(), &api.JobsRequest{Task: spanning})),
		must(g.Admin.Tasks.Jobs(t.Context(), &api.JobsRequest{Task: after})),
	}

	goBackTo(t, g, "grid.backup")
	newest, _ := l.complete()
	if newest <= after {
		t.Errorf("task %d came after task %d", newest, after)
	}
	l.audit(before, spanning, newest)
	for i, job := range must(g.Admin.Tasks.Jobs(t.Context(), &api.JobsRequest{Task: spanning})).Jobs {
		if old, again := committedAttempt(forgotten[0].Jobs[i]), committedAttempt(job); again.Id.Attempt <= old.Id.Attempt {
			t.Errorf("job %d committed attempt %d after attempt %d", i, again.Id.Attempt, old.Id.Attempt)
		}
	}

	// Once the stores have obeyed a new tombstone they have seen all earlier ones, and the newer outputs must remain.
	doomed := must(g.Admin.Tasks.Jobs(t.Context(), &api.JobsRequest{Task: newest}))
	g.Run("rm", fmt.Sprint(newest))
	g.Eventually("the stores delete a removed task", func() bool { return copies(t, g, doomed, 0) == 0 })
	for _, page := range forgotten {
		for i := range page.Jobs {
			if n := copies(t, g, page, i); n < 2 {
				t.Errorf("%s, committed after the backup, has %d copies", committedAttempt(page.Jobs[i]).Stored.Object, n)
			}
		}
	}

	// With two of three disks gone there is no leader, and the third is the backup.
	last, _ := l.complete()
	survivor := must(g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))).Leader
	g.Kill(survivor)
	g.Run("admin", "backup", "salvaged.backup", "--dir", g.Process(survivor).Dir)
	restoreFrom(t, g, "salvaged.backup")
	l.complete()
	l.audit(before, spanning, last)
}

// copies counts the stores that can serve the output of a page's i-th job by themselves.
func copies(t *testing.T, g *gridtest.Grid, page *api.JobsResponse, i int) (n int) {
	a := committedAttempt(page.Jobs[i])
	web := &http.Client{Transport: g.Admin.Dialer().Bulk(api.Role_ROLE_STORE)}
	defer web.CloseIdleConnections()
	for _, store := range page.Stores {
		one := storeclient.New(web, storeclient.Fixed([]*api.Node{store}))
		one.GiveUpAfter = time.Second
		if one.Read(t.Context(), page.Capabilities[a.Id.Task], a.Stored, "out", io.Discard) == nil {
			n++
		}
	}
	return n
}

func committedAttempt(job *api.Job) *api.Attempt {
	return job.Attempts[slices.IndexFunc(job.Attempts, func(a *api.Attempt) bool { return a.Outcome == api.Outcome_OUTCOME_SUCCEEDED })]
}

func TestRestoreRefusesWhatIsNotAWholeBackup(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	g.Run("admin", "backup", "whole")
	whole := must(os.ReadFile(filepath.Join(g.Work, "whole")))
	g.Write(g.Work, "short", whole[:len(whole)/2])
	g.Write(g.Work, "text", []byte("regions: []\n"))
	g.Write(g.Work, "used/file", nil)
	for _, c := range []struct{ file, dir, want string }{
		{"short", "new", "incomplete or damaged"},
		{"text", "new", "not a copy of the matchmakers' state"},
		{"whole", "used", "not empty"},
	} {
		if _, stderr, code := g.Try("admin", "restore", c.file, "--dir", c.dir, "--address", "127.0.0.1:1"); code != 1 || !strings.Contains(stderr, c.want) {
			t.Errorf("restoring %s into %s: exit code %d: %s", c.file, c.dir, code, stderr)
		}
	}
	g.Run("admin", "restore", "whole", "--dir", "new", "--address", "127.0.0.1:1", "--save", "admin.yaml")
}
