package reuse

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A grid is a queue on which jobs commit at once.
type grid struct {
	testing.TB
	db        *pebble.DB
	queue     *queue.Queue
	revoked   []string
	run       *queue.Run // what the next attempts are bound with
	oldPilots bool
}

func newGrid(t testing.TB) *grid {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), CacheSize: 256 << 20})
	g := &grid{TB: t, db: db, queue: queue.New(), run: &queue.Run{Token: "site"}}
	g.check(errors.Join(err, g.queue.Restore(db)))
	t.Cleanup(func() { db.Close() })
	return g
}

func (g *grid) check(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

func (g *grid) do(c *queue.Command) queue.Result {
	g.Helper()
	batch := g.db.NewIndexedBatch()
	defer batch.Close()
	text, err := queue.Encode(c)
	g.check(err)
	result, err := g.queue.Apply(batch, time.Now(), text)
	g.check(errors.Join(err, result.(queue.Result).Err, batch.Commit(pebble.NoSync)))
	return result.(queue.Result)
}

// jobs makes a plan for each word, with a file for each of its letters. That of a question mark has not been read yet.
func (g *grid) jobs(words string) (plans []*queue.Plan) {
	for word := range strings.SplitSeq(words, " ") {
		var files []*api.File
		for _, letter := range word {
			files = append(files, &api.File{Path: string(letter), Size: 1, Hash: []byte(strings.Trim(string(letter), "?"))})
		}
		plans = append(plans, g.job(len(plans), files))
	}
	return plans
}

func (g *grid) job(number int, files []*api.File) *queue.Plan {
	plan := &queue.Plan{Job: uint32(number), Files: g.do(&queue.Command{Kind: &queue.Command_Register{Register: &queue.Register{Files: files}}}).Files}
	for _, f := range files {
		plan.Sizes = append(plan.Sizes, f.GetSize())
	}
	return plan
}

func task(user string, groups ...string) *queue.Info {
	return &queue.Info{User: user, Groups: groups, Spec: &api.TaskSpec{Reuse: true, NoJobNumber: true, Program: &api.Program{Command: []string{"ana", "{input}"}}}}
}

func (g *grid) plan(info *queue.Info, plans []*queue.Plan, emit func(*queue.Plan) error) *api.Reusable {
	g.Helper()
	found, err := Plan(g.Context(), g.db, g.revoked, Task{Info: info, Again: info.GetRetryOf() != 0, Plans: func(fn func(*queue.Plan) error) (err error) {
		for _, plan := range plans {
			err = errors.Join(err, fn(plan))
		}
		return err
	}}, emit)
	g.check(err)
	return found
}

// found says what each job would reuse, as its steps and TASK.JOB:STEP, with a mark for a whole job.
func (g *grid) found(info *queue.Info, plans []*queue.Plan) string {
	g.Helper()
	var jobs []string
	g.plan(info, plans, func(plan *queue.Plan) error {
		var parts []string
		for _, r := range plan.GetReused() {
			for _, s := range r.GetSteps() {
				mark := map[bool]string{true: "!"}[r.GetWhole()]
				parts = append(parts, fmt.Sprintf("%d-%d=%d.%d:%d%s", s.GetFirst(), s.GetEnd(), r.GetTask(), r.GetJob(), s.GetFrom(), mark))
			}
		}
		jobs = append(jobs, strings.Join(parts, " "))
		return nil
	})
	return strings.Join(jobs, "|")
}

func (g *grid) want(want string, info *queue.Info, words string) {
	g.Helper()
	if got := g.found(info, g.jobs(words)); got != want {
		g.Errorf("the jobs %q of %s in %v would reuse %q, want %q", words, info.GetUser(), info.GetGroups(), got, want)
	}
}

func (g *grid) commit(info *queue.Info, plans []*queue.Plan) uint64 {
	g.Helper()
	var pages queue.Pager
	if g.plan(info, plans, pages.Add); !info.GetSpec().GetReuse() {
		info.Recipe = nil
	}
	info.Span, info.Total = uint32(len(plans)), uint32(len(plans))
	id := g.do(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{Info: info, Pages: pages.Take(), Seal: &queue.Seal{}}}}).ID
	batch := &queue.Batch{}
	for _, plan := range plans {
		attempt := &api.AttemptID{Task: id, Job: plan.GetJob(), Attempt: 1}
		batch.Ops = append(batch.Ops,
			&queue.Op{Bind: &queue.Run{Attempt: &api.Attempt{Id: attempt}, Token: g.run.GetToken(), Personal: g.run.GetPersonal()}},
			&queue.Op{Report: &api.Report{Id: attempt, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: &api.Stored{Object: api.AttemptObject(attempt)}, Usage: &api.Usage{KeptSteps: true, Vetted: !g.oldPilots}}})
	}
	g.do(&queue.Command{Kind: &queue.Command_Batch{Batch: batch}})
	return id
}

func (g *grid) remove(task uint64, jobs ...uint32) {
	g.do(&queue.Command{Kind: &queue.Command_Control{Control: &queue.Control{Action: queue.Control_ACTION_REMOVE, Task: task, Jobs: jobs}}})
}

func TestStepsAreFoundHoweverFilesFallIntoJobs(t *testing.T) {
	g := newGrid(t)
	g.commit(task("ada"), g.jobs("acd ef? gh"))
	g.want("0-1=1.0:0 2-3=1.0:1|0-1=1.0:2 1-3=1.1:0||0-2=1.2:0!", task("ada"), "abc def ? gh")
	g.want("0-2=1.1:0", task("ada"), "ef?")
	merging := task("ada")
	merging.Spec.Program.Merge = []string{"hadd"}
	g.want("0-2=1.2:0", merging, "gh")
}

func TestJobsThatAreAlikeKeepTheirOwnResults(t *testing.T) {
	g := newGrid(t)
	toys := func() *queue.Info {
		info := task("ada")
		info.Spec.Program.Command = []string{"toy"}
		return info
	}
	g.commit(task("ada"), g.jobs("a a"))
	g.want("0-1=1.0:0!|0-1=1.1:0!|", task("ada"), "a a a")
	g.remove(g.commit(toys(), g.jobs(" ")), 0)
	g.want("", toys(), "")
	g.want("|0-1=2.1:0!|", toys(), "  ")

	retry, plans := task("ada"), g.jobs("a a a")
	g.found(retry, plans)
	retry.RetryOf = 9
	if got := g.found(retry, plans[1:2]) + "|" + g.found(retry, plans[2:]); got != "0-1=1.1:0!|" {
		t.Errorf("retries of the last two would reuse %q", got)
	}
}

func TestNobodyComesToSeeWhatTheyMayNot(t *testing.T) {
	private := func(info *queue.Info) *queue.Info {
		info.Spec.Private = true
		return info
	}
	g := newGrid(t)
	g.commit(task("ada", "top", "cms"), g.jobs("a"))
	g.commit(private(task("ada", "top", "cms")), g.jobs("b"))
	g.want("0-1=1.0:0!|", task("bob", "top"), "a b")
	g.want("|", task("bob", "top", "higgs"), "a b")
	g.want("0-1=1.0:0!|", private(task("bob", "top", "higgs")), "a b")
	g.want("|", private(task("eve", "higgs")), "a b")
	g.want("|", task(api.FirstAdmin), "a b")
	g.want("0-1=1.0:0!|", task("ada", "top", "cms"), "a b")
	g.want("0-1=1.0:0!|0-1=2.0:0!", private(task("ada", "top", "cms")), "a b")
}

func TestDistrustFollowsAResultFromTaskToTask(t *testing.T) {
	g := newGrid(t)
	for i, run := range []*queue.Run{{Token: "suspect"}, {Token: "laptop", Personal: true}, {}} {
		g.run = run
		g.commit(task("ada", "top"), g.jobs("abc"[i:i+1]))
	}
	g.run = &queue.Run{Token: "sound"}
	g.want("0-1=1.0:0!|0-1=2.0:0!|", task("ada", "top"), "a b c")
	g.commit(task("ada", "top"), g.jobs("a b c"))
	g.remove(1)
	g.remove(2)
	g.want("0-1=4.0:0!||0-1=4.2:0!", task("bob", "top"), "a b c")
	g.revoked = []string{"suspect"}
	g.want("|0-1=4.1:0!|0-1=4.2:0!", task("ada", "top"), "a b c")
}

func TestOnlyTheirSenderVouchesForFiles(t *testing.T) {
	g := newGrid(t)
	sending := func(user, content, stored string) *queue.Info {
		info, id := task(user, "top"), g.do(&queue.Command{Kind: &queue.Command_Reserve{Reserve: &queue.Reserve{User: user}}}).ID
		info.Spec.Bundle = &api.Upload{
			Stored: &api.Stored{Object: api.UploadObject(id)}, Manifest: &api.Manifest{Note: []byte(content), Members: []*api.Member{{Name: "bundle.tar", Hash: []byte(stored)}}},
		}
		return info
	}
	g.commit(sending("ada", "code", "monday"), g.jobs("a"))
	g.want("0-1=1.0:0!", sending("ada", "code", "tuesday"), "a")
	g.want("", sending("ada", "edited", "tuesday"), "a")
	g.want("0-1=1.0:0!", sending("bob", "code", "monday"), "a")
	g.want("", sending("bob", "code", "tuesday"), "a")
}

func TestAJobThatIsToldItsNumberReusesOnlyJobsOfThatNumber(t *testing.T) {
	g, told := newGrid(t), func() *queue.Info {
		info := task("ada")
		info.Spec.NoJobNumber = false
		return info
	}
	g.commit(told(), g.jobs("ac de f"))
	g.want("0-1=1.0:0|1-2=1.1:0|1-2=1.2:0", told(), "ab cd ef")
	g.want("||", task("ada"), "ac de f")
	g.commit(task("ada"), g.jobs("x"))
	g.want("", told(), "x")
}

func TestWhatWasToldItsTasksNumberIsNotReused(t *testing.T) {
	g, unasked := newGrid(t), task("ada")
	unasked.Spec.Reuse = false
	g.commit(unasked, g.jobs("a"))
	g.want("", task("ada"), "a")

	sending := func(mentions map[string]string) *queue.Info {
		info, id := task("ada"), g.do(&queue.Command{Kind: &queue.Command_Reserve{Reserve: &queue.Reserve{User: "ada"}}}).ID
		info.Spec.Bundle = &api.Upload{
			Stored: &api.Stored{Object: api.UploadObject(id)}, Manifest: &api.Manifest{Members: []*api.Member{{Name: "bundle.tar", Hash: []byte("code")}}}, Mentions: mentions,
		}
		return info
	}
	byOldClient := map[string]string{api.TaskVariable: "run.sh"}
	g.commit(sending(byOldClient), g.jobs("a"))
	g.want("", sending(byOldClient), "a")
	g.want("", sending(nil), "a")
}

func TestARemovedTaskLeavesNoRow(t *testing.T) {
	g, info := newGrid(t), task("ada")
	id := g.commit(info, g.jobs("a"))
	for want := 1; want >= 0; want-- {
		if tasks, err := queue.WithRecipe(g.db, info.GetRecipe(), 10); len(tasks) != want || err != nil {
			t.Fatalf("the recipe lists %v, want %d: %v", tasks, want, err)
		} else if want > 0 {
			g.remove(id)
		}
	}
}

// BenchmarkPlan plans a task over a dataset that has grown by 2%.
func BenchmarkPlan(b *testing.B) {
	for _, shape := range [][2]int{{10_000, 1}, {10_000, 100}, {MaxUnits, 100}} {
		files, perJob := shape[0], shape[1]
		b.Run(fmt.Sprint(files, " by ", perJob), func(b *testing.B) {
			g := newGrid(b)
			jobs := func(grown bool) (plans []*queue.Plan) {
				var list []*api.File
				for i := range files {
					if name := fmt.Sprint("store/run/file", i); grown || i%50 > 0 {
						list = append(list, &api.File{Path: name, Size: int64(1e9 + i), Hash: []byte(name)})
					}
					if len(list) == perJob {
						plans, list = append(plans, g.job(len(plans), list)), nil
					}
				}
				return plans
			}
			g.commit(task("ada"), jobs(false))
			for plans := jobs(true); b.Loop(); {
				if found := g.plan(task("ada"), plans, func(*queue.Plan) error { return nil }); found.GetFound()*50 != found.GetOf()*49 {
					b.Fatal(found)
				}
			}
		})
	}
}

func TestWhatAPilotOfRelease07MadeIsNotReused(t *testing.T) {
	g := newGrid(t)
	g.oldPilots = true
	g.commit(task("ada"), g.jobs("ab"))
	g.want("|", task("ada"), "ab a")
	g.oldPilots = false
	g.commit(task("ada"), g.jobs("ab"))
	g.want("0-2=2.0:0!", task("ada"), "ab")
}

func TestOutputsWhoseCopiesMayHaveBeenDroppedAreNotReused(t *testing.T) {
	g, dropping := newGrid(t), task("ada")
	dropping.Delivery = &queue.Delivery{Destination: "tape", Folder: "f", DropCopies: true}
	g.commit(dropping, g.jobs("a"))
	g.want("", task("ada"), "a")
}
