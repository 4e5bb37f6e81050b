package userapi

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

// checkOverlap refuses a new source whose events another source has too, under the same labels. That is so if two tasks among
// the sources and their ancestors have read one file. Two outputs of one task do not overlap: it may have divided its events between them.
func (p *production) checkOverlap(r pebble.Reader) error {
	d := &descent{production: p, r: r, readBy: map[reading]reader{}, chains: map[uint64]queue.Chain{}, past: map[uint64]*api.Reads{}, drawers: map[ancestor][]drawer{}}
	for _, source := range p.sources {
		d.source, d.visited = source.GetTask(), map[ancestor]bool{}
		chain, err := d.chain(d.source)
		if chain == nil {
			return cmp.Or(err, record.Refuse(record.ErrTooEarly, "%s has outputs of task %d, which has been removed", p.base.Ref(), d.source))
		}
		err = chain.Each(0, queue.Committed, func(v *queue.View, job uint32) (bool, error) {
			plan, err := v.Plan(job)
			if _, leftOut := slices.BinarySearch(source.GetFailedJobs(), job); leftOut || plan.GetIntermediate() || err != nil {
				return true, err
			}
			d.drawOn(everything, labelsOf(plan), drawer{task: d.source, source: d.source})
			return true, d.noteInputs(chain, plan, labelsOf(plan))
		})
		if err != nil {
			return err
		}
	}
	return d.checkDoubts()
}

func labelsOf(plan *queue.Plan) string { return fmt.Sprintf("%q", plan.GetLabels()) }

// A descent traces one source after another back to the files that it comes from.
type descent struct {
	*production
	r       pebble.Reader
	readBy  map[reading]reader
	chains  map[uint64]queue.Chain
	past    map[uint64]*api.Reads // by task or retry
	drawers map[ancestor][]drawer
	source  uint64
	visited map[ancestor]bool
}

type (
	// A reading knows a file by its place or by its hash.
	reading struct{ labels, object, path, hash string }
	reader  struct {
		task, source uint64
		path         string
	}
	ancestor struct {
		task   uint64
		job    uint32
		labels string
	}
)

const allJobs = math.MaxUint32

// chain returns that of a task, or of the task that it retries. It is nil for one that has been removed.
func (d *descent) chain(task uint64) (queue.Chain, error) {
	if chain, known := d.chains[task]; known {
		return chain, nil
	}
	original, err := originalOf(d.r, task)
	if err != nil {
		return nil, err
	}
	chain, err := queue.ReadChain(d.r, original)
	if errors.Is(err, record.ErrNotFound) {
		chain, err = nil, nil
	}
	d.chains[task] = chain
	return chain, cmp.Or(err, d.recall(chain))
}

func (d *descent) noteInputs(chain queue.Chain, plan *queue.Plan, labels string) error {
	task := chain[0].ID
	for _, id := range plan.GetFiles() {
		f, err := catalog.File(d.r, id)
		if err == nil {
			err = d.noteFile(task, f, labels)
		}
		if err != nil {
			return err
		}
	}
	if plan.GetLeaf() {
		task = chain[0].Info.GetSources()[0]
		d.drawOn(task, labels, drawer{task: chain[0].ID, source: d.source})
	}
	for _, part := range plan.GetParts() {
		err := d.visit(ancestor{task, part, labels})
		if name := chain[0].Info.GetMerges(); err == nil && plan.GetLeaf() {
			err = d.note(reading{labels: labels, object: outputsOf(task, part), path: name}, reader{chain[0].ID, d.source, name})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// outputsOf stands for a job's object, whichever attempt or retry made that.
func outputsOf(task uint64, job uint32) string { return fmt.Sprintf("%d.%d", task, job) }

// noteFile knows an output by where it comes from, since those of different events may be equal. Any other file
// goes by its bytes, and also by its path, since it may have been mended and added again.
func (d *descent) noteFile(task uint64, f *api.File, labels string) error {
	by, place := reader{task, d.source, f.GetPath()}, reading{labels: labels, object: f.GetObject(), path: f.GetPath()}
	if maker, job := f.Maker(); maker != 0 {
		chain, err := d.chain(maker)
		if err != nil {
			return err
		} else if maker = cmp.Or(d.past[maker].GetTask(), maker); chain != nil {
			maker = chain[0].ID
		}
		place.object = outputsOf(maker, job)
		d.drawOn(maker, labels, drawer{task: task, source: d.source})
		return cmp.Or(d.note(place, by), d.visit(ancestor{maker, job, labels}))
	}
	if err := d.note(place, by); err != nil || f.GetSize() == 0 || len(f.GetHash()) == 0 {
		return err
	}
	return d.note(reading{labels: labels, hash: string(f.GetHash())}, by)
}

func (d *descent) note(read reading, by reader) error {
	first, found := d.readBy[read]
	if !found {
		d.readBy[read] = by
	}
	if !found || first.task == by.task || !d.comparesWith(first.source) {
		return nil
	}
	what := fmt.Sprintf("tasks %d and %d have both read %q", first.task, by.task, by.path)
	if first.path != by.path {
		what += fmt.Sprintf(", or the same bytes as %q", first.path)
	}
	if first.task != first.source || by.task != by.source {
		what += fmt.Sprintf(", and tasks %d and %d come from them", first.source, by.source)
	}
	return countsTwice(what)
}

// comparesWith reports whether an overlap with another source is new.
func (d *descent) comparesWith(other uint64) bool {
	added := d.req.GetFromTasks()
	return other != d.source && (slices.Contains(added, other) || slices.Contains(added, d.source))
}

func countsTwice(why string) error {
	return invalid("%s, so the dataset would count it twice: leave one of them out, or add --allow-overlap", why)
}

func (d *descent) isNew(a ancestor) bool {
	defer func() { d.visited[a] = true }()
	return !d.visited[a]
}

func (d *descent) visit(a ancestor) error {
	if !d.isNew(a) {
		return nil
	}
	chain, err := d.chain(a.task)
	if err != nil {
		return err
	} else if chain == nil {
		return d.visitWhole(a.task, a.labels)
	}
	v, state, err := chain.Find(a.job)
	if state == "" {
		return err
	}
	plan, err := v.Plan(a.job)
	if err != nil {
		return err
	}
	isSource := slices.ContainsFunc(d.sources, func(s *catalog.Source) bool { return s.GetTask() == a.task })
	if isSource && d.comparesWith(a.task) && labelsOf(plan) == a.labels {
		return countsTwice(fmt.Sprintf("task %d comes from an output of task %d", d.source, a.task))
	}
	return d.noteInputs(chain, plan, a.labels)
}
