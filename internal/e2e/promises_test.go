package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/localgrid/promisetest"
	"example.org/tess/internal/syntax/units"
)

const queuedPerUser = 30

// TestPromisesHoldForUsersWhileNodesFail does through the command line what a replay never does. Each user goes
// through one story again and again, and checks every answer, while replies are lost and nodes fail.
// TESS_FAULT_SEED and TESS_FAULT_TIME choose the faults, and TESS_FAULT_RECORD names a file for all that was said.
func TestPromisesHoldForUsersWhileNodesFail(t *testing.T) {
	checkUsers(t, func(n *nemesis, goOn func() bool) {
		for goOn() {
			n.strike()
		}
	})
}

// A trial is a grid, and the users who work on it while it is harmed.
type trial struct {
	grid    *gridtest.Grid
	stories []func(*physicist) // one for each user; nil leaves the user to the harm to direct
	sights  []string           // the harm goes on until users have seen each of these happen to a job
}

const trialLease = 2 * time.Second

func trialShape() localgrid.Shape {
	shape := localgrid.DefaultShape()
	shape.Slots, shape.Lease = 6, units.Duration(trialLease)
	return shape
}

func everydayStories() []func(*physicist) {
	return []func(*physicist){
		(*physicist).steps, (*physicist).saves, (*physicist).meddles, (*physicist).retries, (*physicist).chains,
		(*physicist).reads, (*physicist).floods,
	}
}

func checkUsers(t *testing.T, harm func(n *nemesis, goOn func() bool)) {
	trial{grid: gridtest.Start(t, trialShape()), stories: everydayStories()}.run(t, harm)
}

// run goes through the stories for as long as `harm` does, and then checks that all the users were promised is still there.
func (tr trial) run(t *testing.T, harm func(n *nemesis, goOn func() bool)) {
	const lease, patience = trialLease, 3 * time.Minute
	seed := must(strconv.ParseUint(cmp.Or(os.Getenv("TESS_FAULT_SEED"), "1"), 10, 64))
	length, recordPath := must(time.ParseDuration(cmp.Or(os.Getenv("TESS_FAULT_TIME"), "10s"))), os.Getenv("TESS_FAULT_RECORD")
	g := tr.grid
	sums, _ := addDataset(g, "events", 12, 200_000)
	writeTrees(g, g.Archive, "events/trees") // in the one folder that an unmount takes away
	g.Run("dataset", "add", "trees", "events/trees")
	layout := must(g.Admin.Admin.GetDirectory(t.Context(), new(api.GetDirectoryRequest))).GetLayout()
	layout.Settings.MaxQueuedPerUser = queuedPerUser
	must(g.Admin.Admin.Apply(t.Context(), &api.ApplyRequest{Layout: layout}))
	log := newRecord()
	defer func() {
		if text := strings.Join(log.lines, "\n") + "\n"; recordPath != "" {
			g.Write("", recordPath, []byte(text))
			if t.Failed() {
				_ = os.CopyFS(recordPath+".logs", os.DirFS(filepath.Dir(g.LogPath(""))))
			}
		} else if t.Failed() {
			t.Log(text)
		}
	}()
	var faulty atomic.Bool
	faulty.Store(true)
	g.Config.Proxy = lossyProxy(g, &faulty)
	n := &nemesis{Grid: g, t: t, rand: rand.New(rand.NewPCG(seed, 0)), lease: lease, record: log, copies: t.TempDir()}
	n.frail = map[string]string{"store": n.pick(named(g, "store")...), "matchmaker": n.pick(named(g, "matchmaker")...)}

	var working sync.WaitGroup
	for i, story := range tr.stories {
		name := fmt.Sprint("user", i)
		u := newPhysicist(t, g, name, log, sums, rand.New(rand.NewPCG(seed, uint64(i+1))))
		u.client = must(client.New(g.Config)).As(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: name}))
		defer u.client.Close()
		n.users = append(n.users, u)
		if story != nil {
			working.Go(func() {
				for story(u); faulty.Load() && !t.Failed(); story(u) {
				}
			})
		}
	}
	defer working.Wait()
	defer faulty.Store(false)
	harm(n, func() bool {
		passed := time.Since(log.start)
		return (passed < length || passed < patience && log.unseen(tr.sights) != nil) && !t.Failed()
	})
	faulty.Store(false)
	working.Wait()
	if t.Failed() {
		return
	}

	// Repair must restore two copies, so that another disk can go. A store that starts looks for flipped bits at once.
	n.Kill(n.frail["store"])
	n.check(n.Start(n.frail["store"]))
	time.Sleep(3 * lease)
	passes := n.checker()
	g.Eventually("the grid is sound", func() bool { n.tend(); return passes() })
	other := n.pick(slices.DeleteFunc(named(g, "store"), func(name string) bool { return name == n.frail["store"] })...)
	log.note("lose %s", other)
	g.Kill(other)
	n.everyUser((*physicist).audit)
	t.Log("seen:", log.seen)
	if unseen := log.unseen(tr.sights); unseen != nil {
		t.Errorf("the check proves too little, since it saw no %q", unseen)
	}
}

// everyUser has all users do something at once.
func (n *nemesis) everyUser(do func(*physicist)) {
	var working sync.WaitGroup
	for _, u := range n.users {
		working.Go(func() { do(u) })
	}
	working.Wait()
}

// A physicist runs commands, and remembers what the grid has promised.
type physicist struct {
	*gridtest.Grid
	t      *testing.T
	name   string
	client *client.Client
	rand   *rand.Rand
	record *record
	sums   []string // of the dataset's files
	serial int

	noSoftware bool // the grid may not know it yet

	tasks   map[string]bool              // acknowledged, and not removed
	results map[string]map[string]string // by task: the files that get must give
}

func newPhysicist(t *testing.T, g *gridtest.Grid, name string, log *record, sums []string, source *rand.Rand) *physicist {
	return &physicist{
		Grid: g.With(t).As(name), t: t, name: name, record: log, sums: sums, rand: source,
		tasks: map[string]bool{}, results: map[string]map[string]string{},
	}
}

func (u *physicist) failf(format string, args ...any) {
	u.record.note("VIOLATION "+format, args...)
	u.t.Errorf(u.name+": "+format, args...)
	runtime.Goexit()
}

func (u *physicist) fresh(prefix string) string {
	u.serial++
	return fmt.Sprint(prefix, "-", u.name, "-", u.serial)
}

func (u *physicist) ask(args ...string) (stdout, stderr string, code int) {
	u.record.note("%s > %.200q", u.name, strings.Join(args, " "))
	stdout, stderr, code = u.Try(args...)
	u.record.note("%s < %d %.200q %.400q", u.name, code, stdout, stderr)
	u.record.see("answer")
	return stdout, stderr, code
}

// exits runs a command that must exit with a code. One fault at a time never outlasts the client's patience.
func (u *physicist) exits(want int, args ...string) string {
	stdout, stderr, code := u.ask(args...)
	if code != want {
		if args[0] == "wait" {
			why, _, _ := u.Try("why", args[1])
			u.record.note("%s > why %s < %s\n%v", u.name, args[1], why, u.jobs(args[1]))
		}
		u.failf("tess %s exited %d, not %d: %s", strings.Join(args, " "), code, want, stderr)
	}
	return strings.TrimSpace(stdout)
}

func (u *physicist) do(args ...string) string { return u.exits(0, args...) }

// start makes a task, and sometimes asks again under the same key.
func (u *physicist) start(command string, args ...string) string {
	args = append([]string{command, "--key", u.fresh("key")}, args...)
	task := u.do(args...)
	if !u.record.claim(task) {
		u.failf("the task id %s was given twice", task)
	}
	u.tasks[task] = true
	if u.rand.IntN(3) == 0 {
		if again := u.do(args...); again != task {
			u.failf("one key gave the tasks %s and %s", task, again)
		}
	}
	return task
}

func (u *physicist) remove(task string) {
	u.do("rm", task)
	delete(u.tasks, task)
	delete(u.results, task)
	u.exits(1, "status", task)
}

// fetch gets what there is of a task.
func (u *physicist) fetch(task string) (got map[string]string, manifest client.Manifest) {
	dir := filepath.Join(u.Work, u.fresh("out"))
	defer os.RemoveAll(dir)
	u.do("get", "--partial", task, dir)
	got = must(promisetest.JobsFiles(dir))
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(dir, client.ManifestName))), &manifest); err != nil {
		u.failf("the manifest of task %s: %v", task, err)
	}
	return got, manifest
}

// expect fetches a task, whose files must be exactly these, apart from empty logs.
func (u *physicist) expect(task string, want map[string]string) client.Manifest {
	u.results[task] = want
	got, manifest := u.fetch(task)
	u.compare(task, got, want)
	return manifest
}

func (u *physicist) compare(task string, got, want map[string]string) {
	if err := promisetest.SameFiles(got, want); err != nil {
		u.failf("of task %s, %v", task, err)
	}
}

func (u *physicist) jobs(task string) (jobs []*api.Job) {
	for job, err := range u.Admin.Jobs(u.t.Context(), must(strconv.ParseUint(task, 10, 64)), "") {
		if err != nil {
			u.failf("list task %s: %v", task, err)
		}
		jobs = append(jobs, job.Job)
	}
	return jobs
}

func outcomes(job *api.Job, of api.Outcome) []*api.Attempt { return promisetest.Outcomes(job, of) }

// finish waits for a task whose program never fails, so that no attempt may be blamed on it.
func (u *physicist) finish(task string) {
	u.do("wait", task, "--timeout", "4m")
	for _, job := range u.jobs(task) {
		if err := promisetest.CommittedOnce(job); err != nil {
			u.failf("job %s.%d: %v", task, job.GetJob(), err)
		}
		u.checkPieces(task, job)
	}
}

// audit checks that the user has exactly the acknowledged tasks, and that their outputs are still whole.
func (u *physicist) audit() {
	u.checkList()
	for task, want := range u.results {
		u.expect(task, want)
	}
}

func (u *physicist) checkList() {
	listed := map[string]bool{}
	for line := range strings.Lines(u.do("status", "--json")) {
		var s struct{ Task uint64 }
		if err := json.Unmarshal([]byte(line), &s); err != nil {
			u.failf("status printed %q", line)
		}
		listed[fmt.Sprint(s.Task)] = true
	}
	if !maps.Equal(listed, u.tasks) {
		u.failf("the tasks are %v, and those acknowledged are %v", listed, u.tasks)
	}
}
