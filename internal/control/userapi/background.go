package userapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/crash"
)

// Lead does the leader's chores until ctx, that of one leadership, ends: it runs the queue's timers, starts tasks
// that await others, and gives the jobs of merges their inputs. All are worked out from the queue's state, so a new leader just carries on.
func (svc *Service) Lead(ctx context.Context) {
	// Long polls learn from their next read that this member no longer leads.
	defer svc.settled.wakeAll()
	defer svc.tombstoned.wakeAll()
	var chores sync.WaitGroup
	chores.Go(func() { crash.Loop(ctx, svc.growTrees) })
	chores.Go(func() { crash.Loop(ctx, svc.startTasks) })
	chores.Go(func() { crash.Loop(ctx, svc.cleanUp) })
	chores.Go(func() { crash.Loop(ctx, svc.runTimers) })
	chores.Go(func() { crash.Loop(ctx, svc.salvageLogs) })
	chores.Go(func() { crash.Loop(ctx, svc.delivery.Lead) })
	chores.Go(func() { crash.Loop(ctx, svc.Datasets.HashAhead) })
	chores.Go(func() { crash.Loop(ctx, svc.Datasets.PlaceOrphans) })
	chores.Wait()
}

func (svc *Service) runTimers(ctx context.Context) {
	// Commits bring a merge up at once. Looking finds those that another leader, or later a store's absence, left waiting.
	for swept, most := time.Now(), queue.MaxOpenTasks; ; most = tasksAtOnce {
		svc.trees.add(svc.Queue.BlockedTasks(most))
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		maxWait := api.Duration(svc.settings().GetMaxWaitS())
		if elapsed := time.Since(swept); elapsed >= min(maxWait/20, sweepEvery) || elapsed >= svc.Directory().Lease()/12 && (svc.delivery.Expiring() || svc.Queue.SeedsAwaited()) {
			swept = time.Now()
			// A leader that was frozen does not count that time either.
			svc.front.Note(ctx, "run the queue's timers", svc.sweep(ctx, maxWait, min(elapsed, 2*sweepEvery)))
		}
	}
}

const (
	sweepEvery = time.Minute
	// tasksAtOnce bounds the tasks that a chore takes in one go, so that a user who has very many holds up no other.
	tasksAtOnce = 256
)

func (svc *Service) sweep(ctx context.Context, maxWait, elapsed time.Duration) error {
	awaiting := svc.Queue.Awaiting()
	named := len(awaiting) > 0
	var due []uint64
	if named {
		err := svc.Log.View(func(r pebble.Reader) (err error) {
			due, err = queue.DueHolds(r, awaiting, maxWait.Milliseconds())
			return err
		})
		if err != nil {
			return err
		}
	}
	for ; ; elapsed = 0 {
		n := min(len(due), tasksAtOnce)
		sweep := &queue.Sweep{
			MaxWaitMs: maxWait.Milliseconds(), ElapsedMs: elapsed.Milliseconds(), TimesHolds: len(awaiting) > 0, NamesHolds: named, DueHolds: due[:n],
		}
		due = due[n:]
		if result, err := svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_Sweep{Sweep: sweep}}); err != nil || !result.More && len(due) == 0 {
			return err
		}
	}
}

// taskSet is the tasks that a chore must look at.
type taskSet struct {
	mu    sync.Mutex
	tasks map[uint64]bool
	ready chan struct{}
}

func newTaskSet() *taskSet {
	return &taskSet{tasks: map[uint64]bool{}, ready: make(chan struct{}, 1)}
}

func (w *taskSet) add(tasks []uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range tasks {
		w.tasks[id] = true
		signal(w.ready)
	}
}

func (w *taskSet) take() []uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer clear(w.tasks)
	return slices.Sorted(maps.Keys(w.tasks))
}

// serve calls work for each task that is added, one after another and never twice at once for one task, until ctx ends.
// Work that outlasts patience is waiting for something that is away, and goes on aside, so that it holds up no other task's.
func (w *taskSet) serve(ctx context.Context, patience time.Duration, work func(task uint64)) {
	var workers sync.WaitGroup
	defer workers.Wait()
	var busy sync.Map
	for {
		select {
		case <-w.ready:
		case <-ctx.Done():
			return
		}
		for _, task := range w.take() {
			if _, was := busy.Swap(task, true); was { // true is for one that has been added again
				continue
			}
			done := make(chan struct{})
			workers.Go(func() {
				defer close(done)
				for again := true; again; again = !busy.CompareAndDelete(task, false) {
					busy.Store(task, false)
					work(task)
				}
			})
			select {
			case <-done:
			case <-time.After(patience):
			}
		}
	}
}

func (svc *Service) growTrees(ctx context.Context) {
	svc.trees.serve(ctx, 100*time.Millisecond, func(task uint64) {
		if err := crash.Catch(ctx, func() error { return svc.grow(ctx, task) }); !errors.Is(err, record.ErrNotFound) {
			svc.front.Note(ctx, fmt.Sprintf("find the parts for task %d", task), err)
		}
	})
}

// A mergeNode is a blocked job whose parts have all ended.
type mergeNode struct {
	job     uint32
	name    string
	parts   []*output
	failure string
}

func (svc *Service) grow(ctx context.Context, task uint64) error {
	var mergeNodes []mergeNode
	err := svc.front.View(ctx, func(r pebble.Reader) (err error) {
		mergeNodes, err = readMergeNodes(r, task)
		return err
	})
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(4)
	for _, j := range mergeNodes {
		group.Go(crash.Caught(ctx, func() (err error) {
			u := &queue.Unblock{Task: task, Job: j.job, Failure: j.failure}
			if j.failure == "" {
				u.Files, err = svc.fetchParts(ctx, j.parts, j.name)
			}
			if allIdle := len(j.parts) > 0 && len(u.GetFiles()) == 0; err == nil && !allIdle {
				err = checkParts(u)
			}
			if errors.Is(err, record.ErrInvalid) || errors.Is(err, record.ErrTooEarly) {
				u.Files, u.Failure = nil, err.Error()
			} else if err != nil {
				return err
			}
			_, err = svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_Unblock{Unblock: u}})
			return err
		}))
	}
	return group.Wait()
}

// checkParts refuses a job of a merge that has no parts, or a list of them that the log would never take.
func checkParts(u *queue.Unblock) error {
	const envelope = 1 << 10
	if len(u.GetFiles()) == 0 && u.GetFailure() == "" {
		return invalid("it has no parts to merge")
	}
	if proto.Size(u) > replica.MaxCommand-envelope {
		return invalid("it would merge %d parts, which are too many for one job: merge with a lower --fan-in", len(u.GetFiles()))
	}
	return nil
}

// readMergeNodes returns some of a merge's nodes. Unblocking them brings the merge up again, for the rest.
func readMergeNodes(r pebble.Reader, task uint64) (mergeNodes []mergeNode, err error) {
	const most = 256
	v, err := queue.Read(r, task)
	if err != nil || v.Info.GetUnplanned() { // then its one job only stands for those that it may have by now
		return nil, err
	}
	own, ownErr := queue.ReadChain(r, cmp.Or(v.Info.GetRetryOf(), task))
	source, sourceErr := queue.ReadChain(r, v.Info.GetSources()[0])
	blocked, err := v.Blocked()
	if err = cmp.Or(err, ownErr, sourceErr); err != nil {
		return nil, err
	}
	for i := 0; i < len(blocked) && len(mergeNodes) < most; i++ {
		plan, err := v.Plan(blocked[i])
		if err != nil {
			return nil, err
		}
		j, from := mergeNode{job: blocked[i], name: path.Base(v.Info.GetMerges())}, own
		if plan.GetLeaf() {
			j.name, from = v.Info.GetMerges(), source
		}
		if ready, err := j.read(from, plan.GetParts()); err != nil {
			return nil, err
		} else if ready {
			mergeNodes = append(mergeNodes, j)
		}
	}
	return mergeNodes, nil
}

func (j *mergeNode) read(from queue.Chain, parts []uint32) (ready bool, err error) {
	for _, part := range parts {
		_, state, err := from.Find(part)
		if state == queue.Failed || state == queue.Cancelled {
			j.failure = cmp.Or(j.failure, fmt.Sprintf("it merges the output of job %d.%d, which is %s", from[0].ID, part, state))
		} else if state != queue.Committed || err != nil {
			return false, err
		}
	}
	for i := 0; i < len(parts) && j.failure == ""; i++ {
		o, err := readOutput(from, parts[i])
		if errors.Is(err, record.ErrTooEarly) {
			j.failure = err.Error()
		} else if err != nil {
			return false, err
		}
		j.parts = append(j.parts, o)
	}
	return true, nil
}
