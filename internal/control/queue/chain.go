package queue

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/record"
)

// A Chain is a task followed by its retries. Each job counts as it is in the last of them that has it.
type Chain []*View

// ReadChain opens views of a task and its retries. A retry's own id gives a chain of one.
func ReadChain(r pebble.Reader, task uint64) (Chain, error) {
	first, err := Read(r, task)
	if err != nil {
		return nil, err
	}
	chain := Chain{first}
	for _, id := range first.Progress.GetRetries() {
		v, err := Read(r, id)
		if err != nil {
			return nil, err
		}
		chain = append(chain, v)
	}
	return chain, nil
}

// Find returns the view in which a job counts, and its state there, which is empty if there is no such job.
func (c Chain) Find(job uint32) (*View, string, error) {
	for _, v := range slices.Backward(c) {
		if state, err := v.State(job); state != "" || err != nil {
			return v, state, err
		}
	}
	return c[0], "", nil
}

// Job reads a job where it counts.
func (c Chain) Job(job uint32) (*Job, error) {
	v, state, err := c.Find(job)
	if err != nil {
		return nil, err
	}
	if state == "" {
		return nil, record.Refuse(record.ErrNotFound, "task %d has no job %d; jobs count from 0", v.ID, job)
	}
	return v.Job(job)
}

// Each calls fn with the jobs from `from` on that are in a state, or in any if that is empty, until it returns false.
func (c Chain) Each(from uint32, state string, fn func(v *View, job uint32) (bool, error)) error {
	set := anyPhase
	for at := range absent {
		if state != "" && at.word() != state {
			set &^= 1 << at
		}
	}
	next := make([]uint32, len(c)) // each view's first candidate from `from` on, once sought
	for first := true; ; first = false {
		job := uint32(math.MaxUint32)
		for i, v := range c {
			if first || next[i] < from {
				var err error
				if next[i], err = v.seek(from, set); err != nil {
					return err
				}
			}
			if next[i] < v.Info.GetSpan() {
				job = min(job, next[i])
			}
		}
		if job == math.MaxUint32 {
			return nil
		}
		v, is, err := c.Find(job)
		if err != nil {
			return err
		}
		from = job + 1
		if state != "" && is != state {
			continue
		}
		if more, err := fn(v, job); !more || err != nil {
			return err
		}
	}
}
