package queue

import (
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// EachPromised calls fn with every object that the stores must have: the uploads in use, of which only
// the name is known, the archives of visits and usage, and the committed outputs that have not been removed or left to a destination.
func EachPromised(r pebble.Reader, fn func(*api.Stored) error) error {
	claimed, err := claimedUploads(r)
	if err != nil {
		return err
	}
	err = record.Each(r, uploadKey(0), uploadKey(math.MaxUint64), func(key record.Key, upload *Reservation) (bool, error) {
		if !claimed[key.LastU64()] && len(upload.GetKeepers()) == 0 {
			return true, nil
		}
		return true, fn(&api.Stored{Object: api.UploadObject(key.LastU64())})
	})
	if err != nil {
		return err
	}
	archives, err := VisitArchives(r, math.MinInt64, math.MaxInt64)
	for i := 0; i < len(archives) && err == nil; i++ {
		err = fn(archives[i])
	}
	if err == nil {
		err = eachUsageArchive(r, func(a *UsageArchive) error { return fn(a.GetStored()) })
	}
	if err != nil {
		return err
	}
	return List(r, "", 0, func(task uint64, _ *Progress) (bool, error) {
		return true, record.Each(r, jobsKey(task), jobsKey(task).End(), func(_ record.Key, h *History) (bool, error) {
			for _, run := range h.GetRuns() {
				if a := run.GetAttempt(); a.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED && a.GetStored() != nil && !h.GetRemoved() && !h.GetDropped() {
					return true, fn(a.GetStored())
				}
			}
			return true, nil
		})
	})
}

// claimedUploads finds the uploads of tasks and software. A reservation's count of uses would not do: a
// restore by release 0.4 added one to each that was unused, though nothing may ever have been sent under it.
func claimedUploads(r pebble.Reader) (map[uint64]bool, error) {
	claimed := map[uint64]bool{}
	claim := func(uploads ...*api.Upload) {
		for _, u := range uploads {
			for _, object := range objects(u) {
				claimed[uploadID(object)] = true
			}
		}
	}
	if err := EachSoftware(r, func(s *Software) { claim(s.GetTree()) }); err != nil {
		return nil, err
	}
	return claimed, List(r, "", 0, func(task uint64, _ *Progress) (bool, error) {
		info := &Info{}
		_, err := record.Get(r, infoKey(task), info)
		claim(info.uploads()...)
		return true, err
	})
}

// Refers reports whether anything in the log names an object, or a live attempt may yet. A restore leaves
// objects that nothing does, and so nothing can remove. A piece's part does not count, since it can be made again.
func Refers(r pebble.Reader, object string) (bool, error) {
	if h, run, err := Maker(r, object); h != nil {
		return !h.GetRemoved() && run != nil && (run.Live() || run.GetAttempt().GetStored().GetObject() == object), err
	}
	if id := uploadID(object); id != 0 {
		return record.Get(r, uploadKey(id), &Reservation{})
	}
	return true, nil
}

// Maker returns the history of the job whose object this is, or nil if it is no job's, and the run that may store it, if that is logged.
func Maker(r pebble.Reader, object string) (h *History, maker *Run, err error) {
	var task uint64
	var job uint32
	if n, _ := fmt.Sscanf(object, "task/%d/%d/", &task, &job); n < 2 {
		return nil, nil, nil
	}
	h = &History{}
	_, err = record.Get(r, jobsKey(task).U32(job), h)
	for _, run := range h.GetRuns() {
		if id := run.GetAttempt().GetId(); (api.AttemptObject(id) == object || api.LastLogsObject(id) == object) && maker.GetAttempt().GetStored() == nil {
			maker = run
		}
	}
	return h, maker, err
}
