package userapi_test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

type grid struct {
	*gridtest.Grid
	testing.TB
}

// start runs a grid of real processes whose settings edit has changed.
func start(t testing.TB, edit func(*api.Settings)) grid {
	g := grid{gridtest.Start(t, gridtest.Small()), t}
	g.set(edit)
	return g
}

func (g grid) set(edit func(*api.Settings)) {
	layout := &api.Layout{Regions: []*api.Region{{Name: "r0"}}, Sites: []*api.Site{{Name: "r0-s0", Region: "r0"}}, Settings: &api.Settings{}}
	edit(layout.GetSettings())
	must(g.Admin.Admin.Apply(g.Context(), &api.ApplyRequest{Layout: layout}))(g)
}

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func (g grid) user(name string, groups ...string) *client.Client {
	return g.Admin.As(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: name, Groups: groups}))
}

func (g grid) leader() string {
	return must(g.Admin.Overview.Grid(g.Context(), &api.GridRequest{}))(g).GetLeader()
}

func (g grid) refuses(want string, args ...string) {
	g.Helper()
	if _, stderr, code := g.Try(args...); code == 0 || !strings.Contains(stderr, want) {
		g.Fatalf("tess %v: exit %d with %q, want a refusal with %q", args, code, stderr, want)
	}
}

func (g grid) result(name string) string {
	return string(must(os.ReadFile(filepath.Join(g.Work, name)))(g))
}

func count(jobs uint32, command ...string) *api.TaskSpec {
	return &api.TaskSpec{Count: jobs, Program: &api.Program{Command: command}}
}

// parked is a task that no pilot fits.
func parked(spec *api.TaskSpec) *api.TaskSpec {
	spec.Needs = &api.Needs{Tags: []string{"nowhere"}}
	return spec
}

func TestOverloadIsRefusedWithATimeAndAcceptedWorkGoesOn(t *testing.T) {
	const limit, each, submitters = 40, 4, 100
	g := start(t, func(s *api.Settings) { s.MaxQueued = limit })
	c := g.user("ada").WithPatience(0)
	admission := must(g.Admin.Submit(t.Context(), client.Submission{Spec: parked(count(limit/2, "true"))}))(t)
	var accepted sync.Map
	var refused atomic.Int64
	var wg sync.WaitGroup
	for i := range submitters {
		wg.Go(func() {
			resp, err := c.Submit(t.Context(), client.Submission{Spec: count(each, "true"), Key: strconv.Itoa(i)})
			if after, ok := client.RetryAfter(err); connect.CodeOf(err) == connect.CodeResourceExhausted && ok && after > 0 {
				refused.Add(1)
			} else if err != nil {
				t.Errorf("neither accepted nor given a time: %v", err)
			} else {
				accepted.Store(resp.GetTask(), i)
			}
		})
	}
	wg.Wait()
	tasks := 0
	for task, err := range g.user("ada").ListTasks(t.Context(), false) {
		if _, ok := accepted.Load(must(task, err)(t).GetTask()); !ok {
			t.Errorf("task %d exists, and no submission returned it", task.GetTask())
		}
		must(g.Admin.Wait(t.Context(), task.GetTask(), nil))(t)
		tasks++
	}
	if tasks < limit/2/each || refused.Load() == 0 || tasks+int(refused.Load()) != submitters {
		t.Fatalf("%d tasks exist and %d were refused, of %d", tasks, refused.Load(), submitters)
	}
	// With the queue full, a repeat is still answered, and cancel still works.
	must(g.Admin.Submit(t.Context(), client.Submission{Spec: parked(count(limit/2, "true"))}))(t)
	accepted.Range(func(task, key any) bool {
		if again := must(c.Submit(t.Context(), client.Submission{Spec: count(each, "true"), Key: strconv.Itoa(key.(int))}))(t); again.GetTask() != task {
			t.Errorf("key %d gave task %d and then %d", key, task, again.GetTask())
		}
		return true
	})
	g.Run("cancel", fmt.Sprint(admission.GetTask()))
	g.Run("submit", "--count", "1", "--wait", "--", "true")
}

func TestLargeTasksAreWholeAndOnceThoughTheLeaderDies(t *testing.T) {
	const jobs, submitters = 3000, 2
	g := start(t, func(*api.Settings) {})
	spec := func() *api.TaskSpec { // about 3 MB, so several commands
		spec := parked(count(0, "true"))
		for job := range jobs {
			spec.Jobs = append(spec.Jobs, &api.JobSpec{Args: []string{strconv.Itoa(job), strings.Repeat("x", 1000)}})
		}
		return spec
	}
	c, leader := g.user("ada"), g.leader()
	var keys atomic.Int64
	var killed atomic.Bool
	var tasks sync.Map
	var wg sync.WaitGroup
	for range submitters {
		wg.Go(func() {
			for last := false; !last; {
				last = killed.Load()
				key := keys.Add(1)
				resp, err := c.Submit(t.Context(), client.Submission{Spec: spec(), Key: fmt.Sprint(key)})
				if err != nil {
					t.Error(err)
					return
				}
				tasks.Store(resp.GetTask(), key)
			}
		})
	}
	g.Eventually("some submissions", func() bool { return keys.Load() > 2*submitters })
	g.Kill(leader)
	killed.Store(true)
	wg.Wait()
	var found int64
	for task, err := range c.ListTasks(t.Context(), false) {
		if _, ok := tasks.Load(must(task, err)(t).GetTask()); !ok {
			t.Errorf("task %d exists, and no submission returned it", task.GetTask())
		}
		next := 0
		for job, err := range c.Jobs(t.Context(), task.GetTask(), client.Queued) {
			if args := must(job, err)(t).GetArgs(); len(args) != 2 || args[0] != strconv.Itoa(next) {
				t.Fatalf("job %d.%d has the arguments %.20q", task.GetTask(), next, args)
			}
			next++
		}
		found++
		if next != jobs {
			t.Errorf("task %d has %d jobs", task.GetTask(), next)
		}
	}
	if found != keys.Load() {
		t.Fatalf("%d tasks for %d keys", found, keys.Load())
	}
}

func TestAMergeSurvivesAFailedPartAndANewLeader(t *testing.T) {
	g := start(t, func(*api.Settings) {})
	source := g.Run("submit", "--count", "9", "--each", "v=a,b", "--output", "o", "--wait", "--", "sh", "-c", "printf {v}{job}, > o")
	g.refuses("has no output", "merge", source, "--output", "typo", "--", "cat", "{parts}")
	g.Write(g.Work, "join", []byte(`out=$1; shift; cat "$@" > $out; ! grep -q b17 $out`))
	merge := g.Run("merge", source, "--output", "o", "--fan-in", "2", "--send", "join", "--", "sh", "join", "{output}", "{parts}")
	g.Kill(g.leader())
	g.refuses("failed", "wait", merge)
	if why := g.Run("why", merge+".1"); !strings.Contains(why, "which is failed") {
		t.Fatalf("the result for b failed with: %s", why)
	}
	g.refuses("incomplete", "dataset", "add", "merged", "--from-task", merge)
	g.Write(g.Work, "join", []byte(`out=$1; shift; cat "$@" > $out`))
	g.Run("retry", merge, "--send", "join")
	g.Run("wait", merge)
	g.Run("get", merge, "out")
	if a, b := g.result("out/0/o"), g.result("out/1/o"); a != "a0,a2,a4,a6,a8,a10,a12,a14,a16," || b != "b1,b3,b5,b7,b9,b11,b13,b15,b17," {
		t.Fatalf("the results are %q and %q", a, b)
	}

	// Outputs that an unfinished task reads cannot be removed, and once they are, no task may name them.
	g.Run("dataset", "add", "parts", "--from-task", source)
	reader := g.Run("submit", "--dataset", "parts", "--require", "nowhere", "--", "true")
	g.refuses("still reads", "rm", "--force", source)
	g.Run("cancel", reader)
	g.Run("rm", "--force", source)
	g.refuses("has been removed", "submit", "--dataset", "parts", "--", "true")
}

func TestJSONIsStrictAndKeepsZeros(t *testing.T) {
	g := start(t, func(*api.Settings) {})
	web, url, _ := g.Admin.Connect()
	post := func(procedure, body string) string {
		resp, err := web.Post(url+procedure, "application/json; charset=utf-8", strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		return strings.Join(strings.Fields(string(must(io.ReadAll(resp.Body))(t))), "")
	}
	for _, step := range [][3]string{
		{api.TasksSubmitProcedure, `{"spec": {"count": 1, "program": {"command": ["true"], "output": ["x"]}}}`, `unknownfield\"output\"`},
		{api.TasksSubmitProcedure, `{"spec": {"count": 1, "no_hold": true, "maxJobs": 1, "program": {"command": ["true"]}}}`, `"task":"1"`},
		{api.TasksStatusProcedure, `{"task": 1, "wait_s": 60}`, `"committed":1,"failed":0`},
		{api.TasksJobsProcedure, `{"task": 1}`, `"job":0`},
	} {
		if got := post(step[0], step[1]); !strings.Contains(got, step[2]) {
			t.Errorf("%s gave %s, want %s", step[1], got, step[2])
		}
	}
}

func TestUploadsAreChargedWhileTheyAreUsed(t *testing.T) {
	t.Parallel()
	g := start(t, func(s *api.Settings) { s.OutputQuotaBytes = 250_000 })
	ada := grid{g.As("ada"), t}
	noise := make([]byte, 100_000)
	must(rand.Read(noise))(t)
	g.Write(g.Work, "f", noise)
	submit := []string{"submit", "--send", "f", "--key", "k", "--require", "nowhere", "--", "true"}
	task := ada.Run(submit...)
	for range 3 {
		ada.Run(submit...)
		ada.refuses("no dataset", "submit", "--send", "f", "--dataset", "typo", "--", "true")
		ada.refuses("nothing to retry", "retry", task, "--send", "f")
		ada.refuses("cannot name", "dataset", "upload", "no good", "f")
	}
	usage := must(g.Admin.Accounts.Usage(t.Context(), &api.UsageRequest{By: "user"}))(t)
	if stored := usage.GetRows()[0].GetStoredBytes(); stored/100_000 != 1 {
		t.Errorf("one task's files are charged as %d bytes", stored)
	}
	ada.Run("dataset", "upload", "second", "f")
	ada.refuses("quota", "dataset", "upload", "third", "f")
}

func TestQuotasWaitsAndBooks(t *testing.T) {
	g := start(t, func(s *api.Settings) { s.OutputQuotaBytes = 1000 })
	ada := grid{g.As("ada", "higgs"), t}
	first := ada.Run("submit", "--count", "1", "--wait", "--", "head", "-c", "2000", "/dev/zero")
	second := ada.Run("submit", "--count", "2", "--", "true")
	ada.refuses("quota", "wait", second)
	var host string
	for job, err := range g.Admin.Jobs(t.Context(), must(strconv.ParseUint(first, 10, 64))(t), "") {
		host = must(job, err)(t).Result().GetHost()
	}
	ada.Run("rm", first)
	ada.Run("release", second)
	ada.Run("wait", second)

	for by, name := range map[string]string{"site": "r0-s0", "user": "ada", "group": "higgs"} {
		var row struct {
			Name      string
			Committed int
			Useful    float64 `json:"useful_s"`
		}
		if out := ada.Run("usage", "--by", by, "--from", "2d", "--json"); json.Unmarshal([]byte(out), &row) != nil || row.Name != name || row.Committed != 3 || row.Useful <= 0 {
			t.Errorf("usage by %s: %s", by, out)
		}
	}
	site := "@" + localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0")
	if out := g.Run("usage", "--host", host, "--join", site); strings.Count(out, "ada") != 3 || !strings.Contains(out, first+".0") {
		t.Errorf("the site sees on its host:\n%s", out)
	}
	g.refuses("only an admin", "usage", "--host", host, "--site", "other", "--join", site)
	ada.refuses("only an admin", "usage", "--host", host, "--site", "r0-s0")

	g.set(func(s *api.Settings) { s.MaxWaitS = 0.5 })
	stuck := ada.Run("submit", "--count", "2", "--require", "nowhere", "--", "true")
	ada.refuses("2 failed", "wait", stuck)
	if why := ada.Run("why", stuck); !strings.Contains(why, "waited or was held") {
		t.Errorf("why says: %s", why)
	}
	after := ada.Run("submit", "--after", stuck, "--", "true")
	g.Eventually("what it holds fails too", func() bool { return g.status(after).GetState() == client.Failed })
}
