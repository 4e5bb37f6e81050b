package queue

import (
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// Whenever the stores have changed, each of a region's asks where all its objects belong. Every one of them would have
// every volume fetched, so the state keeps that answer, in a byte for each job.

// NoteHomes completes a volume. home says where an attempt's object belongs.
func (v *Volume) NoteHomes(records *JobRecords, home func(*api.Attempt) string) error {
	const sparsest = 64 // jobs' numbers for each history. A retry may have very few of its numbers.
	if int(v.GetEnd()-v.GetFirst()) > sparsest*len(records.GetHistories()) {
		return nil
	}
	v.HomeOf = make([]byte, v.GetEnd()-v.GetFirst())
	for _, r := range records.GetHistories() {
		h := &History{}
		if err := proto.Unmarshal(r.GetHistory(), h); err != nil {
			return err
		}
		var places []int
		for _, run := range h.GetRuns() {
			if run.GetAttempt().GetStored() == nil {
				continue
			}
			region := home(run.GetAttempt())
			if !slices.Contains(v.Homes, region) {
				v.Homes = append(v.Homes, region)
			}
			places = append(places, slices.Index(v.Homes, region)+1)
		}
		if places = slices.Compact(places); len(places) == 1 && places[0] <= math.MaxUint8 {
			v.HomeOf[r.GetJob()-v.GetFirst()] = byte(places[0])
		}
	}
	if len(v.Homes) <= 1 {
		v.HomeOf = nil
	}
	return nil
}

// ArchivedHome says where an object belongs, if its job's history is only in a volume that has noted that. It reads no volume.
func ArchivedHome(r pebble.Reader, object string) (home string, noted bool, _ error) {
	var task uint64
	var job uint32
	if n, _ := fmt.Sscanf(object, "task/%d/%d/", &task, &job); n < 2 {
		return "", false, nil
	}
	if history, err := record.Bytes(r, jobsKey(task).U32(job)); history != nil || err != nil {
		return "", false, err
	}
	v, err := volumeOf(r, task, job)
	place := min(len(v.GetHomes()), 1)
	if len(v.GetHomeOf()) > 0 {
		place = int(v.GetHomeOf()[job-v.GetFirst()])
	}
	if place == 0 {
		return "", false, err
	}
	return v.GetHomes()[place-1], true, nil
}
