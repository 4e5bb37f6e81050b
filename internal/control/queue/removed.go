package queue

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// Ended returns those of the jobs that will never run again, and whose saved logs are not wanted. A task that is unknown and left no trace may be
// from a history that a restore has dropped, and another restore may bring it back.
func Ended(r pebble.Reader, jobs []*api.AttemptID) (ended []*api.AttemptID, err error) {
	views := map[uint64]*View{}
	for _, id := range jobs {
		v, seen := views[id.GetTask()]
		if !seen {
			if v, err = Read(r, id.GetTask()); err != nil && !errors.Is(err, record.ErrNotFound) {
				return nil, err
			}
			views[id.GetTask()] = v
		}
		var over bool
		if v == nil {
			over, err = leftTrace(r, id.GetTask())
		} else {
			over, err = v.hasEnded(id.GetJob())
		}
		if over && err == nil {
			var filed bool
			filed, err = AwaitsSalvage(r, id.GetTask(), id.GetJob())
			over = !filed
		}
		if err != nil {
			return nil, err
		}
		if over {
			ended = append(ended, id)
		}
	}
	return ended, nil
}

func (v *View) hasEnded(job uint32) (bool, error) {
	if v.Info.GetUnplanned() { // one job stands for them all, as in a backup from before the task started
		job = 0
	}
	state, err := v.State(job)
	return state != Queued && state != Running && state != Held, err
}

// leftTrace reports whether there is a record of an action on a task, as there is of its removal.
func leftTrace(r pebble.Reader, task uint64) (found bool, err error) {
	err = record.Scan(r, controlKeys(task), controlKeys(task).End(), func(record.Key, []byte) (bool, error) {
		found = true
		return false, nil
	})
	return found, err
}
