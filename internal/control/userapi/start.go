package userapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/crash"
	"example.org/tess/internal/syntax/glob"
)

const (
	startsAtOnce  = 8
	startsPerUser = startsAtOnce / 2
	startPause    = 5 * time.Second // at least, after a start that the stores or a full queue have put off
)

// startTasks starts each task whose awaited tasks are done. One task is never started twice at once, since the pages
// of its jobs would mix.
func (svc *Service) startTasks(ctx context.Context) {
	svc.starts.add(svc.Queue.Awaiting())
	due := newStartQueue()
	again, done := map[uint64]bool{}, make(chan uint64) // again has each task that is due or being started
	for {
		for task, ok := due.take(); ok; task, ok = due.take() {
			go func() { svc.tryStart(ctx, task); done <- task }()
		}
		select {
		case <-svc.starts.ready:
			for _, task := range svc.starts.take() {
				_, known := again[task]
				again[task] = known
				if !known {
					due.add(svc.ownerOf(task), task)
				}
			}
		case task := <-done:
			if user := due.finish(task); again[task] {
				again[task] = false
				due.add(user, task)
			} else {
				delete(again, task)
			}
		case <-ctx.Done():
			for range len(due.working) {
				<-done
			}
			return
		}
	}
}

// ownerOf names a task's user, or nobody if it cannot be read, which its start will find too.
func (svc *Service) ownerOf(task uint64) (user string) {
	_ = svc.Log.View(func(r pebble.Reader) error {
		v, err := queue.Read(r, task)
		if err == nil {
			user = v.Info.GetUser()
		}
		return err
	})
	return user
}

func (svc *Service) tryStart(ctx context.Context, task uint64) {
	ctx, stop := svc.whileOpen(ctx, task)
	defer stop()
	began := time.Now()
	if err := crash.Catch(ctx, func() error { return svc.start(ctx, task) }); err != nil && ctx.Err() == nil {
		svc.front.Note(ctx, fmt.Sprintf("start task %d", task), err)
		time.AfterFunc(max(startPause, time.Since(began)), func() { svc.starts.add([]uint64{task}) })
	}
}

// whileOpen returns a context that also ends when a task does, as by a cancel.
func (svc *Service) whileOpen(ctx context.Context, task uint64) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	settled, unwatch := svc.settled.watch(task)
	go func() {
		defer unwatch()
		for ctx.Err() == nil {
			select {
			case <-settled:
				if !slices.Contains(svc.Queue.Awaiting(), task) {
					cancel()
				}
			case <-ctx.Done():
			}
		}
	}()
	return ctx, cancel
}

func (svc *Service) start(ctx context.Context, task uint64) error {
	t := &draft{enter: func() (func(), error) { return svc.front.EnterLarge(ctx) }, seedsKey: svc.seedsKey()}
	defer t.close()
	var sources []*results
	ready, err := frontend.Read(ctx, svc.front, func(r pebble.Reader) (ready bool, err error) {
		t.r = r
		if ready, err = t.resume(task); !ready || err != nil {
			return ready, err
		}
		if err := svc.startSeconds(ctx, task, t); err != nil || !t.info.GetUnplanned() {
			return true, err
		}
		if t.info.GetMerges() != "" {
			if err := t.takeMergeFiles(task); err != nil {
				return true, err
			}
			return true, svc.planTree(ctx, t)
		}
		sources, err = t.readSources(t.info.GetSpec().GetInputTasks())
		return true, err
	})
	if err == nil && sources != nil {
		err = svc.splitOutputs(ctx, t, sources)
	}
	if err == nil && (sources != nil || t.replan != nil) {
		err = svc.replanReuse(ctx, t)
	}
	if err == nil && ready && t.info.GetUnplanned() {
		t.maxQueued, t.maxQueuedPerUser, err = svc.Queue.RoomToStart(t.info.GetUser(), t.info.GetTotal(), svc.settings())
	}
	failsAll := !t.info.GetUnplanned() && t.info.GivesMore()
	if err == nil && ready {
		err = svc.logStart(ctx, task, t)
	}
	if ready && record.IsRefusal(err) && !errors.Is(err, record.ErrFull) {
		_, err = svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_Start{Start: &queue.Start{Task: task, Failure: err.Error(), FailsAll: failsAll}}})
	}
	return err
}

// resume fills the draft from a task that awaits others, and reports whether those are done.
func (t *draft) resume(task uint64) (ready bool, err error) {
	chain, err := queue.ReadChain(t.r, task)
	if errors.Is(err, record.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	v := chain[0]
	if len(v.Progress.GetAwaits()) == 0 || v.Progress.GetBlocked() == 0 {
		return false, nil
	}
	if wait, err := queue.NewStatuses(t.r).Wait(task, v.Progress); wait.Reason != "" || err != nil {
		return false, err
	}
	lineage := newLineageReader(t.r)
	if err := lineage.readEarlier(chain); err != nil {
		return false, err
	}
	t.info = v.Info
	if t.info.GetUnplanned() {
		t.info.Span, t.info.Total = 0, 0
	}
	t.inherited, err = lineage.readAll(v.Info.GetAwaits())
	return err == nil, err
}

// splitOutputs registers the files that a task runs over, which a repeat finds there, and divides them into its jobs.
func (svc *Service) splitOutputs(ctx context.Context, t *draft, sources []*results) error {
	spec := t.info.GetSpec()
	if err := glob.Check(spec.GetGlob()); err != nil { // an earlier release may have accepted it
		return invalid("--glob %.100q: %v", spec.GetGlob(), err)
	}
	files, err := svc.fetchSources(ctx, sources, spec.GetGlob(), inputsMeet(spec))
	if err != nil {
		return err
	}
	if err := svc.register(ctx, files); err != nil {
		return err
	}
	t.seconds.among(files)
	err = t.splitSources(sources, t.add)
	t.info.MaySkip = queue.Allowance(spec, t.steps)
	return err
}

// register gives outputs their ids.
func (svc *Service) register(ctx context.Context, files []*api.File) error {
	for page := range slices.Chunk(files, catalog.PageSize) {
		result, err := svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_Register{Register: &queue.Register{Files: page}}})
		if err != nil {
			return err
		}
		for i, id := range result.Files {
			page[i].Id = id
		}
	}
	return nil
}

func (svc *Service) logStart(ctx context.Context, task uint64, t *draft) error {
	for pages, first := t.replan.Regroup(t.pager.Take()), true; first || len(pages) > 0; first = false {
		c := &queue.Start{Task: task, First: first, MaxQueued: t.maxQueued, MaxQueuedPerUser: t.maxQueuedPerUser}
		c.Pages, pages = nextChunk(pages)
		if len(pages) == 0 {
			c.Seal, c.Inherited, c.With = &t.seal, t.inherited, t.info.GetWith()
		}
		if len(pages) == 0 && t.info.GetUnplanned() {
			c.Info, c.NewBundle, t.info.Unplanned = t.info, t.info.GetFilesSince() > 0, false
			svc.noteSteps(t)
		}
		if err := svc.proposeStart(ctx, cmp.Or(t.info.GetRetryOf(), task), c); err != nil {
			return err
		}
	}
	return nil
}

// proposeStart keeps the command that seals a start from crossing a retry. It waits only a moment for that, which may
// need the starter's turn to be large.
func (svc *Service) proposeStart(ctx context.Context, original uint64, c *queue.Start) error {
	if c.GetSeal() != nil {
		patience, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		unlock, err := svc.retries.lock(patience, original)
		if err != nil {
			return fmt.Errorf("wait for a retry or a merge to be logged: %w", err)
		}
		defer unlock()
	}
	_, err := svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_Start{Start: c}})
	return err
}
