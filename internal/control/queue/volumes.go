package queue

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/record"
)

// ErrArchived says that a job's record is in a volume, which could not be read. It is a refusal too if that is for good.
var ErrArchived = errors.New("the records of its jobs are on the stores")

// OutOfReach reports whether a job could not be read because its task has been removed or archived. Either way it will never run.
func OutOfReach(err error) bool {
	return errors.Is(err, record.ErrNotFound) || errors.Is(err, ErrArchived)
}

// A Library gets what a volume holds, which must not be changed.
type Library func(*Volume) (*JobRecords, error)

// WithLibrary returns a reader through which archived jobs can be read too. That may wait for the stores, so it is never the default.
func WithLibrary(r pebble.Reader, library Library) pebble.Reader { return borrower{r, library} }

type borrower struct {
	pebble.Reader
	library Library
}

// volumes reads one task's histories wherever they are, and its archived plans. It keeps the last volume that it has read.
type volumes struct {
	r       pebble.Reader
	task    uint64
	last    *Volume
	records *JobRecords
	counted *Volume // the last that notedSteps has read
}

func (vs *volumes) open(volume *Volume) (err error) {
	b, can := vs.r.(borrower)
	if !can {
		return fmt.Errorf("task %d: %w", vs.task, ErrArchived)
	}
	records, err := b.library(volume)
	if err != nil {
		return fmt.Errorf("task %d: %w: %w", vs.task, ErrArchived, err)
	}
	vs.last, vs.records = volume, records
	return nil
}

// holding returns the records of the volume that has a job, or nil if none has.
func (vs *volumes) holding(job uint32) (*JobRecords, error) {
	if !vs.last.has(job) {
		volume, err := volumeOf(vs.r, vs.task, job)
		if volume == nil {
			return nil, err
		} else if err := vs.open(volume); err != nil {
			return nil, err
		}
	}
	return vs.records, nil
}

func (v *Volume) has(job uint32) bool { return v.GetFirst() <= job && job < v.GetEnd() }

// volumeOf returns the volume that has a job, or nil.
func volumeOf(r pebble.Reader, task uint64, job uint32) (volume *Volume, err error) {
	err = record.Each(r, volumeKeys(task).U32(job), volumeKeys(task).End(), func(_ record.Key, next *Volume) (bool, error) {
		if next.has(job) {
			volume = next
		}
		return false, nil
	})
	return volume, err
}

// EachVolume calls fn with the volumes of so many tasks, from one on. It returns the task to go on with, or 0 after the last.
func EachVolume(r pebble.Reader, from uint64, tasks int, fn func(*Volume)) (next uint64, err error) {
	err = record.Scan(r, infoKey(from), infoKey(math.MaxUint64), func(key record.Key, _ []byte) (bool, error) {
		task := key.LastU64()
		if tasks--; tasks < 0 {
			next = task
			return false, nil
		}
		return true, record.Each(r, volumeKeys(task), volumeKeys(task).End(), func(_ record.Key, v *Volume) (bool, error) {
			fn(v)
			return true, nil
		})
	})
	return next, err
}

// archivedHistory returns a job's history as its volume has it, encoded.
func (vs *volumes) archivedHistory(job uint32) ([]byte, error) {
	records, err := vs.holding(job)
	i, found := slices.BinarySearchFunc(records.GetHistories(), job, func(r *JobRecord, job uint32) int { return cmp.Compare(r.GetJob(), job) })
	if !found {
		return nil, err
	}
	return records.GetHistories()[i].GetHistory(), nil
}

// history returns an empty one for a job that has none.
func (vs *volumes) history(job uint32) (*History, error) {
	h := &History{}
	if found, err := record.Get(vs.r, jobsKey(vs.task).U32(job), h); found || err != nil {
		return h, err
	}
	history, err := vs.archivedHistory(job)
	return h, cmp.Or(err, proto.Unmarshal(history, h))
}

// histories calls fn with every history, in order. opened hears how each volume's reading went, and returns an error to stop.
func (vs *volumes) histories(fn func(job uint32, h *History) error, opened func(*Volume, error) error) error {
	var next uint32
	// inState passes on those from next up to end.
	inState := func(end uint32) error {
		from := next
		next = end
		return record.Each(vs.r, jobsKey(vs.task).U32(from), jobsKey(vs.task).U32(end), func(key record.Key, h *History) (bool, error) {
			return true, fn(key.LastU32(), h)
		})
	}
	err := record.Each(vs.r, volumeKeys(vs.task), volumeKeys(vs.task).End(), func(_ record.Key, volume *Volume) (bool, error) {
		unread := vs.open(volume)
		if err := opened(volume, unread); err != nil {
			return false, err
		} else if unread != nil {
			return true, inState(volume.GetEnd())
		}
		next = volume.GetEnd()
		return true, vs.merged(fn)
	})
	if err != nil {
		return err
	}
	return inState(math.MaxUint32)
}

// merged is histories for the volume that was last read.
func (vs *volumes) merged(fn func(job uint32, h *History) error) error {
	newer := map[uint32]*History{}
	err := record.Each(vs.r, jobsKey(vs.task).U32(vs.last.GetFirst()), jobsKey(vs.task).U32(vs.last.GetEnd()), func(key record.Key, h *History) (bool, error) {
		newer[key.LastU32()] = h
		return true, nil
	})
	for _, r := range vs.records.GetHistories() {
		h := newer[r.GetJob()]
		if h == nil && err == nil {
			h = &History{}
			err = proto.Unmarshal(r.GetHistory(), h)
		}
		if err != nil {
			break
		}
		err = fn(r.GetJob(), h)
	}
	return err
}

// plans returns the page that has an archived job's plan, if it has one.
func (vs *volumes) plans(job uint32) (*Page, error) {
	records, err := vs.holding(job)
	if i := records.page(job); i < len(records.GetPlans()) {
		return records.GetPlans()[i], nil
	}
	return &Page{Last: job}, err
}

// page finds the first page of plans that does not end before a job.
func (r *JobRecords) page(job uint32) int {
	i, _ := slices.BinarySearchFunc(r.GetPlans(), job, func(p *Page, job uint32) int { return cmp.Compare(p.GetLast(), job) })
	return i
}
