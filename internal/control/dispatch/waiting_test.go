package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/data/content"
)

func (g *grid) control(action queue.Control_Action, task uint64, jobs ...uint32) {
	g.command(&queue.Command{Kind: &queue.Command_Control{Control: &queue.Control{Action: action, Task: task, Jobs: jobs, By: "ada"}}})
}

// submitJobs queues a task whose jobs have a step for each of their files, and may skip them all.
func (g *grid) submitJobs(jobs ...*queue.Plan) uint64 {
	var pages queue.Pager
	for i, plan := range jobs {
		plan.Job = uint32(i)
		if plan.Sizes == nil {
			plan.Sizes = slices.Repeat([]int64{fileSize}, len(plan.Files))
		}
		if err := pages.Add(plan); err != nil {
			g.t.Fatal(err)
		}
	}
	spec := &api.TaskSpec{Program: &api.Program{Command: []string{"true", "{input}"}}, Needs: &api.Needs{Resources: &api.Resources{Cores: 1}}}
	return g.command(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{
		Info: &queue.Info{User: "ada", Spec: spec, Span: uint32(len(jobs)), Total: uint32(len(jobs)), MaySkip: 1 << 30}, Pages: pages.Take(), Seal: &queue.Seal{},
		MaxQueued: 1000, MaxQueuedPerUser: 1000,
	}}}).ID
}

func (g *grid) progress(task uint64) (p *queue.Progress) {
	if err := g.log.View(func(r pebble.Reader) (err error) {
		p, err = queue.ReadProgress(r, task)
		return err
	}); err != nil {
		g.t.Fatal(err)
	}
	return p
}

// success is the report of a binding that has run all its steps.
func (g *grid) success(b *api.Binding) *api.Report {
	if piece := b.GetPiece(); b.Id.Piece < piece.GetEndStep() {
		return &api.Report{Id: b.Id, Outcome: api.Outcome_OUTCOME_PIECE_DONE, Part: &api.Part{Region: "r0", Size: 1}}
	}
	stored := &api.Stored{Object: api.AttemptObject(b.Id), ManifestHash: []byte{1}}
	stored.Receipts = append(stored.Receipts, g.Keyring().Receipt("a", stored), g.Keyring().Receipt("b", stored))
	return &api.Report{Id: b.Id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored}
}

// work has p finish at once whatever it is given, until stop is closed. It returns how many pieces it ran.
func (p *pilot) work(stop <-chan struct{}) (pieces int) {
	req, ran := &api.SyncRequest{}, map[string]bool{}
	for {
		select {
		case <-stop:
			return pieces
		default:
		}
		resp := p.sync(req)
		req.Reports = slices.DeleteFunc(slices.Clone(req.Reports), func(r *api.Report) bool {
			return slices.ContainsFunc(resp.Settled, func(id *api.AttemptID) bool { return api.AttemptObject(id) == api.AttemptObject(r.Id) })
		})
		for _, b := range resp.Bindings {
			if !ran[api.AttemptObject(b.Id)] {
				ran[api.AttemptObject(b.Id)], req.Reports = true, append(req.Reports, p.g.success(b))
				if b.Piece != nil {
					pieces++
				}
			}
		}
	}
}

// Files turn warm or prove missing, and jobs are held and released, all while bindings of their pieces wait for a slow log.
// The harness fails the test if the dispatcher forgets a task or binds an attempt twice.
func TestEveryJobEndsWhateverCrossesItsBindings(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			const tasks, steps = 8, 6
			g, random := start(t, nil), rand.New(rand.NewPCG(seed, 0))
			var paths []string
			for i := range 2 * tasks * steps {
				paths = append(paths, fmt.Sprintf("%03d", i))
			}
			g.register(paths...)
			c := &teller{g: g, client: g.cache()}
			c.tell(&api.TellRequest{Reset_: true, Stats: &api.CacheStats{RoomBytes: 1 << 40}})
			slowly := func() { time.Sleep(3 * time.Millisecond) }
			g.beforeApply.Store(&slowly)
			var working sync.WaitGroup
			stop, pieces := make(chan struct{}), make([]int, 3)
			finish := sync.OnceFunc(func() { close(stop); working.Wait() })
			defer finish()
			for i := range pieces {
				p := g.pilot(fmt.Sprint("p", i))
				working.Go(func() { pieces[i] = p.work(stop) })
			}
			var submitted []uint64
			var missing []*api.Unavailable
			for n := range uint64(tasks) {
				var files []uint64
				for i := range uint64(2 * steps) {
					files = append(files, n*2*steps+i+1)
				}
				task := g.submitJobs(&queue.Plan{Files: files[:steps]}, &queue.Plan{Files: files[steps:]})
				submitted = append(submitted, task)
				for _, i := range random.Perm(len(files)) {
					if random.IntN(3) == 0 {
						missing = append(missing, &api.Unavailable{File: files[i]})
						c.tell(&api.TellRequest{Unavailable: missing[len(missing)-1:]})
					} else {
						c.tell(&api.TellRequest{Files: files[i : i+1], Parts: []uint64{content.AllParts}})
					}
					jobs := [][]uint32{nil, {0}, {1}}[random.IntN(3)]
					switch random.IntN(8) {
					case 0:
						g.control(queue.Control_ACTION_HOLD, task, jobs...)
					case 1, 2:
						g.control(queue.Control_ACTION_RELEASE, task, jobs...)
					}
				}
				g.control(queue.Control_ACTION_RELEASE, task)
			}
			g.eventually("every job commits", func() bool {
				c.tell(&api.TellRequest{Unavailable: missing})
				return !slices.ContainsFunc(submitted, func(task uint64) bool { return g.progress(task).GetCommitted() < 2 })
			})
			finish()
			if slices.Max(pieces) == 0 {
				t.Error("no job was cut")
			}
		})
	}
}

func TestAJobThatIsReleasedFromAHeldTaskRunsWhole(t *testing.T) {
	g := start(t, nil)
	g.register("a", "b", "c", "d")
	c := &teller{g: g, client: g.cache()}
	c.tell(&api.TellRequest{Reset_: true, Files: []uint64{1, 2, 3, 4}, Parts: slices.Repeat([]uint64{content.AllParts}, 4)})
	task := g.submitJobs(&queue.Plan{Files: []uint64{1, 2, 3, 4}}, &queue.Plan{Files: []uint64{1}})
	g.control(queue.Control_ACTION_HOLD, task)
	g.control(queue.Control_ACTION_RELEASE, task, 0)
	p := g.pilot("p")
	b := p.take()
	if b.Id.Job != 0 || b.Piece != nil {
		t.Fatalf("the pilot got %v, as the piece %v", b.Id, b.Piece)
	}
	p.succeed(b, "a", "b")
	if p := g.progress(task); p.GetCommitted() != 1 || p.GetHeld() != 1 {
		t.Errorf("the task is at %v", p)
	}
}
