package queue

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// EachPromised calls fn with every object that the stores must have: the uploads in use, of which only
// the name is known, the archives of visits, usage and jobs, and the committed outputs that have not been removed or left to a destination.
// The outputs in a volume that cannot be read are left out, and unread is told why.
func EachPromised(r pebble.Reader, fn func(*api.Stored) error, unread func(error)) error {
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
		return true, (&volumes{r: r, task: task}).histories(func(_ uint32, h *History) error {
			if stored := h.output(); stored != nil && !h.GetDropped() {
				return fn(stored)
			}
			return nil
		}, func(volume *Volume, err error) error {
			if err != nil {
				unread(err)
			}
			return fn(volume.GetStored())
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
	if h, run, err := Maker(r, object); errors.Is(err, ErrArchived) {
		return true, nil
	} else if h != nil {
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
	h, err = (&volumes{r: r, task: task}).history(job)
	for _, run := range h.GetRuns() {
		if id := run.GetAttempt().GetId(); (api.AttemptObject(id) == object || api.LastLogsObject(id) == object) && maker.GetAttempt().GetStored() == nil {
			maker = run
		}
	}
	return h, maker, err
}
