package queue

import (
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// CoveredTombstones lists the tombstones of jobs and attempts that are followed by the tombstone of their whole task.
// A store that reads the rest, from any place and however old its disk, ends as it would have with them.
func CoveredTombstones(r pebble.Reader) (numbers []uint64, err error) {
	const tasks = "task/"
	byTask := map[string][]uint64{}
	err = record.Scan(r, tombstoneKeys(), tombstoneKeys().End(), func(key record.Key, value []byte) (bool, error) {
		prefix, revival := strings.CutPrefix(string(value), api.Revival)
		rest, ofTask := strings.CutPrefix(prefix, tasks)
		task, within, _ := strings.Cut(rest, "/")
		switch {
		case !ofTask:
		case within != "" || revival:
			byTask[task] = append(byTask[task], key.LastU64())
		default:
			numbers = append(numbers, byTask[task]...)
			delete(byTask, task)
		}
		return true, nil
	})
	return numbers, err
}

func (s *step) trimTombstones(c *TrimTombstones) {
	for _, number := range c.GetNumbers() {
		s.Delete(tombstoneKeys().U64(number))
	}
}
