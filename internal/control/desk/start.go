package desk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

const (
	startsAtOnce = 8
	startPause   = 5 * time.Second // at least, after a start that the stores or a full queue have put off
)

// startTasks starts each task whose awaited tasks are done. One task is never started twice at once, since the pages
// of its jobs would mix.
func (d *Desk) startTasks(ctx context.Context) {
	d.starts.add(d.Queue.Awaiting())
	var due []uint64
	again, done := map[uint64]bool{}, make(chan uint64) // again has each task that is due or being started
	working := 0
	for {
		for ; working < startsAtOnce && len(due) > 0; due, working = due[1:], working+1 {
			go func(task uint64) { d.tryStart(ctx, task); done <- task }(due[0])
		}
		select {
		case <-d.starts.ready:
			for _, task := range d.starts.take() {
				_, known := again[task]
				again[task] = known
				if !known {
					due = append(due, task)
				}
			}
		case task := <-done:
			working--
			if again[task] {
				again[task], due = false, append(due, task)
			} else {
				delete(again, task)
			}
		case <-ctx.Done():
			for range working {
				<-done
			}
			return
		}
	}
}

func (d *Desk) tryStart(ctx context.Context, task uint64) {
	began := time.Now()
	if err := d.start(ctx, task); err != nil && ctx.Err() == nil {
		d.note(ctx, fmt.Sprintf("start task %d", task), err)
		time.AfterFunc(max(startPause, time.Since(began)), func() { d.starts.add([]uint64{task}) })
	}
}

func (d *Desk) start(ctx context.Context, task uint64) error {
	t := &draft{enter: func() (func(), error) { return d.gate.enterLarge(ctx) }}
	defer t.close()
	var sources []*results
	ready, err := read(ctx, d, func(r pebble.Reader) (ready bool, err error) {
		t.r = r
		if ready, err = t.resume(task); !ready || err != nil || !t.info.GetUnplanned() {
			return ready, err
		}
		if t.info.GetMerges() != "" {
			return true, d.planTree(ctx, t)
		}
		sources, err = t.readSources()
		return true, err
	})
	if err == nil && sources != nil {
		err = d.splitOutputs(ctx, t, sources)
	}
	if err == nil && ready && t.info.GetUnplanned() {
		err = d.Queue.CheckRoom(t.info.GetUser(), t.info.GetTotal()-1, d.settings())
	}
	switch {
	case ready && record.IsRefusal(err) && !errors.Is(err, record.ErrFull):
		_, err = d.propose(ctx, &queue.Command{Kind: &queue.Command_Start{Start: &queue.Start{Task: task, Failure: err.Error()}}})
		return err
	case !ready || err != nil:
		return err
	}
	return d.logStart(ctx, task, t)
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
func (d *Desk) splitOutputs(ctx context.Context, t *draft, sources []*results) error {
	spec := t.info.GetSpec()
	files, err := d.fetchSources(ctx, sources, spec.GetGlob())
	if err != nil {
		return err
	}
	for page := range slices.Chunk(files, catalog.PageSize) {
		result, err := d.propose(ctx, &queue.Command{Kind: &queue.Command_Register{Register: &queue.Register{Files: page}}})
		if err != nil {
			return err
		}
		for i, id := range result.Files {
			page[i].Id = id
		}
	}
	err = t.split(spec, outputSets(sources, spec.GetGather()), t.add)
	t.info.MaySkip = queue.Allowance(spec, t.steps)
	return err
}

func (d *Desk) logStart(ctx context.Context, task uint64, t *draft) error {
	settings := d.settings()
	for pages, first := t.pager.Take(), true; first || len(pages) > 0; first = false {
		c := &queue.Start{Task: task, First: first, MaxQueued: settings.GetMaxQueued(), MaxQueuedPerUser: settings.GetMaxQueuedPerUser()}
		c.Pages, pages = nextChunk(pages)
		if len(pages) == 0 {
			c.Seal, c.Inherited = &t.seal, t.inherited
		}
		if len(pages) == 0 && t.info.GetUnplanned() {
			c.Info, t.info.Unplanned = t.info, false
		}
		if _, err := d.propose(ctx, &queue.Command{Kind: &queue.Command_Start{Start: c}}); err != nil {
			return err
		}
	}
	return nil
}
