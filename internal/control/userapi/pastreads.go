package userapi

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

// A removed task has no plans. So each task inherits a record of what those before it ran over, and a descent goes on by that.

// readsOf returns what a task runs over.
func readsOf(chain queue.Chain) (*api.Reads, error) {
	info := chain[0].Info
	reads := &api.Reads{Task: chain[0].ID, Tasks: info.GetSpec().GetInputTasks()}
	if info.GetMerges() != "" {
		reads.Tasks = info.GetSources()[:1]
	}
	if len(reads.GetTasks()) > 0 {
		return reads, nil
	}
	var ids []uint64
	err := chain.Each(0, queue.Committed, func(v *queue.View, job uint32) (bool, error) {
		plan, err := v.Plan(job)
		ids = append(ids, plan.GetFiles()...)
		return true, err
	})
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if last := len(reads.GetFiles()) - 1; last > 0 && reads.Files[last-1]+reads.Files[last] == id {
			reads.Files[last]++
		} else {
			reads.Files = append(reads.Files, id, 1)
		}
	}
	return reads, err
}

func (l *lineageReader) noteReads(all ...*api.Reads) {
	for _, reads := range all {
		if size := l.readsBytes + proto.Size(reads); size <= maxReadsBytes && !l.hasReads[reads.GetTask()] {
			l.lineage.Reads, l.readsBytes, l.hasReads[reads.GetTask()] = append(l.lineage.Reads, reads), size, true
		}
	}
}

// recall takes up what a task has inherited about those before it.
func (d *descent) recall(chain queue.Chain) error {
	for _, v := range chain {
		lineage, err := v.Inherited()
		if err != nil {
			return err
		}
		for _, reads := range lineage.GetReads() {
			d.past[reads.GetTask()] = reads
		}
		for _, code := range lineage.GetCode() {
			if reads := d.past[code.GetRetryOf()]; reads != nil {
				d.past[code.GetTask()] = reads
			}
		}
	}
	return nil
}

// visitWhole traces all that a task has read, whether or not it has been removed.
func (d *descent) visitWhole(task uint64, labels string) error {
	if !d.isNew(ancestor{task, allJobs, labels}) {
		return nil
	}
	chain, err := d.chain(task)
	if err != nil {
		return err
	} else if chain != nil {
		return chain.Each(0, queue.Committed, func(_ *queue.View, job uint32) (bool, error) { return true, d.visit(ancestor{task, job, labels}) })
	}
	reads := d.past[task]
	if reads == nil {
		d.doubt(task, labels)
		return nil
	}
	for _, source := range reads.GetTasks() {
		d.drawOn(source, labels, drawer{reads.GetTask(), d.source, true})
		if err := d.visitWhole(source, labels); err != nil {
			return err
		}
	}
	for run := range slices.Chunk(reads.GetFiles(), 2) {
		for i := range run[1] {
			f, err := catalog.File(d.r, run[0]+i)
			if errors.Is(err, record.ErrNotFound) {
				d.doubt(task, labels)
				return nil
			} else if err != nil {
				return err
			}
			if err := d.noteFile(reads.GetTask(), f, labels); err != nil {
				return err
			}
		}
	}
	return nil
}

// A drawer is a task that has read some of a pool of files. If it is vague, nobody knows which.
type drawer struct {
	task, source uint64
	vague        bool
}

// everything is the pool that all sources draw on. Any other is a task's outputs.
const everything = 0

func (d *descent) drawOn(pool uint64, labels string, by drawer) {
	if key := (ancestor{pool, allJobs, labels}); !slices.Contains(d.drawers[key], by) {
		d.drawers[key] = append(d.drawers[key], by)
	}
}

func (d *descent) doubt(task uint64, labels string) {
	d.drawOn(everything, labels, drawer{task, d.source, true})
}

// checkDoubts refuses sources that may overlap, for all that is still known.
func (d *descent) checkDoubts() error {
	for _, drawers := range d.drawers {
		for _, a := range drawers {
			d.source = a.source
			if a.vague && slices.ContainsFunc(drawers, func(b drawer) bool { return b.task != a.task && d.comparesWith(b.source) }) {
				return invalid("task %d comes from task %d, which has been removed, so tess cannot tell whether the dataset would count a file twice: if it would not, add --allow-overlap", a.source, a.task)
			}
		}
	}
	return nil
}
