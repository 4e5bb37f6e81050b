package queue

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// inherit keeps a copy of the lineage of the tasks before one, since they may be removed before it is.
func (s *step) inherit(task uint64, lineage *api.Lineage) {
	if lineage != nil {
		s.Put(lineageKey(task), lineage)
	}
}

// Inherited reads the lineage of the tasks before this one in its chain. It is nil if none was logged.
func (v *View) Inherited() (*api.Lineage, error) {
	lineage := &api.Lineage{}
	if found, err := record.Get(v.r, lineageKey(v.ID), lineage); !found {
		return nil, err
	}
	return lineage, nil
}

// Histories calls fn with the record of each job that has one, in order.
func (v *View) Histories(fn func(job uint32, h *History) error) error {
	return v.volumes.histories(fn, func(_ *Volume, unread error) error { return unread })
}

// Removed calls fn with each job whose outputs have been removed, in order. It reads no volume.
func (v *View) Removed(fn func(job uint32) error) error {
	return record.Each(v.r, jobsKey(v.ID), jobsKey(v.ID).End(), func(key record.Key, h *History) (bool, error) {
		if !h.GetRemoved() {
			return true, nil
		}
		return true, fn(key.LastU32())
	})
}

func sourceRemoved(task uint64) error {
	return record.Refuse(record.ErrTooEarly, "its inputs were outputs of task %d, which has been removed", task)
}

// CheckKept refuses a file whose object has been tombstoned. A cache may still hold its bytes.
func CheckKept(r pebble.Reader, f *api.File) error {
	if id := uploadID(f.GetObject()); id != 0 {
		if found, err := record.Get(r, uploadKey(id), &Reservation{}); found || err != nil {
			return err
		}
		return record.Refuse(record.ErrTooEarly, "%s was in an upload that has been removed", f.GetPath())
	}
	var task uint64
	var job uint32
	if n, _ := fmt.Sscanf(f.GetObject(), "task/%d/%d/", &task, &job); n < 2 {
		return nil
	}
	h, p := &History{}, &Progress{}
	found, err := record.Get(r, jobsKey(task).U32(job), h)
	if !found && err == nil {
		_, err = record.Get(r, progressKey(task), p)
	}
	if found && !h.GetRemoved() || job < p.GetArchived() || err != nil {
		return err
	}
	return record.Refuse(record.ErrTooEarly, "%s is an output of job %d.%d, which has been removed", f.GetPath(), task, job)
}
