package userapi

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

// checkRemoval refuses to remove outputs that a dataset is made of, unless the request is forced.
// It then says which datasets that spoils.
func (svc *Service) checkRemoval(r pebble.Reader, task *queue.View, req *api.ControlRequest) (warnings []string, err error) {
	if states := req.GetStates(); len(states) > 0 {
		if s, err := queue.Status(r, task.ID, task.Progress); err != nil {
			return nil, err
		} else if !slices.Contains(states, s.GetState()) {
			return nil, record.Refuse(record.ErrTooEarly, "task %d is %s by now, so it has not been removed", task.ID, s.GetState())
		}
	}
	if err := svc.delivery.CheckRemoval(r, task); err != nil && !req.GetForce() {
		return nil, err
	}
	var datasets []*catalog.Header
	err = catalog.List(r, func(h *catalog.Header) {
		if h.GetSeal().MadeOf(task.ID) {
			datasets = append(datasets, h)
		}
	})
	if err != nil {
		return nil, err
	}
	jobs := slices.Sorted(slices.Values(req.GetJobs()))
	for _, h := range datasets {
		lost, err := filesOfJobs(r, h, task.ID, jobs)
		if err != nil {
			return nil, err
		}
		owner, all := h.GetDataset().GetOwner(), h.GetDataset().GetFiles()
		switch {
		case lost == 0:
		case !req.GetForce():
			return nil, record.Refuse(record.ErrTooEarly, "the dataset %s, of %s, is made of outputs of task %d: remove it first with `tess dataset rm %[1]s`, or add --force",
				h.Ref(), owner, task.ID)
		default:
			warnings = append(warnings, fmt.Sprintf("the dataset %s has lost %d of its %d files, and no task can run over it", h.Ref(), lost, all))
		}
	}
	return warnings, nil
}

// filesOfJobs counts the files of a dataset that come from some jobs of a task, given in order, or from any if there are none.
func filesOfJobs(r pebble.Reader, h *catalog.Header, task uint64, jobs []uint32) (files uint64, err error) {
	if len(jobs) == 0 && len(h.GetSeal().GetLaterSources()) == 0 {
		return h.GetDataset().GetFiles(), nil
	}
	err = h.Members(r, 0, func(m catalog.Member) (bool, error) {
		of, job, err := h.GetSeal().JobOf(m.Name)
		if _, found := slices.BinarySearch(jobs, job); of == task && (found || len(jobs) == 0) {
			files++
		}
		return true, err
	})
	return files, err
}

// removedJobs lists in order the jobs of a task whose outputs have been removed where they count: a retry may have made new ones.
func removedJobs(chain queue.Chain) (jobs []uint32, err error) {
	for _, v := range chain {
		err = errors.Join(err, v.Removed(func(job uint32) error {
			counts, _, err := chain.Find(job)
			if counts == v {
				jobs = append(jobs, job)
			}
			return err
		}))
	}
	slices.Sort(jobs)
	return slices.Compact(jobs), err
}

// readFrom notes the tasks whose outputs the draft reads. It must come before the jobs are added.
func (t *draft) readFrom(sources ...uint64) error {
	t.info.Sources, t.info.SourceRemovals = sources, map[uint64]uint32{}
	for _, source := range sources {
		chain, err := queue.ReadChain(t.r, source)
		if errors.Is(err, record.ErrNotFound) {
			return record.Refuse(record.ErrTooEarly, "its inputs were outputs of task %d, which has been removed", source)
		} else if err != nil {
			return err
		}
		removed, err := removedJobs(chain)
		if err != nil {
			return err
		}
		t.info.SourceRemovals[source], t.partial = chain[0].Progress.GetRemovals(), t.partial || len(removed) > 0
	}
	return nil
}

// checkInputs refuses a job that reads an output which has been removed, or more than can be scheduled.
func (t *draft) checkInputs(plan *queue.Plan) error {
	if err := queue.CheckJobBytes(plan.GetSizes()); err != nil {
		return err
	}
	if !t.partial {
		return nil
	}
	for _, id := range plan.GetFiles() {
		f, err := catalog.File(t.r, id)
		if err != nil {
			return err
		}
		if err := queue.CheckKept(t.r, f); err != nil {
			return err
		}
	}
	if !plan.GetLeaf() {
		return nil
	}
	source, err := queue.ReadChain(t.r, t.info.GetSources()[0])
	for i := 0; i < len(plan.GetParts()) && err == nil; i++ {
		_, err = readOutput(source, plan.GetParts()[i])
	}
	return err
}

// datasetWarnings says what a dataset that is made of outputs has lost, or never had.
func datasetWarnings(ctx context.Context, r pebble.Reader, h *catalog.Header) ([]string, error) {
	var losses []string
	for _, source := range h.GetSeal().Sources() {
		chain, err := queue.ReadChain(r, source.GetTask())
		if errors.Is(err, record.ErrNotFound) {
			return []string{fmt.Sprintf("its files were outputs of task %d, which has been removed", source.GetTask())}, nil
		} else if err != nil {
			return nil, err
		}
		var lost uint64
		removed, err := removedJobs(chain)
		if len(removed) > 0 && err == nil {
			lost, err = filesOfJobs(r, h, source.GetTask(), removed)
		}
		if err != nil {
			return nil, err
		} else if lost > 0 {
			losses = append(losses, fmt.Sprintf("%d of its files were outputs of task %d that have been removed, so no task can run over it", lost, source.GetTask()))
		}
	}
	lineage, err := datasetLineage(r, h)
	if lineage == nil {
		return nil, err
	}
	return append(leftOutWarnings(ctx, r, lineage), losses...), nil
}
