package queue

import (
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/syntax/units"
)

// maxJobBytes bounds the sum of a job's inputs, so that sums of them neither overflow nor round.
const maxJobBytes = 1 << 53

// CheckJobBytes refuses a job whose inputs have these sizes, if they add up to more than can be scheduled.
func CheckJobBytes(sizes []int64) error {
	left := int64(maxJobBytes)
	for _, size := range sizes {
		if size < 0 || size > left {
			return record.Refuse(record.ErrInvalid, "a job's inputs add up to more than %s: check the sizes in its dataset's list, or split the task finer", units.Size(maxJobBytes).Human())
		}
		left -= size
	}
	return nil
}
